/**
 * Primary-backup replication of one shard's journal (R1 to R7).
 *
 * <p>A {@link dev.lantern.replication.shard.ReplicaNode} has one {@code ShardHost} for each worker
 * loop, and that has one {@code ShardReplica} for each shard. The replica's {@code ShardRole}
 * handles the messages of its term. The {@code Snapshot} classes rebuild a replica that the journal
 * no longer covers.
 */
package dev.lantern.replication.shard;
