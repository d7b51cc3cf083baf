/**
 * The simulation's acquirers. A {@link dev.lantern.simulation.acquirer.ModelAcquirer} guarantees
 * its contract and nothing more.
 */
package dev.lantern.simulation.acquirer;
