package dev.lantern.payments.operation;

import com.google.protobuf.ByteString;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.PendingSave;
import org.jspecify.annotations.Nullable;

/** Facts that follow from the record of a CUSTOMER_CHANGE alone. */
public final class CustomerChanges {
  /** As at Stripe. */
  public static final int MAX_CARD_COUNT = 400;

  public static final int MAX_PENDING_SAVE_COUNT = 100;

  private CustomerChanges() {}

  public static boolean hasType(Operation operation, CustomerChange.Type type) {
    return operation.getKind() == OperationKind.CUSTOMER_CHANGE
        && operation.getCustomerChange().getType() == type;
  }

  /** Returns whether {@code operation} changes an existing object, and so lives in its shard. */
  public static boolean hasTarget(Operation operation) {
    return operation.getKind() == OperationKind.CUSTOMER_CHANGE
        && operation.getPaymentReference() != 0;
  }

  /** Returns the reference of the customer or SetupIntent that {@code change} belongs to. */
  public static long getObjectReference(Operation change) {
    return change.getPaymentReference() == 0 ? change.getReference() : change.getPaymentReference();
  }

  /** Returns the creation time of the customer or SetupIntent that {@code change} belongs to. */
  public static long getObjectCreatedAtMs(Operation change) {
    return change.getPaymentReference() == 0
        ? change.getCreatedAtMs()
        : change.getCustomerChange().getObjectCreatedAtMs();
  }

  /** Returns whether {@code latest} is the latest change of a customer that is not deleted. */
  public static boolean isActiveCustomer(Operation latest) {
    return hasType(latest, CustomerChange.Type.CUSTOMER_CREATED)
        || hasType(latest, CustomerChange.Type.CUSTOMER_UPDATED);
  }

  /** Returns whether {@code latest} is the latest change of an attached card. */
  public static boolean isAttachedCard(Operation latest) {
    return hasType(latest, CustomerChange.Type.CARD_ATTACHED)
        || hasType(latest, CustomerChange.Type.CARD_UPDATED);
  }

  /** Returns whether {@code latest} is the latest change of a SetupIntent that can be confirmed. */
  public static boolean isOpenSetup(Operation latest) {
    return hasType(latest, CustomerChange.Type.SETUP_CREATED)
        || hasType(latest, CustomerChange.Type.SETUP_UPDATED)
        || hasType(latest, CustomerChange.Type.SETUP_FAILED);
  }

  public static boolean isSetup(Operation change) {
    return isOpenSetup(change)
        || hasType(change, CustomerChange.Type.SETUP_SUCCEEDED)
        || hasType(change, CustomerChange.Type.SETUP_CANCELED);
  }

  public static boolean isRedactionJob(Operation change) {
    return isOpenRedactionJob(change)
        || hasType(change, CustomerChange.Type.REDACTION_SUCCEEDED)
        || hasType(change, CustomerChange.Type.REDACTION_CANCELED);
  }

  /** Returns whether another change may follow {@code latest} in its redaction job. */
  public static boolean isOpenRedactionJob(Operation latest) {
    return hasType(latest, CustomerChange.Type.REDACTION_CREATED)
        || hasType(latest, CustomerChange.Type.REDACTION_STARTED);
  }

  /** Returns the type of the only event of {@code change}, or null if it has none. */
  public static @Nullable EventType findEventType(Operation change) {
    return switch (change.getCustomerChange().getType()) {
      case CUSTOMER_CREATED -> EventType.CUSTOMER_CREATED;
      case CUSTOMER_UPDATED -> EventType.CUSTOMER_UPDATED;
      case CUSTOMER_DELETED -> EventType.CUSTOMER_DELETED;
      case CARD_ATTACHED -> EventType.CARD_ATTACHED;
      case CARD_UPDATED -> EventType.CARD_UPDATED;
      case CARD_DETACHED -> EventType.CARD_DETACHED;
      case SETUP_CREATED -> EventType.SETUP_CREATED;
      case SETUP_SUCCEEDED -> EventType.SETUP_SUCCEEDED;
      case SETUP_FAILED -> EventType.SETUP_FAILED;
      case SETUP_CANCELED -> EventType.SETUP_CANCELED;
      case CARD_BOUND,
          SAVE_REQUESTED,
          SAVE_DISMISSED,
          SETUP_UPDATED,
          REDACTION_CREATED,
          REDACTION_STARTED,
          REDACTION_SUCCEEDED,
          REDACTION_CANCELED,
          UNRECOGNIZED ->
          null;
    };
  }

  /**
   * Returns the key of a step that is no merchant's request. It needs no claim, and no merchant can
   * send it, because an HTTP header cannot contain NUL.
   */
  public static ByteString createStepKey(ByteString name) {
    return ByteString.copyFromUtf8("\0c").concat(name);
  }

  public static boolean hasStepKey(Operation operation) {
    return operation.getIdempotencyKey().startsWith(createStepKey(ByteString.EMPTY));
  }

  /** Returns whether {@code first} and {@code second} are about the same request. */
  public static boolean isSameRequest(PendingSave first, PendingSave second) {
    return first.getIdempotencyKey().equals(second.getIdempotencyKey())
        && first.getFingerprint().equals(second.getFingerprint());
  }
}
