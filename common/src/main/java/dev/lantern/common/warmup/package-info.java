/**
 * Prepares a JVM for load before a takeover brings it. {@link
 * dev.lantern.common.warmup.WarmUpRunner} repeats a role's synthetic workload until the JIT has
 * compiled it.
 */
package dev.lantern.common.warmup;
