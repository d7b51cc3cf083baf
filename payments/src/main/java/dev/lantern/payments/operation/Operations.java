package dev.lantern.payments.operation;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CaptureCall;
import dev.lantern.payments.acquirer.proto.RefundCall;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Facts that follow from an operation's record alone. */
public final class Operations {
  /**
   * The time after its first BeginIntent in which an attempt may send (P1). It spans a leader
   * change within the site.
   */
  public static final long SEND_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private Operations() {}

  public static boolean isPayment(OperationKind kind) {
    return kind == OperationKind.SALE || kind == OperationKind.AUTHORIZATION;
  }

  /** Returns whether {@code kind} applies to an earlier payment, and lives in its shard. */
  public static boolean isFollowUp(OperationKind kind) {
    return kind == OperationKind.CAPTURE
        || kind == OperationKind.REFUND
        || kind == OperationKind.CANCEL;
  }

  /** Returns whether a gateway sends {@code kind} to an acquirer. Other kinds are never pending. */
  public static boolean isExternal(OperationKind kind) {
    return isPayment(kind) || kind == OperationKind.CAPTURE || isRefund(kind);
  }

  /** Returns whether {@code kind} returns money to a cardholder. */
  public static boolean isRefund(OperationKind kind) {
    return kind == OperationKind.REFUND || kind == OperationKind.STRAY_REFUND;
  }

  /** Returns whether an approved operation of {@code kind} belongs to a settlement batch. */
  public static boolean isSettleable(OperationKind kind) {
    return isExternal(kind) && kind != OperationKind.AUTHORIZATION;
  }

  /**
   * Returns whether an operator restored the key of {@code operation}, but not its request (S5).
   */
  public static boolean hasAdoptedKey(Operation operation) {
    return !operation.getIdempotencyKey().isEmpty()
        && operation.getFingerprint().isEmpty()
        && !Attempts.hasParent(operation);
  }

  /** Returns whether {@code operation} reserves a key for the lost one with {@code reference}. */
  public static boolean isAdoptedClaimOf(Operation operation, long reference) {
    return isAdoptedClaim(operation) && operation.getPaymentReference() == reference;
  }

  public static boolean isAdoptedClaim(Operation operation) {
    return operation.getKind() == OperationKind.KEY_CLAIM && hasAdoptedKey(operation);
  }

  /** Returns whether {@code operation} was declined, voided or never sent. */
  public static boolean isUnsuccessful(Operation operation) {
    return operation.getOutcome() != Outcome.PENDING && operation.getOutcome() != Outcome.APPROVED;
  }

  /** Returns whether {@code operation} has ledger postings. */
  public static boolean isPosted(Operation operation) {
    return operation.getOutcome() == Outcome.APPROVED
        && isSettleable(operation.getKind())
        && operation.getDecision().getAttemptReference() == 0;
  }

  /** Returns the final record of {@code intent}. A gateway rebuilds it exactly as it is stored. */
  public static Operation applyDecision(Operation intent, Outcome outcome, Decision decision) {
    return applyDecision(intent.toBuilder(), outcome, decision);
  }

  /** The same, for a caller that has no further use for {@code intent}. */
  public static Operation applyDecision(
      Operation.Builder intent, Outcome outcome, Decision decision) {
    return intent
        .clearAttemptId()
        .clearRelayId()
        .clearDeferral()
        .setOutcome(outcome)
        .setDecision(decision)
        .build();
  }

  public static long getDecidedAtMs(Operation operation) {
    return operation.getCreatedAtMs() + operation.getDecision().getDelayMs();
  }

  /** Returns the merchant's word for {@code outcome}: approved, declined, failed or pending. */
  public static String getOutcomeLabel(Outcome outcome) {
    return switch (outcome) {
      case PENDING -> "pending";
      case APPROVED -> "approved";
      case DECLINED -> "declined";
      case NOT_SENT, VOIDED -> "failed";
      case UNRECOGNIZED -> throw new IllegalArgumentException("The outcome is from a newer format");
    };
  }

  /** Returns {@code operation} with its payment's state right after it, but without the payment. */
  public static OperationView createView(Operation operation) {
    OperationView.Builder view = OperationView.newBuilder().setOperation(operation);
    Outcome outcome = operation.getOutcome();
    long approvedAmount = outcome == Outcome.APPROVED ? operation.getAmount() : 0;
    PaymentState.Builder state = PaymentState.newBuilder();
    switch (operation.getKind()) {
      case SALE -> view.setState(state.setCapturedAmount(approvedAmount));
      case AUTHORIZATION -> view.setState(state);
      case CAPTURE -> {
        if (outcome == Outcome.APPROVED || outcome == Outcome.PENDING) {
          state.setCaptureReference(operation.getReference()).setCapturedAmount(approvedAmount);
        }
        view.setState(state);
      }
      case CANCEL ->
          view.setState(
              state
                  .setCancelReference(operation.getReference())
                  .setCanceledAtMs(operation.getCreatedAtMs())
                  .setCancelDetails(operation.getDetails())
                  .setIsExpired(operation.getIdempotencyKey().isEmpty()));
      case CHECKOUT, CHECKOUT_UPDATE -> view.setState(state);
      case DISPUTE -> view.setState(operation.getDecision().getPaymentState());
      case REFUND,
          CUSTOMER_CHANGE,
          POSTING,
          PAYMENT_METHOD,
          KEY_CLAIM,
          STRAY_REFUND,
          TOMBSTONE,
          UNRECOGNIZED -> {}
    }
    return view.build();
  }

