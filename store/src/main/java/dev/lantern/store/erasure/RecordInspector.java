package dev.lantern.store.erasure;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.payments.erasure.RepairPlanner;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ErasureMark;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.RetainedDetails;
import java.time.Duration;

/**
 * Demands a reason for one record's ciphertext and details. It does not call the code that erases,
 * and follows a record's links to its payment, root and customer. It therefore also finds a wrong
 * rule or a missing mark.
 *
 * @param dueTimeMs what was due at this time must be gone
 */
record RecordInspector(ErasureSettings settings, ShardFacts facts, long dueTimeMs) {
  boolean hasOverdueCiphertext(Operation record) {
    if (record.getEncryptedCard().isEmpty()) {
      return false;
    }
    boolean hasReason =
        switch (record.getKind()) {
          case SALE, AUTHORIZATION ->
              mayNeedReversal(record) || (isCardHolder(record) && isUsableCard(record));
          case PAYMENT_METHOD -> isUsableCard(record);
          case CUSTOMER_CHANGE -> !isRedacted(record);
          default -> false;
        };
    return !hasReason;
  }

  boolean hasOverdueDetails(Operation record) {
    return !record.getDetails().isEmpty() && isRedacted(record) && hasPersonalData(record);
  }

  private boolean mayNeedReversal(Operation payment) {
    ErasureMark mark = facts.getMark(payment.getReference());
    return !isOlderThan(payment, settings.getCardLifetime())
        || mark.getIsHeld()
        || mark.getReleasedAtMs() >= dueTimeMs;
  }

  /** Returns whether {@code payment} brought a card and saved it, so that the card has its id. */
  private static boolean isCardHolder(Operation payment) {
    return payment.getSavesCard()
        && payment.getOutcome() == Outcome.APPROVED
        && parseDetails(payment).getPaymentMethod().getStoredReference() == 0;
  }

  private boolean isUsableCard(Operation holder) {
    return !isDue(facts.getMark(holder.getReference()).getCardErasedAtMs()) && !isRedacted(holder);
  }

  /** Returns whether a redaction or an expiry that covers {@code record} is due. */
  private boolean isRedacted(Operation record) {
    long reference = record.getReference();
    if (isDue(facts.getMark(reference).getRedactedAtMs())
        || isDue(
            facts.getCustomerRedactedAtMs(References.getShard(reference), findCustomer(record)))
        || isExpiredToken(record)) {
      return true;
    }
    // A record that follows the redaction of its parent has data of its own.
    long parentReference = findParent(record);
    long redactedAtMs = parentReference == 0 ? 0 : facts.getMark(parentReference).getRedactedAtMs();
    return isDue(redactedAtMs) && record.getCreatedAtMs() < redactedAtMs;
  }

  private boolean isExpiredToken(Operation record) {
    return (record.getIsToken() || RepairPlanner.isUnflaggedToken(record))
        && isOlderThan(record, settings.getTokenLifetime())
        && facts.getCardOwner(record.getReference()) == 0;
  }

  private long findCustomer(Operation record) {
    return switch (record.getKind()) {
      case PAYMENT_METHOD -> facts.getCardOwner(record.getReference());
      case CUSTOMER_CHANGE -> record.getCustomerChange().getCustomerReference();
      default -> parseDetails(record).getCardUsage().getCustomerReference();
    };
  }

  /** Returns the PaymentIntent, payment, customer or SetupIntent of {@code record}, or 0. */
  private static long findParent(Operation record) {
    if (record.hasRevision()) {
      return record.getRevision().getRootReference();
    }
    return switch (record.getKind()) {
      case CAPTURE, REFUND, CANCEL, CUSTOMER_CHANGE -> record.getPaymentReference();
      default -> 0;
    };
  }

  private boolean isOlderThan(Operation record, Duration lifetime) {
    return dueTimeMs - record.getCreatedAtMs() > lifetime.toMillis();
  }

  /** A time of 0 means never. */
  private boolean isDue(long timeMs) {
    return timeMs != 0 && timeMs < dueTimeMs;
  }

  /** Every field that {@link RetainedDetails} lacks counts as personal data. */
  private static boolean hasPersonalData(Operation record) {
    try {
      return hasUnknownFields(RetainedDetails.parseFrom(record.getDetails()));
    } catch (InvalidProtocolBufferException _) {
      return true;
    }
  }

  private static boolean hasUnknownFields(Message message) {
    return !message.getUnknownFields().isEmpty()
        || message.getAllFields().values().stream()
            .anyMatch(value -> value instanceof Message nested && hasUnknownFields(nested));
  }

  private static RetainedDetails parseDetails(Operation record) {
    try {
      return RetainedDetails.parseFrom(record.getDetails());
    } catch (InvalidProtocolBufferException _) {
      return RetainedDetails.getDefaultInstance();
    }
  }
}
