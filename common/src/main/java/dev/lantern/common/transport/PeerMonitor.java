package dev.lantern.common.transport;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the control link to one peer. Runs on the control loop.
 *
 * <p>After a silent cut, TCP's retransmission backoff can outlast the cut by seconds. So while the
 * peer is silent, a new connection is probed on every tick, and the old one is kept in case the
 * peer was only slow.
 */
final class PeerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PeerMonitor.class);

  /** How long a failure lasts before it is logged, in units of the silence limit. */
  private static final int LOG_DELAY_FACTOR = 2;

  private final Link link;
  private final PeerTraffic traffic;
  private final PingSchedule pings = new PingSchedule();
  private long seenPongCount;
  private long seenConnectionCount;
  private long tickCount;
  private int ticksAwaitingPong;
  private boolean isReportedUnreachable;
  private volatile boolean isReachable;

  PeerMonitor(Link link, PeerTraffic traffic) {
    this.link = link;
    this.traffic = traffic;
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
    pings.advanceTick(
        new PingSchedule.Observation(
            hasPong || isNewConnection, traffic.clearSent(), traffic.clearReceived()));
    isReachable = link.isConnected() && !pings.isSilent(pingIntervalTicks);
    // A peer that has never answered is probed less often, since all nodes may be starting.
    if (!isReachable && (seenConnectionCount > 0 || tickCount % pingIntervalTicks == 0)) {
      link.probePeer();
    }
    tickCount++;
    if (isNewConnection || pings.isPingDue(pingIntervalTicks)) {
      pings.recordPing();
      link.sendPing();
    }
    if (hasPong) {
      ticksAwaitingPong = 0;
    } else if (pings.isAwaitingPong() || !isReachable) {
      ticksAwaitingPong++;
    }
    logTransition(
        ticksAwaitingPong >= LOG_DELAY_FACTOR * PingSchedule.MISSED_PING_LIMIT * pingIntervalTicks);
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
