package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ViewUpdate;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Sends committed views to the nodes, as differences. The leader pushes each one at once, as does a
 * site's witness within its site, where it learns of a commit first. Any witness repairs a node
 * whose report shows that it missed a push.
 */
final class ViewPublisher {
  /** A report sent within this time of a commit may simply have crossed the push. */
  private static final long PUSH_TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private record Commit(long revision, long timeNanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final Queue<Commit> recentCommits = new ArrayDeque<>();
  private ClusterView view = ClusterView.getDefaultInstance();
  private long overdueRevision;

  ViewPublisher(Scheduler scheduler, Network network, Topology topology) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
  }

  void publishView(ClusterView nextView, boolean isLeader) {
    ClusterView previousView = view;
    view = nextView;
    advanceOverdueRevision();
    recentCommits.add(new Commit(view.getRevision(), scheduler.getMonotonicNanos()));
    Location location = topology.getNode(network.getLocalAddress().node()).location();
    if (isLeader || location != Location.THIRD) {
      ViewUpdate update = createUpdate(previousView.getRevision());
      for (Topology.Node node : topology.getNodes()) {
        if (node.role() != Role.WITNESS
            && node.role() != Role.EDGE
            && (isLeader || node.location() == location)) {
          network.send(Address.ofControlLoop(node.name()), update);
        }
      }
    }
  }

  void repairNode(NodeReport report) {
    advanceOverdueRevision();
    if (report.getViewRevision() < overdueRevision) {
      network.send(Address.ofControlLoop(report.getNode()), createUpdate(report.getViewRevision()));
    }
  }

  private void advanceOverdueRevision() {
    long nowNanos = scheduler.getMonotonicNanos();
    while (!recentCommits.isEmpty()
        && nowNanos - recentCommits.element().timeNanos() >= PUSH_TRANSIT_NANOS) {
      overdueRevision = recentCommits.remove().revision();
    }
  }

  /** Returns an update for any node at {@code baseRevision} or later. */
  private ViewUpdate createUpdate(long baseRevision) {
    ClusterView.Builder difference = view.toBuilder().clearShards();
    for (ShardConfiguration shard : view.getShardsList()) {
      if (shard.getChangeRevision() > baseRevision) {
        difference.addShards(shard);
      }
    }
    return ViewUpdate.newBuilder().setBaseRevision(baseRevision).setView(difference).build();
  }
}
