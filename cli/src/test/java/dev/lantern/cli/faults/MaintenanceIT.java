package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertNoMerchantSawAnError;
import static dev.lantern.cli.faults.FaultAssertions.assertNothingInDoubt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.cluster.ClusterManifest.ProcessEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Planned work fails no payment (E4). */
final class MaintenanceIT extends FaultTestBase {
  @Test
  void switchesOverBothWaysWithoutAnError() throws Exception {
    for (String site : List.of("b", "a")) {
      cluster.runCommand("switchover", "--to", site);
      assertThat(getScenario().waitUntilHealthy().activeSite()).isEqualTo(site);
      Thread.sleep(FAULT_DURATION);
    }
    assertThat(getScenario().waitUntilHealthy().epoch()).isEqualTo(3);
    assertNoMerchantSawAnError(verifyPromises());
  }

  @Test
  void restartsEveryNodeInTurnWithoutAFailedPayment() throws Exception {
    for (ProcessEntry node : cluster.getManifest().nodes()) {
      assertThat(repairCluster("stop " + node.name(), "restart " + node.name()))
          .as("epoch after restarting %s", node.name())
          .isEqualTo(1);
    }
    assertNothingInDoubt(verifyPromises());
  }
}
