package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.sandbox.history.HistoryWriter;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Writes the exchanges of all generators to the history file and keeps the statistics. */
final class HistoryRecorder {
  /** How long after a second's end its exchanges have arrived from all workers. */
  private static final long PROGRESS_DELAY_US = 250_000;

  private final BlockQueue blocks;
  private final RunClock clock;
  private final Consumer<LoadProgress> progressListener;
  private int reportedSecondCount;

  HistoryRecorder(BlockQueue blocks, RunClock clock, Consumer<LoadProgress> progressListener) {
    this.blocks = blocks;
    this.clock = clock;
    this.progressListener = progressListener;
  }

  /** Records blocks until {@code workersFinished} is complete and the queue is empty. */
  void recordBlocks(HistoryWriter writer, LoadReport report, Future<?> workersFinished)
      throws IOException, InterruptedException {
    blocks.drainBlocks(
        workersFinished,
        block -> {
          if (!block.isEmpty()) {
            writer.appendBlock(block);
            block.forEach(report::addExchange);
          }
          reportProgress(report, blocks.getDrainedUntilUs(clock.getNowUs()));
        });
  }

  private void reportProgress(LoadReport report, long recordedUntilUs) throws IOException {
    Timeline timeline = report.getTimeline();
    long elapsedUs = recordedUntilUs - timeline.getStartMs() * 1000 - PROGRESS_DELAY_US;
    for (; reportedSecondCount < elapsedUs / MICROS_PER_SECOND; reportedSecondCount++) {
      report.addHostCpuTimes(HostCpuTimes.read());
      progressListener.accept(
          new LoadProgress(
              reportedSecondCount,
              timeline.sumByResponse(reportedSecondCount, reportedSecondCount + 1),
              timeline.getOpenOperationCount(),
              timeline.getConnections().getOpenCount()));
    }
  }
}
