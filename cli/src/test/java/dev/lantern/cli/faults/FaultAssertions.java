package dev.lantern.cli.faults;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.Tally;
import dev.lantern.sandbox.load.Timeline;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import dev.lantern.sandbox.verify.CheckResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** What merchants may see of a fault, beyond the promises that {@code lantern verify} checks. */
final class FaultAssertions {
  /** Outlasts detection and repair, and the 3 s in which a site must stop approving. */
  static final Duration FAULT_DURATION = Duration.ofSeconds(5);

  /** Outlasts a payment at the slowest acquirer. */
  static final Duration LONGEST_PAYMENT = Duration.ofSeconds(3);

  /** The added latency within which a payment counts as served for the takeover gap. */
  private static final Duration MAX_TIMELY_LATENCY = Duration.ofMillis(500);

  /** The latency target without a fault, plus the 1.5 s that a repair within a site may add. */
  private static final Duration MAX_ADDED_LATENCY = Duration.ofMillis(145 + 1_500);

  private FaultAssertions() {}

  /** Requires that no payment submitted in the {@link #FAULT_DURATION} of a fault waited long. */
  static void assertDelayWithinLimit(Outcome outcome, List<FaultRecord> faults) throws IOException {
    List<Exchange> finalResponses =
        readExchanges(outcome).stream()
            .filter(
                exchange -> exchange.getOperation() == Operation.AUTHORIZE && !exchange.getProbe())
            .filter(Exchange::getCompletedOperation)
            .toList();
    assertThat(faults)
        .isNotEmpty()
        .allSatisfy(fault -> {
          long startUs = 1000 * fault.inForceAtMs();
          long endUs = startUs + FAULT_DURATION.toNanos() / 1000;
          long maxAddedUs =
              finalResponses.stream()
                  .filter(exchange ->
                      exchange.getSubmittedAtUs() >= startUs && exchange.getSubmittedAtUs() < endUs)
                  .filter(exchange -> faults.stream().noneMatch(f -> isPutInDoubt(exchange, f)))
                  .mapToLong(Tally::getAddedLatencyUs)
                  .max()
                  .orElseThrow();
          System.out.println(fault.describe() + ": at most " + maxAddedUs / 1000 + " ms added");
          assertThat(Duration.ofNanos(1000 * maxAddedUs))
              .as("longest added latency after %s", fault.describe())
              .isLessThanOrEqualTo(MAX_ADDED_LATENCY);
        });
  }

  /** Returns whether {@code fault} hit a gateway while the payment was at its acquirer. */
  private static boolean isPutInDoubt(Exchange finalResponse, FaultRecord fault) {
    long submittedAtMs = finalResponse.getSubmittedAtUs() / 1000;
    return fault.describe().contains("gateway")
        && finalResponse.getAcquirerTimeUs() == 0
        && submittedAtMs < fault.inForceAtMs()
        && submittedAtMs > fault.startedAtMs() - LONGEST_PAYMENT.toMillis()
        && finalResponse.getReceivedAtUs() / 1000 > fault.startedAtMs();
  }

  /**
   * Requires that new payments were served again before {@code endMs}. Only payments that were due
   * by then count, so that a repair at that time cannot affect the result.
   */
  static void assertServedAgain(Outcome outcome, FaultRecord fault, long endMs) throws IOException {
    Timeline timeline = new Timeline(1000 * outcome.load().getTimeline().getStartMs());
    List<Exchange> dueExchanges =
        readExchanges(outcome).stream()
            .filter(exchange ->
                (exchange.getSubmittedAtUs() + exchange.getAcquirerTimeUs()) / 1000
                    < endMs - MAX_TIMELY_LATENCY.toMillis())
            .toList();
    dueExchanges.forEach(timeline::addExchange);
    Optional<Duration> gap = timeline.getTakeoverGap(fault.startedAtMs());
    assertThat(gap)
        .as(() -> "takeover gap after " + fault.describe() + describeSeconds(dueExchanges, fault))
        .isPresent();
    System.out.println(fault.describe() + ": takeover gap " + gap.orElseThrow().toMillis() + " ms");
  }

  /** Describes the first requests of each second since {@code fault}, by time of submission. */
  private static String describeSeconds(List<Exchange> exchanges, FaultRecord fault) {
    Map<Long, List<Exchange>> exchangesBySecond =
        exchanges.stream()
            .filter(it -> it.getCause() == Cause.FIRST_ATTEMPT && !it.getProbe())
            .filter(it -> it.getSubmittedAtUs() / 1000 >= fault.startedAtMs())
            .collect(
                groupingBy(
                    it -> (it.getSubmittedAtUs() / 1000 - fault.startedAtMs()) / 1000,
                    TreeMap::new,
                    toList()));
    StringBuilder text = new StringBuilder();
    exchangesBySecond.forEach((second, requests) ->
        text.append(
            "%nsecond=%d results=%s lateCount=%d maxAddedMs=%d maxSchedulingLagMs=%d"
                .formatted(
                    second,
                    requests.stream().collect(groupingBy(Exchange::getResult, counting())),
                    requests.stream()
                        .filter(it ->
                            Tally.getAddedLatencyUs(it) / 1000 > MAX_TIMELY_LATENCY.toMillis())
                        .count(),
                    requests.stream().mapToLong(Tally::getAddedLatencyUs).max().orElse(0) / 1000,
                    requests.stream().mapToLong(Exchange::getSchedulingLagUs).max().orElse(0)
                        / 1000)));
    return text.toString();
  }

  /** Requires that no payment was left pending or was voided. */
  static void assertNothingInDoubt(Outcome outcome) {
    Tally totals = outcome.load().getTotals();
    assertThat(totals.getResponseCount(Result.PENDING)).as("pending responses").isZero();
    assertThat(totals.getOutcomeCount(Result.FAILED)).as("failed payments").isZero();
  }

  /** Requires that the first request of every payment got its final answer. */
  static void assertNoMerchantSawAnError(Outcome outcome) {
    assertThat(outcome.load().getMissCount()).as(outcome.load().format()).isZero();
  }

  /** Requires that the run put {@code check} to the test, and that it held. */
  static void assertExercised(Outcome outcome, Check check) {
    assertThat(outcome.verification().getResult(check).status())
        .as(outcome.verification().format())
        .isEqualTo(CheckResult.Status.PASS);
  }

  /**
   * Aborts the test with {@code knownIssue} if {@code assertion} fails, as {@code @ExpectedToFail}
   * does. Unlike that annotation, it hides no earlier failure of the test, and permits a run that
   * misses the issue by chance.
   */
  static void expectFailure(String knownIssue, ThrowingCallable assertion) {
    Throwable failure = catchThrowable(assertion);
    if (failure instanceof AssertionError) {
      String message = "Expected failure " + knownIssue + ": " + failure.getMessage();
      System.out.println(message);
      abort(message);
    }
    assertThat(failure).isNull();
  }

  static List<Exchange> readExchanges(Outcome outcome) throws IOException {
    List<Exchange> exchanges = new ArrayList<>();
    HistoryReader.readExchanges(outcome.historyFile(), exchanges::add);
    return exchanges;
  }
}
