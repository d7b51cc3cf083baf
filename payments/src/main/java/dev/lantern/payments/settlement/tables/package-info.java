/** One shard's replicated batches, exceptions, voids and journal gaps. */
package dev.lantern.payments.settlement.tables;
