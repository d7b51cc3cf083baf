package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The state that one store derives from one shard's journal. Called on the shard's loop only. */
public interface StateMachine {
  /**
   * Returns the position through which the state survives a power loss. A newly opened state
   * machine is exactly at this position, and the journal is trimmed up to it, so it must keep
   * advancing.
   */
  LogPosition getCheckpointPosition();

  /**
   * Applies one committed entry, on every replica. The result depends only on the arguments and on
   * earlier entries. The first entry of each term has no commands.
   */
  void applyEntry(LogPosition position, long epoch, List<ByteString> commands);

  /** Runs {@code onDurable} once the writes so far are durable, unless the state is replaced. */
  void requestCheckpoint(Runnable onDurable);

  /** Starts serving. Every entry committed in an earlier term has been applied. */
  void startLeading(Leadership leadership);

  /** Stops serving. Proposals that were not applied may still commit under the next leader. */
  void stopLeading();

  /** Returns the segments of the loaded state, if this kind of shard has any. */
  default Optional<History> findHistory() {
    return Optional.empty();
  }

  /** Returns the checkpoints as files, which is how one store rebuilds another. */
  SnapshotFiles getSnapshotFiles();

  /**
   * Closes the state, runs {@code replacement} to change what is stored, and loads the result. No
   * entry is applied until {@code onReplaced} runs.
   */
  void replaceState(Consumer<Runnable> replacement, Runnable onReplaced);

  /** Captures the state as rows, at a position not before the checkpoint position. */
  SnapshotReader openSnapshot();

  /** Releases resources, and erases the stored state if {@code deleteData} is true. */
  void close(boolean deleteData);
}