  /** Returns the event that the final {@code operation} is, or null if it is none. */
  public static @Nullable Listing findEventListing(Operation operation) {
    if (Attempts.hasParent(operation)) {
      return null;
    }
    boolean isApproved = operation.getOutcome() == Outcome.APPROVED;
    return switch (operation.getKind()) {
      case SALE -> isApproved ? Listing.PAYMENT_SUCCEEDED : Listing.PAYMENT_FAILED;
      case AUTHORIZATION -> isApproved ? Listing.PAYMENT_AUTHORIZED : Listing.PAYMENT_FAILED;
      case CAPTURE -> {
        Listing failure = operation.getDecision().hasPaymentState() ? Listing.PAYMENT_FAILED : null;
        yield isApproved ? Listing.PAYMENT_SUCCEEDED : failure;
      }
      case CANCEL -> Listing.PAYMENT_CANCELED;
      case REFUND -> isApproved ? Listing.REFUND_SUCCEEDED : Listing.REFUND_FAILED;
      case CHECKOUT -> Listing.PAYMENT_CREATED;
      case POSTING -> BalanceChanges.isPayoutEvent(operation) ? Listing.PAYOUT_EVENTS : null;
      case DISPUTE -> Listing.DISPUTE_EVENTS;
      case CUSTOMER_CHANGE ->
          CustomerChanges.findEventType(operation) == null ? null : Listing.CUSTOMER_EVENTS;
      case CHECKOUT_UPDATE, PAYMENT_METHOD, KEY_CLAIM, STRAY_REFUND, TOMBSTONE, UNRECOGNIZED ->
          null;
    };
  }

  /** Returns the subset of its event listing that {@code operation} is in, or null. */
  public static @Nullable Listing findSubsetListing(Operation operation) {
    if (!operation.getDecision().getHasChargeEvents()) {
      return null;
    }
    if (operation.getKind() == OperationKind.CANCEL) {
      return operation.getIdempotencyKey().isEmpty() ? Listing.CHARGE_EXPIRED : null;
    }
    return operation.getKind() == OperationKind.CAPTURE
            && findEventListing(operation) == Listing.PAYMENT_SUCCEEDED
        ? Listing.CHARGE_CAPTURED
        : null;
  }

  public static boolean isEventListing(Listing listing) {
    return listing != Listing.PAYMENTS
        && listing != Listing.REFUNDS
        && listing != Listing.CUSTOMER_INDEX
        && listing != Listing.DISPUTES;
  }

  /** Returns the position of {@code operation} in the order of {@code listing}. */
  public static ListCursor getCursor(Operation operation, Listing listing) {
    boolean isEvent = isEventListing(listing);
    return ListCursor.newBuilder()
        .setTimeMs(isEvent ? getDecidedAtMs(operation) : Revisions.getRootCreatedAtMs(operation))
        .setReference(isEvent ? operation.getReference() : Revisions.getRootReference(operation))
        .build();
  }

  public static AcquirerOperation toAcquirerOperation(OperationOrBuilder operation) {
    return AcquirerOperation.newBuilder()
        .setReference(Attempts.getAcquirerReference(operation))
        .setCreatedAtMs(
            operation.getHostTimeMs() == 0 ? operation.getCreatedAtMs() : operation.getHostTimeMs())
        .setAmount(operation.getAmount())
        .setCurrency(operation.getCurrency())
        .build();
  }

  /** Returns the call that performs an external operation; a payment also needs {@code card}. */
  public static AcquirerCall createCall(OperationOrBuilder operation, AuthorizeCall card) {
    AcquirerCall.Builder call =
        AcquirerCall.newBuilder()
            .setAcquirer(operation.getAcquirer())
            .setMerchant(operation.getMerchant())
            .setAccountRevision(operation.getAccountRevision());
    AcquirerOperation fixedFields = toAcquirerOperation(operation);
    switch (operation.getKind()) {
      case SALE, AUTHORIZATION ->
          call.setAuthorize(
              card.toBuilder()
                  .setOperation(fixedFields)
                  .setAuthorizationOnly(
                      operation.getKind() == OperationKind.AUTHORIZATION
                          || operation.getIsCapturedSeparately()));
      case CAPTURE ->
          call.setCapture(
              CaptureCall.newBuilder()
                  .setOperation(fixedFields)
                  .setAuthorizationTransactionId(operation.getOriginalTransactionId())
                  .setAuthorizationTransactionText(operation.getOriginalTransactionText()));
      case REFUND, STRAY_REFUND ->
          call.setRefund(
              RefundCall.newBuilder()
                  .setOperation(fixedFields)
                  .setChargeTransactionId(operation.getOriginalTransactionId())
                  .setChargeTransactionText(operation.getOriginalTransactionText()));
      case CANCEL,
          CHECKOUT,
          DISPUTE,
          CHECKOUT_UPDATE,
          CUSTOMER_CHANGE,
          POSTING,
          PAYMENT_METHOD,
          KEY_CLAIM,
          TOMBSTONE,
          UNRECOGNIZED ->
          throw new IllegalArgumentException("kind=" + operation.getKind() + " is never sent");
    }
    return call.build();
  }
}
