package dev.lantern.payments.shard;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.customer.CustomerTable;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.AuthorizationLifetimes;
import dev.lantern.payments.operation.Disputes;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.shard.SettlementState.LostCapture;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rules of captures, cancellations and refunds, and the payment state that they change. An
 * intent reserves its effect and its decision keeps or releases it, so concurrent requests exclude
 * each other in journal order.
 */
final class PaymentLifecycle {
  private static final int MAX_REFUND_COUNT = 100;

  /** Failed refunds included. It bounds the size of a payment's state. */
  private static final int MAX_REFUND_REQUEST_COUNT = 500;

  /** Whether a request may become an intent now. */
  sealed interface Admission {
    /** {@code request} now has its amount and the fields that it inherits from its payment. */
    record Admitted(Operation request) implements Admission {}

    record Rejected(Rejection rejection) implements Admission {}

    /** The answer depends on a pending capture or refund. */
    record Busy() implements Admission {}

    /** The request is a revision that does not follow the latest one. */
    record Stale() implements Admission {}
  }

  private final ShardStorage storage;
  private final OperationTable operations;
  private final CustomerTable customers;
  private final RevisionIndex revisions;
  private final Function<Operation, LostCapture> lostCaptureFinder;

  PaymentLifecycle(
      ShardStorage storage,
      OperationTable operations,
      Function<Operation, LostCapture> lostCaptureFinder) {
    this.lostCaptureFinder = lostCaptureFinder;
    this.storage = storage;
    this.operations = operations;
    this.revisions = new RevisionIndex(storage, operations);
    this.customers = new CustomerTable(storage);
  }

  RevisionIndex getRevisions() {
    return revisions;
  }

  CustomerTable getCustomers() {
    return customers;
  }

  /** {@code formatVersion} is that of the command which holds, or would hold, {@code request}. */
  Admission checkAdmission(Operation request, int formatVersion) {
    return checkRequest(request, formatVersion, /* ignoresDisputes= */ false);
  }

  /** The acquirer has already paid an adopted refund, so from format 5 no dispute prevents it. */
  Admission checkAdoption(Operation request, int formatVersion) {
    return checkRequest(request, formatVersion, formatVersion >= FormatVersions.FORMAT_5);
  }

  private Admission checkRequest(Operation request, int formatVersion, boolean ignoresDisputes) {
    if (request.getKind() == OperationKind.CUSTOMER_CHANGE && !customers.permitsChange(request)) {
      return new Admission.Rejected(Rejection.STALE_CHANGE);
    }
    if (!Operations.isFollowUp(request.getKind()) || request.hasRevision()) {
      return new Admission.Admitted(request);
    }
    if (Attempts.hasParent(request)) {
      return checkAttempt(request);
    }
    Operation payment = operations.findOperation(request.getPaymentReference());
    if (payment == null
        || !Operations.isPayment(payment.getKind())
        || payment.getMerchant() != request.getMerchant()) {
      return new Admission.Rejected(Rejection.PAYMENT_NOT_FOUND);
    }
    // A rejection is final, but the merchant may hold an approval or a capture from a gap.
    if (payment.getOutcome() == Outcome.PENDING && mayHaveLostCapture(payment)) {
      return new Admission.Busy();
    }
    PaymentState state = getState(payment);
    if (repeatsRecoveredCancellation(request, payment, state)
        || repeatsAdoptedCapture(request, payment, state)) {
      return new Admission.Rejected(Rejection.KEY_ADOPTED);
    }
    if (payment.getOutcome() != Outcome.APPROVED || state.getCancelReference() != 0) {
      return new Admission.Rejected(Rejection.UNEXPECTED_STATE);
    }
    return checkApprovedPayment(request, payment, state, formatVersion, ignoresDisputes);
  }

  private Admission checkApprovedPayment(
      Operation request,
      Operation payment,
      PaymentState state,
      int formatVersion,
      boolean ignoresDisputes) {
    boolean isCaptured = state.getCapturedAmount() > 0;
    if (!isCaptured && state.getCaptureReference() != 0) {
      return new Admission.Busy();
    }
    boolean isRefund = request.getKind() == OperationKind.REFUND;
    if (isRefund != isCaptured) {
      return isRefund && mayHaveLostCapture(payment)
          ? new Admission.Busy()
          : new Admission.Rejected(Rejection.UNEXPECTED_STATE);
    }
    // The void of a cancellation would also reverse a capture that the ledger has lost.
    LostCapture lostCapture =
        request.getKind() == OperationKind.CANCEL
            ? lostCaptureFinder.apply(payment)
            : LostCapture.NONE;
    if (lostCapture != LostCapture.NONE) {
      return lostCapture == LostCapture.FOUND
          ? new Admission.Rejected(Rejection.UNEXPECTED_STATE)
          : new Admission.Busy();
    }
    return checkAmount(
        request,
        payment,
        ignoresDisputes ? state.toBuilder().clearDisputes().build() : state,
        formatVersion);
  }

