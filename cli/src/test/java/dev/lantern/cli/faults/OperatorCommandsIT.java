package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static dev.lantern.cli.faults.FaultAssertions.assertNothingInDoubt;
import static dev.lantern.cli.faults.FaultAssertions.readExchanges;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The audited commands of R4 and R6, and changes to the set of stores, under load. */
final class OperatorCommandsIT extends FaultTestBase {
  @Test
  void retiresAndAddsAStoreWithoutAFailedPayment() throws Exception {
    assertThat(runAudited("retire-store a-store-1").requireSuccess()).contains("hosts 0 replicas");
    assertThat(runAudited("retire-store a-store-2").errorOutput()).contains("add a store first");
    injectFaults("stop a-store-1", "wipe a-store-1", "restart a-store-1");
    getScenario().waitUntilHealthy();
    Thread.sleep(FAULT_DURATION);
    int expectedReplicaCount = 2 * getStatus().shards().size() / 3;
    assertThat(runAudited("add-store a-store-1").requireSuccess())
        .contains("hosts " + expectedReplicaCount + " replicas");

    assertThat(getScenario().waitUntilHealthy().epoch()).isEqualTo(1);
    assertNothingInDoubt(verifyPromises());
  }

  @Test
  void runsOnOneLocationOnlyWhileTheLostSiteIsRetired() throws Exception {
    assertThat(runAudited("retire-site b").errorOutput()).contains("site b is not lost");
    injectFaults("kill log-replica-1", "kill log-replica-2", "kill b");
    holdFault("wipe b");
    assertThat(getStatus().serving()).isFalse();

    runAudited("retire-site b").requireSuccess();
    getScenario().waitUntilServingFrom("a");
    assertThat(runAudited("reinstate-site b").errorOutput()).contains("has not yet caught up");
    repairCluster("restart all");
    runAudited("reinstate-site b").requireSuccess();
    injectFaults("kill a", "wipe a");
    getScenario().waitUntilServingFrom("b");

    assertThat(getStatus().auditLog())
        .extracting(ClusterStatus.Audit::action)
        .containsExactly("retire-site", "reinstate-site");
    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
  }

  @Test
  void adoptsARestartedStandbyOnlyOnCommand() throws Exception {
    // Pausing first keeps either site from outliving the other for long enough to eject it.
    injectFaults("pause third", "kill a", "wipe a", "kill b", "resume third", "restart b");
    cluster
        .getSandbox()
        .waitForHealth(
            "site b reports",
            FAULT_DURATION.multipliedBy(6),
            health ->
                health.nodes().stream()
                    .allMatch(n -> n.name().startsWith("a-") || n.fault() == null));
    Thread.sleep(FAULT_DURATION);
    // Asked in this process: the start of another JVM would count toward the outage.
    assertThat(
            cluster
                .getSandbox()
                .waitForHealth("a witness answers", FAULT_DURATION, _ -> true)
                .epoch())
        .isEqualTo(1);

    runAudited("adopt-survivors").requireSuccess();
    releaseHoldAndVerify("b");
  }

  @Test
  void rebuildsLostWitnessesFromTheStores() throws Exception {
    injectFaults("kill third", "wipe third");
    cluster.runCommand(
        "cluster", "rebuild-witnesses", "--witness=witness-2", "--epoch=10", "--active-site=a");
    injectFaults("restart third");

    releaseHoldAndVerify("a");
    assertThat(getStatus().epoch()).isEqualTo(10);
    assertThat(getStatus().auditLog())
        .map(record -> record.action() + " " + record.target())
        .containsExactly("rebuild-witnesses a", "release-hold ");
  }

  private void releaseHoldAndVerify(String site) throws IOException, InterruptedException {
    getScenario().waitUntilServingFrom(site);
    long holdStartUs = 1000 * System.currentTimeMillis();
    Thread.sleep(FAULT_DURATION);
    long holdEndUs = 1000 * System.currentTimeMillis();
    runAudited("release-hold").requireSuccess();
    Thread.sleep(FAULT_DURATION);

    Outcome outcome = verifyPromises();
    assertThat(readExchanges(outcome))
        .filteredOn(it -> it.getSubmittedAtUs() > holdStartUs && it.getSubmittedAtUs() < holdEndUs)
        .filteredOn(it -> it.getResult() == Result.APPROVED && !it.getReplayed())
        .isNotEmpty()
        .allMatch(it -> it.getReceivedAtUs() > holdEndUs);
  }

  private Launcher.Result runAudited(String command) {
    return cluster
        .getSandbox()
        .runCommand(
            Scenario.splitFault("cluster " + command + " --reason=test").toArray(String[]::new));
  }

  private ClusterStatus getStatus() {
    return Json.MAPPER.readValue(cluster.runCommand("status", "--json"), ClusterStatus.class);
  }
}
