package dev.lantern.replication.journal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JournalStallTest {
  private final Queue<Runnable> writerTasks = new ArrayDeque<>();
  private final Journal journal;
  private long nowNanos;

  JournalStallTest(@TempDir Path directory) throws IOException {
    journal =
        new Journal(
            new Journal.Environment(
                new FileDisk(directory),
                writerTasks::add,
                Runnable::run,
                () -> nowNanos,
                new Random(1)),
            new Journal.Settings(1 << 20, 0, 200));
  }

  @Test
  void staysStalledBetweenWritesThatAllStall() {
    assertThat(completeWrite(1_500)).as("after one stall").isZero();
    assertThat(completeWrite(1_500)).isGreaterThan(Journal.FAILED_STALL_MILLIS);
    assertThat(completeWrite(5)).as("after a prompt write").isZero();
  }

  /** Returns the stall, in milliseconds, that the journal reports after the write. */
  private long completeWrite(long durationMillis) {
    journal.probeDisk();
    nowNanos += MILLISECONDS.toNanos(durationMillis);
    while (!writerTasks.isEmpty()) {
      writerTasks.remove().run();
    }
    return NANOSECONDS.toMillis(journal.getStallNanos());
  }
}
