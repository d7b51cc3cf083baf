package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.proto.SavedCard;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a stored card may be used for a customer, or without one (C1).
 *
 * <p>A card's own shard records the only customer that it can ever belong to. That customer's shard
 * records whether it is attached, with a copy of the card, so a saved card takes one read.
 */
final class CardResolver {
  /** The leader of {@code term} answered a read of {@code reference} without a round (R7). */
  record UnconfirmedRead(long reference, long term) {}

  /**
   * A card that may be used.
   *
   * @param method its details name a customer only if the card is attached
   * @param networkTransactionId that of an attached card's first use
   * @param isBound the card already belongs to the customer
   * @param reads what must be confirmed before the card is sent
   */
  record UsableCard(
      CardParameters method,
      String networkTransactionId,
      boolean isBound,
      List<UnconfirmedRead> reads) {
    boolean isAttached() {
      return method.details().getCustomerReference() != 0;
    }

    UsableCard withBinding() {
      return new UsableCard(method, networkTransactionId, /* isBound= */ true, reads);
    }

    UsableCard withCvc(String cvc) {
      return new UsableCard(
          new CardParameters(method.card().withCvc(cvc), method.details()),
          networkTransactionId,
          isBound,
          reads);
    }
  }

  private final CustomerStore store;
  private final StoredCards cards;
  private final SavedCards savedCards;
  private final PersonalData personalData;

  CardResolver(
      CustomerStore store, StoredCards cards, SavedCards savedCards, PersonalData personalData) {
    this.store = store;
    this.cards = cards;
    this.savedCards = savedCards;
    this.personalData = personalData;
  }

  /**
   * Resolves {@code id} without a replication round, unless that would end in a refusal.
   *
   * @param customerReference 0 for a request without a customer
   */
  CompletableFuture<UsableCard> resolveQuickly(
      Merchant merchant, ObjectId id, long customerReference) {
    return resolveCard(merchant, id, customerReference, /* isConfirmed= */ false)
        .exceptionallyCompose(failure ->
            CustomerStore.getCause(failure) instanceof ApiException
                ? resolveCard(merchant, id, customerReference, /* isConfirmed= */ true)
                : CompletableFuture.failedFuture(failure));
  }

  CompletableFuture<UsableCard> resolveCard(
      Merchant merchant, ObjectId id, long customerReference, boolean isConfirmed) {
    if (customerReference == 0) {
      return cards
          .findCard(merchant, id, isConfirmed)
          .thenApply(card -> useUnattachedCard(card, 0, List.of()));
    }
    return store
        .readRecords(
            merchant,
            ReadCustomer.newBuilder()
                .setReference(customerReference)
                .setCardReference(id.getReference())
                .setIsUnconfirmed(!isConfirmed))
        .thenCompose(records ->
            records.hasCard()
                ? CompletableFuture.completedFuture(useSavedCard(merchant, id, records))
                : resolveUnsavedCard(merchant, id, customerReference, records, isConfirmed));
  }

  /** The card may be new to the customer, or saved by a request that is not followed up yet. */
  private CompletableFuture<UsableCard> resolveUnsavedCard(
      Merchant merchant,
      ObjectId id,
      long customerReference,
      CustomerRecords records,
      boolean isConfirmed) {
    SavedCards.requireCustomer(records, SavedCards.getCustomerParameter(customerReference));
    List<UnconfirmedRead> reads =
        List.of(new UnconfirmedRead(customerReference, records.getTerm()));
    return cards
        .findCard(merchant, id, isConfirmed)
        .thenCompose(card -> {
          if (card.ownerReference() != customerReference) {
            return CompletableFuture.completedFuture(
                useUnattachedCard(card, customerReference, reads));
          }
          return savedCards
              .readCompleteRecords(merchant, customerReference, card.getReference())
              .thenApply(current -> {
                SavedCards.requireCustomer(
                    current, SavedCards.getCustomerParameter(customerReference));
                return current.hasCard()
                    ? useSavedCard(merchant, id, current)
                    : useUnattachedCard(card, customerReference, List.of());
              });
        });
  }

  private UsableCard useSavedCard(Merchant merchant, ObjectId id, CustomerRecords records) {
    SavedCard card = personalData.readCard(records.getCard());
    StoredCards.verifyId(merchant, id, card.getMethod(), /* isReusable= */ true);
    if (!CustomerChanges.isAttachedCard(records.getCard())) {
      throw SavedCards.createDetachedError();
    }
    // Release 0.4.0 attached cards after their redaction.
    if (card.getMethod().getIsRedacted()) {
      throw StoredCards.createErasedError();
    }
    return new UsableCard(
        StoredCards.toParameters(card.getNumber(), card.getMethod()),
        card.getNetworkTransactionId(),
        /* isBound= */ true,
        List.of(new UnconfirmedRead(records.getCard().getPaymentReference(), records.getTerm())));
  }

  private UsableCard useUnattachedCard(
      StoredCards.StoredCard card, long customerReference, List<UnconfirmedRead> customerReads) {
    SavedCards.requireOwner(card, customerReference);
    if (card.isFromPayment()) {
      throw SavedCards.createSingleUseError();
    }
    List<UnconfirmedRead> reads = new ArrayList<>(customerReads);
    // A later leader can have bound or erased the card.
    reads.add(new UnconfirmedRead(card.getReference(), card.term()));
    return new UsableCard(cards.decryptCard(card), "", card.ownerReference() != 0, reads);
  }
}
