package dev.lantern.payments.customer;

import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.CustomerCards;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PendingSave;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest change of each customer, saved card and SetupIntent of one shard. These are copies in
 * the general table, so neither a payment nor the journal's application reads an old record.
 */
public final class CustomerTable {
  private final ShardStorage storage;
  private final CustomerIndexes indexes;

  public CustomerTable(ShardStorage storage) {
    this.storage = storage;
    this.indexes = new CustomerIndexes(storage);
  }

  public CustomerIndexes getIndexes() {
    return indexes;
  }

  /** Returns the latest change of the merchant's customer or SetupIntent, or null. */
  public @Nullable Operation findObject(int merchant, long reference) {
    return findChange(merchant, TableKeys.CUSTOMER_OBJECT.createKey(reference));
  }

  /** Returns the latest change of a card that the merchant's customer has or had, or null. */
  public @Nullable Operation findCard(int merchant, long customerReference, long cardReference) {
    return findChange(merchant, TableKeys.SAVED_CARD.createKey(customerReference, cardReference));
  }

  public CustomerCards getCards(long customerReference) {
    byte[] value = storage.findEntry(TableKeys.CUSTOMER_CARDS.createKey(customerReference));
    return value == null
        ? CustomerCards.getDefaultInstance()
        : Records.parseValue(CustomerCards.getDefaultInstance(), value);
  }

