package dev.lantern.simulation;

import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.check.FaultHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Refunds whose acquirer is down while the cluster has the format of release 0.1.0. */
class UpgradeFromFormat1Test {
  @Test
  void paysAnUnsentRefundAfterTheUpgrade() {
    assertRefundIsPaid(true);
  }

  @ExpectedToFail("2.2: format 1 cannot defer a refund")
  @Test
  void paysAnUnsentRefundBeforeTheUpgradeEnds() {
    assertRefundIsPaid(false);
  }

  private static void assertRefundIsPaid(boolean isUpgraded) {
    SettlementFixture fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            cutoffTime ->
                List.of(AcquirerContract.B.createProfile(cutoffTime, AcquirerContract.B.recovery)),
            cluster -> {
              RollingUpgrade upgrade = new RollingUpgrade(cluster, new FaultHistory());
              if (isUpgraded) {
                upgrade.finishUpgrade();
              }
            });
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    fixture.acquirer.setMode(ModelAcquirer.Mode.DOWN);
    fixture.submitOperation(createRefundRequest(sale, 20));
    fixture.runFor(Duration.ofSeconds(5));
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(45));
    fixture.readOutcomes();

    assertThat(findApprovals(fixture, OperationKind.REFUND))
        .as("result=%s", fixture.results.getLast())
        .hasSize(1);
  }
}
