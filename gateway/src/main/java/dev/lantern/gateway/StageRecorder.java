package dev.lantern.gateway;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.payments.client.StageListener;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.OperationOrBuilder;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/** Sums one loop's time by stage for the metrics, and logs the stages of its slow operations. */
final class StageRecorder implements StageListener {
  private static final long SLOW_ADDED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SLOW_ACQUIRER_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** In an incident every operation is slow, and a line for each would add to it. */
  private static final long MIN_LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final CounterDataPoint queueSeconds;
  private final CounterDataPoint intentSeconds;
  private final CounterDataPoint acquirerSeconds;
  private final CounterDataPoint outcomeSeconds;
  private final LongSupplier monotonicNanos;
  private final Consumer<String> log;
  private long nextLogNanos;

  /** {@code stageSeconds} is the process's result of {@link #registerCounter}. */
  StageRecorder(Counter stageSeconds, Scheduler loop) {
    this(stageSeconds, loop::getMonotonicNanos, LoggerFactory.getLogger(StageRecorder.class)::info);
  }

  StageRecorder(Counter stageSeconds, LongSupplier monotonicNanos, Consumer<String> log) {
    this.queueSeconds = stageSeconds.labelValues("queue");
    this.intentSeconds = stageSeconds.labelValues("intent");
    this.acquirerSeconds = stageSeconds.labelValues("acquirer");
    this.outcomeSeconds = stageSeconds.labelValues("outcome");
    this.monotonicNanos = monotonicNanos;
    this.log = log;
    this.nextLogNanos = monotonicNanos.getAsLong();
  }

  static Counter registerCounter(PrometheusRegistry registry) {
    return Counter.builder()
        .name("lantern_gateway_stage_seconds_total")
        .help("Time that the operations which were sent to an acquirer spent in each stage")
        .labelNames("stage")
        .withoutExemplars()
        .register(registry);
  }

  @Override
  public void recordStages(
      OperationOrBuilder operation,
      long queueNanos,
      long intentNanos,
      long acquirerNanos,
      long outcomeNanos) {
    queueSeconds.inc(queueNanos / 1e9);
    intentSeconds.inc(intentNanos / 1e9);
    acquirerSeconds.inc(acquirerNanos / 1e9);
    outcomeSeconds.inc(outcomeNanos / 1e9);
    if (queueNanos + intentNanos + outcomeNanos < SLOW_ADDED_NANOS
        && acquirerNanos < SLOW_ACQUIRER_NANOS) {
      return;
    }
    long nowNanos = monotonicNanos.getAsLong();
    if (nowNanos - nextLogNanos < 0) {
      return;
    }
    nextLogNanos = nowNanos + MIN_LOG_INTERVAL_NANOS;
    long paymentReference =
        Revisions.hasTarget(operation)
            ? Revisions.getTargetReference(operation)
            : operation.getReference();
    log.accept(
        "Slow operation: payment=%s kind=%s shard=%d acquirer=%s queue_ms=%d intent_ms=%d acquirer_ms=%d outcome_ms=%d"
            .formatted(
                ObjectType.PAYMENT_INTENT.formatId(paymentReference),
                operation.getKind(),
                References.getShard(paymentReference),
                operation.getAcquirer(),
                TimeUnit.NANOSECONDS.toMillis(queueNanos),
                TimeUnit.NANOSECONDS.toMillis(intentNanos),
                TimeUnit.NANOSECONDS.toMillis(acquirerNanos),
                TimeUnit.NANOSECONDS.toMillis(outcomeNanos)));
  }
}
