package dev.lantern.payments.erasure;

import dev.lantern.payments.customer.CustomerTable;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the records of a customer, a saved card or a SetupIntent, which is their <em>owner</em>,
 * and erases its changes without reading a record.
 */
public final class OwnerIndex {
  /** Bounds the work of one command. A task holds the remainder. */
  private static final int MAX_CHANGE_COUNT = 256;

  private final ShardStorage storage;
  private final ErasureTable table;
  private int remainingCount;

  OwnerIndex(ShardStorage storage, ErasureTable table) {
    this.storage = storage;
    this.table = table;
  }

  /** Returns the stored cards of this shard that belong to the customer. */
  public List<Long> listCards(long customerReference, long firstSequence, int maxCount) {
    return listSequences(TableKeys.CUSTOMER_CARD, customerReference, firstSequence, maxCount);
  }

  /** Returns this shard's payments, stored cards and SetupIntents that name the customer. */
  public List<Long> listObjects(long customerReference, long firstSequence, int maxCount) {
    return listSequences(TableKeys.CUSTOMER_USE, customerReference, firstSequence, maxCount);
  }

  /** Returns whether new records that name the customer are redacted when they are applied. */
  public boolean isRedactedCustomer(long customerReference) {
    return storage.findEntry(TableKeys.REDACTED_CUSTOMER.createKey(customerReference)) != null;
  }

