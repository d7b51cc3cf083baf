package dev.lantern.gateway.admin.settlement;

import dev.lantern.common.admin.AdminException;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster-wide recovery and settlement gauges. A background thread polls the shard leaders, so
 * a scrape never waits for a shard. Every gateway with a lease exports the same values, so queries
 * aggregate them with {@code max}.
 */
final class SettlementMetrics implements MultiCollector, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SettlementMetrics.class);
  private static final Duration POLL_PERIOD = Duration.ofSeconds(2);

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
              "queued_captures",
              "Approved sales that the host has yet to capture.",
              AcquirerStatus::queuedCaptureCount),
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

  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final Supplier<List<AcquirerStatus>> statusReader;
  private volatile List<AcquirerStatus> lastStatuses = List.of();

  /** {@code statusReader} may block, and throws an {@link AdminException} after its timeout. */
  SettlementMetrics(Supplier<List<AcquirerStatus>> statusReader) {
    this.statusReader = statusReader;
    poller.scheduleWithFixedDelay(
        this::pollStatuses, 0, POLL_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    poller.shutdownNow();
  }

  @Override
  public MetricSnapshots collect() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    List<AcquirerStatus> statuses = lastStatuses;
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

  /** The gauges are absent while a shard has no leader, because a partial sum would mislead. */
  private void pollStatuses() {
    try {
      lastStatuses = statusReader.get();
    } catch (AdminException timeout) {
      lastStatuses = List.of();
    } catch (RuntimeException e) {
      lastStatuses = List.of();
      LOG.error("Cannot read the settlement status", e);
    }
  }
}
