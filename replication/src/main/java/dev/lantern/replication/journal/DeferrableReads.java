package dev.lantern.replication.journal;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Passes the reads that no payment waits for to a journal's background thread, one at a time for
 * all shards. Any other task of that thread therefore waits for at most one of them. Thread-safe.
 */
final class DeferrableReads implements Executor {
  private final Executor backgroundThread;

  /** The first one has been passed on. */
  private final Queue<Runnable> reads = new ArrayDeque<>();

  DeferrableReads(Executor backgroundThread) {
    this.backgroundThread = backgroundThread;
  }

  @Override
  public synchronized void execute(Runnable read) {
    reads.add(read);
    if (reads.size() == 1) {
      submitRead(read);
    }
  }

  private void submitRead(Runnable read) {
    backgroundThread.execute(() -> {
      read.run();
      finishRead();
    });
  }

  private synchronized void finishRead() {
    reads.remove();
    if (reads.peek() instanceof Runnable next) {
      submitRead(next);
    }
  }
}
