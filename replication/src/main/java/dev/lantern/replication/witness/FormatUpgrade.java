package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ClusterViewOrBuilder;
import java.util.List;
import java.util.OptionalInt;

/** Ends a rolling upgrade: raises the view's format version once every node supports it. */
record FormatUpgrade(Topology topology, ClusterHealth health) {
  /** Returns whether it raised the version, which it never lowers. */
  boolean raiseVersion(ClusterView.Builder next) {
    boolean isDue =
        next.getFormatVersion() < ClusterFormat.CURRENT && findBlockingNodes(next).isEmpty();
    if (isDue) {
      if (!ClusterFormat.isSupported(next) && next.getRecoveryHold()) {
        // A witness of format 2 could set the hold without a recovery id.
        OperatorCommands.startRecovery(next);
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

  /** A retired site may never return, but a node of it that runs can be in an in-sync set. */
  private boolean isBlocking(Topology.Node node, String retiredSite) {
    OptionalInt version = health.findFormatVersion(node.name());
    return version.isPresent()
        ? version.getAsInt() < ClusterFormat.CURRENT
        : !node.location().getLabel().equals(retiredSite);
  }
}
