package dev.lantern.payments.resolution;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.resolution.ForwarderDirectory.Forwarder;
import dev.lantern.payments.resolution.proto.ForwardAcquirerCall;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The acquirer port of recovery and settlement. While this loop's link to an acquirer is down, or
 * its calls keep failing, it sends them through another gateway's {@link CallForwarder}. The send
 * guard, the pacing and every decision stay on this loop (E1; journal/call-forwarding.md).
 */
public final class FailoverPort implements AcquirerPort {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverPort.class);

  /** Runs from the forwarder's last status, which precedes the check of the send guard. */
  private static final long FORWARDING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int FAILURE_COUNT_TO_AVOID = 5;
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Set<Status> LINK_FAILURE_STATUSES =
      Set.of(Status.UNKNOWN, Status.NOT_SENT, Status.NOT_PROCESSED);

  private final Scheduler scheduler;
  private final Rpc rpc;
  private final AcquirerPort localPort;
  private final String localGateway;
  private final CallForwarder localForwarder;
  private final ForwarderDirectory directory;
  private final Map<String, Route> routesByAcquirer = new LinkedHashMap<>();
  private ClusterView view = ClusterView.getDefaultInstance();

  /** Also forwards the calls of other gateways to {@code localPort}. */
  public FailoverPort(
      Scheduler scheduler,
      Rpc rpc,
      Topology topology,
      AcquirerPort localPort,
      List<AcquirerProfile> profiles) {
    this.scheduler = scheduler;
    this.rpc = rpc;
    this.localPort = localPort;
    this.localGateway = rpc.getLocalAddress().node();
    this.localForwarder = new CallForwarder(scheduler, rpc, localPort, profiles);
    this.directory = new ForwarderDirectory(scheduler, rpc, topology, this::needsForwarder);
    profiles.forEach(profile -> routesByAcquirer.put(profile.name(), new Route(profile)));
  }

  public void updateView(ClusterView view) {
    this.view = view;
    localForwarder.updateView(view);
  }

  @Override
  public void send(
      AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
    Route route = routesByAcquirer.get(call.getAcquirer());
    if (route != null && CallForwarder.isForwardable(call) && ClusterFormat.hasFormat4(view)) {
      route.sendCall(call, sendGuard, onResult);
    } else {
      localPort.send(call, sendGuard, onResult);
    }
  }

  /** Excludes the link between the gateways: the forwarder absorbs the bursts that it causes. */
  @Override
  public long getRoundTripNanos(String acquirer) {
    return routesByAcquirer.get(acquirer) instanceof Route route
            && route.forwarder instanceof Forwarder forwarder
        ? forwarder.status().getRoundTripNanosByAcquirerOrThrow(acquirer)
        : localPort.getRoundTripNanos(acquirer);
  }

  @Override
  public boolean isReachable(String acquirer) {
    return localPort.isReachable(acquirer);
  }

  @Override
  public void setLateResultHandler(LateResultHandler handler) {
    localPort.setLateResultHandler(handler);
  }

  private boolean needsForwarder() {
    return view.getLiveGatewaysList().contains(localGateway)
        && routesByAcquirer.values().stream().anyMatch(Route::needsForwarder);
  }

  /** The consecutive failures of the calls that one gateway wrote to one acquirer. */
  private record Failures(int count, long lastNanos) {}

  /** Chooses the gateway that writes the calls to one acquirer. */
  private final class Route {
    private final AcquirerProfile profile;
    private final Map<String, Failures> failuresByGateway = new HashMap<>();

    /** Null while the local link is used. */
    private @Nullable Forwarder forwarder;

    private boolean hasSentCall;

    /** Until this time a call could overtake those that went to the previous forwarder. */
    private long pacedUntilNanos = scheduler.getMonotonicNanos();

    private Route(AcquirerProfile profile) {
      this.profile = profile;
    }

    private boolean needsForwarder() {
      return hasSentCall && (!localPort.isReachable(profile.name()) || isAvoided(localGateway));
    }

    private boolean isAvoided(String gateway) {
      return failuresByGateway.get(gateway) instanceof Failures failures
          && failures.count() >= FAILURE_COUNT_TO_AVOID
          && scheduler.getMonotonicNanos() - failures.lastNanos() < AVOIDANCE_NANOS;
    }

    private void sendCall(
        AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
      hasSentCall = true;
      switchForwarder(selectForwarder());
      String gateway = getGateway(forwarder);
      Consumer<AcquirerResult> onSentResult =
          result -> {
            recordResult(gateway, result.getStatus());
            onResult.accept(result);
          };
      boolean isOvertaking = call.getPaced() && scheduler.getMonotonicNanos() - pacedUntilNanos < 0;
      if (isOvertaking || !sendGuard.getAsBoolean()) {
        scheduler.execute(
            () -> onResult.accept(AcquirerResult.newBuilder().setStatus(Status.NOT_SENT).build()));
      } else if (forwarder == null) {
        localPort.send(call, sendGuard, onSentResult);
      } else {
        forwardCall(forwarder, call, onSentResult);
      }
    }

    private @Nullable Forwarder selectForwarder() {
      if (!needsForwarder()) {
        return null;
      }
      directory.startPolling();
      // If the calls fail on every link, the acquirer is at fault, and any connected link will do.
      boolean isConnected = localPort.isReachable(profile.name());
      return directory
          .findForwarder(profile.name(), this::isAvoided)
          .or(() -> directory.findForwarder(profile.name(), _ -> isConnected))
          .orElse(null);
    }

    private void switchForwarder(@Nullable Forwarder next) {
      if (!getGateway(next).equals(getGateway(forwarder))) {
        LOG.info(
            "Recovery and settlement calls use another link: acquirer={} gateway={}",
            profile.name(),
            getGateway(next));
        if (forwarder != null) {
          pacedUntilNanos = scheduler.getMonotonicNanos() + forwarder.roundTripNanos() / 2;
        }
      }
      forwarder = next;
    }

    private String getGateway(@Nullable Forwarder candidate) {
      return candidate == null ? localGateway : candidate.address().node();
    }

    private void forwardCall(
        Forwarder destination, AcquirerCall call, Consumer<AcquirerResult> onResult) {
      rpc.call(
          destination.address(),
          ForwardAcquirerCall.newBuilder()
              .setId(scheduler.getRandom().nextLong())
              .setIncarnation(destination.status().getIncarnation())
              .setDeadlineNanos(destination.status().getMonotonicNanos() + FORWARDING_TIMEOUT_NANOS)
              .setEpoch(view.getEpoch())
              .setCall(call)
              .build(),
          AcquirerResult.getDefaultInstance(),
          FORWARDING_TIMEOUT_NANOS + TimeUnit.MILLISECONDS.toNanos(profile.getCallTimeoutMs()),
          onResult,
          () -> onResult.accept(AcquirerResult.getDefaultInstance()));
    }

    private void recordResult(String gateway, Status status) {
      if (!LINK_FAILURE_STATUSES.contains(status)) {
        failuresByGateway.remove(gateway);
        return;
      }
      failuresByGateway.merge(
          gateway,
          new Failures(1, scheduler.getMonotonicNanos()),
          (earlier, latest) ->
              new Failures(
                  Math.min(earlier.count() + 1, FAILURE_COUNT_TO_AVOID), latest.lastNanos()));
    }
  }
}