  private static boolean repeatsRecoveredCancellation(
      Operation request, Operation payment, PaymentState state) {
    return request.getKind() == OperationKind.CANCEL
        && state.getIsExpired()
        && precedesExpiry(payment, state.getCanceledAtMs());
  }

  /** Returns whether {@code intent} stands for a merchant's cancellation that a restore lost. */
  boolean isRecoveredCancellation(Operation intent) {
    return intent.getKind() == OperationKind.CANCEL
        && intent.getIdempotencyKey().isEmpty()
        && precedesExpiry(
            operations.getOperation(intent.getPaymentReference()), intent.getCreatedAtMs());
  }

  /** A recovered cancellation has no key, like an expiry, but only an adoption expires early. */
  private static boolean precedesExpiry(Operation payment, long timeMs) {
    return !payment.getFingerprint().isEmpty()
        && timeMs - payment.getCreatedAtMs() < AuthorizationLifetimes.getLifetimeMs(payment);
  }

  /** An adopted capture has no key, but a payment has one capture, so its amount identifies it. */
  private boolean repeatsAdoptedCapture(Operation request, Operation payment, PaymentState state) {
    return request.getKind() == OperationKind.CAPTURE
        && state.getCaptureReference() != 0
        && state.getCapturedAmount()
            == (request.getAmount() == 0 ? payment.getAmount() : request.getAmount())
        && operations.getOperation(state.getCaptureReference()).getFingerprint().isEmpty();
  }

  private boolean mayHaveLostCapture(Operation payment) {
    return lostCaptureFinder.apply(payment) != LostCapture.NONE;
  }

  private Admission checkAmount(
      Operation request, Operation payment, PaymentState state, int formatVersion) {
    boolean isRefund = request.getKind() == OperationKind.REFUND;
    long unrefundedAmount =
        isRefund ? state.getCapturedAmount() - state.getRefundedAmount() : payment.getAmount();
    if (unrefundedAmount == 0) {
      return new Admission.Rejected(Rejection.ALREADY_REFUNDED);
    }
    if (request.getAmount() > unrefundedAmount) {
      return new Admission.Rejected(Rejection.AMOUNT_TOO_LARGE);
    }
    long refundableAmount = isRefund ? Disputes.getRefundableAmount(state) : unrefundedAmount;
    if (Math.max(1, request.getAmount()) > refundableAmount) {
      return new Admission.Rejected(Rejection.CHARGE_DISPUTED);
    }
    long remainingAmount = Math.max(0, refundableAmount - state.getRefundingAmount());
    // How much remains depends on whether the pending refunds succeed.
    boolean isRemainderUnknown =
        request.getAmount() == 0
            && state.getRefundingAmount() > 0
            && formatVersion >= FormatVersions.FORMAT_3;
    if (remainingAmount == 0 || request.getAmount() > remainingAmount || isRemainderUnknown) {
      return new Admission.Busy();
    }
    if (hasMaxRefundCount(state, formatVersion)) {
      return new Admission.Rejected(Rejection.TOO_MANY_REFUNDS);
    }
    Operation.Builder admitted = request.toBuilder();
    if (request.getKind() == OperationKind.CAPTURE && payment.hasFeeTerms()) {
      admitted.setFeeTerms(payment.getFeeTerms());
    }
    return new Admission.Admitted(
        admitted
            .setAmount(request.getAmount() > 0 ? request.getAmount() : remainingAmount)
            .setCurrency(payment.getCurrency())
            .setAcquirer(payment.getAcquirer())
            .setAccountRevision(payment.getAccountRevision())
            .setOriginalTransactionId(getChargeTransactionId(payment, state))
            .setOriginalTransactionText(getChargeTransactionText(payment, state))
            .build());
  }

  /** A request that is delayed until another attempt has started names an outdated key. */
  private Admission checkAttempt(Operation request) {
    Operation parent =
        operations.getDeferredOperations().findOperation(request.getParentReference());
    boolean isNext =
        parent != null
            && parent.getDeferral().getOpenReference() == 0
            && Attempts.createRequest(parent)
                .getIdempotencyKey()
                .equals(request.getIdempotencyKey());
    return isNext
        ? new Admission.Admitted(request)
        : new Admission.Rejected(Rejection.UNEXPECTED_STATE);
  }

