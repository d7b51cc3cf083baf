package dev.lantern.payments.closing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Address;
import dev.lantern.payments.resolution.AcquirerDuty;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.payments.resolution.LoopExclusions;
import dev.lantern.payments.resolution.RateLimitedSender;
import dev.lantern.replication.proto.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs recovery and settlement on one gateway worker loop, for the acquirers that it is designated
 * for. The designation is a function of the witness's view, so each acquirer has one loop in the
 * cluster. Two loops overlap only while a view is in transit, which costs rate but never safety.
 */
public final class GatewaySettlement {
  private final Address localAddress;
  private final GatewayPorts ports;
  private final List<AcquirerProfile> profiles;
  private final Map<String, AcquirerSession> recoverySessions = new HashMap<>();
  private final Map<String, AcquirerSession> settlementSessions = new HashMap<>();
  private ClusterView view = ClusterView.getDefaultInstance();
  private Map<String, Set<Integer>> excludedLoopsByAcquirer = Map.of();

  public GatewaySettlement(
      Address localAddress, GatewayPorts ports, List<AcquirerProfile> profiles) {
    this.localAddress = localAddress;
    this.ports = ports;
    this.profiles = List.copyOf(profiles);
  }

  /** Starts and stops work as {@code view} requires. */
  public void updateView(ClusterView view) {
    this.view = view;
    updateSessions();
  }

  /** Adopts the {@link LoopExclusions} of this gateway. */
  public void updateLoopExclusions(Map<String, Set<Integer>> excludedLoopsByAcquirer) {
    this.excludedLoopsByAcquirer = excludedLoopsByAcquirer;
    updateSessions();
  }

  private void updateSessions() {
    for (AcquirerProfile profile : profiles) {
      boolean isDesignated =
          AcquirerDuty.isAssigned(
              view,
              ports.topology(),
              localAddress,
              profile.name(),
              excludedLoopsByAcquirer.getOrDefault(profile.name(), Set.of()));
      updateSession(recoverySessions, profile, isDesignated, RateLimitedSender::startSenders);
      updateSession(
          settlementSessions,
          profile,
          isDesignated,
          session -> new BatchCoordinator(session).start());
    }
  }

  private void updateSession(
      Map<String, AcquirerSession> sessions,
      AcquirerProfile profile,
      boolean isRequired,
      Consumer<AcquirerSession> starter) {
    long epoch = view.getEpoch();
    AcquirerSession session = sessions.get(profile.name());
    if (session != null && (!isRequired || session.getEpoch() != epoch)) {
      session.close();
      sessions.remove(profile.name());
    }
    if (isRequired && !sessions.containsKey(profile.name())) {
      AcquirerSession newSession = new AcquirerSession(ports, profile, epoch);
      sessions.put(profile.name(), newSession);
      starter.accept(newSession);
    }
  }
}
