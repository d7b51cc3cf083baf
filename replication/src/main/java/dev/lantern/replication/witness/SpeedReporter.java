package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ClusterView;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells operators which nodes and sites are slow (E5). */
record SpeedReporter(
    ClusterHealth health,
    SlowNodes slowNodes,
    SlowLeaders slowLeaders,
    SlowSiteDetector slowSites) {

  ClusterStatus.Speed describeNode(String node) {
    OptionalLong latencyMillis = slowLeaders.findLatencyMillis(node);
    return new ClusterStatus.Speed(
        findSlowness(node),
        health.getNode(node).getStallHistory().listStalledPercents(health.getNowMillis()),
        latencyMillis.isPresent() ? latencyMillis.getAsLong() : null);
  }

  @Nullable String findSlowness(ClusterView view, Location site) {
    return slowSites.findSlowness(view, site).orElse(null);
  }

  private @Nullable String findSlowness(String node) {
    if (slowNodes.isSlow(node)) {
      return slowNodes.describeStalls(node);
    }
    return slowLeaders.isSlow(node) ? "granted intents later than the other leaders" : null;
  }
}
