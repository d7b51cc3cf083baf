package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lantern.acquirer.link.AcquirerLink;
import org.jspecify.annotations.Nullable;

/**
 * Detects, within one round trip and a margin, that a connection has stopped delivering.
 *
 * <p>A network that holds requests delivers them all at once when it heals, on top of whatever the
 * site that has taken over sends. Paced calls therefore stop while an echo is overdue, which keeps
 * that burst within the share of a rate limit that the senders leave unused (P7).
 */
final class EchoMonitor {
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(25);

  /** The estimate falls at once and rises slowly, so one late response barely raises it. */
  private static final int RISE_DIVISOR = 8;

  /** The shortest of this many first samples replaces the initial estimate. */
  private static final int INITIAL_SAMPLE_COUNT = 3;

  private record TimedEcho(long id, long sentAtNanos) {}

  /** One echo is timed at a time, so an outage yields one late sample. */
  private @Nullable TimedEcho timedEcho;

  private long sampleCount;
  private long minSampleNanos = Long.MAX_VALUE;
  private long roundTripNanos;
  private long oldestEchoNanos;
  private boolean isAwaitingResponse;

  EchoMonitor(long initialRoundTripNanos) {
    roundTripNanos = initialRoundTripNanos;
  }

  boolean isAwaitingResponse() {
    return isAwaitingResponse;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  boolean isOverdue(long nowNanos) {
    return isAwaitingResponse && nowNanos - oldestEchoNanos > roundTripNanos + MARGIN_NANOS;
  }

  /** Requires an {@code echoId} above that of every earlier echo. */
  void recordEcho(long echoId, long nowNanos) {
    if (!isAwaitingResponse) {
      isAwaitingResponse = true;
      oldestEchoNanos = nowNanos;
    }
    if (timedEcho == null) {
      timedEcho = new TimedEcho(echoId, nowNanos);
    }
  }

  /**
   * Any response ends the wait, because the acquirer may have dropped an earlier echo. One without
   * an id counts as that of the timed echo.
   */
  void recordResponse(long echoId, long nowNanos) {
    isAwaitingResponse = false;
    if (timedEcho == null) {
      return;
    }
    if (echoId == timedEcho.id() || echoId == AcquirerLink.NO_ECHO_ID) {
      recordSample(nowNanos - timedEcho.sentAtNanos());
      timedEcho = null;
    } else if (echoId > timedEcho.id()) {
      timedEcho = null;
    }
  }

  private void recordSample(long sampleNanos) {
    minSampleNanos = Math.min(minSampleNanos, sampleNanos);
    if (++sampleCount == INITIAL_SAMPLE_COUNT) {
      roundTripNanos = minSampleNanos;
    } else {
      long riseNanos = Math.min(sampleNanos - roundTripNanos, MARGIN_NANOS) / RISE_DIVISOR;
      roundTripNanos = Math.min(sampleNanos, roundTripNanos + Math.max(0, riseNanos));
    }
  }
}
