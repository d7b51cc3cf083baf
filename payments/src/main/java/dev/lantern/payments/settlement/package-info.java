/**
 * A payment shard's replicated batches and exceptions, its leader's service for them, and the rules
 * that it shares with the gateway's side in {@code dev.lantern.payments.closing}.
 */
package dev.lantern.payments.settlement;
