package dev.lantern.sandbox.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.HistoryWriter;
import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Failure;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailedCheckoutTest {
  @ParameterizedTest
  @CsvSource({
    // result, failure, total ms, acquirer ms, scheduling lag ms, expected cause
    "APPROVED, NO_FAILURE, 7000, 4000, 0,",
    "DECLINED, NO_FAILURE, 3000, 0, 0,",
    "APPROVED, NO_FAILURE, 7001, 4000, 2, LATE",
    "DECLINED, NO_FAILURE, 3600, 0, 500, LATE",
    "APPROVED, NO_FAILURE, 3400, 0, 500, GENERATOR",
    "FAILED, NO_FAILURE, 100, 0, 0, VOIDED",
    "PENDING, NO_FAILURE, 100, 0, 0, PENDING",
    "REFUSED, NO_FAILURE, 100, 0, 0, REFUSED",
    "INVALID, NO_FAILURE, 100, 0, 0, INVALID",
    "NO_RESPONSE, RESET, 100, 0, 0, UNANSWERED",
    "NO_RESPONSE, NOT_SENT, 0, 0, 0, GENERATOR",
  })
  void classifiesTheFirstRequestFromItsScheduledTime(
      Result result,
      Failure failure,
      long totalMs,
      long acquirerMs,
      long lagMs,
      @Nullable CheckoutFailure expected) {
    Exchange exchange =
        createExchange(0, result)
            .setFailure(failure)
            .setSentAtUs(1000 * lagMs)
            .setSchedulingLagUs(1000 * lagMs)
            .setReceivedAtUs(1000 * totalMs)
            .setAcquirerTimeUs(1000 * acquirerMs)
            .build();

    assertThat(CheckoutFailure.classify(exchange)).isEqualTo(expected);
  }

  @Test
  void countsEachPaymentOnceAndDividesByTheRateOfNewPayments(@TempDir Path directory)
      throws IOException {
    List<Exchange> history = new ArrayList<>();
    for (long timeMs = 0; timeMs < 10_000; timeMs += 10) {
      // The refusals of the first second fall in the warm-up.
      boolean isRefused = timeMs < 1_000 || (timeMs >= 5_000 && timeMs < 6_500);
      history.add(createExchange(timeMs, isRefused ? Result.REFUSED : Result.APPROVED).build());
      if (isRefused) {
        history.add(createExchange(timeMs, Result.REFUSED).setCause(Cause.RETRY_STORM).build());
        history.add(createExchange(timeMs, Result.APPROVED).setCause(Cause.RETRY).build());
      }
    }
    history.add(createExchange(3_000, Result.REFUSED).setProbe(true).build());
    history.add(createExchange(3_000, Result.REFUSED).setOperation(Operation.REFUND).build());
    Path file = directory.resolve("planted.history");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      writer.appendBlock(history);
    }

    Map<String, Object> figures = LoadReport.readHistories(List.of(file), 2).getFigures();

    assertThat(figures)
        .containsEntry("failed_checkouts_refused", 150L)
        .containsEntry("failed_checkouts", 150L)
        .containsEntry("failed_checkout_seconds", 1.5);
  }

  private static Exchange.Builder createExchange(long submittedAtMs, Result result) {
    return Exchange.newBuilder()
        .setSubmittedAtUs(1000 * submittedAtMs)
        .setReceivedAtUs(1000 * (submittedAtMs + 150))
        .setResult(result)
        .setCompletedOperation(ResponseChecker.isFinal(result));
  }
}
