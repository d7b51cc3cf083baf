package dev.lantern.witness;

import dev.lantern.replication.witness.ClusterStatus;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Exports the cluster's status. Without a leader, a witness exports only that and the archive's
 * age.
 */
record WitnessMetrics(
    String witness,
    Supplier<Optional<ClusterStatus>> statusSupplier,
    InDoubtPoller poller,
    ArchiveProgress archive)
    implements MultiCollector {

  @Override
  public MetricSnapshots collect() {
    Optional<ClusterStatus> status = statusSupplier.get();
    Gauges gauges = new Gauges(MetricSnapshots.builder());
    gauges.addFlag(
        "witness_has_leader", "This witness is in contact with a leader", status.isPresent());
    gauges.addValue(
        "archive_age_seconds",
        "The time since an archive could restore every committed entry",
        archive.findAge().map(age -> age.toMillis() / 1000.0).orElse(Double.POSITIVE_INFINITY));
    status.ifPresent(known -> {
      addClusterGauges(gauges, known);
      addSiteGauges(gauges, known);
      addNodeAndShardGauges(gauges, known);
    });
    return gauges.snapshots().build();
  }

  private void addClusterGauges(Gauges gauges, ClusterStatus status) {
    gauges.addFlag(
        "witness_is_leader", "This witness leads", witness.equals(status.witnessLeader()));
    gauges.addValue(
        "cluster_format_version", "The version that commands may use", status.formatVersion());
    gauges.addValue(
        "cluster_upgrade_waiting_nodes",
        "Nodes that keep the format version down",
        status.upgradeWaitingFor().size());
    gauges.addValue("cluster_epoch", "The current epoch", status.epoch());
    gauges.addFlag("cluster_serving", "A gateway and every shard serve", status.serving());
    gauges.addCheck(
        "cluster_payments_served",
        "No fault or hold stops new payments",
        String.join("; ", status.payments().causes()));
    gauges.addCheck(
        "cluster_standby_can_take_over",
        "The standby site could serve all payments",
        Objects.requireNonNullElse(status.takeoverObstacle(), ""));
    gauges.addFlag(
        "cluster_standby_in_sync",
        "The standby has a member of every shard",
        status.standbyInSync());
    gauges.addFlag(
        "cluster_fully_replicated", "Every replica is in sync", status.fullyReplicated());
    gauges.addFlag(
        "cluster_site_retired",
        "The cluster may run on one location",
        status.retiredSite() != null);
    gauges.addFlag(
        "cluster_recovery_hold", "Payments await an operator's review", status.recoveryHold());
    gauges.addValue(
        "cluster_in_doubt", "Operations in doubt", poller.getLastSummary().inDoubtCount());
  }

  private static void addSiteGauges(Gauges gauges, ClusterStatus status) {
    Series<ClusterStatus.Site> sites =
        new Series<>(gauges, status.sites(), site -> Labels.of("site", site.name()));
    sites.addValues(
        "site_active", "The site has the epoch", s -> s.name().equals(status.activeSite()) ? 1 : 0);
    sites.addValues(
        "site_slow", "The site depends on a slow node", s -> s.slowness() == null ? 0 : 1);
    sites.addValues(
        "site_live_gateways", "Gateways that report", ClusterStatus.Site::liveGatewayCount);
    sites.addValues(
        "site_ingress_reachable",
        "The edges and the merchant address, where configured, reach the site",
        s -> s.ingressReachable() ? 1 : 0);
    sites.addValues(
        "site_reachable_acquirers",
        "Acquirers that the site reaches",
        ClusterStatus.Site::reachableAcquirerCount);
    sites.addValues(
        "site_servable_shards",
        "Shards that the site leads or could lead",
        ClusterStatus.Site::servableShardCount);
  }

  private static void addNodeAndShardGauges(Gauges gauges, ClusterStatus status) {
    Series<ClusterStatus.Node> nodes =
        new Series<>(
            gauges,
            status.nodes().stream().filter(ClusterStatus.Node::inService).toList(),
            node ->
                Labels.of("node", node.name(), "role", node.role(), "location", node.location()));
    nodes.addValues(
        "node_healthy", "The node reports and has no fault", n -> n.fault() == null ? 1 : 0);
    nodes.addValues(
        "node_slow",
        "The node is much slower than its peers",
        n -> n.findSlowness().isPresent() ? 1 : 0);
    nodes.addValues(
        "node_stalled_ratio",
        "The share of the last 5 s in which the node could not work",
        n -> n.speed() == null ? 0 : n.speed().stalledPercents().getLast() / 100.0);
    nodes.addValues(
        "node_intent_latency_seconds",
        "The mean intent latency of the fastest shard that the store leads, or 0 without any",
        n ->
            n.speed() == null
                ? 0
                : Objects.requireNonNullElse(n.speed().intentLatencyMs(), 0L) / 1e3);
    nodes.addValues(
        "node_journal_bytes",
        "Journal bytes that the node retains",
        ClusterStatus.Node::journalBytes);
    nodes.addValues(
        "node_rebuild_remaining_bytes",
        "Bytes that the store's rebuilds have yet to copy",
        n ->
            n.rebuild() == null
                ? 0
                : (double) (n.rebuild().totalBytes() - n.rebuild().copiedBytes()));
    nodes.addValues(
        "node_rebuild_lacks_space",
        "A rebuild waits for disk space",
        n -> n.rebuild() != null && n.rebuild().lacksSpace() ? 1 : 0);
    Series<ClusterStatus.Shard> shards =
        new Series<>(gauges, status.shards(), s -> Labels.of("shard", String.valueOf(s.shard())));
    shards.addValues(
        "shard_serving",
        "The shard has a working leader",
        s -> s.state().equals("serving") ? 1 : 0);
    shards.addValues("shard_term", "The shard's term", ClusterStatus.Shard::term);
    shards.addValues("shard_in_sync_members", "Members of the in-sync set", s -> s.inSync().size());
    shards.addValues(
        "shard_standby_lag_entries",
        "Committed entries that the standby lacks",
        ClusterStatus.Shard::standbyLagEntries);
  }

  private record Gauges(MetricSnapshots.Builder snapshots) {
    void addFlag(String name, String help, boolean isSet) {
      addValue(name, help, isSet ? 1 : 0);
    }

    /** Adds 1 if {@code cause} is empty, and otherwise 0 with a label that alerts can quote. */
    void addCheck(String name, String help, String cause) {
      new Series<>(this, List.of(cause), text -> Labels.of("cause", text))
          .addValues(name, help, text -> text.isEmpty() ? 1 : 0);
    }

    void addValue(String name, String help, Number value) {
      new Series<>(this, List.of(value), _ -> Labels.EMPTY)
          .addValues(name, help, Number::doubleValue);
    }
  }

  private record Series<T>(Gauges gauges, List<T> items, Function<T, Labels> labeler) {
    void addValues(String name, String help, ToDoubleFunction<T> valueReader) {
      GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("lantern_" + name).help(help);
      for (T item : items) {
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(labeler.apply(item))
                .value(valueReader.applyAsDouble(item))
                .build());
      }
      gauges.snapshots().metricSnapshot(gauge.build());
    }
  }
}
