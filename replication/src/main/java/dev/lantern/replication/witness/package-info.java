/**
 * What the witnesses decide: leases, epochs, shard leaders and replica placement. {@link
 * dev.lantern.replication.witness.WitnessNode} receives the nodes' reports, and {@code
 * ClusterController} derives the next state from them.
 */
package dev.lantern.replication.witness;
