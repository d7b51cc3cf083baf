package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Result;
import java.util.Locale;

/**
 * The responses that arrived in one second of a run.
 *
 * @param second counted from the start of the run, warm-up included
 * @param unresolvedCount payments that have had a request end but have no final response yet
 * @param connectionCount the merchants' open connections
 */
public record LoadProgress(
    int second, Tally responses, long unresolvedCount, long connectionCount) {
  public String format() {
    return String.format(
        Locale.ROOT,
        "%4ds  approved %6d  declined %5d  failed %4d  pending %5d  refused %5d  unanswered %5d"
            + "  unresolved %5d  added p50 %6.1f p99 %6.1f ms  connections %6d (%5d new)%s",
        second + 1,
        responses.getOutcomeCount(Result.APPROVED),
        responses.getOutcomeCount(Result.DECLINED),
        responses.getOutcomeCount(Result.FAILED),
        responses.getResponseCount(Result.PENDING),
        responses.getResponseCount(Result.REFUSED),
        responses.getResponseCount(Result.NO_RESPONSE),
        unresolvedCount,
        responses.getAddedLatencyMs(50),
        responses.getAddedLatencyMs(99),
        connectionCount,
        responses.getHandshakeCount(),
        responses.getResponseCount(Result.INVALID) == 0
            ? ""
            : "  INVALID " + responses.getResponseCount(Result.INVALID));
  }
}
