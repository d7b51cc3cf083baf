package dev.lantern.gateway.http;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/** Counts what becomes of the accepted connections of one listener. Thread-safe. */
final class HandshakeMetrics {
  final LongAdder startedCount = new LongAdder();
  final LongAdder finishedCount = new LongAdder();

  /** Connections that were closed before their handshake started. */
  final LongAdder droppedCount = new LongAdder();

  void register(PrometheusRegistry registry, String prefix, IntSupplier waitingCounts) {
    CounterWithCallback.builder()
        .name(prefix + "_handshakes_total")
        .help("Merchants' TLS handshakes that started, finished, or were dropped before the start")
        .labelNames("event")
        .callback(counter -> {
          counter.call(startedCount.doubleValue(), "started");
          counter.call(finishedCount.doubleValue(), "finished");
          counter.call(droppedCount.doubleValue(), "dropped");
        })
        .register(registry);
    GaugeWithCallback.builder()
        .name(prefix + "_waiting_handshakes")
        .help("Connections whose TLS handshake has yet to start")
        .callback(gauge -> gauge.call(waitingCounts.getAsInt()))
        .register(registry);
  }
}
