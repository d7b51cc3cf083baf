package dev.lantern.replication.shard;

import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.RebuildProgress;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotMessage;
import java.util.Optional;

/** Passes a store replica's events to the parts that receive and serve snapshots. */
final class SnapshotTransfers {
  private final ShardContext context;
  private final Applier applier;
  private final ReplicaRebuilder rebuilder;
  private final SnapshotServer server;

  SnapshotTransfers(ShardContext context, Applier applier, RetainedTailCopier retainedTailCopier) {
    this.context = context;
    this.applier = applier;
    this.rebuilder =
        new ReplicaRebuilder(
            context, applier, new RequiredSegments(context, applier, retainedTailCopier));
    this.server = new SnapshotServer(context, applier);
  }

  /** Returns the index after which this replica's state, or another store, needs the journal. */
  long getRetainedIndex() {
    long ownIndex =
        rebuilder.isWaitingForSpace() && applier.needsSnapshot()
            ? context.replicatedLog().getCommitIndex()
            : applier.getStateMachine().getCheckpointPosition().getIndex();
    return Math.min(ownIndex, server.getRetainedIndex());
  }

  Optional<RebuildProgress> createProgress() {
    return rebuilder.createProgress();
  }

  void updateView(ClusterView view) {
    rebuilder.updateView(view);
  }

  /** {@code isExcluded} tells that no in-sync set can count on this replica's log (R4). */
  void handleTick(ShardConfiguration configuration, boolean isExcluded) {
    rebuilder.handleTick();
    server.handleTick(configuration);
    long commitIndex = context.replicatedLog().getCommitIndex();
    if (rebuilder.isWaitingForSpace()
        && isExcluded
        && !context.holdsBase(configuration)
        && context.log().getLastIndex() > commitIndex) {
      // These entries would keep every later segment of the shared journal, and so fill the disk.
      context.replicatedLog().resetTo(context.log().getPositionAt(commitIndex));
    }
  }

  void handleMessage(ShardMessage envelope) {
    SnapshotMessage message = envelope.getSnapshot();
    Member sender = envelope.getSender();
    switch (message.getBodyCase()) {
      case NEEDED -> {
        if (envelope.getTerm() == context.log().getPromisedTerm()) {
          rebuilder.handleSnapshotNeeded(message.getNeeded());
        }
      }
      case LEASE -> server.handleLease(sender, message.getLease());
      case MANIFEST_REQUEST -> server.handleManifestRequest(sender, message.getManifestRequest());
      case MANIFEST_RESPONSE -> rebuilder.handleManifest(message.getManifestResponse());
      case RANGE_REQUEST -> server.handleRangeRequest(sender.getNode(), message.getRangeRequest());
      case RANGE_RESPONSE -> rebuilder.handleRange(message.getRangeResponse());
      case BODY_NOT_SET -> {}
    }
  }

  /** Returns whether no snapshot is offered, because its source lacks segments of the tail. */
  boolean isWaitingForSegments() {
    return rebuilder.isWaitingForSegments();
  }

  void handleAcceptedRange(EntryRange range) {
    rebuilder.handleAcceptedRange(range);
  }

  /** A candidate or leader never replaces its state. */
  void stopReceiving() {
    rebuilder.stopTransfer();
  }

  /** A candidate that has adopted a log needs no received file. */
  void discardImport() {
    rebuilder.discardImport();
  }

  void close() {
    stopReceiving();
    server.close();
  }
}
