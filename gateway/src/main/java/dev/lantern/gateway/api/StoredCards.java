package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.card.Card;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.card.LookupHasher;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.proto.CardUsage;
import dev.lantern.gateway.proto.FutureUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ReadCustomer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** Converts cards to the operations that store them, and finds a stored card by its id. */
final class StoredCards {
  static final String ID_PARAMETER = "payment_method";

  /**
   * A card as its own shard knows it.
   *
   * @param holder the operation that stored the card, or the payment that brought it
   * @param method with {@code stored_reference}
   * @param ownerReference the only customer that can use the card, or 0
   * @param term that of the leader which answered
   */
  record StoredCard(Operation holder, PaymentMethodDetails method, long ownerReference, long term) {
    long getReference() {
      return holder.getReference();
    }

    /** A payment keeps the number of its redacted card for a reversal, and for nothing else. */
    boolean isErased() {
      return holder.getEncryptedCard().isEmpty() || method.getIsRedacted();
    }

    /** Returns whether the card came with a payment, so that it pays again only once attached. */
    boolean isFromPayment() {
      return holder.getKind() != OperationKind.PAYMENT_METHOD;
    }
  }

  private final CustomerStore store;
  private final CardCipher cipher;
  private final LookupHasher hasher;
  private final SecureRandom random = new SecureRandom();

  StoredCards(CustomerStore store, CardCipher cipher, LookupHasher hasher) {
    this.store = store;
    this.cipher = cipher;
    this.hasher = hasher;
  }

  /** Returns the stored form of a card: the encrypted number and the summary, never the CVC. */
  Operation.Builder createOperation(CardParameters method, ObjectDetails.Builder details) {
    ByteString encodedDetails = details.setPaymentMethod(method.details()).build().toByteString();
    return Operation.newBuilder()
        .setEncryptedCard(cipher.encryptNumber(method.card().number()))
        .setSavesCard(savesCard(details.getCardUsage(), method.details()))
        .setDetails(encodedDetails);
  }

  /** Returns whether a payment is the one in which the cardholder agrees to later ones. */
  static boolean savesCard(CardUsage usage, PaymentMethodDetails method) {
    return usage.getFutureUsage() != FutureUsage.NO_FUTURE_USAGE
        && method.getCustomerReference() == 0;
  }

  /** Returns the PAYMENT_METHOD that stores a new card of {@code call}. A browser's one expires. */
  Operation.Builder createHolder(ApiCall call, CardParameters method) {
    String apiKey = Authenticator.parseApiKey(call.getHead().authorization());
    return createOperation(method, ObjectDetails.newBuilder())
        .setKind(OperationKind.PAYMENT_METHOD)
        .setIsToken(PublishableKeys.hasPrefix(apiKey));
  }

  /** Gives a new card what a reusable one has from format 4: a secret id and a fingerprint. */
  CardParameters addIdentity(Merchant merchant, CardParameters method) {
    PaymentMethodDetails details =
        method.details().toBuilder()
            .clearStoredReference()
            .clearStoredAtMs()
            .setIdSecret(PaymentMethodIds.generateSecret(random))
            .build();
    return addFingerprint(merchant, new CardParameters(method.card(), details));
  }

  CardParameters addFingerprint(Merchant merchant, CardParameters method) {
    if (!method.details().getFingerprint().isEmpty()) {
      return method;
    }
    String fingerprint = hasher.computeCardFingerprint(merchant.number(), method.card().number());
    return new CardParameters(
        method.card(), method.details().toBuilder().setFingerprint(fingerprint).build());
  }

  /**
   * Finds the card whose whole id is {@code id}. A payment's reference is no id of the stored card
   * that it used, or it would reveal the secret.
   *
   * @param isConfirmed false skips the replication round, so the owner can be outdated
   */
  CompletableFuture<StoredCard> findCard(Merchant merchant, ObjectId id, boolean isConfirmed) {
    return readCard(merchant, id, isConfirmed)
        .thenApply(card -> {
          verifyId(merchant, id, card.method(), !card.isFromPayment());
          return card;
        });
  }

