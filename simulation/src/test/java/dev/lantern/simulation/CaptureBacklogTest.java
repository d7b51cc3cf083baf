package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.settlement.proto.BatchStatus;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The captures of a host's sales keep up, and a full queue refuses sales (S7). */
class CaptureBacklogTest {
  private static final int STEPS_PER_SECOND = 50;

  private final SettlementFixture fixture =
      new SettlementFixture(
          time ->
              AcquirerContract.D.createHostProfile(
                  time, SaleKind.AUTHORIZE_THEN_CAPTURE, AcquirerContract.DRAIN_MARGIN_MS),
          1,
          Duration.ofHours(12));

  @Test
  void keepsUpWithASixthOfThePeakRate() {
    submitSales(6_000, 10);
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE).size()).isEqualTo(60_000);
    assertThat(countQueuedCaptures()).isZero();
  }

  @Test
  void keepsUpWithinTheRateLimitOfAHost() {
    fixture.acquirer.limitCaptures(8);

    submitSales(50, 40);
    fixture.runFor(Duration.ofSeconds(10));

    assertThat(fixture.getSentCalls(KindCase.CAPTURE)).hasSizeGreaterThanOrEqualTo(2_000);
    assertThat(countQueuedCaptures()).isZero();
  }

  @Test
  void keepsUpWhileTheHostRateLimitsEveryTenthSale() {
    LongStream.rangeClosed(1, 200).forEach(index -> fixture.acquirer.limitCapturesOf(10 * index));

    submitSales(50, 40);
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(countQueuedCaptures()).isEqualTo(200);
  }

  @Test
  void capturesTheSalesOfOtherMerchantsBeforeARateLimitedBacklog() {
    LongStream.rangeClosed(1, 5_000).forEach(fixture.acquirer::limitCapturesOf);
    submitSales(500, 10);

    for (int index = 0; index < 200; index++) {
      ByteString key = ByteString.copyFromUtf8("other-" + index);
      fixture.sendRequest(
          Operation.newBuilder()
              .setMerchant(2)
              .setAmount(100)
              .setCurrency("usd")
              .setIdempotencyKey(key)
              .setFingerprint(key)
              .build());
    }
    fixture.runFor(Duration.ofSeconds(15));

    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE).size()).isEqualTo(5_200);
    assertThat(countQueuedCaptures()).isEqualTo(5_000);
  }

  @Test
  void refusesSalesWhileTheQueueIsFull() {
    fixture.acquirer.limitCaptures(0);

    submitSales(6_000, 23);
    fixture.runFor(Duration.ofSeconds(2));

    assertThat(countQueuedCaptures()).isBetween(120_000L, 132_000L);
    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE).stream())
        .filteredOn(sent -> !sent.call().getAuthorize().getAuthorizationOnly())
        .size()
        .as("sales sent as one message")
        .isZero();
    assertThat(fixture.results)
        .filteredOn(result -> !(result instanceof SubmissionResult.Completed))
        .containsOnly(new SubmissionResult.Unavailable(SubmissionResult.Reason.NO_ACQUIRER));
  }

  private void submitSales(int salesPerSecond, int seconds) {
    fixture.acquirer.approveAuthorizations();

    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int index = 0; index < salesPerSecond / STEPS_PER_SECOND; index++) {
        fixture.submitPayment();
      }
      fixture.runFor(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
    }
  }

  private long countQueuedCaptures() {
    return fixture.readProgress().getSum(BatchStatus::getQueuedCaptureCount);
  }
}
