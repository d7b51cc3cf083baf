package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.card.Card;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;

/** Converts cards to the operations that store them, and finds a stored card by its id. */
final class StoredCards {
  static final String ID_PARAMETER = "payment_method";

  private final SubmissionService submissions;
  private final OperationStore store;
  private final CardCipher cipher;

  StoredCards(SubmissionService submissions, OperationStore store, CardCipher cipher) {
    this.submissions = submissions;
    this.store = store;
    this.cipher = cipher;
  }

  /** Returns the stored form of a card: the encrypted number and the summary, never the CVC. */
  Operation.Builder createOperation(CardParameters method, ObjectDetails.Builder details) {
    ByteString encodedDetails = details.setPaymentMethod(method.details()).build().toByteString();
    return Operation.newBuilder()
        .setEncryptedCard(cipher.encryptNumber(method.card().number()))
        .setDetails(encodedDetails);
  }

  /**
   * Loads the card with {@code methodId}. If that fails, {@code submission} may still be a replay:
   * a restore can lose the card of a payment that the ledger has, and a short id can be refused.
   */
  void loadCard(OperationRequest submission, String methodId, Consumer<CardParameters> onLoaded) {
    ApiCall call = submission.call();
    ObjectId id = new ObjectId(ObjectType.PAYMENT_METHOD, methodId, ID_PARAMETER);
    store.findOriginalLazily(
        call,
        id,
        found ->
            submissions.runOrReplay(
                submission, () -> onLoaded.accept(decryptCard(call, id, found.get()))));
  }

  /**
   * Returns the details of the payment method in {@code view}, if {@code id} is its whole id. A
   * payment's reference is no id of the stored card that it used, or it would reveal the secret.
   */
  static PaymentMethodDetails verifyId(ApiCall call, ObjectId id, OperationView view) {
    Operation holder = view.getOperation();
    PaymentMethodDetails method = ObjectFields.parseDetails(holder.getDetails()).getPaymentMethod();
    boolean isRetiredId =
        holder.getKind() == OperationKind.PAYMENT_METHOD
            && method.getIdSecret().isEmpty()
            && call.getMerchant().details().getOptions().getRefusesShortCardIds();
    if (isRetiredId || !PaymentMethodIds.matchesId(holder, method, id.text())) {
      throw id.createMissingError();
    }
    return method;
  }

  private CardParameters decryptCard(ApiCall call, ObjectId id, OperationView view) {
    Operation holder = view.getOperation();
    PaymentMethodDetails details =
        verifyId(call, id, view).toBuilder()
            .setStoredReference(holder.getReference())
            .setStoredAtMs(holder.getCreatedAtMs())
            .build();
    if (holder.getKind() != OperationKind.PAYMENT_METHOD) {
      throw ApiException.ofInvalidParameter(
          ID_PARAMETER,
          "it belongs to one PaymentIntent; POST /v1/payment_methods creates a reusable one");
    }
    try {
      String number = cipher.decryptNumber(holder.getEncryptedCard());
      return new CardParameters(
          new Card(number, details.getExpiryMonth(), details.getExpiryYear(), ""), details);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "Cannot decrypt " + ObjectType.PAYMENT_METHOD.formatId(holder.getReference()), e);
    }
  }
}
