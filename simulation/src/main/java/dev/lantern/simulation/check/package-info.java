/**
 * The invariants of a simulated run, from the replicas' messages to the acquirers' records. Start
 * with {@link dev.lantern.simulation.check.PaymentChecker}.
 */
package dev.lantern.simulation.check;
