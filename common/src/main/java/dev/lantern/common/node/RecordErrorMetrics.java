package dev.lantern.common.node;

import dev.lantern.common.runtime.RecordErrorListener;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and exports the references of the records that a node has recently failed to read. */
public final class RecordErrorMetrics implements RecordErrorListener {
  static final int MAX_REFERENCE_COUNT = 20;
  static final long REPORT_DURATION_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final Logger LOG = LoggerFactory.getLogger(RecordErrorMetrics.class);

  private final LongSupplier nanoClock;

  /** Oldest first. An entry is never updated, so a record is logged once in each duration. */
  private final SequencedMap<Long, Long> reportNanosByReference = new LinkedHashMap<>();

  public RecordErrorMetrics(PrometheusRegistry registry) {
    this(registry, System::nanoTime);
  }

  RecordErrorMetrics(PrometheusRegistry registry, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    GaugeWithCallback.builder()
        .name("lantern_unreadable_record")
        .help("1 for each record that a request, timer or webhook failed to read in the last hour")
        .labelNames("reference")
        .callback(this::exportReferences)
        .register(registry);
  }

  @Override
  public synchronized void reportError(long reference, RuntimeException cause) {
    removeOldReports();
    if (reportNanosByReference.size() < MAX_REFERENCE_COUNT
        && reportNanosByReference.putIfAbsent(reference, nanoClock.getAsLong()) == null) {
      LOG.error("Cannot read the record with reference={}", reference, cause);
    }
  }

  private synchronized void exportReferences(GaugeWithCallback.Callback gauge) {
    removeOldReports();
    gauge.call(0, "none");
    reportNanosByReference.keySet().forEach(reference -> gauge.call(1, reference.toString()));
  }

  private void removeOldReports() {
    long nowNanos = nanoClock.getAsLong();
    reportNanosByReference.values().removeIf(nanos -> nowNanos - nanos >= REPORT_DURATION_NANOS);
  }
}
