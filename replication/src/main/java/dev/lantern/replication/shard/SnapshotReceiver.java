package dev.lantern.replication.shard;

import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotChunk;
import dev.lantern.replication.proto.SnapshotResult;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a snapshot as rows from the leader, while the cluster's format is not current. The old
 * state and log stay intact until it is complete (R4).
 */
final class SnapshotReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  private final ShardContext context;
  private final Applier applier;
  private @Nullable SnapshotWriter writer;
  private long transferId;
  private long nextSequence;
  private boolean isWriting;
  private boolean isAbortPending;

  SnapshotReceiver(ShardContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
  }

  /** Abandons a partial transfer, after any outstanding write. */
  void abortTransfer() {
    isAbortPending = writer != null && isWriting;
    if (writer != null && !isWriting) {
      writer.abortInstall();
      writer = null;
    }
  }

  boolean isBusy() {
    return isWriting || applier.isSuspended();
  }

  void handleChunk(String leaderNode, SnapshotChunk chunk) {
    if (isBusy()) {
      return;
    }
    if (chunk.getPosition().getIndex() <= applier.getAppliedIndex()) {
      sendResult(leaderNode, chunk, true);
      return;
    }
    if (chunk.getSequence() == 0 && (writer == null || chunk.getTransferId() != transferId)) {
      abortTransfer();
      transferId = chunk.getTransferId();
      nextSequence = 0;
      writer = applier.getStateMachine().beginSnapshotInstall(chunk.getPosition());
    }
    SnapshotWriter currentWriter = writer;
    if (currentWriter == null || chunk.getTransferId() != transferId) {
      sendResult(leaderNode, chunk, true);
    } else if (chunk.getSequence() != nextSequence) {
      sendResult(leaderNode, chunk, false);
    } else if (chunk.getData().isEmpty()) {
      installSnapshot(currentWriter, () -> sendResult(leaderNode, chunk, true));
    } else {
      isWriting = true;
      currentWriter.writeChunk(
          chunk.getData(),
          () -> {
            isWriting = false;
            nextSequence++;
            if (isAbortPending) {
              abortTransfer();
            } else {
              sendResult(leaderNode, chunk, false);
            }
          });
    }
  }

  private void installSnapshot(SnapshotWriter completeWriter, Runnable onInstalled) {
    isWriting = true;
    writer = null;
    applier.replaceState(
        completeWriter::finishInstall,
        () -> {
          isWriting = false;
          LOG.info(
              "Installed a snapshot: shard={} index={}",
              context.shard(),
              applier.getAppliedIndex());
          context.replicatedLog().advanceCommitIndex(applier.getAppliedIndex());
          onInstalled.run();
        });
  }

  private void sendResult(String leaderNode, SnapshotChunk chunk, boolean isFinished) {
    context.loop().snapshotActivity().recordProgress();
    SnapshotResult.Builder result =
        SnapshotResult.newBuilder()
            .setTransferId(chunk.getTransferId())
            .setSequence(chunk.getSequence())
            .setIsFinished(isFinished);
    context.sendMessage(leaderNode, ShardMessage.newBuilder().setSnapshotResult(result));
  }
}
