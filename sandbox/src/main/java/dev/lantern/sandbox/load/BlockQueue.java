package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Takes the workers' exchanges off their event loops. A full queue blocks the workers, which shows
 * as scheduling lag. Thread-safe.
 */
final class BlockQueue {
  private static final int MAX_BLOCK_COUNT = 256;
  private static final long POLL_INTERVAL_MS = 50;
  private static final long ENQUEUE_TIMEOUT_SECONDS = 30;

  /** Receives each block, and an empty one whenever none has arrived for a while. */
  interface Sink {
    void acceptBlock(List<Exchange> block) throws IOException;
  }

  private final BlockingQueue<List<Exchange>> blocks = new ArrayBlockingQueue<>(MAX_BLOCK_COUNT);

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

  /** Passes blocks to {@code sink} until {@code workersFinished} is done and the queue is empty. */
  void drainBlocks(Future<?> workersFinished, Sink sink) throws IOException, InterruptedException {
    while (!workersFinished.isDone() || !blocks.isEmpty()) {
      List<Exchange> block = blocks.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      sink.acceptBlock(block == null ? List.of() : block);
    }
  }

  /** Returns the time of the oldest waiting exchange, or {@code nowUs} if there is none. */
  long getDrainedUntilUs(long nowUs) {
    List<Exchange> nextBlock = blocks.peek();
    return nextBlock == null ? nowUs : nextBlock.getFirst().getReceivedAtUs();
  }
}
