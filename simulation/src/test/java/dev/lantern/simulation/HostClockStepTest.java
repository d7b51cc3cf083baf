package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Outcome;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A host's own clock steps back, which must not defeat its age limit. */
class HostClockStepTest {
  private static final long CLOCK_ERROR_MS = Duration.ofMinutes(-2).toMillis();
  private static final Duration REACTION_TIME = Duration.ofSeconds(5);

  @ParameterizedTest
  @EnumSource(names = {"D", "E"})
  void givesRequestsTheHostsTimeWithinSecondsOfEachStep(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);

    for (long errorMs : new long[] {CLOCK_ERROR_MS, 0}) {
      fixture.cluster.getAcquirerLinks().setClockErrorMs(errorMs);
      fixture.runFor(REACTION_TIME);
      for (int second = 0; second < 20; second++) {
        fixture.startPayments(1);
        var sent = fixture.getSentCalls(AUTHORIZE).getLast();
        assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
            .isBetween(sent.timeMs() + errorMs - 1_000, sent.timeMs() + errorMs);
        fixture.runFor(Duration.ofSeconds(1));
      }
      fixture.runFor(REACTION_TIME);
    }

    assertThat(fixture.readOutcomes()).contains(Outcome.APPROVED).doesNotContain(Outcome.VOIDED);
  }
}
