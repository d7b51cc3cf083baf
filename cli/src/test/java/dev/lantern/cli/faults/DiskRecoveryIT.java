package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that returns with a doubtful disk catches up before it counts (R6). */
final class DiskRecoveryIT extends FaultTestBase {
  private static final List<String> NODES = List.of("b-store-1", "log-replica-1", "witness-1");

  @ParameterizedTest
  @ValueSource(strings = {"restore-disk", "wipe", "corrupt"})
  void catchesUpAndThenCarriesATakeover(String diskFault) throws Exception {
    // The saved disk of the log replica then has a tail.
    holdFault("cut-sites");
    injectOnEachNode("kill", "save-disk", "restart");
    repairCluster("heal");
    Thread.sleep(FAULT_DURATION);
    injectOnEachNode("kill", diskFault, "restart");
    assertThat(repairCluster()).isEqualTo(1);

    // From here on, some shards and the witness majority depend on the recovered nodes.
    injectFaults("kill witness-2", "kill log-replica-2", "kill b-store-2", "kill a", "wipe a");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);
    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
  }

  @Test
  void rebuildsAWipedSiteThatThenTakesOver() throws Exception {
    // Two checkpoint periods, so that the rebuild starts from snapshots.
    Thread.sleep(Duration.ofSeconds(20));
    holdFault("kill b");
    assertThat(repairCluster("wipe b", "restart b")).isEqualTo(1);
    injectFaults("kill a", "wipe a");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);
    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
  }

  @Test
  void losesNothingWhenEveryNodeIsKilledAtOnce() throws Exception {
    repairCluster("kill all", "restart all");
    Thread.sleep(FAULT_DURATION);
    assertExercised(verifyPromises(), Check.PENDING_AT_MOST_10_MINUTES);
    cluster.runCommand("ledger", "check");
  }

  private void injectOnEachNode(String... faults) throws IOException {
    for (String fault : faults) {
      for (String node : NODES) {
        cluster.injectFault(fault + " " + node);
      }
    }
  }
}
