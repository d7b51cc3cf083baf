/**
 * The state machine of a payment shard. Every replica applies the journal's commands to an {@code
 * AppliedState}. On the leader, {@code PaymentShardLeader} also turns the gateways' requests into
 * commands (P1 to P4), and answers queries.
 */
package dev.lantern.payments.shard;
