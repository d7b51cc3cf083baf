package dev.lantern.replication.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Turns the sync requests of one iteration of a loop into one request to the {@link Journal}, and
 * one task for their callbacks. Confined to that loop.
 *
 * <p>The writer would otherwise wake at the first shard's request, and the appends that the loop
 * reads in the same poll would need a second fsync.
 */
public final class SyncBatcher {
  private final Journal journal;
  private final Executor loop;
  private final Runnable submitTask = this::submitBatch;
  private List<Runnable> callbacks = new ArrayList<>();

  public SyncBatcher(Journal journal, Executor loop) {
    this.journal = journal;
    this.loop = loop;
  }

  Executor getLoop() {
    return loop;
  }

  /** Runs {@code onDurable} on the loop when every record added so far is fsynced. */
  void syncRecords(Runnable onDurable) {
    if (dev.lantern.common.runtime.Tuning.get("S", 1) == 0) { journal.syncRecords(() -> loop.execute(onDurable)); return; }
    callbacks.add(onDurable);
    if (callbacks.size() == 1) {
      loop.execute(submitTask);
    }
  }

  private void submitBatch() {
    List<Runnable> batch = callbacks;
    callbacks = new ArrayList<>(batch.size());
    journal.syncRecords(() -> loop.execute(() -> batch.forEach(Runnable::run)));
  }
}
