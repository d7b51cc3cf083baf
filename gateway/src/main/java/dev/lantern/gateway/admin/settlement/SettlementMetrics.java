package dev.lantern.gateway.admin.settlement;

import dev.lantern.common.admin.AdminException;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.replication.gateway.Lease;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The cluster-wide recovery and settlement gauges, read from the shard leaders at each scrape.
 * Every gateway with a lease exports the same values, so queries aggregate them with {@code max}.
 */
record SettlementMetrics(
    GatewayPorts ports, SettlementReader reader, List<AcquirerProfile> profiles)
    implements MultiCollector {
  private record Gauge(String name, String help, ToDoubleFunction<AcquirerStatus> value) {}

  private static final List<Gauge> GAUGES =
      List.of(
          new Gauge("in_doubt_operations", "Operations in doubt.", AcquirerStatus::inDoubtCount),
          new Gauge("queued_voids", "Voids not yet acknowledged.", AcquirerStatus::voidCount),
          new Gauge(
              "watched_voids",
              "Voids that matched nothing and are being repeated.",
              AcquirerStatus::watchedVoidCount),
          new Gauge(
              "oldest_void_age_seconds",
              "Age of the oldest void not yet acknowledged.",
              status -> status.oldestVoidAgeMs() / 1e3),
          new Gauge(
              "deferred_operations",
              "Captures and refunds that wait for the acquirer.",
              AcquirerStatus::deferredCount),
          new Gauge(
              "oldest_deferred_age_seconds",
              "Age of the oldest deferred capture or refund.",
              status -> status.oldestDeferredAgeMs() / 1e3),
          new Gauge(
              "cutoff_at_risk",
              "1 if the backlog may outlast the cutoff, or a close has missed it.",
              status -> status.cutoffAtRisk() ? 1 : 0),
          new Gauge(
              "settled_batches", "Batches that have settled.", status -> status.batch().id() - 1),
          new Gauge(
              "batch_closing",
              "1 from the start of a drain until the batch has settled.",
              status -> status.batch().stage().equals("open") ? 0 : 1),
          new Gauge(
              "open_exceptions",
              "Differences from the acquirer that need an operator or await a void.",
              AcquirerStatus::openExceptionCount));

  @Override
  public MetricSnapshots collect() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    List<AcquirerStatus> statuses = readStatuses();
    for (Gauge gauge : GAUGES) {
      GaugeSnapshot.Builder snapshot =
          GaugeSnapshot.builder().name("lantern_settlement_" + gauge.name()).help(gauge.help());
      for (AcquirerStatus status : statuses) {
        snapshot.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of("acquirer", status.acquirer()))
                .value(gauge.value().applyAsDouble(status))
                .build());
      }
      snapshots.metricSnapshot(snapshot.build());
    }
    return snapshots.build();
  }

  /** A shard without a leader must not fail the scrape of the gateway's other metrics. */
  private List<AcquirerStatus> readStatuses() {
    if (ports.lease().getValidEpoch() == Lease.NO_EPOCH) {
      return List.of();
    }
    try {
      return reader.readStatus(profiles).acquirers();
    } catch (AdminException timeout) {
      return List.of();
    }
  }
}
