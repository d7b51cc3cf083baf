package dev.lantern.common.transport;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the control link to one peer. Runs on the control loop.
 *
 * <p>After a silent cut, TCP's retransmission backoff can outlast the cut by seconds. So while the
 * peer is silent, a new connection is probed on every tick, and the old one is kept in case the
 * peer was only slow. Silence is counted in ticks, so a pause of this process is not mistaken for
 * it.
 */
final class PeerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);
  private static final int MISSED_PING_LIMIT = 3;

  /** How long a failure lasts before it is logged, in units of the silence limit. */
  private static final int LOG_DELAY_FACTOR = 2;

  private final Link link;
  private long seenPongCount;
  private long seenConnectionCount;
  private int ticksSincePing;
  private int silentTicks;
  private int ticksSincePong;
  private boolean isReportedUnreachable;
  private volatile boolean isReachable;

  PeerMonitor(Link link) {
    this.link = link;
  }

  /** Returns whether the peer answers on the control link. Callable from any thread. */
  boolean isReachable() {
    return isReachable;
  }

  void checkPeer(int pingIntervalTicks) {
    boolean hasPong = link.getPongCount() != seenPongCount;
    boolean isNewConnection = link.getConnectionCount() != seenConnectionCount;
    seenPongCount = link.getPongCount();
    seenConnectionCount = link.getConnectionCount();
    silentTicks = hasPong || isNewConnection ? 0 : silentTicks + 1;
    ticksSincePong = hasPong ? 0 : ticksSincePong + 1;

    int silenceLimitTicks = MISSED_PING_LIMIT * pingIntervalTicks;
    isReachable = link.isConnected() && silentTicks < silenceLimitTicks;
    // A peer that has never answered is probed less often, since all nodes may be starting.
    if (!isReachable && (seenConnectionCount > 0 || silentTicks % pingIntervalTicks == 1)) {
      link.probePeer();
    }
    if (++ticksSincePing >= pingIntervalTicks || isNewConnection) {
      ticksSincePing = 0;
      link.sendPing();
    }
    logTransition(ticksSincePong >= LOG_DELAY_FACTOR * silenceLimitTicks);
  }

  private void logTransition(boolean isUnreachable) {
    if (isUnreachable == isReportedUnreachable) {
      return;
    }
    isReportedUnreachable = isUnreachable;
    String peer = link.getDestination().node();
    if (isUnreachable) {
      Throwable failure = link.getLastFailure();
      LOG.warn(
          "Peer is unreachable: peer={} cause={}",
          peer,
          failure == null ? "no response" : failure.getMessage());
    } else {
      LOG.info("Peer is reachable: peer={}", peer);
    }
  }
}
