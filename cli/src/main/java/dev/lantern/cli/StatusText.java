package dev.lantern.cli;

import static java.util.stream.Collectors.joining;

import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admission.HeaviestMerchants;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.replication.witness.AcquirerStatus;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.replication.witness.SegmentSummary;
import dev.lantern.witness.ExternalSystems;
import dev.lantern.witness.InDoubtSummary;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the cluster's status for a terminal, the most urgent facts first. */
final class StatusText {
  private static final int HISTORY_ROW_COUNT = 5;
  private static final int MERCHANT_ROW_COUNT = 5;
  private static final int MIN_SHOWN_STALLED_PERCENT = 10;

  private final StringBuilder text = new StringBuilder();

  private StatusText() {}

  static String formatStatus(
      ClusterStatus status,
      InDoubtSummary inDoubt,
      ExternalSystems external,
      List<HeaviestMerchants.Rate> merchantRates,
      boolean listsAllShards) {
    StatusText output = new StatusText();
    output.appendSummary(status, inDoubt, external);
    output.appendSitesAndNodes(status);
    output.appendStalls(status);
    output.appendTable(
        List.of("SHARD", "STATE", "TERM", "LEADER", "STANDBY LAG", "IN SYNC"),
        status.shards().stream()
            .filter(shard -> listsAllShards || hasProblem(status, shard))
            .toList(),
        shard ->
            List.of(
                shard.shard(),
                shard.state(),
                shard.term(),
                Objects.requireNonNullElse(shard.leader(), "-"),
                shard.standbyLagEntries(),
                String.join(" ", shard.inSync())));
    output.appendTable(
        List.of("HEAVIEST MERCHANTS", "REQUESTS/S"),
        merchantRates.stream().limit(MERCHANT_ROW_COUNT).toList(),
        rate ->
            List.of(
                MerchantIds.formatId(rate.merchantNumber()), Math.round(rate.requestsPerSecond())));
    output.appendHistory(status);
    return output.text.toString();
  }

