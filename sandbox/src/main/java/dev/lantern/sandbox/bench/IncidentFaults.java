package dev.lantern.sandbox.bench;

import dev.lantern.common.runtime.Role;
import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.ClusterManifest;
import java.util.Comparator;
import java.util.List;

/**
 * The faults of one incident, spelled as for {@code lantern dev fault}.
 *
 * @param preparations injected {@link IncidentOptions#getAbsence} before the incident
 * @param injections start the incident
 * @param repairs end it
 */
record IncidentFaults(List<String> preparations, List<String> injections, List<String> repairs) {
  /** Chooses the targets by the roles that the nodes have in {@code health}. */
  static IncidentFaults plan(
      Incident incident, IncidentOptions options, ClusterManifest manifest, ClusterHealth health) {
    String active = String.valueOf(health.activeSite());
    String standby = active.equals("a") ? "b" : "a";
    return switch (incident) {
      case KILL_ACTIVE, REPEATED_TAKEOVERS -> planKill(active);
      case KILL_STANDBY -> planKill(standby);
      case KILL_THIRD ->
          new IncidentFaults(
              List.of(),
              manifest.nodes().stream()
                  .filter(node ->
                      "third".equals(node.site()) && !node.role().equals(Role.EDGE.getLabel()))
                  .map(node -> "kill " + node.name())
                  .toList(),
              List.of("restart third"));
      case KILL_GATEWAY -> planKill(active + "-gateway-1");
      case KILL_RELAY -> planKill("relay-1");
      case SLOW_SITE -> planThrottle(incident, options, active);
      case SLOW_LEADER -> planThrottle(incident, options, findBusiestLeader(health));
      case SLOW_FOLLOWER -> planThrottle(incident, options, standby + "-store-1");
      case SLOW_GATEWAY -> planThrottle(incident, options, active + "-gateway-1");
      case SLOW_EDGE -> planThrottle(incident, options, "edge-1");
      case SLOW_ACQUIRERS ->
          new IncidentFaults(
              List.of(),
              List.of(
                  "acquirer %s slow --min-ms=%d --max-ms=%d"
                      .formatted(
                          options.getTarget("all"),
                          options.getMinAcquirerMs(),
                          options.getMaxAcquirerMs())),
              List.of("acquirer all normal"));
      case HEAVY_MERCHANT -> new IncidentFaults(List.of(), List.of(), List.of());
      case STALE_STANDBY ->
          new IncidentFaults(
              List.of("cut-database " + standby), List.of("kill " + active, "heal"), List.of());
    };
  }

  private static IncidentFaults planKill(String target) {
    return new IncidentFaults(List.of(), List.of("kill " + target), List.of());
  }

  private static IncidentFaults planThrottle(
      Incident incident, IncidentOptions options, String defaultTarget) {
    String pattern = String.join(" ", options.getStallPattern(incident).toArguments());
    return new IncidentFaults(
        List.of(),
        List.of("throttle " + options.getTarget(defaultTarget) + " " + pattern),
        List.of("heal"));
  }

  private static String findBusiestLeader(ClusterHealth health) {
    return health.nodes().stream()
        .max(Comparator.comparingInt(ClusterHealth.Node::leaderCount))
        .orElseThrow()
        .name();
  }
}
