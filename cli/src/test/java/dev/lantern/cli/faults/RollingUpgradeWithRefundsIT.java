package dev.lantern.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import dev.lantern.sandbox.verify.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * The same upgrade with captures, cancellations and refunds. Release 0.1.0 answers a pending
 * capture with {@code outcome: approved}, and fails a refund that a takeover interrupts. From that
 * release, exactly those two violations are an expected failure: the first from a site with an old
 * gateway, and the second for a refund that was open during the takeover. From any other release
 * they fail the test.
 */
@EnabledIfSystemProperty(named = RollingUpgradeIT.OLD_LAUNCHER_PROPERTY, matches = ".+")
final class RollingUpgradeWithRefundsIT extends RollingUpgradeIT {
  @Override
  LoadProfile createLoadProfile() {
    return super.createLoadProfile().withLifecycleShare(0.3);
  }

  @Override
  void verifyRun(Takeover takeover) throws IOException, InterruptedException {
    Outcome outcome = getScenario().finish();
    cluster.logProgress(outcome.load().format() + outcome.verification().format());
    List<Exchange> exchanges = FaultAssertions.readExchanges(outcome);
    long interruptedFromMs = takeover.startedAtMs() - FaultAssertions.LONGEST_PAYMENT.toMillis();
    long pendingCaptureCount =
        exchanges.stream()
            .filter(it -> it.getOperation() == Operation.CAPTURE && it.getHttpStatus() == 202)
            .filter(it -> it.getError().startsWith("outcome is 'approved', expected pending"))
            .filter(it -> hadOldGateway(it.getSite(), it.getSentAtUs() / 1000))
            .count();
    long failedRefundCount =
        exchanges.stream()
            .filter(it -> it.getOperation() == Operation.REFUND && it.getResult() == Result.FAILED)
            .filter(it -> it.getSubmittedAtUs() / 1000 >= interruptedFromMs)
            .filter(it -> it.getSubmittedAtUs() / 1000 <= takeover.endedAtMs())
            .map(Exchange::getObjectId)
            .distinct()
            .count();
    Map<Check, Long> expectedCounts =
        Map.of(
            Check.RESPONSES_VALID,
            pendingCaptureCount,
            Check.ACCEPTED_REFUND_PAID,
            failedRefundCount);

    assertThat(outcome.load().getUnresolvedCount()).isZero();
    assertThat(outcome.verification().getResult(Check.ACCEPTED_REFUND_PAID).caseCount())
        .isPositive();
    for (CheckResult result : outcome.verification().results()) {
      assertThat(result.violationCount())
          .as("%s", result)
          .isEqualTo(expectedCounts.getOrDefault(result.check(), 0L));
    }
    cluster.runCommand("ledger", "check");
    if (readOldVersion().equals("lantern 0.1.0")) {
      FaultAssertions.expectFailure(
          "2.2: release 0.1.0 shows a pending capture as approved, and fails a refund",
          () -> assertThat(expectedCounts.values()).as("%s", expectedCounts).containsOnly(0L));
    }
    outcome.requirePassed();
  }

  private static String readOldVersion() {
    List<String> command = List.of(System.getProperty(OLD_LAUNCHER_PROPERTY), "--version");
    return Launcher.runProgram(command, Duration.ofMinutes(1)).requireSuccess().strip();
  }
}
