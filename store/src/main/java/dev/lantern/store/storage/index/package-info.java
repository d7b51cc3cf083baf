/**
 * A shard replica's key index: a map from 64-bit hashes to sequence numbers, in sorted files.
 *
 * <p>Entries have one size and never change, so merging them takes a fraction of the CPU time of a
 * RocksDB compaction, and a new key is ruled out without leaving Java. journal/storage-engine.md
 * has the measurements, and docs/storage.md the file format.
 */
package dev.lantern.store.storage.index;
