package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ClusterViewOrBuilder;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Ends a rolling upgrade: raises the view's format version once every node supports it. */
record FormatUpgrade(Topology topology, ClusterHealth health) {
  /** Returns whether it raised the version, which it never lowers. */
  boolean raiseVersion(ClusterView.Builder next, IntFunction<ShardProgress> progressByShard) {
    boolean isDue =
        next.getFormatVersion() < ClusterFormat.CURRENT
            && findBlockingNodes(next).isEmpty()
            && !mayHaveUnrecordedGap(next, progressByShard);
    if (isDue) {
      if (!ClusterFormat.hasFormat3(next) && next.getRecoveryId() != 0) {
        replaceRecoveryId(next);
      }
      next.setFormatVersion(ClusterFormat.CURRENT);
    }
    return isDue;
  }

  /**
   * Returns the nodes that keep the version down: those of an older release, and those that are
   * down.
   */
  List<String> findBlockingNodes(ClusterViewOrBuilder view) {
    if (view.getFormatVersion() >= ClusterFormat.CURRENT) {
      return List.of();
    }
    return topology.getNodes().stream()
        .filter(node -> isBlocking(node, view.getRetiredSite()))
        .map(Topology.Node::name)
        .toList();
  }

  /** After the hold, only the id that {@link #replaceRecoveryId} clears demands the gap. */
  private boolean mayHaveUnrecordedGap(
      ClusterViewOrBuilder view, IntFunction<ShardProgress> progressByShard) {
    return view.getRecoveryId() != 0
        && !view.getRecoveryHold()
        && !IntStream.range(0, view.getShardsCount())
            .mapToObj(progressByShard)
            .allMatch(progress -> progress.hasAppliedFirstProposal(health.getNowMillis()));
  }

  /** A retired site may never return, but a node of it that runs can be in an in-sync set. */
  private boolean isBlocking(Topology.Node node, String retiredSite) {
    OptionalInt version = health.findFormatVersion(node.name());
    return version.isPresent()
        ? version.getAsInt() < ClusterFormat.CURRENT
        : !node.location().getLabel().equals(retiredSite);
  }

  /** A replica of format 2 has forgotten the id, and would record its gap again in a later term. */
  private static void replaceRecoveryId(ClusterView.Builder next) {
    if (next.getRecoveryHold()) {
      OperatorCommands.startRecovery(next);
    } else {
      next.clearRecoveryId();
    }
  }
}
