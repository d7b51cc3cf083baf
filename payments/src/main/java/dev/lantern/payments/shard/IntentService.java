package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.BeginIntentResponse.Status;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.GrantTiming;
import dev.lantern.payments.proto.IntentCommand;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.shard.OperationTable.KeySlot;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves BeginIntent: at most one intent for a key, and one attempt for an intent (P1).
 *
 * <p>Only the leader looks keys up. That is enough, because it has applied every entry of earlier
 * terms and remembers its own uncommitted intents by index slot.
 */
final class IntentService {
  /** Further requests for the same slot are dropped, and their gateways retransmit them. */
  private static final int MAX_WAITERS_PER_SLOT = 8;

  private final Scheduler scheduler;
  private final AppliedState state;
  private final Leadership leadership;
  private final Proposer proposer;
  private final InDoubtTracker inDoubtTracker;
  private final SettlementLeader settlement;
  private final RejectionFences fences;
  private final MerchantReads reads;
  private final DetailQuota detailQuota;
  private final IntentAdmission admission;
  private final long firstSequenceOfTerm;
  private final Long2ObjectHashMap<List<Runnable>> waitersByProposedSlot =
      new Long2ObjectHashMap<>();

  /** The payments of earlier terms that this one has renewed, at most those open at its start. */
  private final Set<Long> renewedReferences = new HashSet<>();

  IntentService(
      PaymentShard.Environment environment,
      AppliedState state,
      Leadership leadership,
      Proposer proposer,
      InDoubtTracker inDoubtTracker,
      SettlementLeader settlement,
      MerchantReads reads,
      RejectionFences fences) {
    this.scheduler = environment.scheduler();
    int paymentShardCount = environment.topology().getPaymentShardCount();
    this.admission =
        new IntentAdmission(state, leadership, inDoubtTracker, settlement, paymentShardCount);
    this.state = state;
    this.firstSequenceOfTerm = state.getNextSequence();
    this.leadership = leadership;
    this.proposer = proposer;
    this.inDoubtTracker = inDoubtTracker;
    this.settlement = settlement;
    this.reads = reads;
    this.detailQuota = new DetailQuota(state.getOperations(), paymentShardCount);
    this.fences = fences;
  }

  void handleBeginIntent(BeginIntent begin, Consumer<Message> responder) {
    // A higher epoch means that this leader is deposed; the request will reach its successor.
    if (begin.getEpoch() <= leadership.getEpoch()) {
      serveRequest(begin, responder, false);
    }
  }

  void handleSweep() {
    fences.continueLoadingMarks();
    admission.updateFullCurrencies();
    detailQuota.sweepCharges();
  }

  /** Returns false, unless {@code task} will run after the uncommitted command for {@code slot}. */
  boolean deferWhileProposed(long slot, Runnable task) {
    List<Runnable> waiters = waitersByProposedSlot.get(slot);
    if (waiters != null && waiters.size() < MAX_WAITERS_PER_SLOT) {
      waiters.add(task);
    }
    return waiters != null;
  }

  /**
   * Runs {@code onFenced} once the key of {@code query} is used, or no request that has arrived by
   * now can use it (P9). {@code onFenced} must confirm leadership before it reports an unused key.
   */
  void fenceKey(FindOperation query, Runnable onFenced, Runnable onRefused) {
    reads.submitRead(query.getMerchant(), () -> serveFence(query, onFenced, onRefused));
  }

  private void serveFence(FindOperation query, Runnable onFenced, Runnable onRefused) {
    long keyHash = new KeyHash().hashKey(query.getMerchant(), query.getIdempotencyKey());
    KeySlot keySlot =
        state
            .getOperations()
            .probeUnexpiredKey(keyHash, query.getMerchant(), query.getIdempotencyKey());
    if (keySlot.operation() != null) {
      onFenced.run();
      return;
    }
    if (deferWhileProposed(keySlot.slot(), () -> fenceKey(query, onFenced, onRefused))) {
      return;
    }
    if (fences.hasRecentInvalidMark(keyHash)) {
      fences.advanceFence(keyHash);
      onFenced.run();
    } else if (leadership.isAtCapacity() || !fences.tryReserveInvalidMark()) {
      onRefused.run();
    } else {
      fences.advanceFence(keyHash);
      proposeMark(
          keySlot.slot(),
          ShardCommand.newBuilder().setInvalidKeyHash(keyHash),
          () -> {
            fences.recordInvalidMark(keyHash);
            onFenced.run();
          });
    }
  }

