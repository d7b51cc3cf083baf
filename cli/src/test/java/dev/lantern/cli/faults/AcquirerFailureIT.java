package dev.lantern.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.acquirer.AcquirerEvent;
import dev.lantern.sandbox.acquirer.AcquirerLog;
import dev.lantern.sandbox.acquirer.SimulatedAcquirers;
import dev.lantern.sandbox.cluster.Polling;
import dev.lantern.sandbox.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A slow, dead or mute acquirer affects only its own payments, judged from its own records. */
final class AcquirerFailureIT {
  /** Two gateways with two worker loops each. A probe a second for each is the limit. */
  private static final int LOOP_COUNT = 4;

  private static final Duration WINDOW = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> HEALTHY_ACQUIRERS = List.of("c", "d", "f");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void routesAroundFailedAcquirersAndReturnsToThem() throws Exception {
    Scenario scenario = cluster.startScenario(TestCluster.createLoadProfile());
    long epoch = scenario.waitUntilHealthy().epoch();
    int expectedCount = (int) (TestCluster.createLoadProfile().getRate() * WINDOW.toSeconds());
    long maxProbeCount = LOOP_COUNT * (WINDOW.toSeconds() + 1);

    long faultAtMs = System.currentTimeMillis();
    scenario.injectFault("acquirer a slow --min-ms 5000 --max-ms 6000");
    scenario.injectFault("acquirer b down");
    scenario.injectFault("acquirer e drop-responses");
    Polling.waitUntil(
        "the healthy acquirers carry the load and the others get only probes",
        TIMEOUT,
        () -> {
          List<String> recent = listRecentAuthorizations();
          return Collections.frequency(recent, "a") <= maxProbeCount
              && Collections.frequency(recent, "e") <= maxProbeCount
              && !recent.contains("b")
              && recent.stream().filter(HEALTHY_ACQUIRERS::contains).count() > 0.8 * expectedCount;
        });

    scenario.injectFault("acquirer all normal");
    Polling.waitUntil(
        "every acquirer gets more than probes",
        TIMEOUT,
        () -> {
          List<String> recent = listRecentAuthorizations();
          return SimulatedAcquirers.NAMES.stream()
              .allMatch(name -> Collections.frequency(recent, name) > 2 * maxProbeCount);
        });

    scenario.finish().requirePassed();
    assertThat(scenario.waitUntilHealthy().epoch()).isEqualTo(epoch);
    assertThat(cluster.runCommand("ledger", "export").lines().map(Json.MAPPER::readTree))
        .filteredOn(payment -> payment.get("created_at_ms").asLong() >= faultAtMs)
        .filteredOn(payment -> HEALTHY_ACQUIRERS.contains(payment.get("acquirer").asString()))
        .extracting(payment -> payment.get("outcome").asString())
        .containsOnly("approved", "declined");
  }

  /** Returns the acquirer of each authorization that arrived within the last {@link #WINDOW}. */
  private List<String> listRecentAuthorizations() {
    long startMs = System.currentTimeMillis() - WINDOW.toMillis();
    List<String> acquirers = new ArrayList<>();
    AcquirerLog.readEvents(
        cluster.getSandbox().getDirectory().getAcquirerDirectory(),
        event -> {
          if (event.type() == AcquirerEvent.Type.AUTHORIZATION && event.receivedAtMs() >= startMs) {
            acquirers.add(event.acquirer());
          }
        });
    return acquirers;
  }
}
