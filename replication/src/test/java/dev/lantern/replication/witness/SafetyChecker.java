package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.Map;
import java.util.TreeMap;

/** Checks that all nodes see one sequence of views, and that no lease outlives its epoch. */
final class SafetyChecker {
  private static final long FIRST_COMMITTED_REVISION = 2;

  private final TreeMap<Long, ClusterView> viewsByRevision = new TreeMap<>();

  ClusterView getNewestView() {
    return viewsByRevision.isEmpty()
        ? ClusterView.getDefaultInstance()
        : viewsByRevision.lastEntry().getValue();
  }

  /** Starts a new sequence, for a test that exceeds the faults that the witnesses tolerate. */
  void forgetViews() {
    viewsByRevision.tailMap(FIRST_COMMITTED_REVISION, false).clear();
  }

  void recordView(ClusterView view) {
    ClusterView known = viewsByRevision.putIfAbsent(view.getRevision(), view);
    if (known != null) {
      assertThat(view.equals(known)).as("one view has revision=%d", view.getRevision()).isTrue();
      return;
    }
    Map.Entry<Long, ClusterView> earlier = viewsByRevision.lowerEntry(view.getRevision());
    Map.Entry<Long, ClusterView> later = viewsByRevision.higherEntry(view.getRevision());
    if (earlier != null) {
      checkSuccession(earlier.getValue(), view);
    }
    if (later != null) {
      checkSuccession(view, later.getValue());
    }
  }

  void checkLease(String gateway, Lease lease) {
    long epoch = lease.getValidEpoch();
    if (epoch == Lease.NO_EPOCH) {
      return;
    }
    ClusterView view = getNewestView();
    if (epoch != view.getEpoch() || !gateway.startsWith(view.getActiveSite())) {
      throw new AssertionError(
          "%s holds a lease of epoch=%d while site %s has epoch=%d"
              .formatted(gateway, epoch, view.getActiveSite(), view.getEpoch()));
    }
  }

  private static void checkSuccession(ClusterView earlier, ClusterView later) {
    assertThat(later.getEpoch()).as("epoch").isGreaterThanOrEqualTo(earlier.getEpoch());
    boolean isSameEpoch = later.getEpoch() == earlier.getEpoch();
    if (isSameEpoch) {
      assertThat(later.getActiveSite()).isEqualTo(earlier.getActiveSite());
    }
    for (ShardConfiguration before : earlier.getShardsList()) {
      ShardConfiguration after = later.getShards(before.getShard());
      assertThat(after.getTerm())
          .as("term")
          .isGreaterThanOrEqualTo(before.getTerm() + (isSameEpoch ? 0 : 1));
      assertThat(after.getVersion() - before.getVersion())
          .as("version increase")
          .isGreaterThanOrEqualTo(after.getTerm() - before.getTerm());
      if (after.getVersion() == before.getVersion()) {
        assertThat(after.getInSyncList()).isEqualTo(before.getInSyncList());
      }
      if (after.getTerm() == before.getTerm()) {
        assertThat(after.getLeader()).isEqualTo(before.getLeader());
      }
      if (after.hasLeader()) {
        assertThat(after.getLeader().getNode()).startsWith(later.getActiveSite());
      }
    }
  }
}
