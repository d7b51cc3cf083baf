package dev.lantern.replication.journal;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Passes all shards' reads of the files beside a journal to its background thread, one at a time. A
 * read of the journal therefore waits for at most one of them. Thread-safe.
 */
public final class FileReadQueue {
  private final Executor backgroundThread;
  private final Queue<Runnable> urgentReads = new ArrayDeque<>();
  private final Queue<Runnable> deferrableReads = new ArrayDeque<>();
  private boolean isScheduled;

  FileReadQueue(Executor backgroundThread) {
    this.backgroundThread = backgroundThread;
  }

  /** Runs {@code read} on the background thread. If deferrable, it waits for every other kind. */
  public synchronized void submitRead(boolean isDeferrable, Runnable read) {
    (isDeferrable ? deferrableReads : urgentReads).add(read);
    if (!isScheduled) {
      scheduleNextRead();
    }
  }

  private synchronized void scheduleNextRead() {
    isScheduled = !urgentReads.isEmpty() || !deferrableReads.isEmpty();
    if (isScheduled) {
      backgroundThread.execute(() -> {
        takeNextRead().run();
        scheduleNextRead();
      });
    }
  }

  private synchronized Runnable takeNextRead() {
    return (urgentReads.isEmpty() ? deferrableReads : urgentReads).remove();
  }
}
