package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import dev.lantern.sandbox.verify.RecordSources;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Payments go through relays, which keep the acquirers' responses (A1 to A4). */
final class RelayIT extends FaultTestBase {
  RelayIT() {
    super("--relays=2");
  }

  @Test
  void survivesTheLossOfTheActiveSiteAndOfEachRelay() throws Exception {
    injectFaults("stop relay-2", "restart relay-2");
    getScenario().waitUntilHealthy();

    holdFault("kill a");
    getScenario().waitUntilServingFrom("b");

    assertThat(countRelayedApprovals()).isPositive();

    injectFaults("kill relay-1");
    holdFault("kill relay-2");
    assertThat(repairCluster("restart a", "restart third")).isEqualTo(2);
    Outcome outcome = verifyPromises();
    assertExercised(outcome, Check.APPROVAL_SURVIVES_SITE_LOSS);
  }

  /** Counts the approvals that site b committed for site a before any inquiry about them. */
  private long countRelayedApprovals() throws IOException {
    Map<String, Long> decidedAtMsByReference = new HashMap<>();
    RecordSources.fromLedgerExport(cluster.getDirectory())
        .readRecords(payment -> {
          if (payment.getOutcome().equals("approved")
              && payment.getEpoch() > payment.getIntentEpoch()) {
            decidedAtMsByReference.put(payment.getReference(), payment.getDecidedAtMs());
          }
        });
    RecordSources.fromAcquirerLog(cluster.getDirectory())
        .readRecords(record -> {
          if (record.getEvent().equals("inquiry")
              && record.getReceivedAtMs()
                  <= decidedAtMsByReference.getOrDefault(record.getReference(), 0L)) {
            decidedAtMsByReference.remove(record.getReference());
          }
        });
    return decidedAtMsByReference.size();
  }
}
