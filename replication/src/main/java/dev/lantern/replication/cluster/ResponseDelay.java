package dev.lantern.replication.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Measures how late one witness's response to a node's oldest unanswered report is. */
final class ResponseDelay {
  /** After that many, the witness is silent, and the age of further reports adds nothing. */
  private static final int MAX_UNANSWERED_COUNT = 32;

  /** For each response. A route that has become longer for good is usual after some seconds. */
  private static final long USUAL_GROWTH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long NO_RESPONSE = Long.MAX_VALUE / 2;

  private final Deque<Long> unansweredSentNanos = new ArrayDeque<>();
  private long usualRoundTripNanos = NO_RESPONSE;

  void recordReport(long sentNanos) {
    if (unansweredSentNanos.size() < MAX_UNANSWERED_COUNT) {
      unansweredSentNanos.add(sentNanos);
    }
  }

  /** Takes the response to the report of {@code sentNanos}, which supersedes the earlier ones. */
  void recordResponse(long sentNanos, long nowNanos) {
    usualRoundTripNanos = Math.min(usualRoundTripNanos + USUAL_GROWTH_NANOS, nowNanos - sentNanos);
    while (!unansweredSentNanos.isEmpty() && unansweredSentNanos.getFirst() - sentNanos <= 0) {
      unansweredSentNanos.removeFirst();
    }
  }

  /** Returns the time beyond the usual round trip, or 0. It is 0 before the first response. */
  long getExcessNanos(long nowNanos) {
    return unansweredSentNanos.isEmpty()
        ? 0
        : Math.max(0, nowNanos - unansweredSentNanos.getFirst() - usualRoundTripNanos);
  }
}
