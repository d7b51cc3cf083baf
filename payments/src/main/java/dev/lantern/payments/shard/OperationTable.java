package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.erasure.ErasureTable;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ShardImage;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.storage.ShardStorage;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A shard's operations, by reference and by key: pending ones in memory, final ones stored. */
final class OperationTable {
  private static final long SKIP_AFTER_ADOPTION = 1L << 30;

  /** A slot of the key index: the one that holds the key's operation, or else the free one. */
  record KeySlot(long slot, @Nullable Operation operation) {}

  private final int shard;
  private final Scheduler scheduler;
  private final SegmentedStorage storage;
  private final ErasureTable erasures;
  private final SequenceMap<OpenOperation> openOperations = new SequenceMap<>();
  private final Map<String, int[]> openCountsByAcquirer = new HashMap<>();
  private final DeferredOperations deferredOperations = new DeferredOperations();
  private final NavigableSet<Long> reservedSequences;
  private long lastSequence;
  private long operationCount;
  private long readCount;
  private long excessReadBytes;

  OperationTable(
      int shard,
      Scheduler scheduler,
      SegmentedStorage storage,
      ErasureTable erasures,
      ShardImage image) {
    this.erasures = erasures;
    this.shard = shard;
    this.scheduler = scheduler;
    this.storage = storage;
    this.reservedSequences = new TreeSet<>(image.getReservedSequencesList());
    this.lastSequence = image.getLastSequence();
    this.operationCount = image.getOperationCount();
    image.getOpenOperationsList().forEach(this::addIntent);
  }

  long getNextSequence() {
    return lastSequence + 1;
  }

  /** Returns the number of pending and final operations, without tombstones. */
  long getOperationCount() {
    return operationCount;
  }

  /** Returns the size of the operations that this instance has found, with a minimum for each. */
  long getReadBytes() {
    return readCount * MerchantReadQueue.MIN_READ_BYTES + excessReadBytes;
  }

  /** Returns the part of {@link #getReadBytes} that exceeded the minimum. */
  long getExcessReadBytes() {
    return excessReadBytes;
  }

  Collection<OpenOperation> getOpenOperations() {
    return openOperations.values();
  }

  int countOpenOperations(String acquirer) {
    return getOpenCounter(acquirer)[0];
  }

  DeferredOperations getDeferredOperations() {
    return deferredOperations;
  }

  @Nullable OpenOperation findOpenOperation(long reference) {
    return References.getShard(reference) == shard
        ? openOperations.get(References.getSequence(reference))
        : null;
  }

  /** Restarts the age of the open operation with {@code reference}, and returns it, if any. */
  @Nullable OpenOperation renewIntent(long reference) {
    OpenOperation open = findOpenOperation(reference);
    if (open != null) {
      open.recordRenewal(scheduler.getMonotonicNanos());
    }
    return open;
  }

  @Nullable Operation findOperation(long reference) {
    Operation operation = readOperation(reference);
    countRead(
        operation == null
            ? 0
            : operation.getDetails().size() + operation.getEncryptedCard().size());
    return operation == null ? null : erasures.filterOperation(operation);
  }

  /** Adds a read of {@code byteCount} bytes to {@link #getReadBytes}. */
  void countRead(int byteCount) {
    readCount++;
    excessReadBytes += Math.max(0, byteCount - MerchantReadQueue.MIN_READ_BYTES);
  }

  private @Nullable Operation readOperation(long reference) {
    OpenOperation open = findOpenOperation(reference);
    if (open != null) {
      return open.getIntent();
    }
    Operation deferred = deferredOperations.findOperation(reference);
    if (deferred != null) {
      return deferred;
    }
    long sequence = References.getSequence(reference);
    if (References.getShard(reference) != shard) {
      return null;
    }
    byte[] record = sequence > 0 && sequence <= lastSequence ? storage.findRecord(sequence) : null;
    if (record == null) {
      record = storage.findEntry(TableKeys.TOMBSTONE.createKey(sequence));
    }
    return record == null ? null : Records.parseOperation(record);
  }

  /** Returns an operation that another part of the shard's state refers to. */
  Operation getOperation(long reference) {
    Operation operation = findOperation(reference);
    if (operation == null) {
      throw new MissingRecordException(reference);
    }
    return operation;
  }

  /**
   * Returns whether {@code operation} is a follow-up or a dispute whose payment has expired.
   * Release 0.4.0 left such records. Only a leader may use this, since commands still find them.
   */
  boolean hasExpiredPayment(Operation operation) {
    long paymentReference = operation.getPaymentReference();
    return (Operations.isFollowUp(operation.getKind()) || operation.hasDispute())
        && References.getSequence(paymentReference) < storage.getExpiredEnd()
        && findOperation(paymentReference) == null;
  }