  /** Returns the captures with metadata of a payment, whose state forgets those that fail. */
  public List<Long> listCaptures(long paymentSequence) {
    return listSequences(TableKeys.PAYMENT_CAPTURE, paymentSequence, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the first revision that named a redacted customer, and whose predecessors the leader
   * has yet to read and redact, or 0.
   */
  public long findRevisionTask() {
    long[] sequence = {0};
    storage.scanEntries(
        TableKeys.REVISION_TASK.createKey(0),
        TableKeys.REVISION_TASK.createKey(Long.MAX_VALUE),
        false,
        (key, _) -> {
          sequence[0] = TableKeys.getNumber(key);
          return false;
        });
    return sequence[0];
  }

  void addRevisionTask(long sequence) {
    storage.putEntry(TableKeys.REVISION_TASK.createKey(sequence), new byte[0]);
  }

  void removeRevisionTask(long sequence) {
    storage.deleteEntry(TableKeys.REVISION_TASK.createKey(sequence));
  }

  void addCapture(long paymentSequence, long captureSequence) {
    addEntry(TableKeys.PAYMENT_CAPTURE, paymentSequence, captureSequence);
  }

  void addRedactedCustomer(long customerReference, long timeMs) {
    storage.putEntry(
        TableKeys.REDACTED_CUSTOMER.createKey(customerReference),
        table.hasStartedRepair()
            ? ByteBuffer.allocate(Long.BYTES).putLong(timeMs).array()
            : new byte[0]);
  }

  /**
   * Indexes a new operation, before its effects are applied. Returns whether it names a redacted
   * customer.
   */
  boolean addIntent(Operation intent) {
    long sequence = References.getSequence(intent.getReference());
    long customerReference = 0;
    if (intent.getKind() == OperationKind.CUSTOMER_CHANGE) {
      customerReference = intent.getCustomerChange().getCustomerReference();
      addChange(intent, sequence);
    } else if (Revisions.hasContent(intent.getKind())) {
      customerReference = RecordErasure.findCustomerReference(intent.getDetails());
      addEntry(TableKeys.CUSTOMER_USE, customerReference, sequence);
      if (intent.getSavesCard()) {
        addEntry(TableKeys.CUSTOMER_CARD, customerReference, sequence);
      }
    }
    return customerReference != 0 && isRedactedCustomer(customerReference);
  }

  /** Redacts the payment, stored card or SetupIntent that {@code intent} gives to a customer. */
  void redactObject(Operation intent) {
    long sequence = References.getSequence(intent.getReference());
    long timeMs = intent.getCreatedAtMs();
    if (intent.getKind() != OperationKind.CUSTOMER_CHANGE) {
      table.redactRecord(sequence, timeMs);
      if (intent.hasRevision() && table.hasStartedRepair()) {
        addRevisionTask(sequence);
      }
    } else if (CustomerChanges.hasType(intent, CustomerChange.Type.CARD_BOUND)) {
      table.redactRecord(
          References.getSequence(CustomerChanges.getObjectReference(intent)), timeMs);
    } else {
      eraseChanges(List.of(CustomerChanges.getObjectReference(intent)), sequence + 1, timeMs);
    }
  }

  /** Erases the changes of {@code owners} below {@code endSequence}, or leaves tasks to do so. */
  void eraseChanges(List<Long> owners, long endSequence, long timeMs) {
    remainingCount = MAX_CHANGE_COUNT;
    for (long owner : owners) {
      if (!tryEraseChanges(owner, endSequence, timeMs)) {
        storage.putEntry(
            TableKeys.ERASURE_TASK.createKey(owner),
            ByteBuffer.allocate(2 * Long.BYTES).putLong(endSequence).putLong(timeMs).array());
      }
    }
  }

  boolean hasTasks() {
    return !readTasks().isEmpty();
  }

  /** Each mark gets the time of its task's request, from which the deadline counts. */
  void continueTasks() {
    remainingCount = MAX_CHANGE_COUNT;
    readTasks()
        .forEach((owner, task) -> {
          if (tryEraseChanges(owner, task.getLong(0), task.getLong(Long.BYTES))) {
            storage.deleteEntry(TableKeys.ERASURE_TASK.createKey(owner));
          }
        });
  }

  private void addChange(Operation intent, long sequence) {
    CustomerChange change = intent.getCustomerChange();
    long objectReference = CustomerChanges.getObjectReference(intent);
    switch (change.getType()) {
      case CARD_BOUND -> {
        long cardSequence = References.getSequence(objectReference);
        table.bindToken(cardSequence);
        addEntry(TableKeys.CUSTOMER_CARD, change.getCustomerReference(), cardSequence);
        addEntry(TableKeys.CUSTOMER_USE, change.getCustomerReference(), cardSequence);
      }
      case CARD_ATTACHED, CARD_UPDATED, CARD_DETACHED -> {
        byte[] copyKey = TableKeys.SAVED_CARD.createKey(objectReference, change.getCardReference());
        storage.putEntry(TableKeys.OWNED_CHANGE.createKey(objectReference, sequence), copyKey);
        storage.putEntry(
            TableKeys.OWNED_CHANGE.createKey(change.getCardReference(), sequence), copyKey);
      }
      case SAVE_REQUESTED, SAVE_DISMISSED -> {}
      default -> {
        storage.putEntry(
            TableKeys.OWNED_CHANGE.createKey(objectReference, sequence),
            TableKeys.CUSTOMER_OBJECT.createKey(objectReference));
        addEntry(
            TableKeys.CUSTOMER_USE,
            change.getCustomerReference(),
            References.getSequence(objectReference));
      }
    }
    // Every earlier change of a card holds its number.
    if (change.getType() == CustomerChange.Type.CARD_DETACHED) {
      eraseChanges(List.of(change.getCardReference()), sequence, intent.getCreatedAtMs());
    } else if (change.getType() == CustomerChange.Type.CUSTOMER_DELETED) {
      eraseChanges(
          new CustomerTable(storage).getCards(objectReference).getCardReferencesList(),
          sequence,
          intent.getCreatedAtMs());
    }
  }

  private boolean tryEraseChanges(long owner, long endSequence, long timeMs) {
    if (remainingCount == 0) {
      return false;
    }
    Map<Long, byte[]> copyKeysBySequence = new TreeMap<>();
    storage.scanEntries(
        TableKeys.OWNED_CHANGE.createKey(owner, 0),
        TableKeys.OWNED_CHANGE.createKey(owner, endSequence),
        false,
        (key, copyKey) -> {
          copyKeysBySequence.put(getSequence(key), copyKey);
          return --remainingCount > 0;
        });
    copyKeysBySequence.forEach((sequence, copyKey) -> {
      table.redactRecord(sequence, timeMs);
      storage.deleteEntry(TableKeys.OWNED_CHANGE.createKey(owner, sequence));
      if (storage.findEntry(copyKey) instanceof byte[] copy) {
        Operation latest = Records.parseOperation(copy);
        if (References.getSequence(latest.getReference()) == sequence) {
          storage.putEntry(copyKey, table.filterOperation(latest).toByteArray());
        }
      }
    });
    return remainingCount > 0;
  }

  private Map<Long, ByteBuffer> readTasks() {
    Map<Long, ByteBuffer> tasksByOwner = new TreeMap<>();
    storage.scanEntries(
        TableKeys.ERASURE_TASK.createKey(0),
        TableKeys.ERASURE_TASK.createKey(Long.MAX_VALUE),
        false,
        (key, value) -> {
          tasksByOwner.put(TableKeys.getNumber(key), ByteBuffer.wrap(value));
          return tasksByOwner.size() < MAX_CHANGE_COUNT;
        });
    return tasksByOwner;
  }

  private void addEntry(TableKeys index, long owner, long sequence) {
    if (owner != 0) {
      storage.putEntry(index.createKey(owner, sequence), new byte[0]);
    }
  }

  private List<Long> listSequences(TableKeys index, long owner, long firstSequence, int maxCount) {
    List<Long> sequences = new ArrayList<>();
    storage.scanEntries(
        index.createKey(owner, firstSequence),
        index.createKey(owner, Long.MAX_VALUE),
        false,
        (key, _) -> sequences.add(getSequence(key)) && sequences.size() < maxCount);
    return sequences;
  }

  private static long getSequence(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1 + Long.BYTES);
  }
}
