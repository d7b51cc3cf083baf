package dev.lantern.payments.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.client.OutcomeReporter;
import dev.lantern.payments.proto.ListRelayedIntents;
import dev.lantern.payments.proto.RelayCall;
import dev.lantern.payments.proto.RelayProbe;
import dev.lantern.payments.proto.RelayResult;
import dev.lantern.payments.proto.RelayStatus;
import dev.lantern.payments.proto.RelayedIntents;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One relay loop. It writes each payment that a gateway passes to it at most once, and keeps the
 * result until a shard leader of any epoch has accepted it (A1 to A4). It decides nothing.
 */
public final class AcquirerRelay {
  /** The process around a relay loop. Called on that loop. */
  public interface Host {
    /** Returns the acquirers to which the loop can write a call now. */
    List<String> listAvailableAcquirers();

    /** Sets the identity with which the calls of {@code merchant} are encoded from now on. */
    void updateAcceptor(int merchant, CardAcceptor acceptor);

    /** Returns whether the process waits to exit, so that gateways should choose another relay. */
    boolean isStopping();
  }

  /** The time that a gateway gets to commit a result, before the relay offers it too. */
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private static final long SWEEP_PERIOD_NANOS = MILLISECONDS.toNanos(50);

  /** Well below the second for which a new leader delays its inquiries. */
  private static final long POLL_PERIOD_NANOS = MILLISECONDS.toNanos(250);

  /** Exceeds the longest wait for a grant, and the age at which an intent is overdue. */
  private static final long HISTORY_PERIOD_NANOS = SECONDS.toNanos(30);

  /** Bounds the list for a gateway that sends calls, and whose probes are lost. */
  private static final int MAX_RECEIVED_COUNT = 10_000;

  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(AcquirerResult.Status.NOT_SENT).build();

  /** A result that has gone to {@code gateway}, which has not confirmed its commit. */
  private record HeldResult(Address gateway, long epoch, RelayResult message, long sentNanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final ShardClient shardClient;
  private final Lease lease;
  private final AcquirerPort acquirerPort;
  private final Host host;
  private final long relayId;
  private final CallHistory history;
  private final OutcomeReporter reporter;

  /** Oldest first. */
  private final Map<Long, HeldResult> heldResults = new LinkedHashMap<>();

  private final Map<Address, RelayStatus.Builder> nextStatusByGateway = new HashMap<>();
  private int openCallCount;

  /** Starts to serve, and becomes the handler of {@code acquirerPort}'s late results. */
  public AcquirerRelay(
      Scheduler scheduler,
      Network network,
      ShardClient shardClient,
      Topology topology,
      Lease lease,
      AcquirerPort acquirerPort,
      Host host) {
    this.scheduler = scheduler;
    this.network = network;
    this.shardClient = shardClient;
    this.lease = lease;
    this.acquirerPort = acquirerPort;
    this.host = host;
    this.relayId = scheduler.getRandom().nextLong() | 1;
    this.history = new CallHistory(topology.getPaymentShardCount());
    this.reporter = new OutcomeReporter(shardClient, topology.getPaymentShardCount());
    acquirerPort.setLateResultHandler(reporter::reportLateResult);
    network.register(RelayProbe.getDefaultInstance(), this::handleProbe);
    network.register(RelayCall.getDefaultInstance(), this::handleCall);
    scheduler.schedulePeriodically(SWEEP_PERIOD_NANOS, this::offerHeldResults);
    scheduler.schedulePeriodically(HISTORY_PERIOD_NANOS, history::dropOldReferences);
    for (int shard = 1; shard <= topology.getPaymentShardCount(); shard++) {
      schedulePoll(shard);
    }
  }

  /** Returns the number of payments that the loss of this loop could put in doubt. */
  public int getUnfinishedCount() {
    return openCallCount + heldResults.size() + reporter.getBacklog();
  }

  private void handleProbe(Address gateway, RelayProbe probe) {
    probe.getCommittedReferencesList().forEach(heldResults::remove);
    RelayStatus.Builder status = getNextStatus(gateway);
    network.send(
        gateway,
        status
            .setProbeSentNanos(probe.getSentNanos())
            .setRelayId(relayId)
            .setMonotonicNanos(scheduler.getMonotonicNanos())
            .setEpoch(host.isStopping() ? Lease.NO_EPOCH : lease.getValidEpoch())
            .addAllAvailableAcquirers(host.listAvailableAcquirers())
            .build());
    status.clear();
  }

  private RelayStatus.Builder getNextStatus(Address gateway) {
    return nextStatusByGateway.computeIfAbsent(gateway, _ -> RelayStatus.newBuilder());
  }

  private void handleCall(Address gateway, RelayCall request) {
    if (request.getRelayId() != relayId || !request.getCall().hasAuthorize()) {
      return;
    }
    long reference = request.getCall().getAuthorize().getOperation().getReference();
    RelayStatus.Builder status = getNextStatus(gateway);
    if (status.getReceivedReferencesCount() < MAX_RECEIVED_COUNT) {
      status.addReceivedReferences(reference);
    }
    if (!history.tryClaimReference(reference)) {
      return;
    }
    // The callbacks must not capture the request, which holds the card.
    long epoch = request.getEpoch();
    long deadlineNanos = request.getDeadlineNanos();
    host.updateAcceptor(request.getCall().getMerchant(), request.getAcceptor());
    openCallCount++;
    acquirerPort.send(
        request.getCall(),
        () -> lease.isValid(epoch) && scheduler.getMonotonicNanos() - deadlineNanos < 0,
        result -> returnResult(gateway, epoch, reference, result));
  }

  private void returnResult(Address gateway, long epoch, long reference, AcquirerResult result) {
    openCallCount--;
    RelayResult message =
        RelayResult.newBuilder()
            .setRelayId(relayId)
            .setReference(reference)
            .setResult(result)
            .build();
    heldResults.put(
        reference, new HeldResult(gateway, epoch, message, scheduler.getMonotonicNanos()));
    network.send(gateway, message);
  }

  /** Offers the results whose gateway is late, or whose epoch has ended, to the leaders (A3). */
  private void offerHeldResults() {
    long nowNanos = scheduler.getMonotonicNanos();
    for (Iterator<HeldResult> iterator = heldResults.values().iterator(); iterator.hasNext(); ) {
      HeldResult held = iterator.next();
      boolean isOverdue = nowNanos - held.sentNanos() >= COMMIT_TIMEOUT_NANOS;
      if (isOverdue || !lease.isValid(held.epoch())) {
        iterator.remove();
        // The first transmission may have been lost.
        network.send(held.gateway(), held.message());
        offerResult(held.message().getReference(), held.message().getResult());
      }
    }
  }

  private void schedulePoll(int shard) {
    scheduler.schedule(
        POLL_PERIOD_NANOS,
        () ->
            shardClient.call(
                shard,
                ListRelayedIntents.newBuilder().setRelayId(relayId).build(),
                RelayedIntents.getDefaultInstance(),
                HISTORY_PERIOD_NANOS,
                intents -> {
                  intents.getReferencesList().forEach(this::refuseIfUnseen);
                  schedulePoll(shard);
                },
                () -> schedulePoll(shard)));
  }

  /** The claim keeps a copy that arrives later from being written (A4). */
  private void refuseIfUnseen(long reference) {
    if (history.tryClaimReference(reference)) {
      offerResult(reference, NOT_SENT);
    }
  }

  private void offerResult(long reference, AcquirerResult result) {
    reporter.offerResult(OutcomeReporter.createReport(reference, result));
  }
}
