package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Outcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The clocks of every location are ahead of a host's, which must not defeat its age limit. */
class HostClockTest {
  private static final long CLOCK_ERROR_MS = Duration.ofHours(1).toMillis();

  @ParameterizedTest
  @EnumSource(names = {"D", "E"})
  void settlesNoFailedSaleWhoseRequestArrivesAfterTheClose(AcquirerContract contract) {
    SettlementFixture fixture = createFixture(contract);
    Runnable endCut = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(1));
    endCut.run();
    fixture.closeBatch();
    assertThat(fixture.readOutcomes()).containsOnly(Outcome.VOIDED);

    for (var sent : fixture.getSentCalls(AUTHORIZE)) {
      sendUnrecordedCall(fixture, sent.call().toBuilder());
    }
    fixture.acquirer.runCutoff();

    assertThat(countSettledStrays(fixture)).isZero();
  }

  @Test
  void givesRequestsTheHostsTimeAfterTheClocksAreCorrected() {
    SettlementFixture fixture = createFixture(AcquirerContract.D);
    fixture.startPayments(20);
    fixture.setAllClockErrors(0);

    for (int second = 0; second < 150; second++) {
      fixture.startPayments(1);
      fixture.runFor(Duration.ofSeconds(1));
    }

    assertThat(fixture.getSentCalls(AUTHORIZE))
        .allSatisfy(sent ->
            assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
                .isBetween(sent.timeMs() - 1_000, sent.timeMs()));
  }

  @Test
  void postdatesNoRequestWhenAClockErrorStarts() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.setAllClockErrors(CLOCK_ERROR_MS);

    // The nodes hold a step back for 30 s. These payments span 50 s.
    for (int index = 0; index < 200; index++) {
      fixture.startPayments(1);
    }

    assertThat(fixture.getSentCalls(AUTHORIZE))
        .allSatisfy(sent ->
            assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
                .isLessThan(sent.timeMs() + 3_000));
  }

  @Test
  void backdatesNoRequestWhenClocksThatWereBehindAreCorrected() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.setAllClockErrors(-CLOCK_ERROR_MS);

    for (int index = 0; index < 500; index++) {
      fixture.startPayments(1);
      if (index == 200) {
        fixture.setAllClockErrors(0);
      }
    }

    assertThat(fixture.getSentCalls(AUTHORIZE))
        .allSatisfy(sent ->
            assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
                .isGreaterThan(sent.timeMs() - 15_000));
  }

  @ExpectedToFail("1.1: only a reading shows that the host's own clock has stepped back")
  @Test
  void postdatesNoRequestWhenTheHostsClockStepsBack() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.cluster.getAcquirerLinks().setClockErrorMs(-CLOCK_ERROR_MS);

    fixture.startPayments(1);

    var sent = fixture.getSentCalls(AUTHORIZE).getFirst();
    assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
        .isLessThan(sent.timeMs() - CLOCK_ERROR_MS + 3_000);
  }

  private static SettlementFixture createFixture(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.setAllClockErrors(CLOCK_ERROR_MS);
    fixture.runFor(Duration.ofMinutes(1));
    return fixture;
  }
}