  /** Returns the customer to which a stored card of this shard is bound, or 0. */
  public long getCardOwner(long cardReference) {
    byte[] value = storage.findEntry(TableKeys.CARD_OWNER.createKey(cardReference));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Returns whether the redaction of the card has reached this shard. */
  public boolean isRedactedCard(long cardReference) {
    return storage.findEntry(TableKeys.REDACTED_CARD.createKey(cardReference)) != null;
  }

  /** Makes {@link #permitsChange} refuse each later binding and attachment of the card. */
  public void addRedactedCard(long cardReference) {
    storage.putEntry(TableKeys.REDACTED_CARD.createKey(cardReference), new byte[0]);
  }

  /**
   * Returns whether the state is still the one from which a gateway derived {@code request}. No
   * change follows a deletion, a detachment, a binding or the end of a SetupIntent.
   */
  public boolean permitsChange(Operation request) {
    CustomerChange change = request.getCustomerChange();
    long target = request.getPaymentReference();
    if (change.getType() == CustomerChange.Type.CARD_BOUND) {
      return getCardOwner(target) == 0 && !isRedactedCard(target);
    }
    if ((change.getType() == CustomerChange.Type.CARD_ATTACHED
            || change.getType() == CustomerChange.Type.SAVE_REQUESTED)
        && isRedactedCard(change.getCardReference())) {
      return false;
    }
    if (change.getType() == CustomerChange.Type.CUSTOMER_CREATED
        || change.getType() == CustomerChange.Type.SETUP_CREATED
        || change.getType() == CustomerChange.Type.REDACTION_CREATED) {
      return target == 0;
    }
    Operation latest = findObject(request.getMerchant(), target);
    if (latest == null) {
      return false;
    }
    if (CustomerChanges.isRedactionJob(request)) {
      return CustomerChanges.isOpenRedactionJob(latest)
          && latest.getReference() == change.getPreviousReference();
    }
    if (CustomerChanges.isSetup(request)) {
      return CustomerChanges.isOpenSetup(latest)
          && latest.getReference() == change.getPreviousReference();
    }
    return CustomerChanges.isActiveCustomer(latest) && permitsCustomerChange(request, latest);
  }

  private boolean permitsCustomerChange(Operation request, Operation customer) {
    CustomerChange change = request.getCustomerChange();
    long target = request.getPaymentReference();
    Operation card = findCard(request.getMerchant(), target, change.getCardReference());
    boolean isAttached = card != null && CustomerChanges.isAttachedCard(card);
    CustomerCards cards = getCards(target);
    int saveIndex = findSaveIndex(cards, change.getSave());
    return switch (change.getType()) {
      case CUSTOMER_UPDATED, CUSTOMER_DELETED ->
          customer.getReference() == change.getPreviousReference()
              && (isAttached
                  || change.getCardReference() == 0
                  || change.getCardReference() == customer.getCustomerChange().getCardReference());
      case CARD_ATTACHED ->
          card == null
              && (saveIndex >= 0
                  || cards.getCardReferencesCount() < CustomerChanges.MAX_CARD_COUNT);
      case CARD_UPDATED, CARD_DETACHED ->
          card != null && isAttached && card.getReference() == change.getPreviousReference();
      case SAVE_REQUESTED ->
          (card == null || isAttached)
              && (saveIndex >= 0
                  || cards.getPendingSavesCount() < CustomerChanges.MAX_PENDING_SAVE_COUNT);
      case SAVE_DISMISSED ->
          saveIndex >= 0
              && (change.getSave().getReference() == 0
                  || change.getSave().getReference()
                      == cards.getPendingSaves(saveIndex).getReference());
      default -> false;
    };
  }

  /** Applies the final {@code operation}, which {@link #permitsChange} has just permitted. */
  public void applyChange(Operation operation) {
    CustomerChange change = operation.getCustomerChange();
    switch (change.getType()) {
      case CARD_BOUND ->
          storage.putEntry(
              TableKeys.CARD_OWNER.createKey(operation.getPaymentReference()),
              ByteBuffer.allocate(Long.BYTES).putLong(change.getCustomerReference()).array());
      case CARD_ATTACHED, CARD_UPDATED, CARD_DETACHED -> applyCardChange(operation);
      case SAVE_REQUESTED, SAVE_DISMISSED -> updateCards(operation);
      case CUSTOMER_DELETED -> applyDeletion(operation);
      default -> replaceObject(operation);
    }
  }

  private void applyCardChange(Operation operation) {
    long customerReference = operation.getPaymentReference();
    long cardReference = operation.getCustomerChange().getCardReference();
    storage.putEntry(
        TableKeys.SAVED_CARD.createKey(customerReference, cardReference), operation.toByteArray());
    updateCards(operation);
    if (CustomerChanges.hasType(operation, CustomerChange.Type.CARD_DETACHED)
        && findObject(operation.getMerchant(), customerReference) instanceof Operation customer
        && customer.getCustomerChange().getCardReference() == cardReference) {
      Operation.Builder withoutDefault = customer.toBuilder();
      withoutDefault.getCustomerChangeBuilder().clearCardReference();
      replaceObject(withoutDefault.build());
    }
  }

  private void updateCards(Operation operation) {
    CustomerChange change = operation.getCustomerChange();
    CustomerCards previous = getCards(operation.getPaymentReference());
    CustomerCards.Builder cards = previous.toBuilder();
    int saveIndex = findSaveIndex(previous, change.getSave());
    if (saveIndex >= 0) {
      cards.removePendingSaves(saveIndex);
    }
    switch (change.getType()) {
      case CARD_ATTACHED -> cards.addCardReferences(change.getCardReference());
      case CARD_DETACHED ->
          cards
              .clearCardReferences()
              .addAllCardReferences(
                  previous.getCardReferencesList().stream()
                      .filter(reference -> reference != change.getCardReference())
                      .toList());
      case SAVE_REQUESTED ->
          cards.addPendingSaves(
              change.getSave().toBuilder()
                  .setReference(operation.getReference())
                  .setRequestedAtMs(operation.getCreatedAtMs()));
      default -> {}
    }
    storage.putEntry(
        TableKeys.CUSTOMER_CARDS.createKey(operation.getPaymentReference()),
        cards.build().toByteArray());
  }

  /** Leaves only a marker. The cards stay bound to the customer, so they never pay again. */
  private void applyDeletion(Operation deletion) {
    long reference = deletion.getPaymentReference();
    List<byte[]> cardKeys = new ArrayList<>();
    storage.scanEntries(
        TableKeys.SAVED_CARD.createKey(reference, 0),
        TableKeys.SAVED_CARD.createKey(reference + 1, 0),
        false,
        (key, _) -> cardKeys.add(key));
    cardKeys.forEach(storage::deleteEntry);
    storage.deleteEntry(TableKeys.CUSTOMER_CARDS.createKey(reference));
    replaceObject(deletion.toBuilder().clearEncryptedCard().build());
  }

  private void replaceObject(Operation change) {
    long reference = CustomerChanges.getObjectReference(change);
    indexes.updateEntries(findObject(change.getMerchant(), reference), change);
    storage.putEntry(TableKeys.CUSTOMER_OBJECT.createKey(reference), change.toByteArray());
  }

  private @Nullable Operation findChange(int merchant, byte[] key) {
    byte[] value = storage.findEntry(key);
    Operation change = value == null ? null : Records.parseOperation(value);
    return change != null && change.getMerchant() == merchant ? change : null;
  }

  private static int findSaveIndex(CustomerCards cards, PendingSave save) {
    return IntStream.range(0, cards.getPendingSavesCount())
        .filter(index -> CustomerChanges.isSameRequest(cards.getPendingSaves(index), save))
        .findFirst()
        .orElse(-1);
  }
}
