package dev.lantern.replication.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The standby stores that get a busy leader's entries with the local part of a round, and so with a
 * quarter of the messages and fsyncs. See journal/replica-batching.md.
 *
 * <p>A grant waits for one standby member (P1), and a commit takes the shorter path through the
 * third location (R1). So nothing waits for the other standby members while those are prompt. If
 * they stop, the deferred members take over, at most one local period later than they would have.
 */
final class DeferredStandbys {
  private static final int MIN_ROUNDS_PER_TICK = 6;
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final ShardContext context;
  private final List<FollowerStream> streams = new ArrayList<>();
  private long previousRound;

  DeferredStandbys(ShardContext context) {
    this.context = context;
  }

  boolean containsStream(FollowerStream stream) {
    return streams.contains(stream);
  }

  /** Called on each tick, with the number of the last round. */
  void updateStreams(Map<String, FollowerStream> streamsByNode, InSyncSet inSyncSet, long round) {
    boolean isBusy = round - previousRound >= MIN_ROUNDS_PER_TICK;
    previousRound = round;
    streams.clear();
    if (dev.lantern.common.runtime.Tuning.get("D", 1) == 0 || !isBusy || !inSyncSet.getQuorum().hasTwoPaths()) {
      return;
    }
    long nowNanos = context.loop().scheduler().getMonotonicNanos();
    for (FollowerStream stream : streamsByNode.values()) {
      if (!stream.isLocal()
          && inSyncSet.containsMember(stream.getMember())
          && stream.getDelayNanos(nowNanos) > MAX_DELAY_NANOS) {
        return;
      }
    }
    // The first replica of a site is its preferred leader, so each standby store serves one leader.
    boolean hasPromptMember = false;
    for (String node : inSyncSet.getConfiguration().getReplicasList()) {
      FollowerStream stream = streamsByNode.get(node);
      if (stream != null && !stream.isLocal() && inSyncSet.containsMember(stream.getMember())) {
        if (hasPromptMember) {
          streams.add(stream);
        }
        hasPromptMember = true;
      }
    }
  }
}
