package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.lantern.acquirer.SimulatedSite.Fault;
import dev.lantern.acquirer.SimulatedSite.Tally;
import dev.lantern.common.config.AcquirerProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What degraded acquirers cost a site, from 5 s after the start of the fault. */
final class DegradedAcquirerTest {
  private static final double MAX_FAILED_PERCENT = 0.3;

  @ParameterizedTest
  @CsvSource({"600,a,5", "600,a,15", "600,a,50", "600,f,5", "600,f,50", "12000,a,5", "12000,f,50"})
  void avoidsAnAcquirerThatRejectsCalls(int rate, String acquirer, int percent) {
    Tally tally = runFault(new SimulatedSite(rate, 1), acquirer, Fault.ofRejections(percent));

    assertThat(tally.getFailedPercent()).isLessThan(MAX_FAILED_PERCENT);
  }

  @ParameterizedTest
  @CsvSource({"600,5", "600,50", "600,100", "12000,30"})
  void avoidsAnAcquirerThatLosesResponses(int rate, int percent) {
    Tally tally = runFault(new SimulatedSite(rate, 1), "a", Fault.ofLostResponses(percent));

    assertThat(tally.getFailedPercent()).isLessThan(MAX_FAILED_PERCENT);
  }

  @ParameterizedTest
  @CsvSource({
    "600,2200,2800",
    "600,1500,4000",
    "600,5000,6000",
    "600,9000,11000",
    "12000,3200,4000"
  })
  void avoidsASlowAcquirer(int rate, int minMs, int maxMs) {
    SimulatedSite site = new SimulatedSite(rate, 1);

    Tally tally = runFault(site, "a", Fault.ofLatency(minMs, maxMs));

    assertThat(tally.getFailedPercent()).isLessThan(MAX_FAILED_PERCENT);
    assertThat(tally.getRoutedPercent("a")).isLessThan(2);
  }

  @Test
  void usesTheOnlyHealthyAcquirer() {
    Tally tally = runFault(new SimulatedSite(600, 1), "abcde", Fault.ofRejections(30));

    assertThat(tally.getRoutedPercent("f")).isGreaterThan(90);
  }

  /** The caps of e and f hold about 21,700 payments, and the load would put 23,400 there. */
  @Test
  void overflowsToDegradedAcquirersAtTheCaps() {
    SimulatedSite site = new SimulatedSite(12_000, 1);
    site.setFault("ef", Fault.ofLatency(1_900, 2_000));

    Tally tally = runFault(site, "abcd", Fault.ofRejections(30));

    assertThat(tally.getRefusedCount()).isZero();
    assertThat(tally.getRoutedPercent("e") + tally.getRoutedPercent("f")).isBetween(85.0, 94.0);
  }

  @ParameterizedTest
  @CsvSource({"600,0", "600,0.5", "600,5", "600,30", "600,100", "12000,30"})
  void keepsTheWeightsWhenAllFailEqually(int rate, double percent) {
    assertConfiguredShares(
        runFault(new SimulatedSite(rate, 1), "abcdef", Fault.ofRejections(percent)));
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 12_000})
  void servesEveryPaymentWhenAllAnswerJustAfterTheTimeout(int rate) {
    Tally tally = runFault(new SimulatedSite(rate, 1), "abcdef", Fault.ofLatency(3_200, 4_000));

    assertThat(tally.getFailedPercent()).isZero();
    assertConfiguredShares(tally);
  }

  @Test
  void refusesNothingWhenAllAnswerAfterTheLongestTimeout() {
    Tally tally = runFault(new SimulatedSite(12_000, 1), "abcdef", Fault.ofLatency(7_500, 8_000));

    assertThat(tally.getRefusedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsTheLoadGradually(boolean isSlow) {
    SimulatedSite site = new SimulatedSite(600, 1);
    runFault(site, "a", isSlow ? Fault.ofLatency(2_200, 2_800) : Fault.ofRejections(50));

    site.setFault("a", Fault.NONE);

    assertThat(site.sendPayments(5).getRoutedPercent("a")).isLessThan(5);
    site.sendPayments(25);
    assertConfiguredShares(site.sendPayments(5));
  }

  @Test
  void reportsTheWeightLatencyAndErrorRatio() {
    SimulatedSite site = new SimulatedSite(600, 1);
    site.setFault("b", Fault.ofRejections(100));

    runFault(site, "a", Fault.ofLatency(2_400, 2_600));

    assertThat(site.getState("a").weight()).isLessThan(0.1);
    assertThat(site.getState("a").latencyNanos())
        .isCloseTo(MILLISECONDS.toNanos(2_500), withinPercentage(5));
    assertThat(site.getState("b").weight()).isLessThan(0.1);
    assertThat(site.getState("b").errorRatio()).isGreaterThan(0.5);
    assertThat(site.getState("c").weight()).isOne();
  }

  private static Tally runFault(SimulatedSite site, String acquirers, Fault fault) {
    site.setFault(acquirers, fault);
    site.sendPayments(5);
    return site.sendPayments(30);
  }

  private static void assertConfiguredShares(Tally tally) {
    for (AcquirerProfile profile : SimulatedSite.PROFILES) {
      assertThat(tally.getRoutedPercent(profile.name()))
          .as(profile.name())
          .isCloseTo(profile.weight(), withinPercentage(30));
    }
  }
}
