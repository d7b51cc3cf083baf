package dev.lantern.payments.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.proto.RelayCall;
import dev.lantern.payments.proto.RelayProbe;
import dev.lantern.payments.proto.RelayResult;
import dev.lantern.payments.proto.RelayStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One gateway loop's calls to one relay loop, and what it knows of that loop. */
final class RelaySession {
  /** A relay gets no new payment unless it has answered a probe that is at most this old. */
  private static final long MAX_STATUS_AGE_NANOS = MILLISECONDS.toNanos(250);

  /** A relay that has answered none of this many probes counts as lost, with its open calls. */
  private static final int MAX_UNANSWERED_PROBE_COUNT = 40;

  private static final long RETRANSMISSION_DELAY_NANOS = MILLISECONDS.toNanos(300);

  /** Covers the way to the relay and back, and one repetition of a lost result. */
  private static final long RESULT_MARGIN_NANOS = SECONDS.toNanos(2);

  /** The clocks' rates may differ by 2%, as for leases. */
  private static final long DRIFT_DIVISOR = 50;

  private static final AcquirerResult UNKNOWN = AcquirerResult.getDefaultInstance();
  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(AcquirerResult.Status.NOT_SENT).build();

  /** The lifetime of a relay loop that one intent names. */
  record Route(RelaySession session, long relayId) {}

  private static final class OpenCall {
    private final long reference;
    private final String acquirer;
    private final BooleanSupplier sendGuard;
    private final Consumer<AcquirerResult> onResult;
    private final long timeoutNanos;
    private long transmittedNanos;

    /** Null once the relay has confirmed its arrival. */
    private @Nullable RelayCall request;

