package dev.lantern.simulation;

import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A host answers every inquiry, but its limit is too low for the backlog. */
class QueuedInquiryTest {
  @Test
  void failsNoListedSaleWhoseInquiryIsStillQueuedAtItsDeadline() {
    Recovery limits = new Recovery(1, 1, 5_000, ReversalKey.REFERENCE, 0, false);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, limits, 1, Duration.ofMinutes(6));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(600);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);

    RecoveryScenarios.runPastCutoff(fixture);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
    assertThat(countSettledStrays(fixture)).isZero();
  }
}
