package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Every system clock of the active site is wrong. */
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

  private void setClockError(Duration error) {
    fixture.applyToSite(Location.A, machine -> machine.setWallClockErrorMillis(error.toMillis()));
  }
}
