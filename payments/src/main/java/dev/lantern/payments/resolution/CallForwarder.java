package dev.lantern.payments.resolution;

import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.resolution.proto.ForwardAcquirerCall;
import dev.lantern.payments.resolution.proto.ForwarderStatus;
import dev.lantern.payments.resolution.proto.GetForwarderStatus;
import dev.lantern.replication.proto.ClusterView;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes the calls of another gateway's {@link FailoverPort} to this loop's acquirer connections.
 * It needs no lease and decides nothing: it writes each call at most once, before the caller's
 * deadline, and only while its own view has the caller's epoch (E1).
 */
public final class CallForwarder {
  /** A second, and half of the room that {@link RateLimitedSender#UTILIZATION} leaves. */
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1_030);

  private record RateLimit(String acquirer, AcquirerCall.KindCase kind) {}

  private final Scheduler scheduler;
  private final AcquirerPort port;
  private final AcquirerProfiles profiles;
  private final List<String> acquirers;
  private final SequencedMap<Long, Long> deadlineNanosByCallId = new LinkedHashMap<>();
  private final Map<RateLimit, Queue<Long>> sendTimesByLimit = new HashMap<>();
  private long incarnation;
  private long epoch;

  public CallForwarder(
      Scheduler scheduler, Rpc rpc, AcquirerPort port, List<AcquirerProfile> profiles) {
    this.scheduler = scheduler;
    this.port = port;
    this.profiles = new AcquirerProfiles(profiles);
    this.acquirers = profiles.stream().map(AcquirerProfile::name).toList();
    rpc.registerHandler(GetForwarderStatus.getDefaultInstance(), this::handleStatusRequest);
    rpc.registerHandler(ForwardAcquirerCall.getDefaultInstance(), this::handleCall);
  }

  /** Excludes the calls that move money: their send deadline ends with their epoch (P1, E2). */
  static boolean isForwardable(AcquirerCall call) {
    return !call.hasAuthorize() && !call.hasCapture() && !call.hasRefund();
  }

  public void updateView(ClusterView view) {
    epoch = view.getEpoch();
  }

  private void handleStatusRequest(GetForwarderStatus unused, Consumer<Message> responder) {
    while (incarnation == 0) {
      incarnation = scheduler.getRandom().nextLong();
    }
    ForwarderStatus.Builder status =
        ForwarderStatus.newBuilder()
            .setIncarnation(incarnation)
            .setMonotonicNanos(scheduler.getMonotonicNanos());
    acquirers.stream()
        .filter(port::isReachable)
        .forEach(name -> status.putRoundTripNanosByAcquirer(name, port.getRoundTripNanos(name)));
    responder.accept(status.build());
  }

  private void handleCall(ForwardAcquirerCall request, Consumer<Message> responder) {
    while (!deadlineNanosByCallId.isEmpty()
        && hasPassed(deadlineNanosByCallId.firstEntry().getValue())) {
      deadlineNanosByCallId.pollFirstEntry();
    }
    long deadlineNanos = request.getDeadlineNanos();
    if (request.getIncarnation() != incarnation
        || hasPassed(deadlineNanos)
        || deadlineNanosByCallId.putIfAbsent(request.getId(), deadlineNanos) != null) {
      return;
    }
    AcquirerCall call = request.getCall();
    if (!isForwardable(call) || !profiles.isConfigured(call.getAcquirer())) {
      responder.accept(AcquirerResult.newBuilder().setStatus(Status.NOT_SENT).build());
    } else if (!acquireRate(call)) {
      responder.accept(AcquirerResult.newBuilder().setStatus(Status.RATE_LIMITED).build());
    } else {
      port.send(
          call, () -> request.getEpoch() == epoch && !hasPassed(deadlineNanos), responder::accept);
    }
  }

  /** The caller paces its calls, but the link between the gateways can deliver many at once. */
  private boolean acquireRate(AcquirerCall call) {
    if (!call.getPaced()) {
      return true;
    }
    Queue<Long> sendTimes =
        sendTimesByLimit.computeIfAbsent(
            new RateLimit(call.getAcquirer(), call.getKindCase()), _ -> new ArrayDeque<>());
    while (!sendTimes.isEmpty() && hasPassed(sendTimes.element() + RATE_WINDOW_NANOS)) {
      sendTimes.remove();
    }
    AcquirerProfile.Recovery limits = profiles.getProfile(call.getAcquirer()).recovery();
    int maxCount = call.hasReverse() ? limits.reversalsPerSecond() : limits.inquiriesPerSecond();
    return sendTimes.size() < maxCount && sendTimes.add(scheduler.getMonotonicNanos());
  }

  private boolean hasPassed(long timeNanos) {
    return scheduler.getMonotonicNanos() - timeNanos >= 0;
  }
}
