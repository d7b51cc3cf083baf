package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.REFUSED_AT_MOST_30_SECONDS;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.Tally;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks how long new payments were turned away, in one pass over the history in any order. An
 * outage is a run of seconds in which over 1% of them were refused, held or unanswered. It is timed
 * from the fault that preceded it, so detection counts.
 */
final class OutageChecker {
  private static final long MAX_OUTAGE_MS = 30_000;

  /** A request that waits longer for anything but its acquirer was held in place of a refusal. */
  private static final long MAX_ADDED_LATENCY_US = 3_000_000;

  private static final class Submissions {
    long count;
    long refusedCount;

    boolean isOutage() {
      return refusedCount * 100 > count;
    }
  }

  private final FaultIntervals faults;
  private final Findings findings;
  private final NavigableMap<Long, Submissions> submissionsBySecond = new TreeMap<>();
  private long countAfterFault;

  OutageChecker(FaultIntervals faults, Findings findings) {
    this.faults = faults;
    this.findings = findings;
  }

  void addExchange(Exchange exchange) {
    if (exchange.getProbe()
        || exchange.getOperation() != Operation.AUTHORIZE
        || exchange.getCause() != Cause.FIRST_ATTEMPT) {
      return;
    }
    long submittedAtMs = exchange.getSubmittedAtUs() / 1000;
    Submissions submissions =
        submissionsBySecond.computeIfAbsent(submittedAtMs / 1000, _ -> new Submissions());
    submissions.count++;
    if (isTurnedAway(exchange)) {
      submissions.refusedCount++;
    }
    if (submittedAtMs >= faults.getFirstFaultMs()) {
      countAfterFault++;
    }
  }

  /** Only a response with the acquirer's time is known not to have waited for a resolution. */
  private static boolean isTurnedAway(Exchange exchange) {
    return exchange.getResult() == Result.NO_RESPONSE
        || exchange.getHttpStatus() == 503
        || exchange.getHttpStatus() == 429
        || (exchange.getAcquirerTimeUs() > 0
            && Tally.getAddedLatencyUs(exchange) > MAX_ADDED_LATENCY_US);
  }

  void finish() {
    long outageStartMs = 0;
    long longestOutageMs = 0;
    boolean isOutage = false;
    for (Map.Entry<Long, Submissions> entry : submissionsBySecond.entrySet()) {
      long secondStartMs = entry.getKey() * 1000;
      outageStartMs = isOutage ? outageStartMs : secondStartMs;
      isOutage = entry.getValue().isOutage();
      if (!isOutage) {
        continue;
      }
      long takeoverStartMs = faults.getLatestTakeoverStartMs(secondStartMs + 999);
      boolean followsFault = takeoverStartMs >= outageStartMs - MAX_OUTAGE_MS;
      long elapsedMs = secondStartMs - (followsFault ? takeoverStartMs : outageStartMs);
      // A later fault or repair restarts the limit, but not the outage that merchants see.
      longestOutageMs =
          Math.max(longestOutageMs, Math.max(elapsedMs, secondStartMs - outageStartMs) + 1000);
      if (elapsedMs >= MAX_OUTAGE_MS) {
        findings.addViolation(
            REFUSED_AT_MOST_30_SECONDS,
            "%d of %d new payments were refused, held or unanswered %d ms into an outage"
                .formatted(entry.getValue().refusedCount, entry.getValue().count, elapsedMs));
      }
    }
    if (!isOutage) {
      findings.addCases(REFUSED_AT_MOST_30_SECONDS, countAfterFault);
    }
    if (longestOutageMs > 0) {
      findings.addNote(
          REFUSED_AT_MOST_30_SECONDS,
          "longest outage: at most " + Math.ceilDiv(longestOutageMs, 1000) + " s");
    }
  }
}
