package dev.lantern.simulation.machine;

import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** Writes archived entries to a store's empty disk, as {@code lantern backup restore} does. */
public final class JournalRestorer {
  private JournalRestorer() {}

  /** Requires that {@code store} is stopped. Each shard's entries start at index 1. */
  public static void restoreJournal(
      ReplicaMachine store, Map<Integer, List<Entry>> entriesByShard, RandomGenerator random) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    Journal journal;
    try {
      journal =
          new Journal(
              new Journal.Environment(store.getDisk(), tasks::add, tasks::add, () -> 0, random),
              store.getJournalSettings());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    entriesByShard.forEach((shard, entries) -> {
      ShardLog log = journal.openShardLog(shard, tasks::add);
      entries.forEach(log::appendEntry);
      log.raisePromise(log.getLast().getTerm(), 0);
      log.sync(() -> {});
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    });
  }
}
