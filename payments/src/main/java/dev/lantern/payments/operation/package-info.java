/**
 * The identifiers, storage keys and derived facts of an operation's record, which shards and
 * gateways share. Start with {@link dev.lantern.payments.operation.Operations} and {@link
 * dev.lantern.payments.operation.References}.
 */
package dev.lantern.payments.operation;
