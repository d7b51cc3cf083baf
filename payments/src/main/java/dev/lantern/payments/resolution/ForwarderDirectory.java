package dev.lantern.payments.resolution;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.resolution.proto.ForwarderStatus;
import dev.lantern.payments.resolution.proto.GetForwarderStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Polls the {@link CallForwarder}s of the other gateways for as long as a loop needs one. */
final class ForwarderDirectory {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long STATUS_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  /** A forwarder's {@code status}, and the local time at which it was requested. */
  record Forwarder(
      Address address, ForwarderStatus status, long requestedNanos, long roundTripNanos) {}

  private final Scheduler scheduler;
  private final Rpc rpc;
  private final Topology topology;
  private final BooleanSupplier isNeeded;
  private final Map<Address, Forwarder> forwarders = new HashMap<>();
  private List<Address> addresses = List.of();
  private boolean isPolling;

  ForwarderDirectory(Scheduler scheduler, Rpc rpc, Topology topology, BooleanSupplier isNeeded) {
    this.scheduler = scheduler;
    this.rpc = rpc;
    this.topology = topology;
    this.isNeeded = isNeeded;
  }

  /** Polls until {@code isNeeded} returns false. */
  void startPolling() {
    if (!isPolling) {
      pollForwarders();
    }
  }

  /** Returns the first responsive forwarder that reaches {@code acquirer} and is not excluded. */
  Optional<Forwarder> findForwarder(String acquirer, Predicate<String> isExcludedGateway) {
    long nowNanos = scheduler.getMonotonicNanos();
    for (Address address : addresses) {
      if (forwarders.get(address) instanceof Forwarder forwarder
          && nowNanos - forwarder.requestedNanos() < STATUS_LIFETIME_NANOS
          && forwarder.status().containsRoundTripNanosByAcquirer(acquirer)
          && !isExcludedGateway.test(address.node())) {
        return Optional.of(forwarder);
      }
    }
    return Optional.empty();
  }

  private void pollForwarders() {
    isPolling = isNeeded.getAsBoolean();
    if (isPolling) {
      addresses = listAddresses();
      addresses.forEach(this::requestStatus);
      scheduler.schedule(POLL_PERIOD_NANOS, this::pollForwarders);
    }
  }

  /** The other site comes first, because a site's gateways usually share their network path. */
  private List<Address> listAddresses() {
    String localNode = rpc.getLocalAddress().node();
    Location localSite = topology.getNode(localNode).location();
    List<Topology.Node> gateways = new ArrayList<>(topology.getNodes(Role.GATEWAY));
    gateways.removeIf(gateway -> gateway.name().equals(localNode));
    gateways.sort(Comparator.comparing(gateway -> gateway.location() == localSite));
    List<Address> loopAddresses = new ArrayList<>();
    for (Topology.Node gateway : gateways) {
      for (int loopIndex = 1; loopIndex <= gateway.workerCount(); loopIndex++) {
        loopAddresses.add(new Address(gateway.name(), loopIndex));
      }
    }
    return loopAddresses;
  }

  private void requestStatus(Address address) {
    long requestedNanos = scheduler.getMonotonicNanos();
    rpc.call(
        address,
        GetForwarderStatus.getDefaultInstance(),
        ForwarderStatus.getDefaultInstance(),
        STATUS_LIFETIME_NANOS,
        status ->
            forwarders.merge(
                address,
                new Forwarder(
                    address,
                    status,
                    requestedNanos,
                    scheduler.getMonotonicNanos() - requestedNanos),
                (known, next) -> requestedNanos - known.requestedNanos() > 0 ? next : known),
        () -> {});
  }
}
