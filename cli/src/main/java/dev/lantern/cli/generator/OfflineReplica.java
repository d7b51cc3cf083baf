package dev.lantern.cli.generator;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.storage.StorageEngine;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** A shard's real state machine and storage, which apply entries that no journal holds. */
final class OfflineReplica {
  /** The first term and epoch of a cluster. */
  static final long TERM = 1;

  private static final long EPOCH = 1;

  /** Above this, entries wait for the checkpoint in progress. */
  private static final long MAX_BUFFERED_BYTES = 48 << 20;

  private static final long CHECKPOINT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final OfflineLoop loop = new OfflineLoop();
  private final ShardStorage storage;
  private final StateMachine stateMachine;
  private LogPosition position = LogPosition.getDefaultInstance();

  OfflineReplica(
      StorageEngine engine, int shard, BiFunction<OfflineLoop, ShardStorage, StateMachine> opener) {
    this.storage = engine.openShard(shard, loop);
    this.stateMachine = opener.apply(loop, storage);
  }

  OfflineLoop getLoop() {
    return loop;
  }

  void applyEntry(List<ByteString> commands) {
    position = LogPosition.newBuilder().setTerm(TERM).setIndex(position.getIndex() + 1).build();
    stateMachine.applyEntry(position, EPOCH, commands);
    loop.advanceClock(0);
    loop.runUntil(
        () -> !storage.isCheckpointInProgress() || storage.getBufferedBytes() < MAX_BUFFERED_BYTES);
  }

  /** Closes the replica once every entry is durable, and returns the last one's position. */
  LogPosition closeAtCheckpoint() {
    while (!storage.getCheckpointPosition().equals(position)) {
      loop.advanceClock(CHECKPOINT_WAIT_NANOS);
      loop.runUntil(() -> !storage.isCheckpointInProgress());
    }
    stateMachine.close(false);
    return position;
  }
}
