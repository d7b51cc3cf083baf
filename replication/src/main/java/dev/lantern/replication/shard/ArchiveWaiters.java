package dev.lantern.replication.shard;

import com.google.protobuf.Message;
import dev.lantern.replication.proto.AwaitArchiveResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests that wait at a leader until the backup archive has what is committed. */
final class ArchiveWaiters {
  /** A dropped request is retransmitted, and its sender has a timeout. */
  private static final int MAX_WAITER_COUNT = 4096;

  private record Waiter(long index, Consumer<Message> responder) {}

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long archivedIndex;
  private @Nullable Runnable onWaiter;

  void addWaiter(long commitIndex, Consumer<Message> responder) {
    if (waiters.size() == MAX_WAITER_COUNT) {
      waiters.removeFirst();
    }
    waiters.add(new Waiter(commitIndex, responder));
    releaseWaiters();
  }

  /** See {@link BackupSource#reportArchivedIndex}. */
  void recordArchivedIndex(long index, Runnable onWaiter) {
    this.archivedIndex = Math.max(archivedIndex, index);
    this.onWaiter = onWaiter;
    releaseWaiters();
  }

  private void releaseWaiters() {
    while (!waiters.isEmpty() && waiters.getFirst().index() <= archivedIndex) {
      waiters.removeFirst().responder().accept(AwaitArchiveResponse.getDefaultInstance());
    }
    Runnable listener = onWaiter;
    if (listener != null && !waiters.isEmpty()) {
      onWaiter = null;
      listener.run();
    }
  }
}
