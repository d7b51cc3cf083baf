package dev.lantern.gateway;

import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.replication.proto.ResponseCounts;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts responses by HTTP status, and refusals by reason. Safe to use from any thread. */
final class ResponseCounter {
  /** A refusal that another node decided on, or one that has no {@link RefusalReason}. */
  private static final String OTHER_REASON = "other";

  private final Counter responses;
  private final Counter refusals;
  private final Map<Integer, CounterDataPoint> responsesByStatus;

  ResponseCounter(PrometheusRegistry registry, Role role, String help) {
    String prefix = "lantern_" + role.getLabel();
    responses =
        Counter.builder()
            .name(prefix + "_responses_total")
            .help(help)
            .labelNames("status")
            .withoutExemplars()
            .register(registry);
    responsesByStatus =
        Stream.of(200, 202, 400, 401, 402, 404, 429, 500, 503)
            .collect(
                Collectors.toUnmodifiableMap(
                    status -> status, status -> responses.labelValues(status.toString())));
    refusals =
        Counter.builder()
            .name(prefix + "_refusals_total")
            .help("Responses with status 429 or 503, by reason")
            .labelNames("reason")
            .withoutExemplars()
            .register(registry);
    refusals.initLabelValues(OTHER_REASON);
    for (RefusalReason reason : RefusalReason.values()) {
      refusals.initLabelValues(reason.getLabel());
    }
  }

  void countResponse(MerchantResponse response) {
    int status = response.getStatus();
    getCounter(status).inc();
    if (status == 429 || status == 503) {
      refusals
          .labelValues(Objects.requireNonNullElse(response.getRefusalLabel(), OTHER_REASON))
          .inc();
    }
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
