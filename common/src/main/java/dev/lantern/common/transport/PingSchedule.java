package dev.lantern.common.transport;

/**
 * Decides when to ping one peer, and when it counts as silent. Time is counted in ticks, so a pause
 * of this process is not mistaken for silence.
 *
 * <p>A peer whose frames keep arriving, or to which nothing is sent, is pinged rarely. Those pings
 * find a cut of only the outbound direction, and a cut between two idle nodes.
 */
final class PingSchedule {
  /** A peer is silent after this many ping intervals without a response. */
  static final int MISSED_PING_LIMIT = 3;

  private static final int QUIET_INTERVAL_FACTOR = 5;

  /** What happened during one tick. {@code hasPong} includes a new connection. */
  record Observation(boolean hasPong, boolean hasSent, boolean hasReceived) {}

  private int ticksSincePing;

  /** Since the first frame that was sent after the peer was last heard, or 0. */
  private int unheardTicks;

  /** Since the oldest ping without a pong, or 0. */
  private int unansweredTicks;

  void advanceTick(Observation observation) {
    ticksSincePing++;
    if (observation.hasPong() || observation.hasReceived()) {
      unheardTicks = 0;
    } else if (unheardTicks > 0 || observation.hasSent()) {
      unheardTicks++;
    }
    unansweredTicks = observation.hasPong() || unansweredTicks == 0 ? 0 : unansweredTicks + 1;
  }

  boolean isPingDue(int intervalTicks) {
    return isAwaitingPong()
        ? ticksSincePing >= intervalTicks
        : unheardTicks >= intervalTicks || ticksSincePing >= QUIET_INTERVAL_FACTOR * intervalTicks;
  }

  void recordPing() {
    ticksSincePing = 0;
    unansweredTicks = Math.max(1, unansweredTicks);
  }

  boolean isAwaitingPong() {
    return unansweredTicks > 0;
  }

  boolean isSilent(int intervalTicks) {
    return Math.max(unheardTicks, unansweredTicks) >= MISSED_PING_LIMIT * intervalTicks;
  }
}
