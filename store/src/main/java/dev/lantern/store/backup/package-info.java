/**
 * Copies shards' snapshots and journals to an archive, and restores a store from it. See
 * docs/backup.md.
 */
package dev.lantern.store.backup;
