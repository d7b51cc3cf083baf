package dev.lantern.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StageRecorderTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long PAYMENT_REFERENCE = References.createReference(3, 7);
  private static final Operation REFUND =
      Operation.newBuilder()
          .setKind(OperationKind.REFUND)
          .setReference(References.createReference(3, 9))
          .setPaymentReference(PAYMENT_REFERENCE)
          .setAcquirer("b")
          .build();

  private final Counter stageSeconds = StageRecorder.registerCounter(new PrometheusRegistry());
  private final List<String> lines = new ArrayList<>();
  private long nowNanos;
  private final StageRecorder recorder =
      new StageRecorder(stageSeconds, () -> nowNanos, lines::add);

  @Test
  void sumsTheStagesOfPromptOperationsWithoutALine() {
    recordMillis(0, 125, 2_000, 250);
    recordMillis(0, 125, 500, 0);

    assertThat(stageSeconds.labelValues("intent").get()).isEqualTo(0.25);
    assertThat(stageSeconds.labelValues("acquirer").get()).isEqualTo(2.5);
    assertThat(lines).isEmpty();
  }

  @Test
  void logsASlowOperationUnderItsPaymentsId() {
    recordMillis(400, 60, 300, 70);

    assertThat(lines)
        .containsExactly(
            "Slow operation: payment="
                + ObjectType.PAYMENT_INTENT.formatId(PAYMENT_REFERENCE)
                + " kind=REFUND shard=3 acquirer=b queue_ms=400 intent_ms=60 acquirer_ms=300"
                + " outcome_ms=70");
  }

  @Test
  void logsTenLinesASecondAtMost() {
    for (nowNanos = 0; nowNanos < 1_000 * MILLISECOND; nowNanos += MILLISECOND) {
      recordMillis(0, 60, 3_500, 60);
    }

    assertThat(lines).hasSize(10);
  }

  private void recordMillis(long queue, long intent, long acquirer, long outcome) {
    recorder.recordStages(
        REFUND,
        queue * MILLISECOND,
        intent * MILLISECOND,
        acquirer * MILLISECOND,
        outcome * MILLISECOND);
  }
}
