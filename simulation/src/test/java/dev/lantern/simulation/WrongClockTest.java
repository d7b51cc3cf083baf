package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system clocks of the active site, or of every location, are wrong. */
final class WrongClockTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);

  @Test
  void sendsTheTrueTimeToAnAcquirerThatDeclinesOldRequests() {
    setClockError(Duration.ofHours(-3));
    fixture.runFor(Duration.ofMinutes(2));

    fixture.startPayments(20);

    assertThat(fixture.getSentCalls(AUTHORIZE))
        .allSatisfy(sent ->
            assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
                .isBetween(sent.timeMs() - 1_000, sent.timeMs()));
  }

  @Test
  void expiresNoAuthorizationEarly() {
    assertThat(fixture.createAuthorizations(20)).isNotEmpty();

    setClockError(Duration.ofDays(8));
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"P30D", "-P30D"})
  void keepsAuthorizationsAndDatesAcrossABriefStepOfAllClocks(Duration error) {
    assertThat(fixture.createAuthorizations(20)).isNotEmpty();

    fixture.setAllClockErrors(error.toMillis());
    fixture.runFor(Duration.ofSeconds(4));
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(4));
    fixture.setAllClockErrors(0);
    fixture.runFor(Duration.ofMinutes(2));
    fixture.startPayments(20);

    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    assertThat(fixture.getSentCalls(AUTHORIZE))
        .hasSize(60)
        .allSatisfy(sent ->
            assertThat(sent.call().getAuthorize().getOperation().getCreatedAtMs())
                .isBetween(sent.timeMs() - 1_000, sent.timeMs()));
  }

  @Test
  void expiresAuthorizationsWhenAllClocksStayAhead() {
    int approvalCount = fixture.createAuthorizations(20).size();

    fixture.setAllClockErrors(Duration.ofDays(8).toMillis());
    fixture.runFor(Duration.ofMinutes(3));

    assertThat(fixture.getSentCalls(REVERSE)).isNotEmpty().hasSize(approvalCount);
  }

  private void setClockError(Duration error) {
    fixture.applyToSite(Location.A, machine -> machine.setWallClockErrorMillis(error.toMillis()));
  }
}
