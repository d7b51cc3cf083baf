package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An intent is admitted before a host's drain margin, and commits within it. */
class LateIntentTest {
  @Test
  void sendsALateSaleEarlyInTheMargin() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    fixture.acquirer.approveAuthorizations();
    fixture.runUntilMs(fixture.cutoffMs - AcquirerContract.DRAIN_MARGIN_MS - 3_000);
    List<ReplicaMachine> replicas = fixture.cluster.getMachines(ReplicaMachine.class);
    replicas.forEach(replica -> replica.setDiskHung(true));
    fixture.submitPayment();
    fixture.runFor(Duration.ofSeconds(7));
    replicas.forEach(replica -> replica.setDiskHung(false));
    fixture.runFor(Duration.ofSeconds(10));

    assertThat(fixture.readOutcomes()).containsExactly(Outcome.APPROVED);
    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE)).hasSize(1);
    fixture.runUntilMs(fixture.cutoffMs + 60_000);
    fixture.checkSettlement();
  }
}
