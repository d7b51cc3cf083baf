package dev.lantern.store;

import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.shard.ReplicationSettings;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;

/** Exposes a node's journal and shard replicas to Prometheus. */
final class ReplicaMetrics {
  private static final double MILLIS_PER_SECOND = 1000;

  private final PrometheusRegistry registry;
  private final ReplicaNode node;

  private ReplicaMetrics(PrometheusRegistry registry, ReplicaNode node) {
    this.registry = registry;
    this.node = node;
  }

  static void register(PrometheusRegistry registry, ReplicaNode node) {
    ReplicaMetrics metrics = new ReplicaMetrics(registry, node);
    metrics.addNodeGauge(
        "lantern_journal_stall_seconds",
        "Age of the oldest journal write that is not yet fsynced",
        () -> node.createReport().getDiskStallMillis() / MILLIS_PER_SECOND);
    metrics.addNodeGauge(
        "lantern_journal_tail_quota_bytes",
        "Journal that all shards together may retain for an absent site",
        () -> (double) ReplicationSettings.DEFAULT.tailQuotaBytes());
    metrics.addShardGauge(
        "lantern_shard_leader",
        "1 if this replica is the serving leader",
        report -> report.getRole() == ReplicaRole.REPLICA_ROLE_LEADER ? 1 : 0);
    metrics.addShardGauge(
        "lantern_shard_term", "Highest term promised", report -> (double) report.getTerm());
    metrics.addShardGauge(
        "lantern_shard_commit_index",
        "Highest index known to be committed",
        report -> (double) report.getCommitIndex());
    metrics.addShardGauge(
        "lantern_shard_journal_bytes",
        "Journal retained for the shard",
        report -> (double) report.getJournalBytes());
    metrics.addShardGauge(
        "lantern_shard_history_incomplete",
        "1 while this replica lacks sealed segments",
        report -> report.getHasMissingSegments() ? 1 : 0);
    metrics.addShardGauge(
        "lantern_shard_local_segment_bytes",
        "Sealed segments on this store's own disk",
        report -> (double) report.getSegments().getLocalBytes());
    metrics.addShardGauge(
        "lantern_shard_evicted_segments",
        "Sealed segments that this store has only in cold storage",
        report -> (double) report.getSegments().getEvictedCount());
    metrics.addShardGauge(
        "lantern_shard_missing_segments",
        "Sealed segments of which this store has no copy",
        report -> (double) report.getSegments().getMissingCount());
  }

  private void addNodeGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(sample -> sample.call(value.getAsDouble()))
        .register(registry);
  }

  private void addShardGauge(String name, String help, ToDoubleFunction<ReplicaReport> value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("shard")
        .callback(sample -> {
          for (ReplicaReport report : node.createReport().getReplicasList()) {
            sample.call(value.applyAsDouble(report), Integer.toString(report.getShard()));
          }
        })
        .register(registry);
  }
}
