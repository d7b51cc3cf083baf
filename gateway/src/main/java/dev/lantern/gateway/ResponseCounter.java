package dev.lantern.gateway;

import dev.lantern.replication.proto.ResponseCounts;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    getCounter(status).inc();
  }

  /** Returns the counts that the gateway reports to the witnesses. */
  ResponseCounts getCounts() {
    return ResponseCounts.newBuilder()
        .setServedCount(sumCounts(200, 402))
        .setUnservedCount(sumCounts(202, 429, 500, 503))
        .build();
  }

  private long sumCounts(int... statuses) {
    return IntStream.of(statuses).mapToLong(status -> getCounter(status).getLongValue()).sum();
  }

  private CounterDataPoint getCounter(int status) {
    CounterDataPoint counter = responsesByStatus.get(status);
    return counter == null ? responses.labelValues(Integer.toString(status)) : counter;
  }
}
