/**
 * Applies a payment shard's settlement commands, and serves its leader's settlement requests. The
 * gateway's side is {@code dev.lantern.payments.closing}.
 */
package dev.lantern.payments.settlement;
