/**
 * Sealed segments: immutable files of a shard's final records, which are the same on every replica.
 * journal/sealed-segments.md has the design.
 */
package dev.lantern.replication.segment;
