package dev.lantern.store.storage;

import dev.lantern.replication.storage.SegmentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly verifies every data file of a store, so that damage to old payments is noticed while other
 * replicas still have them. A damaged segment is fetched again. After other damage the replica is
 * marked, and rebuilt at the store's next start. The store keeps running, since no read returns
 * damaged data, and an operator can pick a safe time.
 */
final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration PASS_INTERVAL = Duration.ofHours(1);

  /** A pass over 1 TB takes three days. */
  private static final long BYTES_PER_SECOND = 4 << 20;

  /** Makes a replica fetch one segment again. */
  interface SegmentRepair {
    void quarantineIfDamaged(Path file) throws IOException;
  }

  private final Callable<List<Path>> fileLister;
  private final SegmentRepair segmentRepair;
  private final Runnable onCorruption;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("storage-scrub").factory());

  /** {@code fileLister} returns complete files, which never change but may be deleted. */
  Scrubber(Callable<List<Path>> fileLister, SegmentRepair segmentRepair, Runnable onCorruption) {
    this.segmentRepair = segmentRepair;
    this.fileLister = fileLister;
    this.onCorruption = onCorruption;
  }

  void startPasses() {
    long seconds = PASS_INTERVAL.toSeconds();
    var _ = thread.scheduleWithFixedDelay(this::runPass, seconds, seconds, TimeUnit.SECONDS);
  }

  void runPass() {
    try {
      List<Path> files = new ArrayList<>(fileLister.call());
      // A store that restarts more often than a pass takes still reaches every file.
      Collections.shuffle(files);
      for (Path file : files) {
        if (thread.isShutdown()) {
          return;
        }
        scrubFile(file);
      }
    } catch (Exception e) {
      if (!thread.isShutdown()) {
        LOG.error("The scrub failed, and will start again", e);
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  private void scrubFile(Path file) throws IOException {
    Path marker = file.resolveSibling(Database.CORRUPTION_MARKER);
    try {
      if (!Files.exists(marker)) {
        DataFiles.verifyBlocks(file, Scrubber::pauseAfterRead);
      }
    } catch (IOException | RocksDBException e) {
      // A merge, a compaction or a snapshot may have replaced the file since it was listed.
      if (!Files.exists(file) || thread.isShutdown()) {
        return;
      }
      LOG.error("A data file failed verification: path={} cause={}", file, e.toString());
      if (file.toString().endsWith(SegmentFiles.NAME_SUFFIX)) {
        segmentRepair.quarantineIfDamaged(file);
      } else if (Database.isCorruption(e)) {
        onCorruption.run();
        Files.writeString(marker, e + "\n");
      }
    }
  }

  private static void pauseAfterRead(long byteCount) {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) / BYTES_PER_SECOND * byteCount);
  }
}
