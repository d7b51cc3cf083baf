package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.proto.SavedCard;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases data that lies in several shards. Each step can be repeated. A request erases first and
 * then commits its own change, so a committed detachment or deletion has left nothing behind.
 */
record DataEraser(
    CustomerStore store,
    StoredCards cards,
    SavedCards savedCards,
    PersonalData personalData,
    ApiFormat format,
    int shardCount) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataEraser.class);

  /**
   * Completes with the change that detaches {@code card}. The customer's shard has its own copy of
   * the number, so the card keeps paying if that change is never committed.
   */
  CompletableFuture<Operation> prepareDetachment(Merchant merchant, Operation card) {
    long reference = card.getCustomerChange().getCardReference();
    SavedCard detached =
        SavedCard.newBuilder()
            .setMethod(personalData.readCard(card).getMethod().toBuilder().clearCustomerReference())
            .build();
    logRequest(merchant, "detach", ObjectType.PAYMENT_METHOD.formatId(reference));
    return eraseCardNumber(merchant, reference)
        .thenApply(_ ->
            CustomerStore.createNextChange(card, CustomerChange.Type.CARD_DETACHED)
                .setEncryptedCard(personalData.encryptContent(detached))
                .build());
  }

  /** Completes with the change that deletes {@code customer}. */
  CompletableFuture<Operation> prepareDeletion(Merchant merchant, Operation customer) {
    long reference = CustomerChanges.getObjectReference(customer);
    logRequest(merchant, "delete", ObjectType.CUSTOMER.formatId(reference));
    return eraseCardNumbers(merchant, reference)
        .thenApply(_ ->
            CustomerStore.createNextChange(customer, CustomerChange.Type.CUSTOMER_DELETED).build());
  }

  /** Erases the number of a stored card. A customer's copy is unaffected. */
  CompletableFuture<Void> eraseCardNumber(Merchant merchant, long reference) {
    return eraseInOwnShard(merchant, EraseData.Target.CARD_NUMBER, reference);
  }

  CompletableFuture<Void> eraseCardNumbers(Merchant merchant, long customerReference) {
    return eraseInAllShards(merchant, EraseData.Target.CUSTOMER_CARD_NUMBERS, customerReference);
  }

  /** Redacts one object. A customer is deleted first, and a saved card is detached. */
  CompletableFuture<Void> redactObject(Merchant merchant, ObjectId id) {
    long reference = id.getReference();
    logRequest(merchant, "redact", id.type().formatId(reference));
    return switch (id.type()) {
      case CUSTOMER ->
          CustomerStore.repeatOnConflict(() -> deleteCustomer(merchant, reference))
              .thenCompose(
                  _ -> eraseInAllShards(merchant, EraseData.Target.CUSTOMER_OBJECTS, reference))
              .thenCompose(_ -> eraseInOwnShard(merchant, EraseData.Target.OBJECT, reference));
      case PAYMENT_METHOD -> redactCard(merchant, id);
      default -> eraseInOwnShard(merchant, EraseData.Target.OBJECT, reference);
    };
  }

  /**
   * The card's shard refuses a binding before the owner is read, and the owner's shard refuses an
   * attachment before the card is detached. A concurrent request therefore leaves no copy.
   */
  private CompletableFuture<Void> redactCard(Merchant merchant, ObjectId id) {
    long reference = id.getReference();
    boolean hadFormat5 = format.hasFormat5();
    return refuseCardUse(merchant, References.getShard(reference), reference)
        .thenCompose(_ -> cards.findCardToErase(merchant, id))
        .thenCompose(card -> {
          if (card.isFromPayment() && !hadFormat5) {
            throw new ApiException(ApiError.ofUpgrade("It redacts the card of a payment."));
          }
          // A payment that holds the card keeps its own details.
          EraseData.Target target =
              card.isFromPayment() ? EraseData.Target.CARD_NUMBER : EraseData.Target.OBJECT;
          return redactSavedCard(merchant, card)
              .thenCompose(_ -> eraseInOwnShard(merchant, target, reference));
        });
  }

  private CompletableFuture<Void> refuseCardUse(Merchant merchant, int shard, long reference) {
    return format.hasFormat5()
        ? eraseInShard(merchant, shard, EraseData.Target.CARD_USE, reference)
        : CompletableFuture.completedFuture(null);
  }

  CompletableFuture<Void> deleteCustomer(Merchant merchant, long reference) {
    return store
        .readRecords(merchant, ReadCustomer.newBuilder().setReference(reference))
        .thenCompose(records ->
            CustomerChanges.isActiveCustomer(records.getObject())
                ? commitStep(merchant, prepareDeletion(merchant, records.getObject()))
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> redactSavedCard(Merchant merchant, StoredCards.StoredCard card) {
    if (card.ownerReference() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    int shard = References.getShard(card.ownerReference());
    return refuseCardUse(merchant, shard, card.getReference())
        .thenCompose(_ -> CustomerStore.repeatOnConflict(() -> detachCard(merchant, card)))
        .thenCompose(
            _ -> eraseInShard(merchant, shard, EraseData.Target.CARD_CHANGES, card.getReference()));
  }

  private CompletableFuture<Void> detachCard(Merchant merchant, StoredCards.StoredCard card) {
    return savedCards
        .readCompleteRecords(merchant, card.ownerReference(), card.getReference())
        .thenCompose(records ->
            CustomerChanges.isAttachedCard(records.getCard())
                ? commitStep(merchant, prepareDetachment(merchant, records.getCard()))
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> commitStep(Merchant merchant, CompletableFuture<Operation> step) {
    return step.thenCompose(change -> store.submitStep(merchant, change.toBuilder()))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> eraseInAllShards(
      Merchant merchant, EraseData.Target target, long reference) {
    return CompletableFuture.allOf(
        IntStream.rangeClosed(1, shardCount)
            .mapToObj(shard -> eraseInShard(merchant, shard, target, reference))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> eraseInOwnShard(
      Merchant merchant, EraseData.Target target, long reference) {
    return eraseInShard(merchant, References.getShard(reference), target, reference);
  }

  private CompletableFuture<Void> eraseInShard(
      Merchant merchant, int shard, EraseData.Target target, long reference) {
    return store.eraseData(
        shard,
        EraseData.newBuilder()
            .setMerchant(merchant.number())
            .setTarget(target)
            .setReference(reference)
            .build());
  }

  /**
   * A restore can lose a request that no archiver ran for, and an operator then repeats it from
   * this line.
   */
  private static void logRequest(Merchant merchant, String action, String id) {
    LOGGER.info("Erasure requested: merchant={} action={} id={}", merchant.id(), action, id);
  }
}
