package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The snapshots that the shards of one store are receiving. All of its loops share one. */
final class SnapshotActivity {
  /** Spans a pause of the transfer, and the first catching up after the installation. */
  private static final long QUIET_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Allows the store 530 MiB/s at a 60 ms round trip. */
  private static final long TOTAL_BUFFER_BYTES = 32 << 20;

  private static final long MIN_BUFFER_BYTES = 256 << 10;

  /** Half of what a peer connection buffers before it drops messages. */
  private static final long MAX_BUFFER_BYTES = 8 << 20;

  private final Scheduler clock;
  private final AtomicInteger downloadCount = new AtomicInteger();
  private final AtomicInteger rebuildDownloadCount = new AtomicInteger();
  private final AtomicLong progressCount = new AtomicLong();
  private volatile long endNanos;

  SnapshotActivity(Scheduler clock) {
    this.clock = clock;
    this.endNanos = clock.getMonotonicNanos();
  }

  void recordProgress() {
    endNanos = clock.getMonotonicNanos() + QUIET_PERIOD_NANOS;
    progressCount.incrementAndGet();
  }

  /** A download that is no part of a rebuild advances only {@link #getProgressCount}. */
  void recordDownloadProgress(boolean isRebuild) {
    if (isRebuild) {
      recordProgress();
    } else {
      progressCount.incrementAndGet();
    }
  }

  boolean isActive() {
    return rebuildDownloadCount.get() > 0 || clock.getMonotonicNanos() - endNanos < 0;
  }

  long getProgressCount() {
    return progressCount.get();
  }

  void addDownload(boolean isRebuild) {
    rebuildDownloadCount.addAndGet(isRebuild ? 1 : 0);
    downloadCount.incrementAndGet();
  }

  void removeDownload(boolean isRebuild) {
    rebuildDownloadCount.addAndGet(isRebuild ? -1 : 0);
    downloadCount.decrementAndGet();
  }

  /** Returns how many bytes one download may have requested and not yet written. */
  long getBufferBytesPerDownload() {
    return Math.clamp(
        TOTAL_BUFFER_BYTES / Math.max(1, downloadCount.get()), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }
}
