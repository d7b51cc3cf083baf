package dev.lantern.witness;

import dev.lantern.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a full or hung disk at a witness, whose state can stay unchanged for days. Thread-safe. */
final class DiskProbe {
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Path file;
  private volatile long lastSuccessNanos = System.nanoTime();
  private volatile boolean hasLastWriteFailed;

  private DiskProbe(Path file) {
    this.file = file;
  }

  /** Writes to {@code directory} periodically until the process ends. */
  static DiskProbe startProbe(Path directory) {
    DiskProbe probe = new DiskProbe(directory.resolve("disk.probe"));
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("disk-probe").factory())
        .scheduleWithFixedDelay(probe::writeFile, PERIOD_NANOS, PERIOD_NANOS, TimeUnit.NANOSECONDS);
    return probe;
  }

  boolean isFailing() {
    return hasLastWriteFailed || System.nanoTime() - lastSuccessNanos > TIMEOUT_NANOS;
  }

  /** Creates a new file each time, as a write of the state does. */
  private void writeFile() {
    try {
      DurableFiles.syncPath(Files.write(file, new byte[1]));
      Files.delete(file);
      lastSuccessNanos = System.nanoTime();
      hasLastWriteFailed = false;
    } catch (IOException e) {
      if (!hasLastWriteFailed) {
        LOG.error("Cannot write file={}: {}", file, e.toString());
      }
      hasLastWriteFailed = true;
    }
  }
}
