package dev.lantern.cli.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseRequest;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseResponse;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Status;
import dev.lantern.sandbox.acquirer.AcquirerEvent;
import dev.lantern.sandbox.acquirer.AcquirerLog;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.verify.Check;
import dev.lantern.sandbox.verify.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a cluster of its own under load, and the settlement routes of its gateways. */
@Execution(ExecutionMode.CONCURRENT)
abstract class SettlementTestBase {
  private static final Duration STATUS_TIMEOUT = Duration.ofMinutes(3);

  @RegisterExtension final TestCluster cluster;

  Scenario scenario;
  AdminClient gateways;

  SettlementTestBase(String... clusterOptions) {
    cluster = new TestCluster(clusterOptions);
  }

  @BeforeEach
  final void startLoad() throws IOException, InterruptedException {
    var file = cluster.getDirectory().resolve(ConfigurationFile.SANDBOX_FILE_NAME);
    gateways = new AdminClient(ConfigurationFile.read(file), Role.GATEWAY);
    scenario = cluster.startScenario(TestCluster.createLoadProfile());
  }

  @AfterEach
  final void closeClient() {
    gateways.close();
  }

  /** Waits until every acquirer satisfies {@code condition}. */
  final void waitForAcquirers(String description, Predicate<AcquirerStatus> condition) {
    cluster.logProgress("==> Waiting until " + description);
    await(description)
        .atMost(STATUS_TIMEOUT)
        .ignoreException(AdminException.class)
        .until(() -> gateways.get(PATH, Status.class).acquirers().stream().allMatch(condition));
  }

  /** Starts a close without waiting for it. */
  final CloseResponse requestClose() {
    cluster.logProgress("==> Requesting a close");
    return gateways.post(PATH + "/close", new CloseRequest(null), CloseResponse.class);
  }

  final void waitUntilSettled(CloseResponse close) {
    waitForAcquirers(
        "the batches have settled",
        status -> status.batch().id() > close.batchIds().get(status.acquirer()));
  }

  /** Holds site a's requests in the network, and returns when site b has voided them. */
  final void voidHeldRequests() throws IOException {
    cluster.injectFault("cut-acquirers a --deliver-on-heal");
    scenario.waitUntilServingFrom("b");
    // Without site a's gateways, no late response can reveal the requests.
    cluster.injectFault("kill a");
    waitForAcquirers(
        "the held requests are voided", status -> status.inDoubtCount() + status.voidCount() == 0);
  }

  final List<AcquirerEvent> readEvents(AcquirerEvent.Type type) {
    List<AcquirerEvent> events = new ArrayList<>();
    AcquirerLog.readEvents(
        cluster.getDirectory().resolve(AcquirerLog.DIRECTORY_NAME),
        event -> {
          if (event.type() == type) {
            events.add(event);
          }
        });
    return events;
  }

  /** Settles, and requires that every promise held and that {@code checks} had cases. */
  final void verifyPromises(Check... checks) throws IOException, InterruptedException {
    Scenario.Outcome outcome = scenario.finish();
    cluster.logProgress(outcome.load().format() + outcome.verification().format());
    outcome.requirePassed();
    assertThat(checks)
        .allMatch(
            check -> outcome.verification().getResult(check).status() == CheckResult.Status.PASS);
  }
}