  long getChargeTransactionId(Operation payment, PaymentState state) {
    return state.getCaptureReference() == 0
        ? payment.getDecision().getTransactionId()
        : operations.getOperation(state.getCaptureReference()).getOriginalTransactionId();
  }

  private String getChargeTransactionText(Operation payment, PaymentState state) {
    return state.getCaptureReference() == 0
        ? payment.getDecision().getTransactionText()
        : operations.getOperation(state.getCaptureReference()).getOriginalTransactionText();
  }

  long getUnreservedAmount(Operation payment) {
    PaymentState state = getState(payment);
    return state.getCapturedAmount() - state.getRefundedAmount() - state.getRefundingAmount();
  }

  private boolean hasMaxRefundCount(PaymentState state, int formatVersion) {
    int requestCount = state.getRefundReferencesCount();
    if (requestCount < MAX_REFUND_COUNT) {
      return false;
    }
    return formatVersion < FormatVersions.FORMAT_2
        || requestCount >= MAX_REFUND_REQUEST_COUNT
        || state.getRefundReferencesList().stream()
                .map(reference -> operations.getOperation(reference).getOutcome())
                .filter(outcome -> outcome == Outcome.APPROVED || outcome == Outcome.PENDING)
                .count()
            >= MAX_REFUND_COUNT;
  }

  /** Reserves the effect of an admitted intent. */
  void recordIntent(Operation intent) {
    if (Attempts.hasParent(intent)) {
      Operation.Builder parent = operations.getOperation(intent.getParentReference()).toBuilder();
      Deferral.Builder deferral = parent.getDeferralBuilder();
      deferral
          .setAttemptCount(deferral.getAttemptCount() + 1)
          .setOpenReference(intent.getReference());
      operations.addIntent(parent.build());
    } else if (intent.getKind() == OperationKind.CAPTURE) {
      storeState(intent, editState(intent).setCaptureReference(intent.getReference()));
    } else if (intent.getKind() == OperationKind.REFUND) {
      PaymentState.Builder state = editState(intent).addRefundReferences(intent.getReference());
      storeState(intent, state.setRefundingAmount(state.getRefundingAmount() + intent.getAmount()));
    }
  }

  /**
   * Returns whether {@code refund}'s event at {@code timeMs} would be listed before an older one.
   */
  boolean precedesLastRefundEvent(Operation refund, long timeMs) {
    PaymentState state = getState(operations.getOperation(refund.getPaymentReference()));
    return state.getLastRefundedAtMs() == timeMs
        && refund.getReference() < state.getLastRefundedReference();
  }

  void recordDecision(Operation operation, int formatVersion) {
    // The cancellation of a PaymentIntent is found as its latest revision, and changes no attempt.
    if (Attempts.hasParent(operation)
        || (operation.hasRevision() && operation.getAcquirer().isEmpty())) {
      return;
    }
    boolean isApproved = operation.getOutcome() == Outcome.APPROVED;
    switch (operation.getKind()) {
      case AUTHORIZATION -> {
        if (isApproved) {
          putExpiryEntry(TableKeys.UNCAPTURED, operation, operation.getCreatedAtMs());
          long advanceMs =
              AuthorizationLifetimes.STANDARD_MS - AuthorizationLifetimes.getLifetimeMs(operation);
          if (advanceMs > 0) {
            putExpiryEntry(
                TableKeys.EARLY_EXPIRY, operation, operation.getCreatedAtMs() - advanceMs);
          }
        }
      }
      case CAPTURE, CANCEL -> {
        // Neither is admitted unless the state is empty, so its own effect is the whole state.
        storeState(operation, getStateAfter(operation).toBuilder());
        if (isApproved) {
          storage.deleteEntry(createKey(TableKeys.UNCAPTURED, operation.getPaymentReference()));
          if (formatVersion >= FormatVersions.FORMAT_4) {
            storage.deleteEntry(createKey(TableKeys.EARLY_EXPIRY, operation.getPaymentReference()));
          }
        }
      }
      case REFUND -> {
        PaymentState.Builder state = editState(operation);
        state.setRefundingAmount(state.getRefundingAmount() - operation.getAmount());
        if (isApproved) {
          state.setRefundedAmount(state.getRefundedAmount() + operation.getAmount());
        }
        if (isApproved && formatVersion >= FormatVersions.FORMAT_3) {
          state
              .setLastRefundedAtMs(Operations.getDecidedAtMs(operation))
              .setLastRefundedReference(operation.getReference());
        }
        storeState(operation, state);
      }
      case CUSTOMER_CHANGE -> customers.applyChange(operation);
      case SALE,
          CHECKOUT,
          DISPUTE,
          CHECKOUT_UPDATE,
          POSTING,
          PAYMENT_METHOD,
          KEY_CLAIM,
          STRAY_REFUND,
          TOMBSTONE,
          UNRECOGNIZED -> {}
    }
  }