  private void appendSummary(
      ClusterStatus status, InDoubtSummary inDoubt, ExternalSystems external) {
    String site =
        status.incomingSite() == null
            ? "site " + status.activeSite() + " is active"
            : "%s, moving to site %s: %s"
                .formatted(status.phase(), status.incomingSite(), status.transitionReason());
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("Epoch", status.epoch() + ", " + site));
    rows.add(List.of("Payments", describePayments(status.payments())));
    rows.add(List.of("Standby", describeStandby(status)));
    if (!external.unreachableAcquirers().isEmpty()) {
      rows.add(
          List.of(
              "Acquirers", "UNREACHABLE: " + String.join(", ", external.unreachableAcquirers())));
    }
    for (AcquirerStatus acquirer : status.acquirers()) {
      Stream.of(acquirer.degradation(), acquirer.rule())
          .filter(Objects::nonNull)
          .forEach(text -> rows.add(List.of("Acquirer " + acquirer.name(), text)));
    }
    for (ClusterStatus.Site slowSite : status.sites()) {
      if (slowSite.slowness() != null) {
        rows.add(List.of("Slow", "site " + slowSite.name() + ": " + slowSite.slowness()));
      }
    }
    if (status.retiredSite() != null) {
      rows.add(
          List.of(
              "Retired",
              "site " + status.retiredSite() + "; approvals may exist at one location only"));
    }
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.rebuild() != null) {
        rows.add(List.of("Rebuild", node.name() + " is " + node.rebuild().description()));
      }
      if (node.segments() instanceof SegmentSummary segments
          && (segments.evictedCount() > 0 || segments.hasUploadFailed())) {
        rows.add(List.of("Cold", node.name() + " " + segments.describeColdStorage()));
      }
    }
    if (!status.upgradeWaitingFor().isEmpty()) {
      rows.add(
          List.of(
              "Upgrade",
              "waits for "
                  + String.join(", ", status.upgradeWaitingFor())
                  + " (older release, or down)"));
    }
    rows.add(List.of("In doubt", describeInDoubt(inDoubt)));
    rows.add(List.of("Archive", describeArchive(external.archiveAgeMs())));
    appendRows(rows);
  }

  private void appendSitesAndNodes(ClusterStatus status) {
    appendTable(
        List.of("SITE", "GATEWAYS", "INGRESS", "ACQUIRERS", "CAN LEAD"),
        status.sites(),
        site ->
            List.of(
                site.name(),
                site.liveGatewayCount(),
                site.ingressReachable() ? "reachable" : "UNREACHABLE",
                site.reachableAcquirerCount(),
                site.servableShardCount() + " of " + status.shards().size() + " shards"));
    appendTable(
        List.of("NODE", "LOCATION", "REPLICAS", "LEADS", "HEALTH"),
        status.nodes(),
        node ->
            List.of(
                node.name(),
                node.location(),
                node.replicaCount() == 0 ? "-" : node.replicaCount(),
                node.leaderCount() == 0 ? "-" : node.leaderCount(),
                describeHealth(node)
                    + (node.inService() ? "" : ", not in service")
                    + (node.name().equals(status.witnessLeader()) ? ", group leader" : "")));
  }

  private void appendStalls(ClusterStatus status) {
    appendTable(
        List.of("NODE", "STALLED % OF EACH 5 S, OLDEST FIRST"),
        status.nodes().stream()
            .filter(node ->
                listStalledPercents(node).stream().anyMatch(it -> it >= MIN_SHOWN_STALLED_PERCENT))
            .toList(),
        node ->
            List.of(
                node.name(),
                listStalledPercents(node).stream().map("%2d"::formatted).collect(joining(" "))));
  }

  private static List<Integer> listStalledPercents(ClusterStatus.Node node) {
    return node.speed() == null ? List.of() : node.speed().stalledPercents();
  }

  private void appendHistory(ClusterStatus status) {
    appendTable(
        List.of("EPOCH", "STARTED", "SITE", "REASON"),
        status.epochHistory().reversed().stream().limit(HISTORY_ROW_COUNT).toList(),
        change ->
            List.of(
                change.epoch(),
                change.time().truncatedTo(ChronoUnit.SECONDS),
                change.previousSite() + " -> " + change.activeSite(),
                change.reason()));
    appendTable(
        List.of("COMMAND", "TIME", "OPERATOR", "REASON"),
        status.auditLog().reversed().stream().limit(HISTORY_ROW_COUNT).toList(),
        audit ->
            List.of(
                audit.action() + " " + audit.target(),
                audit.time().truncatedTo(ChronoUnit.SECONDS),
                audit.operator(),
                audit.reason()));
  }

  static String describePayments(ClusterStatus.Payments payments) {
    String causes = String.join("; ", payments.causes());
    return switch (payments.state()) {
      case ClusterStatus.Payments.SERVED ->
          payments.unservedPercent() == 0
              ? "served"
              : "served, but "
                  + payments.unservedPercent()
                  + "% of requests are refused or pending, or fail";
      case ClusterStatus.Payments.PARTLY_SERVED -> "NOT fully served: " + causes;
      default -> "NOT served: " + causes;
    };
  }

  private static String describeStandby(ClusterStatus status) {
    String replicas =
        status.fullyReplicated() ? "in sync" : "in sync, but some replicas are missing";
    return status.takeoverObstacle() == null
        ? (status.standbyInSync() ? replicas : "NOT in sync")
        : "CANNOT take over: "
            + status.takeoverObstacle()
            + (status.standbyInSync() ? "" : "; NOT in sync");
  }

  private static String describeHealth(ClusterStatus.Node node) {
    if (node.fault() != null) {
      return "FAILED: " + node.fault();
    }
    return node.findSlowness()
        .map(cause -> "SLOW: " + cause)
        .orElse(node.rebuild() == null ? "ok" : "rebuilding");
  }

  private static String describeArchive(@Nullable Long ageMs) {
    return ageMs == null
        ? "no archiver has reported a complete archive"
        : "was complete " + ClusterStatus.formatDuration(Duration.ofMillis(ageMs)) + " ago";
  }

  private static String describeInDoubt(InDoubtSummary inDoubt) {
    String count = String.valueOf(inDoubt.inDoubtCount());
    if (!inDoubt.unresponsiveShards().isEmpty()) {
      return "about " + count + "; shards " + inDoubt.unresponsiveShards() + " did not respond";
    }
    return inDoubt.inDoubtCount() == 0
        ? count
        : count + ", by acquirer " + inDoubt.inDoubtByAcquirer();
  }

  private static boolean hasProblem(ClusterStatus status, ClusterStatus.Shard shard) {
    Set<String> stores = new HashSet<>(shard.inSync());
    status.nodes().stream()
        .filter(node -> node.role().equals(Role.LOG_REPLICA.getLabel()))
        .forEach(node -> stores.remove(node.name()));
    return !shard.state().equals("serving") || !stores.equals(Set.copyOf(shard.replicas()));
  }

  private <T> void appendTable(List<String> header, List<T> items, Function<T, List<?>> formatter) {
    if (!items.isEmpty()) {
      List<List<?>> rows = new ArrayList<>(List.of(header));
      items.stream().map(formatter).forEach(rows::add);
      text.append('\n');
      appendRows(rows);
    }
  }

  private void appendRows(List<List<?>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<?> row : rows) {
      for (int column = 0; column < widths.length; column++) {
        widths[column] = Math.max(widths[column], String.valueOf(row.get(column)).length());
      }
    }
    for (List<?> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = String.valueOf(row.get(column));
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
  }
}