  /** {@code isConfirmed} says that a round has confirmed leadership since the request arrived. */
  private void serveRequest(BeginIntent begin, Consumer<Message> responder, boolean isConfirmed) {
    reads.submitIntent(begin.getOperation(), () -> serveKey(begin, responder, isConfirmed));
  }

  private void serveKey(BeginIntent begin, Consumer<Message> responder, boolean isConfirmed) {
    Operation request = begin.getOperation();
    KeySlot keySlot =
        state
            .getOperations()
            .probeUnexpiredKey(
                begin.getKeyHash(), request.getMerchant(), request.getIdempotencyKey());
    Operation existing =
        keySlot.operation() == null ? findAdoptedAsUtf8(request) : keySlot.operation();
    if (existing != null) {
      serveExistingKey(begin, existing, responder, isConfirmed);
    } else if (!deferWhileProposed(keySlot.slot(), () -> serveRequest(begin, responder, false))) {
      serveNewKey(begin, keySlot.slot(), responder, isConfirmed);
    }
  }

  /** An operator adopts a key as text, without knowing that the merchant sends it as Latin-1. */
  private @Nullable Operation findAdoptedAsUtf8(Operation request) {
    if (request.getIdempotencyKey().isValidUtf8()) {
      return null;
    }
    ByteString key = KeyEncodings.convertToUtf8(request.getIdempotencyKey());
    long keyHash = new KeyHash().hashKey(request.getMerchant(), key);
    Operation operation =
        state.getOperations().probeUnexpiredKey(keyHash, request.getMerchant(), key).operation();
    return operation != null && Operations.hasAdoptedKey(operation) ? operation : null;
  }

  private void serveExistingKey(
      BeginIntent begin, Operation existing, Consumer<Message> responder, boolean isConfirmed) {
    Operation request = begin.getOperation();
    boolean isPending = existing.getOutcome() == Outcome.PENDING;
    if (!existing.getFingerprint().equals(request.getFingerprint())) {
      responder.accept(
          createRejection(
              Operations.hasAdoptedKey(existing) ? Rejection.KEY_ADOPTED : Rejection.KEY_REUSED));
    } else if (isPending
        && !existing.hasDeferral()
        && existing.getAttemptId() == request.getAttemptId()
        && !inDoubtTracker.isInDoubt(existing.getReference())) {
      grantExistingIntent(begin, existing, responder);
    } else if (isPending && !isConfirmed) {
      leadership.confirmLeadership(() -> serveRequest(begin, responder, true));
    } else {
      responder.accept(createResult(Status.EXISTING, existing));
    }
  }

  /**
   * Other replicas may have applied an earlier term's intent long before this one, and would
   * resolve it that much sooner. A renewal restarts its age on all of them.
   */
  private void grantExistingIntent(
      BeginIntent begin, Operation intent, Consumer<Message> responder) {
    long reference = intent.getReference();
    if (!begin.getNeedsRenewal()
        || isDatedInTerm(reference)
        || !settlement.permitsLateSend(intent, /* isRenewed= */ true)) {
      grantIntent(intent, responder);
      return;
    }
    Runnable serveAgain = () -> serveRequest(begin, responder, false);
    if (!deferWhileProposed(begin.getKeyHash(), serveAgain)) {
      proposeMark(
          begin.getKeyHash(),
          ShardCommand.newBuilder().setRenewedReference(reference),
          () -> {
            renewedReferences.add(reference);
            serveAgain.run();
          });
    }
  }

