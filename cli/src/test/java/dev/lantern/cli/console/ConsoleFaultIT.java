package dev.lantern.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the console and {@code lantern status} say while something is broken. */
final class ConsoleFaultIT extends ConsoleTestBase {
  private static final Duration WITNESS_FAULT_TIMEOUT = Duration.ofSeconds(3);
  private static final String SERVED = "Payments are served";

  @Test
  void namesEachFaultAndShowsNoStaleHealth() throws Exception {
    browser.waitForPanel("summary", SERVED, "The standby can take over");
    assertThat(browser.countGreenElements()).isPositive();
    checkUnreachableAcquirers();
    checkUnreachableSites();
    checkRecoveryHold();
    checkFollowerThatIsCutOff();
    checkSlowStore();
    checkStandbyWithoutGateways();
    checkFailedWitnesses();
  }

  private void checkUnreachableAcquirers() throws IOException {
    cluster.injectFault("acquirer d down");
    browser.waitForPanel("summary", SERVED, "Unreachable acquirers: d\\b");
    browser.waitForPanel("backlog", "d 0 unreachable");
    injectFaults("cut-acquirers b", "cut-acquirers a");
    expectOutage("site a reaches no acquirer");
    assertThat(cluster.runCommand("status")).contains("UNREACHABLE: a, b, c, d, e, f");
    injectFaults("acquirer d normal", "heal cut-acquirers a");
    browser.waitForPanel("summary", SERVED);
  }

  private void checkUnreachableSites() throws IOException {
    injectFaults("cut-ingress b", "cut-ingress a");
    expectOutage("the merchant address of site a does not respond");
    cluster.injectFault("heal cut-ingress a");
    browser.waitForPanel("summary", SERVED);
    cluster.injectFault("heal");
  }

  private void checkRecoveryHold() {
    cluster.runCommand("cluster", "set-hold", "--reason=test");
    expectOutage("the recovery hold is set");
    Launcher.Result result = cluster.getSandbox().runCommand("status", "--wait-healthy=6");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).containsPattern("Stopped waiting.*recovery hold");
    cluster.runCommand("cluster", "release-hold", "--reason=test");
  }

  /** The follower hears nothing from the active site's gateways, which work. */
  private void checkFollowerThatIsCutOff() throws IOException {
    JsonNode status = Json.MAPPER.readTree(cluster.runCommand("status", "--json"));
    String follower =
        status.get("witness_leader").asString().equals("witness-1") ? "witness-2" : "witness-1";
    injectFaults("cut-link a-gateway-1 " + follower, "cut-link a-gateway-2 " + follower);
    browser.openConsole(follower, "");
    browser.waitForPanel("links", "a gateway .* 4 of 6");
    browser.waitForPanel("summary", SERVED);
    cluster.injectFault("heal");
    browser.openConsole("witness-1", "");
  }

  /** The witnesses judge no node as slow without traffic. */
  private void checkSlowStore() throws IOException, InterruptedException {
    String history = "b-store-1( \\d+)* [2-9]\\d\\b";
    try (Scenario _ = cluster.startScenario(TestCluster.createLoadProfile().withRate(20))) {
      cluster.injectFault("throttle b-store-1 --stall-ms 350 --period-ms 700");
      browser.waitForPanel("summary", "Slow: .*b-store-1");
      browser.waitForPanel("slow-nodes", history);
      browser.saveScreenshot("slow-store");
      cluster.injectFault("heal");
    }
    browser.waitForPanel("slow-nodes", history + " \\d+");
  }

  private void checkStandbyWithoutGateways() throws IOException {
    String cause = "site b has no gateway in contact with the witnesses";
    injectFaults("kill b-gateway-1", "kill b-gateway-2");
    browser.waitForPanel("summary", SERVED, "The standby cannot take over: " + cause);
    assertThat(cluster.runCommand("status")).contains("CANNOT take over: " + cause);
    assertThat(cluster.getSandbox().runCommand("switchover", "--to=b").errorOutput())
        .contains(cause);
    cluster.injectFault("restart b");
  }

  private void checkFailedWitnesses() throws Exception {
    String consequence = "Payments continue only while two of the three witnesses work";
    expectStalePage("pause witness-1", "witness-1 does not respond", consequence);
    browser.saveScreenshot("frozen-witness");
    cluster.injectFault("resume witness-1");
    browser.waitForPanel("summary", SERVED);

    cluster.injectFault("pause witness-2");
    expectStalePage("pause witness-3", "witness-1 has no status", "Payments");
    browser.waitForPanel("summary", "Payments are not served: no gateway has a lease");
    browser.saveScreenshot("no-quorum");

    expectStalePage("kill witness-1", "witness-1 does not respond", consequence);
    CompletableFuture<String> wait =
        CompletableFuture.supplyAsync(
            () -> cluster.runCommand("status", "--wait-healthy=90"), Thread::startVirtualThread);
    // Longer than a request to the paused witnesses takes to fail.
    Thread.sleep(Duration.ofSeconds(7));
    assertThat(wait).isNotDone();
    injectFaults("resume third", "restart witness-1");
    assertThat(wait.get()).containsPattern("Payments +served");
    browser.waitForPanel("summary", SERVED);
  }

  private void expectOutage(String cause) {
    browser.waitForPanel("summary", "Payments are not served: " + cause);
    assertThat(browser.runScript("return document.querySelector('#summary .badge').className"))
        .isEqualTo("badge bad");
    assertThat(cluster.runCommand("status")).contains("NOT served: " + cause);
  }

  private void expectStalePage(String fault, String cause, String consequence) throws IOException {
    cluster.injectFault(fault);
    browser.waitForPanel(
        WITNESS_FAULT_TIMEOUT, "summary", cause, "The data is \\d+ s old", consequence);
    assertThat(browser.countGreenElements()).isZero();
  }

  private void injectFaults(String... faults) throws IOException {
    for (String fault : faults) {
      cluster.injectFault(fault);
    }
  }
}
