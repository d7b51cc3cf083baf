package dev.lantern.gateway;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts responses by HTTP status. Safe to use from any thread. */
final class ResponseCounter {
  private final Counter responses;
  private final Map<Integer, CounterDataPoint> responsesByStatus;

  ResponseCounter(PrometheusRegistry registry, String name, String help) {
    responses =
        Counter.builder()
            .name(name)
            .help(help)
            .labelNames("status")
            .withoutExemplars()
            .register(registry);
    responsesByStatus =
        Stream.of(200, 202, 400, 401, 402, 404, 429, 500, 503)
            .collect(
                Collectors.toUnmodifiableMap(
                    status -> status, status -> responses.labelValues(status.toString())));
  }

  void countResponse(int status) {
    CounterDataPoint counter = responsesByStatus.get(status);
    (counter == null ? responses.labelValues(Integer.toString(status)) : counter).inc();
  }
}
