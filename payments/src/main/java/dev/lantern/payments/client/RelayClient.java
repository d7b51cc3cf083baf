package dev.lantern.payments.client;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.RelayResult;
import dev.lantern.payments.proto.RelayStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the relay for each payment of one gateway loop (A1). It has a {@link RelaySession} with
 * one loop of every relay.
 *
 * <p>Relays are off by default: a cluster has none unless its configuration lists them. They keep
 * the acquirers' responses through the loss of a site or a gateway, which cuts its failed checkouts
 * from 0.90 s to 0.07 s. They add a round trip to every payment, and a tier that sees cards and
 * whose own loss puts payments in doubt. Add them if each can have a failure domain of its own,
 * outside both sites. See journal/acquirer-relay.md.
 */
public final class RelayClient {
  /** The gateway loop around a client. */
  public interface Host {
    CardAcceptor getAcceptor(int merchant);

    /** Adds {@code delta} to the routed payments that need no stream of the gateway's own. */
    default void addRelayedCount(String acquirer, int delta) {}

    /** Takes account of a result that a relay has returned. */
    default void recordResult(String acquirer, long reference, AcquirerResult result) {}

    /** Takes account of a payment that is in doubt through no fault of {@code acquirer}. */
    default void recordLostCall(String acquirer, long reference) {}
  }

  private static final long PROBE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Consecutive payments go to one relay for this long, so that they share socket writes. */
  private static final long RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final Host host;
  private final long maxCallNanos;
  private final List<RelaySession> sessions = new ArrayList<>();
  private final List<RelaySession> usableSessions = new ArrayList<>();

  public RelayClient(
      Scheduler scheduler,
      Network network,
      Topology topology,
      List<AcquirerProfile> profiles,
      Host host) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
    this.host = host;
    // A relay extends the timeout at a slow acquirer by up to the send deadline.
    this.maxCallNanos =
        Operations.SEND_DEADLINE_NANOS
            + TimeUnit.MILLISECONDS.toNanos(
                profiles.stream().mapToLong(AcquirerProfile::getCallTimeoutMs).max().orElse(0));
    network.register(
        RelayStatus.getDefaultInstance(),
        (source, status) -> {
          if (findSession(source.node()) instanceof RelaySession session) {
            session.handleStatus(status);
          }
        });
    network.register(
        RelayResult.getDefaultInstance(),
        (source, result) -> {
          if (findSession(source.node()) instanceof RelaySession session) {
            session.handleResult(result);
          }
        });
    scheduler.schedulePeriodically(PROBE_PERIOD_NANOS, this::probeRelays);
  }

  /**
   * Returns a relay that can send to {@code acquirer} in {@code epoch}, or null if none can. The
   * caller must release a route when it releases the acquirer.
   */
  RelaySession.@Nullable Route selectRoute(String acquirer, long epoch) {
    if (sessions.isEmpty()) {
      return null;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    usableSessions.clear();
    for (RelaySession session : sessions) {
      if (session.acceptsPayment(acquirer, epoch, nowNanos)) {
        usableSessions.add(session);
      }
    }
    if (usableSessions.isEmpty()) {
      return null;
    }
    host.addRelayedCount(acquirer, 1);
    return usableSessions
        .get(Math.floorMod(nowNanos / RUN_NANOS, usableSessions.size()))
        .createRoute();
  }

  private @Nullable RelaySession findSession(String relay) {
    for (RelaySession session : sessions) {
      if (session.getAddress().node().equals(relay)) {
        return session;
      }
    }
    return null;
  }

  private void probeRelays() {
    List<Topology.Node> relays = topology.getNodes(Role.RELAY);
    for (Topology.Node relay : relays) {
      if (findSession(relay.name()) == null) {
        // The loop that reads this loop's connection, so that no message changes threads.
        int loopIndex =
            1 + Math.floorMod(network.getLocalAddress().loopIndex() - 1, relay.workerCount());
        sessions.add(
            new RelaySession(
                scheduler, network, new Address(relay.name(), loopIndex), maxCallNanos, host));
      }
    }
    sessions.forEach(RelaySession::runPeriod);
  }
}
