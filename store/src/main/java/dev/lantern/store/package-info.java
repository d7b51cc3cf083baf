/**
 * The processes of a store and a log replica: they give the deterministic {@link
 * dev.lantern.replication.shard.ReplicaNode} its threads, files and metrics.
 */
package dev.lantern.store;