  /** Also finds a card whose short id the merchant has retired. */
  CompletableFuture<StoredCard> findCardToErase(Merchant merchant, ObjectId id) {
    return readCard(merchant, id, /* isConfirmed= */ true);
  }

  private CompletableFuture<StoredCard> readCard(
      Merchant merchant, ObjectId id, boolean isConfirmed) {
    return store
        .findOperation(
            merchant,
            FindOperation.newBuilder().setReference(id.getReference()).setAsEvent(!isConfirmed))
        .thenApply(found -> {
          Operation holder = found.getView().getOperation();
          if (!found.hasView() || !id.type().existsFor(holder)) {
            throw id.createMissingError();
          }
          StoredCard card = describeCard(found);
          if (!PaymentMethodIds.matchesId(card.method(), id.text())) {
            throw id.createMissingError();
          }
          return card;
        })
        .thenCompose(card ->
            card.isFromPayment() && isConfirmed
                ? applyRedaction(merchant, card)
                : CompletableFuture.completedFuture(card));
  }

  /** The redaction of a card leaves the details of the payment that holds it. */
  private CompletableFuture<StoredCard> applyRedaction(Merchant merchant, StoredCard card) {
    long reference = card.getReference();
    return store
        .readRecords(
            merchant, ReadCustomer.newBuilder().setReference(reference).setCardReference(reference))
        .thenApply(records ->
            records.getIsCardRedacted()
                ? new StoredCard(
                    card.holder(), redactMethod(card.method()), card.ownerReference(), card.term())
                : card);
  }

  /** Describes the card whose holder is in {@code found}. */
  static StoredCard describeCard(FindOperationResponse found) {
    return describeCard(
        found.getView().getOperation(), found.getCardOwnerReference(), found.getTerm());
  }

  /** Returns what identifies the card of {@code method} once its content is erased. */
  static PaymentMethodDetails redactMethod(PaymentMethodDetails method) {
    return PaymentMethodDetails.newBuilder()
        .setBrand(method.getBrand())
        .setStoredReference(method.getStoredReference())
        .setStoredAtMs(method.getStoredAtMs())
        .setIdSecret(method.getIdSecret())
        .setIsRedacted(true)
        .build();
  }

  static ApiException createErasedError() {
    return SavedCards.createStateError(
        "it has expired, was erased or failed in its first attempt; collect the card again");
  }

  static StoredCard describeCard(Operation holder, long boundReference, long term) {
    ObjectDetails details = ObjectFields.parseDetails(holder.getDetails());
    // A payment with a customer binds the card that it brings by its own record.
    long ownerReference =
        boundReference == 0 && holder.getSavesCard()
            ? details.getCardUsage().getCustomerReference()
            : boundReference;
    return new StoredCard(
        holder,
        PaymentMethodIds.locateMethod(holder, details.getPaymentMethod()).build(),
        ownerReference,
        term);
  }

  /** Refuses {@code id} unless it is that of {@code method}, which has its stored reference. */
  static void verifyId(
      Merchant merchant, ObjectId id, PaymentMethodDetails method, boolean isReusable) {
    boolean isRetiredId =
        isReusable
            && method.getIdSecret().isEmpty()
            && merchant.details().getOptions().getRefusesShortCardIds();
    if (isRetiredId || !PaymentMethodIds.matchesId(method, id.text())) {
      throw id.createMissingError();
    }
  }

  /** Returns whether the number of {@code card} is neither erased nor under a forgotten key. */
  boolean hasNumber(StoredCard card) {
    Operation holder = card.holder();
    return !card.isErased()
        && !cipher.hasForgottenKey(holder.getEncryptedCard(), holder.getIntentEpoch());
  }

  CardParameters decryptCard(StoredCard card) {
    if (!hasNumber(card)) {
      throw createErasedError();
    }
    try {
      return toParameters(cipher.decryptNumber(card.holder().getEncryptedCard()), card.method());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "Cannot decrypt " + ObjectType.PAYMENT_METHOD.formatId(card.getReference()), e);
    }
  }

  static CardParameters toParameters(String number, PaymentMethodDetails method) {
    return new CardParameters(
        new Card(number, method.getExpiryMonth(), method.getExpiryYear(), ""), method);
  }
}
