/**
 * One shard's part of the double-entry {@link dev.lantern.payments.ledger.Ledger} (S1), and the
 * audit that recomputes it.
 */
package dev.lantern.payments.ledger;
