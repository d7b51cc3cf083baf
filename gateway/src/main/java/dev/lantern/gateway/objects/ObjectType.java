package dev.lantern.gateway.objects;

import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Disputes;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Posting;
import java.util.Locale;
import java.util.OptionalLong;

/** The API's objects that have an id. Each is a rendering of one operation, whose id it shares. */
public enum ObjectType {
  PAYMENT_INTENT("pi_"),
  CHARGE("ch_"),
  PAYMENT_METHOD("pm_"),
  REFUND("re_"),
  DISPUTE(Disputes.ID_PREFIX),
  BALANCE_TRANSACTION("txn_"),
  /** Its id is derived from its run, merchant and currency, and holds no reference. */
  PAYOUT("po_"),
  EVENT("evt_"),
  CUSTOMER(CardUsageParameters.CUSTOMER_ID_PREFIX),
  SETUP_INTENT("seti_"),
  REDACTION_JOB("prj_");

  private final String idPrefix;
  private final String label = name().toLowerCase(Locale.ROOT);

  ObjectType(String idPrefix) {
    this.idPrefix = idPrefix;
  }

  /** Returns the value of the object's {@code object} property. */
  public String getLabel() {
    return this == REDACTION_JOB ? "privacy." + label : label;
  }

  public String formatId(long reference) {
    return References.formatId(idPrefix, reference);
  }

  /**
   * Returns the reference in {@code id}, or nothing if it is not an id of this type. The caller
   * verifies what follows the reference: an event's index, or a payment method's secret.
   */
  public OptionalLong parseId(String id) {
    int length =
        this == EVENT || this == PAYMENT_METHOD
            ? Math.min(id.length(), idPrefix.length() + References.ID_DIGIT_COUNT)
            : id.length();
    return References.parseId(idPrefix, id.substring(0, length));
  }

  /** Returns whether an object of this type exists for {@code operation}. */
  public boolean existsFor(Operation operation) {
    OperationKind kind = operation.getKind();
    return switch (this) {
      case PAYMENT_INTENT -> Revisions.hasContent(kind);
      case CHARGE ->
          Operations.isPayment(kind)
              && (operation.getOutcome() == Outcome.APPROVED
                  || operation.getOutcome() == Outcome.DECLINED);
      case PAYMENT_METHOD -> kind == OperationKind.PAYMENT_METHOD || Operations.isPayment(kind);
      case CUSTOMER -> CustomerChanges.hasType(operation, CustomerChange.Type.CUSTOMER_CREATED);
      case SETUP_INTENT -> CustomerChanges.hasType(operation, CustomerChange.Type.SETUP_CREATED);
      case PAYOUT -> operation.getPosting().getType() == Posting.Type.PAYOUT;
      case REDACTION_JOB ->
          CustomerChanges.hasType(operation, CustomerChange.Type.REDACTION_CREATED);
      case REFUND -> kind == OperationKind.REFUND;
      case DISPUTE -> Disputes.isOpening(operation);
      case BALANCE_TRANSACTION -> {
        Listing event = Operations.findEventListing(operation);
        yield event == Listing.PAYMENT_SUCCEEDED
            || event == Listing.REFUND_SUCCEEDED
            || operation.hasPosting();
      }
      case EVENT ->
          operation.getOutcome() != Outcome.PENDING
              && Operations.findEventListing(operation) != null;
    };
  }
}
