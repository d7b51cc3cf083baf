/**
 * The gateway's side of settlement: it closes batches, reconciles, searches gaps and refunds
 * strays. It has no durable state, and commits every step to the shards. {@link
 * dev.lantern.payments.closing.GatewaySettlement} starts it.
 */
package dev.lantern.payments.closing;
