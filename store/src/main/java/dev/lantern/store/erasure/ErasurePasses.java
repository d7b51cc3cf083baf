package dev.lantern.store.erasure;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.replication.journal.Journal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces one node's journal segments and table files once in each pass interval. A file in the
 * data directory records the last pass, so that restarts neither postpone nor repeat it.
 */
public final class ErasurePasses {
  /**
   * Holds the number of the first journal segment after the last pass, and has that pass's time.
   */
  public static final String STATE_FILE = "erasure-pass";

  private static final Logger LOG = LoggerFactory.getLogger(ErasurePasses.class);
  private static final Duration MAX_POLL_PERIOD = Duration.ofMinutes(1);

  /** Rewrites the table files of a store. */
  @FunctionalInterface
  public interface Compaction {
    void compactRows() throws IOException;
  }

  private final Path stateFile;
  private final Duration interval;
  private final Journal journal;
  private final Compaction compaction;

  private ErasurePasses(NodeRuntime runtime, Journal journal, Compaction compaction) {
    this.stateFile = runtime.getNode().dataDirectory().resolve(STATE_FILE);
    this.interval = runtime.getConfiguration().getErasure().getPassInterval();
    this.journal = journal;
    this.compaction = compaction;
  }

  /** Runs passes on a thread of their own until {@code runtime} closes. */
  public static void start(NodeRuntime runtime, Journal journal, Compaction compaction) {
    ErasurePasses passes = new ErasurePasses(runtime, journal, compaction);
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("erasure").factory());
    long periodMillis = Math.clamp(passes.interval.toMillis() / 20, 1, MAX_POLL_PERIOD.toMillis());
    var _ =
        thread.scheduleWithFixedDelay(
            passes::runPassIfDue, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    runtime.addShutdownHook(thread::shutdown);
  }

  private void runPassIfDue() {
    try {
      if (!Files.exists(stateFile)) {
        // A random phase keeps the nodes from all compacting at once.
        long phaseMillis = ThreadLocalRandom.current().nextLong(interval.toMillis());
        storeState(0, Instant.now().minusMillis(phaseMillis));
      }
      Instant now = Instant.now();
      if (Duration.between(Files.getLastModifiedTime(stateFile).toInstant(), now)
              .abs()
              .compareTo(interval)
          >= 0) {
        String text = Files.readString(stateFile, StandardCharsets.ISO_8859_1).strip();
        storeState(
            journal.expireSegments(text.matches("\\d{1,18}") ? Long.parseLong(text) : 0), now);
        compaction.compactRows();
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("An erasure pass failed, so files keep erased data until the next one", e);
    }
  }

  private void storeState(long sequence, Instant time) throws IOException {
    DurableFiles.replaceFile(
        stateFile, (sequence + "\n").getBytes(StandardCharsets.ISO_8859_1), "rw-------");
    Files.setLastModifiedTime(stateFile, FileTime.from(time));
  }
}
