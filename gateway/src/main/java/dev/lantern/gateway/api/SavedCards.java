package dev.lantern.gateway.api;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.proto.SavedCard;
import dev.lantern.gateway.proto.SetupDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PendingSave;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Attaches cards to customers, without a transaction that spans shards (C2).
 *
 * <p>A payment or a SetupIntent first commits a pending save in the customer's shard. Once it has
 * succeeded, its gateway attaches the card. Every reader of the customer's cards completes the
 * pending saves that it finds, so the card is there even if that gateway has died.
 */
final class SavedCards {
  /** Far above the time between a pending save and its request's own commit. */
  private static final long ABANDONED_SAVE_AGE_MS = TimeUnit.HOURS.toMillis(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(SavedCards.class);

  private final Scheduler scheduler;
  private final CustomerStore store;
  private final StoredCards cards;
  private final PersonalData personalData;

  SavedCards(
      Scheduler scheduler, CustomerStore store, StoredCards cards, PersonalData personalData) {
    this.scheduler = scheduler;
    this.store = store;
    this.cards = cards;
    this.personalData = personalData;
  }

  static ObjectId getCustomerParameter(long reference) {
    return new ObjectId(
        ObjectType.CUSTOMER, ObjectType.CUSTOMER.formatId(reference), CardUsageParameters.CUSTOMER);
  }

  /** Returns the customer's latest change, unless it is missing or deleted. */
  static Operation requireCustomer(CustomerRecords records, ObjectId id) {
    if (!CustomerChanges.isActiveCustomer(records.getObject())) {
      throw id.createMissingError();
    }
    return records.getObject();
  }

  static void requireCapacity(CustomerRecords records) {
    if (records.getCards().getCardReferencesCount() >= CustomerChanges.MAX_CARD_COUNT) {
      throw ApiException.ofInvalidParameter(
              CardUsageParameters.CUSTOMER,
              "it already has " + CustomerChanges.MAX_CARD_COUNT + " payment methods")
          .withCode("customer_max_payment_methods");
    }
  }

  /** Refuses a card that belongs to a customer other than {@code customerReference}. */
  static void requireOwner(StoredCards.StoredCard card, long customerReference) {
    if (card.ownerReference() != 0 && card.ownerReference() != customerReference) {
      throw createStateError(
          customerReference == 0
              ? "it has been saved for a customer, so the request must name that customer"
              : "it has been saved for another customer");
    }
  }

  static ApiException createDetachedError() {
    return createStateError("it was detached from its customer, and cannot be used again");
  }

  static ApiException createSingleUseError() {
    return ApiException.ofInvalidParameter(
        StoredCards.ID_PARAMETER,
        "it belongs to one PaymentIntent; POST /v1/payment_methods creates a reusable one");
  }

  static ApiException createStateError(String reason) {
    return ApiException.ofInvalidParameter(StoredCards.ID_PARAMETER, reason)
        .withCode("payment_method_unexpected_state");
  }

  /** Reads a customer, and one card unless {@code cardReference} is 0, after its pending saves. */
  CompletableFuture<CustomerRecords> readCompleteRecords(
      Merchant merchant, long customerReference, long cardReference) {
    ReadCustomer.Builder query =
        ReadCustomer.newBuilder().setReference(customerReference).setCardReference(cardReference);
    return store
        .readRecords(merchant, query)
        .thenCompose(records -> {
          List<PendingSave> saves = records.getCards().getPendingSavesList();
          if (saves.isEmpty()) {
            return CompletableFuture.completedFuture(records);
          }
          return CompletableFuture.allOf(
                  saves.stream()
                      .map(save -> completeSave(merchant, customerReference, save))
                      .toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ -> store.readRecords(merchant, query));
        });
  }

  /**
   * Commits what must precede the request {@code save}, which attaches its card if it succeeds.
   * Fails with a conflict if the customer or the card has become unusable.
   *
   * @param cardReference 0 for a card that comes with the payment
   */
  CompletableFuture<Void> requestSave(
      Merchant merchant,
      long customerReference,
      long cardReference,
      boolean isBound,
      PendingSave save) {
    return CompletableFuture.allOf(
        isBound
            ? CompletableFuture.completedFuture(null)
            : bindCard(merchant, customerReference, cardReference),
        store.submitStep(
            merchant,
            CustomerStore.createChange(
                customerReference,
                CustomerChange.newBuilder()
                    .setType(CustomerChange.Type.SAVE_REQUESTED)
                    .setCardReference(cardReference)
                    .setSave(save))));
  }

  /** Completes {@code save} in the background, for its final {@code request}. */
  void followUpSave(
      Merchant merchant, long customerReference, PendingSave save, Operation request) {
    CompletableFuture<Void> completion =
        request.getOutcome() == Outcome.PENDING
            ? store
                .watchOperation(request.getReference())
                .thenCompose(_ -> completeSave(merchant, customerReference, save))
            : CustomerStore.startFlow(
                () -> applyOutcome(merchant, customerReference, save, request));
    var unused =
        completion.exceptionally(failure -> {
          if (!(CustomerStore.getCause(failure) instanceof CustomerStore.UnavailableException)) {
            LOGGER.error("Cannot save the card of reference={}", request.getReference(), failure);
          }
          return null;
        });
  }

  /** Binds a card to a customer for good. Fails if it is redacted or bound to another one. */
  CompletableFuture<Void> bindCard(Merchant merchant, long customerReference, long cardReference) {
    return store
        .submitStep(
            merchant,
            CustomerStore.createChange(
                cardReference,
                CustomerChange.newBuilder()
                    .setType(CustomerChange.Type.CARD_BOUND)
                    .setCustomerReference(customerReference)))
        .thenAccept(_ -> {})
        .exceptionallyCompose(failure ->
            CustomerStore.ignoreConflict(CompletableFuture.failedFuture(failure))
                .thenCompose(_ -> findHolder(merchant, cardReference))
                .thenApply(Optional::orElseThrow)
                .thenAccept(card -> {
                  requireOwner(card, customerReference);
                  if (card.ownerReference() == 0) {
                    throw StoredCards.createErasedError();
                  }
                }));
  }

  /** Returns the change that attaches {@code method}, which is bound to the customer. */
  Operation.Builder createAttachment(
      Merchant merchant,
      long customerReference,
      CardParameters method,
      String networkTransactionId) {
    PaymentMethodDetails details = cards.addFingerprint(merchant, method).details();
    SavedCard card =
        SavedCard.newBuilder()
            .setNumber(method.card().number())
            .setMethod(details.toBuilder().setCustomerReference(customerReference))
            .setNetworkTransactionId(networkTransactionId)
            .build();
    // Events and replays show this once the content is erased.
    PaymentMethodDetails identity = StoredCards.redactMethod(details);
    return CustomerStore.createChange(
            customerReference,
            CustomerChange.newBuilder()
                .setType(CustomerChange.Type.CARD_ATTACHED)
                .setCardReference(details.getStoredReference()))
        .setEncryptedCard(personalData.encryptContent(card))
        .setDetails(ObjectDetails.newBuilder().setPaymentMethod(identity).build().toByteString());
  }

  /** Leaves {@code save} in place while its request is open. */
  private CompletableFuture<Void> completeSave(
      Merchant merchant, long customerReference, PendingSave save) {
    return store
        .findOperation(
            merchant,
            FindOperation.newBuilder().setIdempotencyKey(save.getIdempotencyKey()).setAsEvent(true))
        .thenCompose(found -> {
          if (found.hasView()) {
            return applyOutcome(merchant, customerReference, save, found.getView().getOperation());
          }
          boolean isAbandoned =
              save.getReference() != 0
                  && scheduler.getWallClockMillis() - save.getRequestedAtMs()
                      > ABANDONED_SAVE_AGE_MS;
          return isAbandoned
              ? dismissSave(merchant, customerReference, save)
              : CompletableFuture.completedFuture(null);
        });
  }

  /** {@code request} is the operation that has the key of {@code save}. */
  private CompletableFuture<Void> applyOutcome(
      Merchant merchant, long customerReference, PendingSave save, Operation request) {
    if (request.getOutcome() == Outcome.PENDING) {
      return CompletableFuture.completedFuture(null);
    }
    PendingSave anyRepetition = save.toBuilder().clearReference().build();
    Consent consent =
        request.getFingerprint().equals(save.getFingerprint()) ? findConsent(request) : null;
    if (consent == null || consent.customerReference() != customerReference) {
      return dismissSave(merchant, customerReference, anyRepetition);
    }
    return findCardToAttach(merchant, consent, request)
        .thenCompose(holder -> {
          if (holder.isEmpty()) {
            return dismissSave(merchant, customerReference, anyRepetition);
          }
          Operation.Builder attachment =
              createAttachment(
                  merchant,
                  customerReference,
                  cards.decryptCard(holder.get()),
                  consent.networkTransactionId());
          attachment.getCustomerChangeBuilder().setSave(anyRepetition);
          return store
              .submitStep(merchant, attachment)
              .thenAccept(_ -> {})
              .exceptionallyCompose(failure ->
                  CustomerStore.ignoreConflict(CompletableFuture.failedFuture(failure))
                      .thenCompose(_ -> dismissSave(merchant, customerReference, anyRepetition)));
        });
  }

  /**
   * A restore can have lost the card or its binding, and a redaction its number. If only the number
   * is erased, as by the decline of a concurrent attempt, the approved payment supplies its own.
   */
  private CompletableFuture<Optional<StoredCards.StoredCard>> findCardToAttach(
      Merchant merchant, Consent consent, Operation request) {
    return findHolder(merchant, consent.cardReference())
        .thenApply(holder ->
            holder.filter(card ->
                card.ownerReference() == consent.customerReference()
                    && !card.method().getIsRedacted()))
        .thenCompose(holder ->
            holder.isPresent() && holder.get().isErased() && request.getSavesCard()
                ? findHolder(merchant, request.getReference())
                : CompletableFuture.completedFuture(holder))
        .thenApply(holder -> holder.filter(cards::hasNumber));
  }

  /** A cardholder's agreement to save a card, which the issuer has approved. */
  private record Consent(long customerReference, long cardReference, String networkTransactionId) {}

  private @Nullable Consent findConsent(Operation request) {
    if (CustomerChanges.hasType(request, CustomerChange.Type.SETUP_SUCCEEDED)) {
      SetupDetails setup = personalData.readSetup(request);
      return new Consent(
          request.getCustomerChange().getCustomerReference(),
          setup.getMethod().getStoredReference(),
          setup.getNetworkTransactionId());
    }
    if (!request.getSavesCard() || request.getOutcome() != Outcome.APPROVED) {
      return null;
    }
    StoredCards.StoredCard card = StoredCards.describeCard(request, 0, 0);
    return new Consent(
        card.ownerReference(),
        card.method().getStoredReference(),
        request.getDecision().getNetworkTransactionId());
  }

  private CompletableFuture<Optional<StoredCards.StoredCard>> findHolder(
      Merchant merchant, long cardReference) {
    return store
        .findOperation(merchant, FindOperation.newBuilder().setReference(cardReference))
        .thenApply(found ->
            Optional.of(found)
                .filter(FindOperationResponse::hasView)
                .map(StoredCards::describeCard));
  }

  private CompletableFuture<Void> dismissSave(
      Merchant merchant, long customerReference, PendingSave save) {
    return CustomerStore.ignoreConflict(
        store.submitStep(
            merchant,
            CustomerStore.createChange(
                customerReference,
                CustomerChange.newBuilder()
                    .setType(CustomerChange.Type.SAVE_DISMISSED)
                    .setSave(save))));
  }
}