    private OpenCall(
        RelayCall request,
        BooleanSupplier sendGuard,
        Consumer<AcquirerResult> onResult,
        long timeoutNanos) {
      this.reference = request.getCall().getAuthorize().getOperation().getReference();
      this.acquirer = request.getCall().getAcquirer();
      this.request = request;
      this.sendGuard = sendGuard;
      this.onResult = onResult;
      this.timeoutNanos = timeoutNanos;
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Address address;
  private final RelayClient.Host host;
  private final long maxCallNanos;
  private final long createdNanos;

  /** All of them went to the lifetime of {@link #status}. */
  private final Map<Long, OpenCall> openCalls = new LinkedHashMap<>();

  private final RelayProbe.Builder nextProbe = RelayProbe.newBuilder();
  private RelayStatus status = RelayStatus.getDefaultInstance();
  private long statusArrivalNanos;
  private int unansweredProbeCount;

  /** {@code maxCallNanos} is the longest time from the write of a call to its result. */
  RelaySession(
      Scheduler scheduler,
      Network network,
      Address address,
      long maxCallNanos,
      RelayClient.Host host) {
    this.maxCallNanos = maxCallNanos;
    this.scheduler = scheduler;
    this.network = network;
    this.address = address;
    this.host = host;
    this.createdNanos = scheduler.getMonotonicNanos();
  }

  Address getAddress() {
    return address;
  }

  boolean acceptsPayment(String acquirer, long epoch, long nowNanos) {
    return status.getEpoch() == epoch
        && nowNanos - status.getProbeSentNanos() <= MAX_STATUS_AGE_NANOS
        && status.getAvailableAcquirersList().contains(acquirer);
  }

  Route createRoute() {
    return new Route(this, status.getRelayId());
  }

  void releaseRoute(String acquirer) {
    host.addRelayedCount(acquirer, -1);
  }

  /**
   * Passes an authorization to the lifetime {@code relayId}, which writes it at most once, in
   * {@code epoch} and before {@code deadlineNanos} on the local clock.
   *
   * @param sendGuard evaluated before each transmission
   * @param onResult called exactly once, and never from within this method
   */
  void sendCall(
      long relayId,
      AcquirerCall call,
      long epoch,
      long deadlineNanos,
      BooleanSupplier sendGuard,
      Consumer<AcquirerResult> onResult) {
    if (relayId != status.getRelayId() || isLost() || !sendGuard.getAsBoolean()) {
      scheduler.execute(() -> onResult.accept(NOT_SENT));
      return;
    }
    // The relay's clock had passed the status's time when that arrived, so this is never too late.
    long remainingNanos = deadlineNanos - statusArrivalNanos;
    RelayCall request =
        RelayCall.newBuilder()
            .setRelayId(relayId)
            .setEpoch(epoch)
            .setDeadlineNanos(
                status.getMonotonicNanos() + remainingNanos - remainingNanos / DRIFT_DIVISOR)
            .setCall(call)
            .setAcceptor(host.getAcceptor(call.getMerchant()))
            .build();
    OpenCall open =
        new OpenCall(
            request, sendGuard, onResult, deadlineNanos + maxCallNanos + RESULT_MARGIN_NANOS);
    openCalls.put(open.reference, open);
    transmitRequest(open, request);
  }

  /** Lets the relay drop the result of {@code reference}, which a leader has accepted. */
  void confirmCommit(long reference) {
    nextProbe.addCommittedReferences(reference);
  }

  void handleStatus(RelayStatus latest) {
    long nowNanos = scheduler.getMonotonicNanos();
    long sentNanos = latest.getProbeSentNanos();
    // A status can be overtaken, or answer a probe of this gateway's previous process.
    if (sentNanos - (status.getRelayId() == 0 ? createdNanos : status.getProbeSentNanos()) < 0
        || sentNanos - nowNanos > 0) {
      return;
    }
    boolean hasRestarted = latest.getRelayId() != status.getRelayId();
    status = latest;
    statusArrivalNanos = nowNanos;
    unansweredProbeCount = 0;
    if (hasRestarted) {
      List.copyOf(openCalls.values()).forEach(this::abandonCall);
    }
    for (int index = 0; index < latest.getReceivedReferencesCount(); index++) {
      if (openCalls.get(latest.getReceivedReferences(index)) instanceof OpenCall open) {
        open.request = null;
      }
    }
  }

  void handleResult(RelayResult message) {
    if (message.getRelayId() == status.getRelayId()
        && openCalls.remove(message.getReference()) instanceof OpenCall open) {
      host.recordResult(open.acquirer, open.reference, message.getResult());
      open.onResult.accept(message.getResult());
    }
  }

  /** Sends a probe, retransmits the unconfirmed calls, and ends those that can get no result. */
  void runPeriod() {
    long nowNanos = scheduler.getMonotonicNanos();
    unansweredProbeCount = Math.min(unansweredProbeCount + 1, MAX_UNANSWERED_PROBE_COUNT);
    List<OpenCall> lostCalls = new ArrayList<>();
    for (OpenCall open : openCalls.values()) {
      if (isLost() || nowNanos - open.timeoutNanos >= 0) {
        lostCalls.add(open);
      } else if (open.request instanceof RelayCall request
          && nowNanos - open.transmittedNanos >= RETRANSMISSION_DELAY_NANOS
          // A relay that is merely behind has not yet answered the probes that followed the call.
          && status.getProbeSentNanos() - open.transmittedNanos > 0
          && open.sendGuard.getAsBoolean()) {
        transmitRequest(open, request);
      }
    }
    lostCalls.forEach(this::abandonCall);
    network.send(address, nextProbe.setSentNanos(nowNanos).build());
    nextProbe.clear();
  }

  private boolean isLost() {
    return unansweredProbeCount == MAX_UNANSWERED_PROBE_COUNT;
  }

  private void transmitRequest(OpenCall open, RelayCall request) {
    open.transmittedNanos = scheduler.getMonotonicNanos();
    network.send(address, request);
  }

  /** The relay may have written the call. If it still runs, it offers the result itself (A3). */
  private void abandonCall(OpenCall open) {
    openCalls.remove(open.reference);
    host.recordLostCall(open.acquirer, open.reference);
    open.onResult.accept(UNKNOWN);
  }
}
