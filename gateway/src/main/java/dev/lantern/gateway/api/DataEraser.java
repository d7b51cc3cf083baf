package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.proto.SavedCard;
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
    return eraseInShard(
            merchant, References.getShard(reference), EraseData.Target.CARD_NUMBER, reference)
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

  /** Erases the number of a stored card in the background. A customer's copy is unaffected. */
  void startCardErasure(Merchant merchant, long reference) {
    var unused =
        eraseInShard(
                merchant, References.getShard(reference), EraseData.Target.CARD_NUMBER, reference)
            .exceptionally(failure -> {
              LOGGER.warn(
                  "Cannot erase the card with reference={}: {}", reference, failure.toString());
              return null;
            });
  }

  CompletableFuture<Void> eraseCardNumbers(Merchant merchant, long customerReference) {
    return eraseInAllShards(merchant, EraseData.Target.CUSTOMER_CARD_NUMBERS, customerReference);
  }

  /** Redacts one object. A customer is deleted first, and a saved card is detached. */
  CompletableFuture<Void> redactObject(Merchant merchant, ObjectId id) {
    long reference = id.getReference();
    logRequest(merchant, "redact", id.type().formatId(reference));
    CompletableFuture<Void> related =
        switch (id.type()) {
          case CUSTOMER ->
              CustomerStore.repeatOnConflict(() -> deleteCustomer(merchant, reference))
                  .thenCompose(_ ->
                      eraseInAllShards(merchant, EraseData.Target.CUSTOMER_OBJECTS, reference));
          case PAYMENT_METHOD ->
              cards
                  .findCard(merchant, id, /* isConfirmed= */ true)
                  .thenCompose(card -> redactSavedCard(merchant, card));
          default -> CompletableFuture.completedFuture(null);
        };
    return related.thenCompose(_ ->
        eraseInShard(merchant, References.getShard(reference), EraseData.Target.OBJECT, reference));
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
    return CustomerStore.repeatOnConflict(() -> detachCard(merchant, card))
        .thenCompose(_ ->
            eraseInShard(
                merchant,
                References.getShard(card.ownerReference()),
                EraseData.Target.CARD_CHANGES,
                card.getReference()));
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
