package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.acquirer.json.EnumLabels;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The Prometheus metrics of one gateway's acquirer traffic, summed over its worker loops. */
public final class AcquirerMetrics {
  private static final String PREFIX = "lantern_acquirer_";
  private static final String ACQUIRER_LABEL = "acquirer";

  private final Counter authorizations;
  private final Counter responseSeconds;
  private final Gauge connectedLoops;
  private final Gauge weight;
  private final Gauge latency;
  private final Gauge errorRatio;
  private final Gauge inFlightPayments;
  private final LongAdder decidedCount = new LongAdder();
  private final LongAdder undecidedCount = new LongAdder();

  public AcquirerMetrics(PrometheusRegistry registry) {
    authorizations =
        Counter.builder()
            .name(PREFIX + "authorizations_total")
            .help("Authorizations by their result")
            .labelNames(ACQUIRER_LABEL, "result")
            .withoutExemplars()
            .register(registry);
    responseSeconds =
        Counter.builder()
            .name(PREFIX + "response_seconds_total")
            .help("Total response time of the authorizations that were answered in time")
            .labelNames(ACQUIRER_LABEL)
            .withoutExemplars()
            .register(registry);
    connectedLoops = createGauge(registry, "connected_loops", "Loops that reach the acquirer");
    weight = createGauge(registry, "weight_ratio", "Share of its configured weight that it has");
    latency = createGauge(registry, "latency_seconds", "Recent mean response time");
    errorRatio = createGauge(registry, "error_ratio", "Recent share of calls without a decision");
    inFlightPayments = createGauge(registry, "in_flight_payments", "Routed and not yet answered");
  }

  /** Returns the number of authorizations that an acquirer approved or declined. */
  public long getDecidedCount() {
    return decidedCount.sum();
  }

  /** Returns the number of authorizations that failed or went in doubt. */
  public long getUndecidedCount() {
    return undecidedCount.sum();
  }

  private static Gauge createGauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(ACQUIRER_LABEL)
        .withoutExemplars()
        .register(registry);
  }

  /** One loop's contribution to the metrics of one acquirer. Used only on that loop's thread. */
  final class Contribution {
    private final String acquirer;
    private final CounterDataPoint responseTime;
    private final Map<Status, CounterDataPoint> countersByStatus = new EnumMap<>(Status.class);
    private boolean wasReachable;
    private int previousInFlightCount;

    Contribution(String acquirer) {
      this.acquirer = acquirer;
      this.responseTime = responseSeconds.labelValues(acquirer);
    }

    void recordAuthorization(AcquirerResult result) {
      countersByStatus.computeIfAbsent(result.getStatus(), this::getCounter).inc();
      boolean isDecided =
          result.getStatus() == Status.APPROVED || result.getStatus() == Status.DECLINED;
      (isDecided ? decidedCount : undecidedCount).increment();
      responseTime.inc(result.getDurationMicros() / (double) SECONDS.toMicros(1));
    }

    void updateState(boolean isReachable, AcquirerHealth.State health, int inFlightCount) {
      connectedLoops.labelValues(acquirer).inc(Boolean.compare(isReachable, wasReachable));
      weight.labelValues(acquirer).set(health.weight());
      latency.labelValues(acquirer).set(health.latencyNanos() / 1e9);
      errorRatio.labelValues(acquirer).set(health.errorRatio());
      inFlightPayments.labelValues(acquirer).inc((double) inFlightCount - previousInFlightCount);
      wasReachable = isReachable;
      previousInFlightCount = inFlightCount;
    }

    private CounterDataPoint getCounter(Status status) {
      return authorizations.labelValues(acquirer, EnumLabels.STATUSES.getLabel(status));
    }
  }
}
