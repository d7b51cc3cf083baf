package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.EventBatch;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.GetBalance;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadEvents;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.shard.Leadership;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads of one shard. An answer that could change waits for a replication round (R7). */
final class QueryService {
  private static final int MAX_EVENT_BATCH_BYTES = 256 * 1024;

  private final AppliedState state;
  private final Leadership leadership;
  private final InDoubtTracker inDoubtTracker;
  private final MerchantReads reads;
  private final RecordGuard guard;
  private final TransactionReader transactions;
  private final KeyHash keyHash = new KeyHash();

  QueryService(
      AppliedState state,
      Leadership leadership,
      InDoubtTracker inDoubtTracker,
      MerchantReads reads,
      RecordGuard guard) {
    this.guard = guard;
    this.reads = reads;
    this.state = state;
    this.leadership = leadership;
    this.inDoubtTracker = inDoubtTracker;
    this.transactions = new TransactionReader(state);
    new CustomerService(state, leadership, reads).registerHandlers();
  }

  void handleFindOperation(FindOperation query, Consumer<Message> responder) {
    // The current state of an object needs a round, and a read before it would count twice.
    if (query.getReference() != 0 && !query.getAsEvent()) {
      serveConfirmed(query, responder);
    } else {
      reads.submitRead(query.getMerchant(), () -> serveUnconfirmed(query, responder));
    }
  }

  void handleReadOperations(ReadOperations query, Consumer<Message> responder) {
    reads.submitRead(query.getMerchant(), () -> responder.accept(readOperations(query)));
  }

  void handleGetBalance(GetBalance query, Consumer<Message> responder) {
    int merchant = query.getMerchant();
    readConfirmed(merchant, () -> responder.accept(state.getLedger().getBalance(merchant)));
  }

  private void readConfirmed(int merchant, Runnable read) {
    leadership.confirmLeadership(() -> reads.submitRead(merchant, read));
  }

  private void serveUnconfirmed(FindOperation query, Consumer<Message> responder) {
    Operation operation = findOperation(query);
    if (operation != null && isImmutable(query, operation)) {
      responder.accept(describeOperation(query, operation));
    } else {
      serveConfirmed(query, responder);
    }
  }

  private void serveConfirmed(FindOperation query, Consumer<Message> responder) {
    readConfirmed(
        query.getMerchant(),
        () -> responder.accept(describeOperation(query, findOperation(query))));
  }

  /** Needs no confirmation of its own: it follows a confirmed listing, on no older a leader. */
  private OperationPage readOperations(ReadOperations query) {
    OperationPage.Builder page = OperationPage.newBuilder();
    int byteCount = 0;
    for (long reference : query.getReferencesList()) {
      if (query.getMaxBytes() > 0 && byteCount >= query.getMaxBytes()) {
        break;
      }
      if (findVisibleRecord(reference) instanceof Operation operation
          && findListedView(query, operation) instanceof OperationView view) {
        page.addViews(view);
        byteCount += view.getSerializedSize();
      }
    }
    return page.build();
  }

  /** A read of no merchant serves the retries of all webhooks, so it omits an unreadable event. */
  private @Nullable OperationView findListedView(ReadOperations query, Operation operation) {
    if (!query.getAsEvents()) {
      return createContentView(
          state.getLifecycle().getRevisions().findLatestRevision(operation), false);
    }
    return query.getMerchant() == 0
        ? findEventView(References.getSequence(operation.getReference()))
        : createView(operation, true);
  }

  /** Returns null if the event has expired or is unreadable. */
  private @Nullable OperationView findEventView(long sequence) {
    OperationTable operations = state.getOperations();
    try {
      return operations.findUnexpiredOperation(sequence) instanceof Operation operation
              && !operations.isExpiredFollowUp(operation)
          ? createView(operation, true)
          : null;
    } catch (MissingRecordException e) {
      guard.reportError(e);
      return null;
    }
  }

  private @Nullable Operation findVisibleRecord(long reference) {
    Operation operation = state.findOperation(reference);
    return operation == null || state.getOperations().isExpiredFollowUp(operation)
        ? null
        : operation;
  }

  /** Needs no confirmation: a stale leader returns a prefix of the same events. */
  EventBatch readEvents(ReadEvents query) {
    EventLog eventLog = state.getEventLog();
    EventBatch.Builder batch = EventBatch.newBuilder().setEventCount(eventLog.getEventCount());
    int byteCount = 0;
    for (long sequence : eventLog.readSequences(query.getFirstPosition(), query.getLimit())) {
      // An empty view belongs to no merchant, and keeps the positions of the others.
      OperationView event =
          Objects.requireNonNullElse(findEventView(sequence), OperationView.getDefaultInstance());
      batch.addViews(event);
      byteCount += event.getSerializedSize();
      if (byteCount >= MAX_EVENT_BATCH_BYTES) {
        break;
      }
    }
    return batch.build();
  }

