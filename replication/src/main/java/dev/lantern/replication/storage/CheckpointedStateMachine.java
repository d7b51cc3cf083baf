package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.History;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Adds periodic checkpoints and snapshots to state that is kept in a {@link ShardStorage}. */
public final class CheckpointedStateMachine implements StateMachine {
  /** Bounds the journal that a restart replays, and the writes that the storage buffers. */
  private static final long CHECKPOINT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Starts a checkpoint early, because a replica that catches up applies far more in a period. */
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  /** The part of a {@link StateMachine} that is particular to one kind of shard. */
  public interface State {
    /** See {@link StateMachine#applyEntry}. */
    void applyEntry(LogPosition position, long epoch, List<ByteString> commands);

    /** See {@link StateMachine#startLeading}. */
    void startLeading(Leadership leadership);

    /** See {@link StateMachine#stopLeading}. */
    void stopLeading();

    /** Writes cached changes to the storage, and returns the rest of the state as of this call. */
    Supplier<ByteString> captureImage();

    /**
     * Writes a bounded part of the cached changes, so that {@link #captureImage} does not stall the
     * loop. Returns whether few enough remain.
     */
    default boolean flushCache() {
      return true;
    }

    /** See {@link StateMachine#findHistory}. */
    default Optional<History> findHistory() {
      return Optional.empty();
    }

    /** Cancels timers and handlers, before the state is replaced or its storage is closed. */
    default void close() {}
  }

  private final ShardStorage storage;
  private final Function<ByteString, State> stateLoader;
  private final Scheduler scheduler;
  private final List<Runnable> checkpointRequests = new ArrayList<>();
  private Cancellable checkpointTimer;
  private State state;
  private LogPosition appliedPosition;
  private boolean isStorageBusy;

  /** Opens the state; {@code stateLoader} builds it from an image, again after each snapshot. */
  public CheckpointedStateMachine(
      Scheduler scheduler, ShardStorage storage, Function<ByteString, State> stateLoader) {
    this.scheduler = scheduler;
    this.storage = storage;
    this.stateLoader = stateLoader;
    this.state = stateLoader.apply(storage.readCheckpointImage());
    this.appliedPosition = storage.getCheckpointPosition();
    // A random phase keeps the shards of one store from all writing at once.
    this.checkpointTimer =
        scheduler.schedule(
            scheduler.getRandom().nextLong(CHECKPOINT_PERIOD_NANOS), this::startCheckpoint);
  }

  @Override
  public LogPosition getCheckpointPosition() {
    return storage.getCheckpointPosition();
  }

  @Override
  public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
    state.applyEntry(position, epoch, commands);
    appliedPosition = position;
    if (!isStorageBusy && storage.getBufferedBytes() > MAX_BUFFERED_BYTES) {
      checkpointTimer.cancel();
      startCheckpoint();
    }
  }

  @Override
  public void requestCheckpoint(Runnable onDurable) {
    checkpointRequests.add(onDurable);
    startRequestedCheckpoint();
  }

  @Override
  public void startLeading(Leadership leadership) {
    state.startLeading(leadership);
  }

  @Override
  public void stopLeading() {
    state.stopLeading();
  }

  @Override
  public SnapshotReader openSnapshot() {
    return storage.openSnapshot();
  }

  @Override
  public Optional<History> findHistory() {
    return state.findHistory();
  }

  @Override
  public SnapshotFiles getSnapshotFiles() {
    return storage.getSnapshotFiles();
  }

  @Override
  public void replaceState(Consumer<Runnable> replacement, Runnable onReplaced) {
    checkpointTimer.cancel();
    checkpointRequests.clear();
    state.close();
    replacement.accept(() -> {
      state = stateLoader.apply(storage.readCheckpointImage());
      appliedPosition = storage.getCheckpointPosition();
      isStorageBusy = false;
      startCheckpoint();
      onReplaced.run();
    });
  }

  @Override
  public void close(boolean deleteData) {
    checkpointTimer.cancel();
    state.close();
    storage.close(deleteData);
  }

  private void startRequestedCheckpoint() {
    if (!isStorageBusy && !checkpointRequests.isEmpty()) {
      checkpointTimer.cancel();
      startCheckpoint();
    }
  }

  private void startCheckpoint() {
    if (!state.flushCache()) {
      checkpointTimer = scheduler.schedule(FLUSH_INTERVAL_NANOS, this::startCheckpoint);
      return;
    }
    checkpointTimer = scheduler.schedule(CHECKPOINT_PERIOD_NANOS, this::startCheckpoint);
    boolean hasChanges =
        !checkpointRequests.isEmpty() || !appliedPosition.equals(storage.getCheckpointPosition());
    if (!isStorageBusy && hasChanges) {
      isStorageBusy = true;
      List<Runnable> requests = List.copyOf(checkpointRequests);
      checkpointRequests.clear();
      storage.startCheckpoint(
          appliedPosition,
          state.captureImage(),
          () -> {
            isStorageBusy = false;
            requests.forEach(Runnable::run);
            startRequestedCheckpoint();
          });
    }
  }
}
