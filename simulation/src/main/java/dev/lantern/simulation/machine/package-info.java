/**
 * Runs each role's real protocol code on a simulated host and disk. Start with {@link
 * dev.lantern.simulation.machine.Machine}.
 */
package dev.lantern.simulation.machine;
