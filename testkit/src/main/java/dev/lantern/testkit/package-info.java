/**
 * Virtual time and a simulated network for deterministic tests. Start with {@link
 * dev.lantern.testkit.SimulatedWorld}.
 */
package dev.lantern.testkit;