  /**
   * Makes the adopted {@code authorization} expire no later than the next one of its shard. It was
   * created earlier, and the scan for expired ones ends at the first that is newer.
   */
  void alignExpiry(Operation authorization) {
    long sequence = References.getSequence(authorization.getReference());
    long[] createdAtMs = {authorization.getCreatedAtMs()};
    storage.scanEntries(
        TableKeys.UNCAPTURED.createKey(sequence + 1),
        TableKeys.UNCAPTURED.createKey(Long.MAX_VALUE),
        false,
        (_, value) -> {
          createdAtMs[0] = Math.min(createdAtMs[0], ByteBuffer.wrap(value).getLong());
          return false;
        });
    putExpiryEntry(TableKeys.UNCAPTURED, authorization, createdAtMs[0]);
  }

  private void putExpiryEntry(TableKeys table, Operation authorization, long createdAtMs) {
    storage.putEntry(
        createKey(table, authorization.getReference()),
        ByteBuffer.allocate(Long.BYTES).putLong(createdAtMs).array());
  }

  /** Returns the view that depends only on immutable records, as a replay needs. */
  OperationView createResultView(Operation operation) {
    OperationView view = Operations.createView(operation);
    if (!Operations.isFollowUp(operation.getKind()) && !operation.hasDispute()) {
      return view;
    }
    if (operation.hasDispute() && operations.hasExpiredPayment(operation)) {
      return view;
    }
    Operation payment = operations.getOperation(operation.getPaymentReference());
    OperationView.Builder result = view.toBuilder().setPayment(payment);
    // A refund is admitted only after the capture is final.
    if (operation.getKind() == OperationKind.REFUND
        && payment.getKind() == OperationKind.AUTHORIZATION) {
      addCapture(result, getState(payment));
    }
    return result.build();
  }

  /** Returns the view with the payment's current state. */
  OperationView createCurrentView(Operation operation) {
    OperationView view = createResultView(operation);
    if (operation.getKind() == OperationKind.CUSTOMER_CHANGE
        && customers.findObject(operation.getMerchant(), operation.getReference())
            instanceof Operation latest) {
      return view.toBuilder()
          .setOperation(operation.toBuilder().clearEncryptedCard())
          .setLatestChange(latest)
          .build();
    }
    if (!view.hasState()) {
      return view;
    }
    if (operation.hasDispute() && !view.hasPayment()) {
      PaymentState stored = findStoredState(operation.getPaymentReference());
      return stored == null ? view : view.toBuilder().setState(stored).build();
    }
    PaymentState state = getState(view.hasPayment() ? view.getPayment() : operation);
    OperationView.Builder current = view.toBuilder().setState(state);
    addCapture(current, state);
    return current.build();
  }

  private void addCapture(OperationView.Builder view, PaymentState state) {
    long reference = state.getCaptureReference();
    if (reference != 0 && reference != view.getOperation().getReference()) {
      view.getCaptureBuilder().setOperation(operations.getOperation(reference));
    }
  }

  /**
   * Returns the capture, cancellation and refunds that {@code state} names, oldest first. They lack
   * their details, which can add up to 10 MB.
   */
  List<Operation> getFollowUps(PaymentState state) {
    List<Long> references = new ArrayList<>(state.getRefundReferencesList());
    references.add(state.getCaptureReference());
    references.add(state.getCancelReference());
    return references.stream()
        .filter(reference -> reference != 0)
        .sorted()
        .map(reference -> operations.getOperation(reference).toBuilder().clearDetails().build())
        .toList();
  }

  PaymentState getState(Operation payment) {
    PaymentState stored = findStoredState(payment.getReference());
    return stored == null ? getStateAfter(payment) : stored;
  }

  private @Nullable PaymentState findStoredState(long paymentReference) {
    byte[] value = storage.findEntry(createKey(TableKeys.PAYMENT_STATE, paymentReference));
    return value == null ? null : Records.parseValue(PaymentState.getDefaultInstance(), value);
  }

  private static PaymentState getStateAfter(Operation operation) {
    return Operations.createView(operation).getState();
  }

  private PaymentState.Builder editState(Operation followUp) {
    return getState(operations.getOperation(followUp.getPaymentReference())).toBuilder();
  }

  void storeState(Operation followUp, PaymentState.Builder state) {
    storage.putDeferrableEntry(
        createKey(TableKeys.PAYMENT_STATE, followUp.getPaymentReference()),
        state.build().toByteArray());
  }

  private static byte[] createKey(TableKeys table, long reference) {
    return table.createKey(References.getSequence(reference));
  }
}