  /** Returns whether a leader treats {@code operation} as expired. A dispute never expires. */
  boolean isExpiredFollowUp(Operation operation) {
    return !operation.hasDispute() && hasExpiredPayment(operation);
  }

  /** Returns the operation that an index names, or null if that has expired. */
  @Nullable Operation findUnexpiredOperation(long sequence) {
    long reference = References.createReference(shard, sequence);
    return sequence < storage.getExpiredEnd() ? findOperation(reference) : getOperation(reference);
  }

  /** Probes linearly from {@code keyHash}, comparing the whole key, so collisions are harmless. */
  KeySlot probeKey(long keyHash, int merchant, ByteString idempotencyKey) {
    for (long slot = keyHash; ; slot++) {
      long sequence = storage.findIndexEntry(slot);
      if (sequence == ShardStorage.NO_SEQUENCE) {
        return new KeySlot(slot, null);
      }
      Operation operation = findUnexpiredOperation(sequence);
      if (operation != null
          && operation.getMerchant() == merchant
          && operation.getIdempotencyKey().equals(idempotencyKey)) {
        return new KeySlot(slot, operation);
      }
    }
  }

  /** The same for a leader, to which the key of an expired follow-up is unused. */
  KeySlot probeUnexpiredKey(long keyHash, int merchant, ByteString idempotencyKey) {
    KeySlot keySlot = probeKey(keyHash, merchant, idempotencyKey);
    while (keySlot.operation() instanceof Operation holder && isExpiredFollowUp(holder)) {
      keySlot = probeKey(keySlot.slot() + 1, merchant, idempotencyKey);
    }
    return keySlot;
  }

  long assignReference() {
    do {
      lastSequence++;
    } while (!reservedSequences.isEmpty() && reservedSequences.remove(lastSequence));
    operationCount++;
    return References.createReference(shard, lastSequence);
  }

  /** Counts an operation under {@code reference}, which has no record, or under a new one for 0. */
  long adoptReference(long reference) {
    if (reference == 0) {
      return assignReference();
    }
    long lead = References.getSequence(reference) - lastSequence;
    if (lead > 0) {
      // The lost history skipped further than this one, and has also used the references that
      // follow.
      skipSequences(lead + SKIP_AFTER_ADOPTION);
    }
    operationCount++;
    return reference;
  }

  void skipSequences(long count) {
    lastSequence += count;
    reservedSequences.headSet(lastSequence, true).clear();
  }

  void indexKey(long slot, long reference) {
    storage.putIndexEntry(slot, References.getSequence(reference));
  }

  /** Adds a pending operation. A deferred one replaces its earlier state. */
  void addIntent(Operation intent) {
    if (intent.hasDeferral()) {
      closeOperation(intent);
      deferredOperations.putOperation(intent);
      return;
    }
    getOpenCounter(intent.getAcquirer())[0]++;
    openOperations.add(
        References.getSequence(intent.getReference()),
        new OpenOperation(intent, scheduler.getMonotonicNanos()));
  }

  void storeFinalOperation(Operation operation) {
    closeOperation(operation);
    deferredOperations.removeOperation(operation.getReference());
    storage.putRecord(
        References.getSequence(operation.getReference()),
        erasures.filterOperation(operation).toByteArray());
  }

  private void closeOperation(Operation operation) {
    OpenOperation open = openOperations.remove(References.getSequence(operation.getReference()));
    if (open != null) {
      open.markDecided();
      getOpenCounter(operation.getAcquirer())[0]--;
    }
  }

  private int[] getOpenCounter(String acquirer) {
    return openCountsByAcquirer.computeIfAbsent(acquirer, _ -> new int[1]);
  }

  Operation createTombstone(long reference, String acquirer, long timeMs) {
    if (References.getShard(reference) != shard || findOperation(reference) != null) {
      throw new IllegalArgumentException(
          "reference=" + reference + " is not an unknown reference of shard=" + shard);
    }
    Operation tombstone =
        Operation.newBuilder()
            .setKind(OperationKind.TOMBSTONE)
            .setReference(reference)
            .setAcquirer(acquirer)
            .setCreatedAtMs(timeMs)
            .setOutcome(Outcome.VOIDED)
            .build();
    long sequence = References.getSequence(reference);
    storage.putEntry(TableKeys.TOMBSTONE.createKey(sequence), tombstone.toByteArray());
    if (sequence > lastSequence) {
      reservedSequences.add(sequence);
    }
    return tombstone;
  }

  /** Fills {@code image} except for the pending operations. */
  void captureCounters(ShardImage.Builder image) {
    image
        .setLastSequence(lastSequence)
        .setOperationCount(operationCount)
        .addAllReservedSequences(reservedSequences);
  }
}
