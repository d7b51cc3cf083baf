package dev.lantern.simulation;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.consensus.RecordFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.WitnessRecord;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.simulation.machine.WitnessMachine;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a new cluster at the format of an earlier release for a while. Every node runs today's
 * code, but reports the format version that a node of that release would.
 */
final class RollingUpgrade {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final SimulatedCluster cluster;
  private final Map<String, Long> viewRevisionsByNode = new HashMap<>();
  private long upgradeRevision = Long.MAX_VALUE;
  private boolean isFinished;

  /** Starts from the oldest format in which this release serves. */
  RollingUpgrade(SimulatedCluster cluster) {
    this(cluster, FormatVersions.FORMAT_3);
  }

  /** Requires that {@code cluster} has not run yet. */
  RollingUpgrade(SimulatedCluster cluster, int previousFormat) {
    this.cluster = cluster;
    WitnessRecord.Builder record =
        RecordFormat.decodeRecord(
            InitialState.createContent(cluster.getTopology(), cluster.getReplicasPerSite()))
            .orElseThrow()
            .toBuilder();
    record.getAcceptedBuilder().getStateBuilder().getViewBuilder().setFormatVersion(previousFormat);
    for (WitnessMachine witness : cluster.getMachines(WitnessMachine.class)) {
      witness.kill();
      witness.setContent(RecordFormat.encodeRecord(record.build()));
      witness.captureDiskImage();
      witness.start();
    }
    cluster
        .getWorld()
        .setMessageRewriter(message ->
            message instanceof NodeReport report
                ? report.toBuilder().setFormatVersion(previousFormat).build()
                : message);
  }

  /** Alternates between the formats without a draw, which would change every later one. */
  static int selectPreviousFormat(long seed) {
    return seed / 4 % 2 == 0 ? FormatVersions.FORMAT_3 : FormatVersions.FORMAT_4;
  }

  /** Lets the witnesses see that every node runs this release. */
  void finishUpgrade() {
    cluster.getWorld().setMessageRewriter(this::recordViewRevision);
    awaitCurrentFormat();
  }

  /** Returns whether every shard leader has reported a view with the current format. */
  boolean isFinished() {
    return isFinished;
  }

  private Message recordViewRevision(Message message) {
    if (message instanceof NodeReport report) {
      viewRevisionsByNode.put(report.getNode(), report.getViewRevision());
    }
    return message;
  }

  /** A shard leader that is cut off from the witnesses keeps the previous format. */
  private boolean hasReachedShardLeaders(ClusterView view) {
    return view.getShardsList().stream()
        .allMatch(shard ->
            viewRevisionsByNode.getOrDefault(shard.getLeader().getNode(), 0L) >= upgradeRevision);
  }

  private void awaitCurrentFormat() {
    ClusterView view = cluster.getView();
    boolean isCurrent = view.getFormatVersion() == ClusterFormat.CURRENT;
    if (isCurrent) {
      upgradeRevision = Math.min(upgradeRevision, view.getRevision());
    }
    if (isCurrent && hasReachedShardLeaders(view)) {
      cluster.addTrace("The format is current");
      isFinished = true;
    } else {
      cluster.getWorld().schedule(POLL_PERIOD_NANOS, this::awaitCurrentFormat);
    }
  }
}