  /** Returns whether this leader proposed the intent with {@code reference}, or its renewal. */
  private boolean isDatedInTerm(long reference) {
    return References.getSequence(reference) >= firstSequenceOfTerm
        || renewedReferences.contains(reference);
  }

  private void serveNewKey(
      BeginIntent begin, long slot, Consumer<Message> responder, boolean isConfirmed) {
    switch (admission.checkAdmission(begin.getOperation())) {
      case Admission.Admitted(Operation admitted) -> {
        Status refusal = admission.findRefusal(begin, admitted);
        if (fences.findArrivalCheck(begin) instanceof BeginIntentResponse check) {
          responder.accept(check);
        } else if (refusal == null) {
          proposeIntent(begin, slot, admitted, Rpc.removeResponseLimit(responder));
        } else {
          responder.accept(createRefusal(refusal));
        }
      }
      case Admission.Rejected(Rejection rejection) -> {
        boolean needsFence = RejectionFences.needsFence(begin.getOperation(), rejection);
        if (needsFence && !fences.isMarkedRejected(begin.getKeyHash())) {
          proposeRejectedKey(begin, slot, responder);
        } else if (isConfirmed) {
          if (needsFence) {
            fences.advanceFence(begin.getKeyHash());
          }
          responder.accept(createRejection(rejection));
        } else {
          leadership.confirmLeadership(() -> serveRequest(begin, responder, true));
        }
      }
      case Admission.Busy() -> responder.accept(createRefusal(Status.PAYMENT_BUSY));
      case Admission.Stale() -> responder.accept(createRefusal(Status.STALE_REVISION));
    }
  }

  /** The commit confirms leadership. The request is then checked again, as the state may differ. */
  private void proposeRejectedKey(BeginIntent begin, long slot, Consumer<Message> responder) {
    if (leadership.isAtCapacity()) {
      responder.accept(createRefusal(Status.AT_CAPACITY));
      return;
    }
    proposeMark(
        slot,
        ShardCommand.newBuilder().setRejectedKeyHash(begin.getKeyHash()),
        () -> serveRequest(begin, responder, true));
  }

  /** Requests for {@code slot} wait until {@code mark} is applied. */
  private void proposeMark(long slot, ShardCommand.Builder mark, Runnable onApplied) {
    List<Runnable> waiters = new ArrayList<>(0);
    waitersByProposedSlot.put(slot, waiters);
    proposer.proposeCommand(
        mark,
        _ -> {
          waitersByProposedSlot.remove(slot);
          onApplied.run();
          waiters.forEach(Runnable::run);
        });
  }

  private void proposeIntent(
      BeginIntent begin, long slot, Operation admitted, Consumer<Message> responder) {
    // Requests with different keys exclude each other through the slot of their revision (P10).
    long revisionSlot =
        admitted.hasRevision()
            ? state.getLifecycle().getRevisions().findSlot(admitted.getRevision())
            : slot;
    if (revisionSlot != slot
        && deferWhileProposed(revisionSlot, () -> serveRequest(begin, responder, false))) {
      return;
    }
    boolean isDeferred = admission.mustDefer(admitted);
    boolean hasBacklog =
        admission.isDeferrable(admitted)
            && state.getDeferredOperations().containsAcquirer(admitted.getAcquirer());
    DetailQuota.Charge charge = detailQuota.computeCharge(admitted);
    if (!detailQuota.tryReserve(charge, isDeferred || hasBacklog)) {
      responder.accept(createRefusal(Status.DETAIL_QUOTA));
      return;
    }
    List<Runnable> waiters = new ArrayList<>(0);
    waitersByProposedSlot.put(slot, waiters);
    IntentCommand.Builder command =
        IntentCommand.newBuilder()
            .setRequest(
                addHostFields(
                    selectJournaledRequest(begin.getOperation(), admitted), admitted.getAcquirer()))
            .setKeySlot(slot)
            .setIsDeferred(isDeferred);
    if (admitted.hasRevision()) {
      waitersByProposedSlot.put(revisionSlot, waiters);
      command.setRevisionSlot(revisionSlot);
    }
    proposer.proposeCommand(
        ShardCommand.newBuilder().setIntent(command),
        operation -> {
          waitersByProposedSlot.remove(slot);
          if (revisionSlot != slot) {
            waitersByProposedSlot.remove(revisionSlot);
          }
          detailQuota.recordApplied(charge, operation);
          if (operation == null) {
            // It lost to an earlier proposal. The commit itself confirmed leadership.
            serveRequest(begin, responder, true);
          } else if (operation.hasDeferral()) {
            responder.accept(createResult(Status.EXISTING, operation));
          } else if (operation.getOutcome() == Outcome.PENDING) {
            grantIntent(operation, responder);
          } else {
            responder.accept(createResult(Status.COMPLETED, operation));
          }
          waiters.forEach(Runnable::run);
        });
  }

