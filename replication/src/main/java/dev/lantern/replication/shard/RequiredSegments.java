package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ManifestRequest;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.SnapshotNeeded;
import org.jspecify.annotations.Nullable;

/**
 * Decides which segments a snapshot must include before it may replace a stale store's state. That
 * state and the log replicas' journal are a copy of the tail's segments (R4, R8).
 */
final class RequiredSegments {
  private final ShardContext context;
  private final Applier applier;
  private final RetainedTailCopier retainedTailCopier;
  private @Nullable LogPosition leaderBase;
  private boolean leaderHasRetainedTail;

  RequiredSegments(ShardContext context, Applier applier, RetainedTailCopier retainedTailCopier) {
    this.context = context;
    this.applier = applier;
    this.retainedTailCopier = retainedTailCopier;
  }

  void recordSnapshotNeeded(SnapshotNeeded needed) {
    leaderBase = needed.hasBase() ? needed.getBase() : null;
    leaderHasRetainedTail = needed.getHasRetainedTail();
  }

  void addToRequest(ManifestRequest.Builder request, ShardConfiguration configuration) {
    boolean canBuildSegments = holdsBase(configuration) || mayUseRetainedTail(configuration);
    // An installation replaces the state, and an absent site's join lets the journal be trimmed.
    if (context.log().getLastIndex() > 0 && (isSiteAbsent(configuration) || canBuildSegments)) {
      applier.findHistory().map(History::getBuiltEnd).ifPresent(request::setFirstSegmentSequence);
      // A lost segment that this replica cannot build must not stop its join.
      request.setRequiresEverySegment(!applier.needsSnapshot() && canBuildSegments);
    }
  }

  /** The leader's base waits for this store if the site's members lack segments (R8). */
  boolean holdsBase(ShardConfiguration configuration) {
    return context.holdsBase(configuration)
        || (leaderBase != null
            && context.log().getLastIndex() > 0
            && context.replicatedLog().includesPosition(leaderBase));
  }

  private boolean mayUseRetainedTail(ShardConfiguration configuration) {
    return (leaderHasRetainedTail || configuration.hasRetainedTailEnd())
        && !(retainedTailCopier.isExhausted() && hasBuiltCommittedSegments());
  }

  private boolean hasBuiltCommittedSegments() {
    return applier.getAppliedIndex() >= context.replicatedLog().getCommitIndex()
        && applier.findHistory().filter(history -> !history.hasUnbuiltSegments()).isPresent();
  }

  private boolean isSiteAbsent(ShardConfiguration configuration) {
    Location site = context.getLocation(context.getSelf().getNode());
    return configuration.getInSyncList().stream()
        .noneMatch(member -> context.getLocation(member.getNode()) == site);
  }
}
