package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.assertDelayWithinLimit;
import static dev.lantern.cli.faults.FaultAssertions.assertNothingInDoubt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import java.util.List;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without the standby, the log replica holds the second copy (R2, R4). */
@Isolated("Its latency limits would also measure the CPU demand of other tests' clusters")
final class StandbyLossIT extends FaultTestBase {
  @ParameterizedTest
  @CsvSource({"kill b, restart b", "cut-sites, heal", "cut-sites --from b, heal"})
  void continuesThroughTheLogReplica(String fault, String repair) throws Exception {
    FaultRecord record = holdFault(fault);
    assertThat(getScenario().waitUntilServingFrom("a").standbyInSync()).isFalse();
    assertThat(repairCluster(repair)).isEqualTo(1);
    Outcome outcome = verifyPromises();
    assertNothingInDoubt(outcome);
    assertDelayWithinLimit(outcome, List.of(record));
  }
}
