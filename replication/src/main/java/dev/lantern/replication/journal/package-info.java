/**
 * The write-ahead log of a store or log replica. All shards share the segments of one {@link
 * dev.lantern.replication.journal.Journal}, and each sees its part as a {@link
 * dev.lantern.replication.journal.ShardLog}. docs/storage.md has the format.
 */
package dev.lantern.replication.journal;