  /** Replicas admit a request again, but only the leader looks up revisions. */
  private static Operation selectJournaledRequest(Operation request, Operation admitted) {
    if (admitted.hasRevision()) {
      return admitted;
    }
    return request.getPaymentReference() == admitted.getPaymentReference()
        ? request
        : request.toBuilder().setPaymentReference(admitted.getPaymentReference()).build();
  }

  private Operation addHostFields(Operation request, String acquirer) {
    long hostTimeMs = settlement.findHostTimeMs(acquirer);
    boolean isCapturedSeparately = settlement.capturesSeparately(request);
    return hostTimeMs == 0 && !isCapturedSeparately
        ? request
        : request.toBuilder()
            .setHostTimeMs(hostTimeMs)
            .setIsCapturedSeparately(isCapturedSeparately)
            .build();
  }

  /** An intent can commit through the third location, but only a standby's copy permits a send. */
  private void grantIntent(Operation intent, Consumer<Message> responder) {
    BeginIntentResponse grant = createGrant(intent);
    leadership.awaitStandbyCopy(() -> responder.accept(grant));
  }

  private BeginIntentResponse createGrant(Operation intent) {
    BeginIntentResponse.Builder response =
        BeginIntentResponse.newBuilder().setStatus(Status.GRANTED);
    if (Operations.isFollowUp(intent.getKind())) {
      return response
          .setGrant(intent)
          .setView(state.getLifecycle().createResultView(intent))
          .build();
    }
    boolean isInherited = References.getSequence(intent.getReference()) < firstSequenceOfTerm;
    if (isDatedInTerm(intent.getReference())
        && settlement.permitsLateSend(intent, /* isRenewed= */ isInherited)
        && state.getOperations().findOpenOperation(intent.getReference())
            instanceof OpenOperation open) {
      long nowNanos = scheduler.getMonotonicNanos();
      response.setTiming(
          GrantTiming.newBuilder()
              .setTerm(leadership.getTerm())
              .setMonotonicNanos(nowNanos)
              .setIntentAgeNanos(nowNanos - open.getAppliedNanos()));
    }
    return response
        .setGrant(
            Operation.newBuilder()
                .setReference(intent.getReference())
                .setCreatedAtMs(intent.getCreatedAtMs())
                .setHostTimeMs(intent.getHostTimeMs())
                .setIsCapturedSeparately(intent.getIsCapturedSeparately())
                .setIntentEpoch(intent.getIntentEpoch())
                .setBatchId(intent.getBatchId()))
        .build();
  }

  private BeginIntentResponse createResult(Status status, Operation operation) {
    return BeginIntentResponse.newBuilder()
        .setStatus(status)
        .setView(state.getLifecycle().createResultView(operation))
        .build();
  }

  private static BeginIntentResponse createRejection(Rejection rejection) {
    return BeginIntentResponse.newBuilder()
        .setStatus(Status.REJECTED)
        .setRejection(rejection)
        .build();
  }

  private static BeginIntentResponse createRefusal(Status status) {
    return BeginIntentResponse.newBuilder().setStatus(status).build();
  }
}
