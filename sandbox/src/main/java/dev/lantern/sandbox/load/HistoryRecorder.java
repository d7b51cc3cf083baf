package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.sandbox.history.HistoryWriter;
import dev.lantern.sandbox.history.proto.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes the workers' exchanges off their event loops: one thread writes them to the history file
 * and keeps the statistics. A full queue blocks the workers, which shows as scheduling lag.
 */
final class HistoryRecorder {
  private static final int MAX_QUEUED_BLOCK_COUNT = 256;
  private static final long POLL_INTERVAL_MS = 50;
  private static final long ENQUEUE_TIMEOUT_SECONDS = 30;

  /** How long after a second's end its exchanges have arrived from all workers. */
  private static final long PROGRESS_DELAY_US = 250_000;

  private final BlockingQueue<List<Exchange>> blocks =
      new ArrayBlockingQueue<>(MAX_QUEUED_BLOCK_COUNT);
  private final RunClock clock;
  private final Consumer<LoadProgress> progressListener;
  private int reportedSecondCount;

  HistoryRecorder(RunClock clock, Consumer<LoadProgress> progressListener) {
    this.clock = clock;
    this.progressListener = progressListener;
  }

  /** Thread-safe. */
  void enqueueBlock(List<Exchange> block) {
    try {
      if (!blocks.offer(block, ENQUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            "The history file accepted nothing for " + ENQUEUE_TIMEOUT_SECONDS + " s");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while recording the history", e);
    }
  }

  /** Records blocks until {@code workersFinished} is complete and the queue is empty. */
  void recordBlocks(HistoryWriter writer, LoadReport report, CompletableFuture<?> workersFinished)
      throws IOException, InterruptedException {
    while (!workersFinished.isDone() || !blocks.isEmpty()) {
      List<Exchange> block = blocks.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      if (block != null) {
        writer.appendBlock(block);
        block.forEach(report::addExchange);
      }
      // Behind a backlog, the oldest waiting block tells which seconds are complete.
      List<Exchange> nextBlock = blocks.peek();
      reportProgress(
          report.getTimeline(),
          nextBlock == null ? clock.getNowUs() : nextBlock.getFirst().getReceivedAtUs());
    }
  }

  private void reportProgress(Timeline timeline, long recordedUntilUs) {
    long elapsedUs = recordedUntilUs - timeline.getStartMs() * 1000 - PROGRESS_DELAY_US;
    for (; reportedSecondCount < elapsedUs / MICROS_PER_SECOND; reportedSecondCount++) {
      Tally responses = timeline.sumByResponse(reportedSecondCount, reportedSecondCount + 1);
      progressListener.accept(
          new LoadProgress(reportedSecondCount, responses, timeline.getOpenOperationCount()));
    }
  }
}
