/**
 * Runs a whole cluster deterministically, on virtual time and with random faults. A {@link
 * dev.lantern.simulation.Schedule} is one seeded run, and the {@link
 * dev.lantern.simulation.Simulator} runs a range of seeds. See docs/contributing.md.
 */
package dev.lantern.simulation;