  private @Nullable Operation findOperation(FindOperation query) {
    int merchant = query.getMerchant();
    if (query.getReference() == 0) {
      Operation holder = findKeyHolder(query);
      return holder != null && Operations.isAdoptedClaim(holder)
          ? findAdoptedOperation(holder)
          : holder;
    }
    Operation operation = findVisibleRecord(query.getReference());
    if (operation == null || (merchant != 0 && !isVisibleTo(merchant, operation))) {
      return null;
    }
    return query.getFindsLatestRevision()
        ? state.getLifecycle().getRevisions().findLatestRevision(operation)
        : operation;
  }

  private @Nullable Operation findKeyHolder(FindOperation query) {
    long hash = keyHash.hashKey(query.getMerchant(), query.getIdempotencyKey());
    return state
        .getOperations()
        .probeUnexpiredKey(hash, query.getMerchant(), query.getIdempotencyKey())
        .operation();
  }

  /** Returns the operation of {@code claim} with its key, or null while its adoption is pending. */
  private @Nullable Operation findAdoptedOperation(Operation claim) {
    Operation operation = findVisibleRecord(claim.getPaymentReference());
    return operation != null && isVisibleTo(claim.getMerchant(), operation)
        ? operation.toBuilder().setIdempotencyKey(claim.getIdempotencyKey()).build()
        : null;
  }

  /** An operator can adopt any key, so during a hold none is known to be unused (S5). */
  private boolean mayBeLost(FindOperation query) {
    boolean isHeld = leadership.getClusterView().getRecoveryHold();
    return query.getReference() == 0
        ? isHeld || findKeyHolder(query) != null
        : state.getSettlement().mayBeLost(query.getReference(), isHeld);
  }

  /** A further attempt of a capture or refund is no object of the merchant API. */
  private static boolean isVisibleTo(int merchant, Operation operation) {
    return merchant == operation.getMerchant() && !Attempts.hasParent(operation);
  }

  /** Returns whether no later journal entry can change what {@code query} reads. */
  private static boolean isImmutable(FindOperation query, Operation operation) {
    return operation.getKind() == OperationKind.PAYMENT_METHOD
        || operation.getKind() == OperationKind.KEY_CLAIM
        || (query.getAsEvent() && (query.getReadsIntentOnly() || isFinal(query, operation)));
  }

  private static boolean isFinal(FindOperation query, Operation operation) {
    return operation.getOutcome() != Outcome.PENDING
        && !(query.getFindsLatestRevision() && Revisions.isUnpaid(operation));
  }

  private FindOperationResponse describeOperation(
      FindOperation query, @Nullable Operation operation) {
    if (operation == null) {
      return FindOperationResponse.newBuilder().setMayBeLost(mayBeLost(query)).build();
    }
    OperationView view =
        query.getFindsLatestRevision()
            ? createContentView(operation, query.getAsEvent())
            : createView(operation, query.getAsEvent());
    FindOperationResponse.Builder response =
        FindOperationResponse.newBuilder()
            .setView(view)
            .setIsInDoubt(inDoubtTracker.isInDoubt(operation.getReference()));
    if ((operation.getKind() == OperationKind.PAYMENT_METHOD || operation.getSavesCard())
        && ClusterFormat.hasFormat4(leadership.getClusterView())) {
      response
          .setCardOwnerReference(
              state.getLifecycle().getCustomers().getCardOwner(operation.getReference()))
          .setTerm(leadership.getTerm());
    }
    if (query.getWithFollowUps()) {
      response.addAllFollowUps(state.getLifecycle().getFollowUps(view.getState()));
    }
    return response.build();
  }

  /** A cancellation has no content, so its PaymentIntent shows the revision before it. */
  private OperationView createContentView(Operation latest, boolean isEvent) {
    if (latest.getKind() != OperationKind.CANCEL || !latest.hasRevision()) {
      return createView(latest, isEvent);
    }
    OperationView view = createView(latest, true);
    return view.toBuilder().setOperation(view.getPayment()).clearPayment().build();
  }

  private OperationView createView(Operation operation, boolean isEvent) {
    OperationView view =
        isEvent
            ? state.getLifecycle().createResultView(operation)
            : state.getLifecycle().createCurrentView(operation);
    if (operation.hasDispute() && !view.hasPayment()) {
      guard.reportError(new MissingRecordException(operation.getPaymentReference()));
    }
    OperationView.Builder result = view.toBuilder();
    transactions.addSettlement(result);
    if (view.hasCapture() && !isEvent) {
      transactions.addSettlement(result.getCaptureBuilder());
    }
    return result.build();
  }
}
