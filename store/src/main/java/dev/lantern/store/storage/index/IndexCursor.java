package dev.lantern.store.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Reads several runs as one, in the order of signed hashes, and verifies each block. */
public final class IndexCursor implements AutoCloseable {
  private final List<RunCursor> runCursors = new ArrayList<>();
  private final PriorityQueue<RunCursor> waitingCursors =
      new PriorityQueue<>((first, second) -> Long.compare(first.getHash(), second.getHash()));
  private @Nullable RunCursor current;

  /** Opens the files, but reads nothing yet. */
  IndexCursor(List<Run> runs) throws IOException {
    for (Run run : runs) {
      runCursors.add(new RunCursor(run));
    }
  }

  /** Moves to the next entry, and returns false if there is none. */
  public boolean readEntry() throws IOException {
    if (current != null) {
      advanceCursor(current);
    } else {
      for (RunCursor cursor : runCursors) {
        advanceCursor(cursor);
      }
    }
    current = waitingCursors.poll();
    return current != null;
  }

  public long getHash() {
    return Objects.requireNonNull(current).getHash();
  }

  public long getSequence() {
    return Objects.requireNonNull(current).getSequence();
  }

  @Override
  public void close() throws IOException {
    for (RunCursor cursor : runCursors) {
      cursor.close();
    }
  }

  private void advanceCursor(RunCursor cursor) throws IOException {
    if (cursor.readEntry()) {
      waitingCursors.add(cursor);
    }
  }
}
