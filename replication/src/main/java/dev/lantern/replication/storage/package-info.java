/**
 * The interface between a shard's state machine and its stored state, the schedule of checkpoints,
 * and an implementation in memory.
 */
package dev.lantern.replication.storage;
