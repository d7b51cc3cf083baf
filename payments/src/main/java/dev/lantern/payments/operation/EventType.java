package dev.lantern.payments.operation;

import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Posting;
import java.util.List;
import java.util.stream.Stream;

/**
 * The types of events. An operation in an event listing has one event with index 0. Its further
 * ones are derived from the same record.
 */
public enum EventType {
  PAYMENT_CREATED("payment_intent.created", 0),
  PAYMENT_SUCCEEDED("payment_intent.succeeded", 0),
  PAYMENT_AUTHORIZED("payment_intent.amount_capturable_updated", 0),
  PAYMENT_FAILED("payment_intent.payment_failed", 0),
  PAYMENT_CANCELED("payment_intent.canceled", 0),
  REFUND_CREATED("refund.created", 0),
  REFUND_FAILED("refund.failed", 0),
  REFUND_UPDATED("refund.updated", 1),
  CHARGE_EXPIRED("charge.expired", 1),
  CHARGE_REFUNDED("charge.refunded", 2),
  // Index 1 of an authorization's ids belongs to its capture, and so does index 3.
  CHARGE_SUCCEEDED("charge.succeeded", 2),
  CHARGE_FAILED("charge.failed", 2),
  CHARGE_CAPTURED("charge.captured", 3),
  CHARGE_REFUND_UPDATED("charge.refund.updated", 3),
  PAYOUT_CREATED("payout.created", 0),
  PAYOUT_PAID("payout.paid", 1),
  PAYOUT_FAILED("payout.failed", 0),
  DISPUTE_CREATED("charge.dispute.created", 0),
  DISPUTE_UPDATED("charge.dispute.updated", 0),
  DISPUTE_CLOSED("charge.dispute.closed", 0),
  DISPUTE_FUNDS_WITHDRAWN("charge.dispute.funds_withdrawn", 1),
  DISPUTE_FUNDS_REINSTATED("charge.dispute.funds_reinstated", 1),
  CUSTOMER_CREATED("customer.created", 0),
  CUSTOMER_UPDATED("customer.updated", 0),
  CUSTOMER_DELETED("customer.deleted", 0),
  CARD_ATTACHED("payment_method.attached", 0),
  CARD_UPDATED("payment_method.updated", 0),
  CARD_DETACHED("payment_method.detached", 0),
  SETUP_CREATED("setup_intent.created", 0),
  SETUP_SUCCEEDED("setup_intent.succeeded", 0),
  SETUP_FAILED("setup_intent.setup_failed", 0),
  SETUP_CANCELED("setup_intent.canceled", 0);

  private static final List<EventType> TYPES = List.of(values());

  private final String label;
  private final int index;

  EventType(String label, int index) {
    this.label = label;
    this.index = index;
  }

  /** Returns the types that {@code pattern} selects. */
  public static Stream<EventType> findTypes(String pattern) {
    return TYPES.stream().filter(type -> type.matchesPattern(pattern));
  }

  /** Returns the types of the events of {@code operation}, in the order of their indexes. */
  public static Stream<EventType> findTypes(Operation operation) {
    Listing listing = Operations.findEventListing(operation);
    return TYPES.stream()
        .filter(type -> listing != null && type.getListings().contains(listing))
        .filter(type -> !type.isNewerThan(operation) && type.appliesTo(operation));
  }

  public String getLabel() {
    return label;
  }

  /** Returns the position among one operation's events. Ids and stored deliveries contain it. */
  public int getIndex() {
    return index;
  }

