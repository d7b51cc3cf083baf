package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;

/** Receives a {@link SnapshotReader}'s chunks. Callbacks run on the shard's loop. */
public interface SnapshotWriter {
  /** Stores the next chunk. One write at a time. */
  void writeChunk(ByteString chunk, Runnable onWritten);

  /**
   * Replaces the stored state atomically and durably, so that the checkpoint position is the
   * snapshot's. With an open state machine, it is called within {@link StateMachine#replaceState}.
   */
  void finishInstall(Runnable onInstalled);

  /** Discards the received chunks. Never called after {@link #finishInstall}. */
  void abortInstall();
}
