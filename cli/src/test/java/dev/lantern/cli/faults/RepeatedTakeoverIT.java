package dev.lantern.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.VerificationInputs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Kills the active site again as soon as the other has rejoined, while every acquirer takes 2 s
 * (P7). The acquirers have their real lags, and their limits are scaled with the rate. That takes
 * about 10 minutes, so it runs only if {@link #RATE_PROPERTY} gives the payments a second.
 */
@Isolated
@EnabledIfSystemProperty(named = RepeatedTakeoverIT.RATE_PROPERTY, matches = "[0-9]+")
final class RepeatedTakeoverIT {
  static final String RATE_PROPERTY = "lantern.repeatedTakeoverRate";

  private static final double PEAK_RATE = 12_000;
  private static final int TAKEOVER_COUNT = 8;

  /**
   * Each takeover leaves 2 s of payments in doubt. From the sixth, those and the payments in flight
   * exceed the sum of the acquirers' caps, and new ones are refused until there is room.
   */
  private static final int TAKEOVER_COUNT_WITHIN_CAPS = 5;

  /** Covers the gap, and the payments in flight at the next fault. */
  private static final Duration MIN_FAULT_INTERVAL = Duration.ofSeconds(15);

  private final int rate = Integer.getInteger(RATE_PROPERTY);

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          "--acquirer-lag-scale=1",
          "--acquirer-limit-scale=" + rate / PEAK_RATE,
          "--direct-links=true");

  @Test
  void voidsNoApprovalForItsAge() throws Exception {
    cluster.injectFault("acquirer all slow --min-ms 2000 --max-ms 2000");
    Scenario scenario =
        cluster.startScenario(
            TestCluster.createLoadProfile()
                .withRate(rate)
                .withProbeRate(0)
                .withDrainTimeout(Duration.ofMinutes(11)));
    List<FaultRecord> faults = new ArrayList<>();
    for (int index = 0; index < TAKEOVER_COUNT; index++) {
      faults.add(killAndRestartSite(scenario, index % 2 == 0 ? "a" : "b"));
    }

    Outcome outcome = scenario.finish();
    System.out.println(outcome.load().format() + outcome.verification().format());
    outcome.requirePassed();
    assertThat(findVoidedApprovals(outcome)).as("approvals that were voided").isEmpty();
    assertServedAfterEach(outcome, faults.subList(0, TAKEOVER_COUNT_WITHIN_CAPS));
    FaultAssertions.expectFailure(
        "5.3: payments in doubt fill the acquirers' caps",
        () ->
            assertServedAfterEach(
                outcome, faults.subList(TAKEOVER_COUNT_WITHIN_CAPS, TAKEOVER_COUNT)));
  }

  private static void assertServedAfterEach(Outcome outcome, List<FaultRecord> faults)
      throws IOException {
    for (FaultRecord fault : faults) {
      Duration servedTime = MIN_FAULT_INTERVAL.minus(FaultAssertions.FAULT_DURATION);
      FaultAssertions.assertServedAgain(
          outcome, fault, fault.startedAtMs() + servedTime.toMillis());
    }
  }

  private FaultRecord killAndRestartSite(Scenario scenario, String site)
      throws IOException, InterruptedException {
    FaultRecord fault = cluster.injectFault("kill " + site);
    scenario.waitUntilServingFrom(site.equals("a") ? "b" : "a");
    cluster.injectFault("restart " + site);
    scenario.waitUntilHealthy();
    cluster
        .runCommand("status")
        .lines()
        .filter(line -> line.startsWith("In doubt"))
        .forEach(line -> System.out.println(fault.startedAtMs() + " " + line));
    long endMs = fault.startedAtMs() + MIN_FAULT_INTERVAL.toMillis();
    Thread.sleep(Math.max(0, endMs - System.currentTimeMillis()));
    return fault;
  }

  /** Returns the references that an acquirer approved, and whose payments failed. */
  private Set<String> findVoidedApprovals(Outcome outcome) throws IOException {
    VerificationInputs inputs =
        VerificationInputs.fromSandbox(
            cluster.getDirectory(), List.of(outcome.historyFile()), /* isSettled= */ true);
    Set<String> failedReferences = new HashSet<>();
    inputs
        .ledger()
        .readRecords(payment -> {
          if (payment.getOutcome().equals("failed")) {
            failedReferences.add(payment.getReference());
          }
        });
    Set<String> references = new HashSet<>();
    inputs
        .acquirerRecords()
        .readRecords(record -> {
          if (record.getEvent().equals("authorization")
              && record.getApproved()
              && failedReferences.contains(record.getReference())) {
            references.add(record.getReference());
          }
        });
    return references;
  }
}
