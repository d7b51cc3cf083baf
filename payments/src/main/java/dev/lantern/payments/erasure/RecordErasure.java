package dev.lantern.payments.erasure;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.CustomerLink;
import dev.lantern.payments.proto.ErasureMark;
import dev.lantern.payments.proto.ErasureState;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.RetainedDetails;

/** Removes from one operation what the schedule and its mark have erased. */
public final class RecordErasure {
  private static final Parser<RetainedDetails> DETAILS_PARSER =
      DiscardUnknownFieldsParser.wrap(RetainedDetails.parser());
  private static final Parser<CustomerLink> LINK_PARSER =
      DiscardUnknownFieldsParser.wrap(CustomerLink.parser());

  private RecordErasure() {}

  /**
   * Returns {@code operation} itself if it has nothing to erase.
   *
   * @param isCardExpired the operation is older than the lifetime of a payment's card
   * @param isTokenExpired the operation is older than the lifetime of a token
   */
  public static Operation eraseOperation(
      Operation operation, ErasureMark mark, boolean isCardExpired, boolean isTokenExpired) {
    boolean isRedacted =
        mark.getRedactedAtMs() != 0
            || (operation.getIsToken() && isTokenExpired && !mark.getIsBound());
    boolean erasesCard = isRedacted || mark.getCardErasedAtMs() != 0;
    if (Operations.isPayment(operation.getKind())) {
      // A reversal can need the card, whatever the merchant has requested.
      boolean storesCard = operation.getSavesCard() && !Operations.isUnsuccessful(operation);
      erasesCard = isCardExpired && !mark.getIsHeld() && (erasesCard || !storesCard);
    }
    ByteString card = erasesCard ? ByteString.EMPTY : operation.getEncryptedCard();
    ByteString details =
        isRedacted ? redactDetails(operation.getDetails()) : operation.getDetails();
    return card.equals(operation.getEncryptedCard()) && details.equals(operation.getDetails())
        ? operation
        : operation.toBuilder().setEncryptedCard(card).setDetails(details).build();
  }

  /** Applies {@code mark} and the horizons of {@code state}. */
  static Operation eraseOperation(Operation operation, ErasureMark mark, ErasureState state) {
    long sequence = References.getSequence(operation.getReference());
    return eraseOperation(
        operation, mark, sequence < state.getCardHorizon(), sequence < state.getTokenHorizon());
  }

  /** Returns the customer that {@code details} name, or 0. */
  static long findCustomerReference(ByteString details) {
    try {
      return LINK_PARSER.parseFrom(details).getCardUsage().getCustomerReference();
    } catch (InvalidProtocolBufferException _) {
      return 0;
    }
  }

  /** Returns whether {@code payment} saves a card that another record holds. */
  public static boolean savesStoredCard(Operation payment) {
    return payment.getSavesCard()
        && parseRetainedDetails(payment.getDetails()).getPaymentMethod().getStoredReference() != 0;
  }

  /** Returns whether {@code operation} is a capture with details that a redaction would erase. */
  static boolean isCaptureWithMetadata(Operation operation) {
    ByteString details = operation.getDetails();
    return operation.getKind() == OperationKind.CAPTURE
        && parseRetainedDetails(details).getSerializedSize() < details.size();
  }

  private static RetainedDetails parseRetainedDetails(ByteString details) {
    try {
      return DETAILS_PARSER.parseFrom(details);
    } catch (InvalidProtocolBufferException _) {
      return RetainedDetails.getDefaultInstance();
    }
  }

  /** Empty details stay empty, because they identify an adopted operation. */
  private static ByteString redactDetails(ByteString details) {
    if (details.isEmpty()) {
      return details;
    }
    RetainedDetails.Builder retained = parseRetainedDetails(details).toBuilder();
    if (retained.hasPaymentMethod()) {
      retained.getPaymentMethodBuilder().setIsRedacted(true);
    }
    return retained.setIsRedacted(true).build().toByteString();
  }
}
