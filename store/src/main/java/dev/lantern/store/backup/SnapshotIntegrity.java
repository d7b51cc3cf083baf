package dev.lantern.store.backup;

import dev.lantern.replication.proto.SegmentRevision;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows whether an archived snapshot and all of its segments can be restored. Thread-safe. */
final class SnapshotIntegrity {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotIntegrity.class);

  /** Bounds the delay after a deletion that a file system's coarse time hides. */
  private static final Duration MAX_LISTING_AGE = Duration.ofSeconds(10);

  /** What determines the result of a listing, which is too slow to repeat for each request. */
  private record ListingKey(Path snapshot, Optional<FileTime> directoryTime) {}

  private final ShardArchive archive;
  private @Nullable ListingKey listingKey;
  private long listingNanos;
  private boolean hasEverySegment;
  private @Nullable Path damagedSnapshot;

  SnapshotIntegrity(ShardArchive archive) {
    this.archive = archive;
  }

  /** Returns whether every file of {@code snapshot} exists, and none is known to be damaged. */
  synchronized boolean isComplete(Path snapshot) throws IOException {
    ListingKey key = new ListingKey(snapshot, ArchivedSegments.findChangeTime(archive));
    if (!key.equals(listingKey) || System.nanoTime() - listingNanos > MAX_LISTING_AGE.toNanos()) {
      ArchivedSegments files = new ArchivedSegments(archive);
      hasEverySegment = ShardArchive.listSegments(snapshot).stream().allMatch(files::hasSegment);
      listingKey = key;
      listingNanos = System.nanoTime();
    }
    return hasEverySegment && !snapshot.equals(damagedSnapshot);
  }

  /** Must follow each new snapshot, which has the previous one's path if the shard is idle. */
  synchronized void clearResults() {
    listingKey = null;
    damagedSnapshot = null;
  }

  /**
   * Reads every byte of {@code snapshot} and of its segments. After any damage, {@link #isComplete}
   * is false until a new snapshot has replaced those files.
   *
   * @param onRead receives the size of each part that has been read
   */
  void verifyFiles(Path snapshot, LongConsumer onRead) throws IOException {
    try {
      if (!isSnapshotIntact(snapshot, onRead)) {
        recordDamagedSnapshot(snapshot);
        return;
      }
      ArchivedSegments files = new ArchivedSegments(archive);
      for (SegmentRevision segment : ShardArchive.listSegments(snapshot)) {
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
        if (files.quarantineIfDamaged(segment, onRead)) {
          recordDamagedSegment(segment);
        }
      }
    } catch (NoSuchFileException _) {
      // A newer snapshot has replaced the file, or isComplete reports its deletion.
    }
  }

  private static boolean isSnapshotIntact(Path snapshot, LongConsumer onRead) {
    try {
      return ShardArchive.isSnapshotIntact(snapshot, onRead);
    } catch (IOException e) {
      return Files.notExists(snapshot);
    }
  }

  private synchronized void recordDamagedSnapshot(Path snapshot) {
    LOG.error("An archived snapshot is damaged, and will be replaced: file={}", snapshot);
    damagedSnapshot = snapshot;
  }

  private synchronized void recordDamagedSegment(SegmentRevision segment) {
    LOG.error(
        "An archived segment is damaged, and will be copied again: shard={} name={}",
        archive.getShard(),
        ArchivedSegments.getName(segment));
    listingKey = null;
  }
}
