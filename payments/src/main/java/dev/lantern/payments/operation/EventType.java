package dev.lantern.payments.operation;

import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import java.util.List;
import java.util.stream.Stream;

/**
 * The types of events. An operation in an event listing has one event with index 0. A refund has
 * further ones, which are derived from the same record and cost no write.
 */
public enum EventType {
  PAYMENT_SUCCEEDED("payment_intent.succeeded", 0),
  PAYMENT_AUTHORIZED("payment_intent.amount_capturable_updated", 0),
  PAYMENT_FAILED("payment_intent.payment_failed", 0),
  PAYMENT_CANCELED("payment_intent.canceled", 0),
  REFUND_CREATED("refund.created", 0),
  REFUND_FAILED("refund.failed", 0),
  REFUND_UPDATED("refund.updated", 1),
  CHARGE_REFUNDED("charge.refunded", 2);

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
    boolean hasDerivedEvents = operation.getDecision().hasPaymentState();
    return TYPES.stream()
        .filter(type -> type.index == 0 || hasDerivedEvents)
        .filter(type -> listing != null && type.getListings().contains(listing));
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
      case PAYMENT_SUCCEEDED -> List.of(Listing.PAYMENT_SUCCEEDED);
      case PAYMENT_AUTHORIZED -> List.of(Listing.PAYMENT_AUTHORIZED);
      case PAYMENT_FAILED -> List.of(Listing.PAYMENT_FAILED);
      case PAYMENT_CANCELED -> List.of(Listing.PAYMENT_CANCELED);
      case REFUND_CREATED, CHARGE_REFUNDED -> List.of(Listing.REFUND_SUCCEEDED);
      case REFUND_FAILED -> List.of(Listing.REFUND_FAILED);
      case REFUND_UPDATED -> List.of(Listing.REFUND_SUCCEEDED, Listing.REFUND_FAILED);
    };
  }

  /** Returns whether the label is {@code pattern}, in which a final * matches any suffix. */
  public boolean matchesPattern(String pattern) {
    return pattern.endsWith("*")
        ? label.regionMatches(0, pattern, 0, pattern.length() - 1)
        : label.equals(pattern);
  }
}