  /** Returns the listings whose operations can have an event of this type. */
  public List<Listing> getListings() {
    return switch (this) {
      case PAYMENT_SUCCEEDED, CHARGE_CAPTURED -> List.of(Listing.PAYMENT_SUCCEEDED);
      case PAYMENT_CREATED -> List.of(Listing.PAYMENT_CREATED);
      case PAYMENT_AUTHORIZED -> List.of(Listing.PAYMENT_AUTHORIZED);
      case PAYMENT_FAILED, CHARGE_FAILED -> List.of(Listing.PAYMENT_FAILED);
      case PAYMENT_CANCELED, CHARGE_EXPIRED -> List.of(Listing.PAYMENT_CANCELED);
      case REFUND_CREATED, CHARGE_REFUNDED -> List.of(Listing.REFUND_SUCCEEDED);
      case REFUND_FAILED -> List.of(Listing.REFUND_FAILED);
      case DISPUTE_CREATED,
          DISPUTE_UPDATED,
          DISPUTE_CLOSED,
          DISPUTE_FUNDS_WITHDRAWN,
          DISPUTE_FUNDS_REINSTATED ->
          List.of(Listing.DISPUTE_EVENTS);
      case REFUND_UPDATED, CHARGE_REFUND_UPDATED ->
          List.of(Listing.REFUND_SUCCEEDED, Listing.REFUND_FAILED);
      case CHARGE_SUCCEEDED -> List.of(Listing.PAYMENT_SUCCEEDED, Listing.PAYMENT_AUTHORIZED);
      case PAYOUT_CREATED, PAYOUT_PAID, PAYOUT_FAILED -> List.of(Listing.PAYOUT_EVENTS);
      case CUSTOMER_CREATED,
          CUSTOMER_UPDATED,
          CUSTOMER_DELETED,
          CARD_ATTACHED,
          CARD_UPDATED,
          CARD_DETACHED,
          SETUP_CREATED,
          SETUP_SUCCEEDED,
          SETUP_FAILED,
          SETUP_CANCELED ->
          List.of(Listing.CUSTOMER_EVENTS);
    };
  }

  /** As {@link #getListings}, but with a subset where format 4 has one for this type. */
  public List<Listing> getSmallestListings() {
    if (this == CHARGE_CAPTURED) {
      return List.of(Listing.CHARGE_CAPTURED);
    }
    return this == CHARGE_EXPIRED ? List.of(Listing.CHARGE_EXPIRED) : getListings();
  }

  /** Returns whether {@code operation} was decided in a format that lacked this type. */
  public boolean isNewerThan(Operation operation) {
    if (this == REFUND_UPDATED || this == CHARGE_REFUNDED) {
      return operation.getKind() == OperationKind.REFUND
          && !operation.getDecision().hasPaymentState();
    }
    return index > 0 && !operation.getDecision().getHasChargeEvents();
  }

  /** Returns whether the label is {@code pattern}, in which a final * matches any suffix. */
  public boolean matchesPattern(String pattern) {
    return pattern.endsWith("*")
        ? label.regionMatches(0, pattern, 0, pattern.length() - 1)
        : label.equals(pattern);
  }

  /** Returns whether {@code operation}, which is in one of this type's listings, has the event. */
  private boolean appliesTo(Operation operation) {
    return switch (this) {
      case CHARGE_SUCCEEDED -> Operations.isPayment(operation.getKind());
      case CHARGE_FAILED ->
          Operations.isPayment(operation.getKind()) && operation.getOutcome() == Outcome.DECLINED;
      case CHARGE_CAPTURED, CHARGE_EXPIRED -> Operations.findSubsetListing(operation) != null;
      case PAYOUT_CREATED, PAYOUT_PAID -> operation.getPosting().getType() == Posting.Type.PAYOUT;
      case PAYOUT_FAILED -> operation.getPosting().getType() == Posting.Type.PAYOUT_FAILURE;
      case DISPUTE_CREATED, DISPUTE_FUNDS_WITHDRAWN -> Disputes.isOpening(operation);
      case DISPUTE_UPDATED ->
          !Disputes.isOpening(operation) && !Disputes.isClosed(operation.getDispute());
      case DISPUTE_CLOSED -> Disputes.isClosed(operation.getDispute());
      case DISPUTE_FUNDS_REINSTATED -> Disputes.isWon(operation.getDispute());
      default ->
          operation.getKind() != OperationKind.CUSTOMER_CHANGE
              || CustomerChanges.findEventType(operation) == this;
    };
  }
}
