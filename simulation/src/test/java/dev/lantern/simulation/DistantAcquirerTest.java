package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard leaders' cap on payments in doubt, at an acquirer whose inquiries go more slowly. */
class DistantAcquirerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void asksAboutEveryPaymentOfAFullBacklogBeforeItWouldBeVoided(int inquiriesPerSecond) {
    Recovery limits = new Recovery(inquiriesPerSecond, 100, 0, ReversalKey.REFERENCE, 0, false);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.A, limits, 1, Duration.ofHours(12));
    fixture.cluster.getAcquirerLinks().setReportedRoundTripNanos(Duration.ofMillis(200).toNanos());
    fixture.runFor(Duration.ofSeconds(12));

    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    for (int count = 0; count < 1_000; count++) {
      fixture.submitPayment();
      fixture.runFor(Duration.ofMillis(15));
    }
    fixture.runFor(Duration.ofSeconds(1));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(490));

    assertThat(fixture.getSentCalls(AUTHORIZE)).hasSizeGreaterThan(250 * inquiriesPerSecond);
    assertThat(fixture.getSentCalls(REVERSE).size()).isZero();
    assertThat(fixture.getSentCalls(INQUIRE).size())
        .isGreaterThanOrEqualTo(fixture.getSentCalls(AUTHORIZE).size());
  }
}
