package dev.lantern.payments.erasure;

import dev.lantern.payments.customer.CustomerTable;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ErasureCommand;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RepairStep;
import dev.lantern.replication.segment.SegmentedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Applies erasures on every replica of one shard. */
public final class ShardErasure {
  /** A segment ends at a multiple of this. */
  private static final int BLOCK_SEQUENCE_COUNT = 32;

  private final SegmentedStorage storage;
  private final ErasureTable table;
  private final OwnerIndex owners;
  private final Supplier<LongStream> unresolvedReferences;

  /** {@code unresolvedReferences} supplies the pending operations and the queued voids. */
  public ShardErasure(
      SegmentedStorage storage, ErasureTable table, Supplier<LongStream> unresolvedReferences) {
    this.storage = storage;
    this.table = table;
    this.owners = new OwnerIndex(storage, table);
    this.unresolvedReferences = unresolvedReferences;
  }

  public ErasureTable getTable() {
    return table;
  }

  public OwnerIndex getOwners() {
    return owners;
  }

  /**
   * Observes each new operation, before its effects are applied. Returns true if its customer was
   * redacted after its gateway had read that: {@link #redactIntent} must then follow the effects.
   */
  public boolean recordIntent(Operation intent) {
    long sequence = References.getSequence(intent.getReference());
    if (intent.getIsToken()) {
      table.addToken(sequence);
    }
    // Only a command of format 5 starts the repair, which covers the records before it.
    if (table.hasStartedRepair()) {
      if (RecordErasure.savesStoredCard(intent)) {
        table.scheduleCardErasure(sequence, intent.getCreatedAtMs());
      } else if (RecordErasure.isCaptureWithMetadata(intent)) {
        owners.addCapture(References.getSequence(intent.getPaymentReference()), sequence);
      }
    }
    return owners.addIntent(intent);
  }

  public void redactIntent(Operation intent) {
    owners.redactObject(intent);
  }

  /** Returns how many sequence numbers the shard must skip, so that a short segment can end. */
  public long applyCommand(ErasureCommand command, long timeMs, long nextSequence) {
    command.getCardSequencesList().forEach(sequence -> table.eraseCard(sequence, timeMs));
    command.getRedactedSequencesList().forEach(sequence -> table.redactRecord(sequence, timeMs));
    owners.eraseChanges(command.getRedactedOwnersList(), nextSequence, timeMs);
    if (command.getRedactedCustomer() != 0) {
      owners.addRedactedCustomer(command.getRedactedCustomer(), timeMs);
    }
    command.getFinishedRevisionSequencesList().forEach(owners::removeRevisionTask);
    if (command.hasRepair()) {
      applyRepair(command.getRepair(), timeMs, nextSequence);
    }
    if (command.getRedactedCard() != 0) {
      new CustomerTable(storage).addRedactedCard(command.getRedactedCard());
    }
    if (command.getCardHorizon() == 0) {
      return 0;
    }
    owners.continueTasks();
    for (long sequence : findUnneededHolds()) {
      storage.deleteEntry(TableKeys.CARD_HOLD.createKey(sequence));
      table.releaseCard(sequence, timeMs);
    }
    advanceHorizons(command);
    if (!command.getIsFlush()) {
      return 0;
    }
    table.recordFlush(getFlushTarget(), timeMs);
    return Math.max(0, getFlushTarget() - nextSequence);
  }

  /** Returns whether a command would continue a task or release a hold. */
  public boolean hasUnfinishedWork() {
    return owners.hasTasks() || !findUnneededHolds().isEmpty();
  }

  /** Returns whether the hot table can have an erased record that no flush has covered. */
  public boolean needsFlush() {
    long target = getFlushTarget();
    return target > table.getState().getFlushSequence() && target > storage.getSealedEnd();
  }

  private void applyRepair(RepairStep step, long timeMs, long nextSequence) {

    step.getLateRevisionSequencesList().forEach(owners::addRevisionTask);
    for (RepairStep.Capture capture : step.getCapturesList()) {
      owners.addCapture(capture.getPaymentSequence(), capture.getSequence());
      if (capture.getIsFailed()
          && table.getMark(capture.getPaymentSequence()).getRedactedAtMs() != 0) {
        table.redactRecord(capture.getSequence(), timeMs);
      }
    }
    table.advanceRepair(step.getNextSequence(), nextSequence, timeMs);
  }

  private long getFlushTarget() {
    return Math.ceilDiv(table.getState().getErasedEnd(), BLOCK_SEQUENCE_COUNT)
        * BLOCK_SEQUENCE_COUNT;
  }

  private void advanceHorizons(ErasureCommand command) {
    long firstSequence = table.getState().getCardHorizon();
    long endSequence = table.limitHorizon(firstSequence, command.getCardHorizon());
    Set<Long> heldSequences =
        new TreeSet<>(findUnresolvedSequences().subSet(firstSequence, endSequence));
    heldSequences.addAll(listSequences(TableKeys.UNCAPTURED, firstSequence, endSequence));
    for (long sequence : heldSequences) {
      storage.putEntry(TableKeys.CARD_HOLD.createKey(sequence), new byte[0]);
      table.holdCard(sequence);
    }
    table.advanceHorizons(
        endSequence,
        table.limitHorizon(table.getState().getTokenHorizon(), command.getTokenHorizon()));
  }

  private List<Long> findUnneededHolds() {
    List<Long> holds = listSequences(TableKeys.CARD_HOLD, 0, Long.MAX_VALUE);
    Set<Long> unresolved = holds.isEmpty() ? Set.of() : findUnresolvedSequences();
    return holds.stream()
        .filter(sequence -> !unresolved.contains(sequence))
        .filter(sequence -> storage.findEntry(TableKeys.UNCAPTURED.createKey(sequence)) == null)
        .toList();
  }

  private NavigableSet<Long> findUnresolvedSequences() {
    NavigableSet<Long> sequences = new TreeSet<>();
    unresolvedReferences.get().map(References::getSequence).forEach(sequences::add);
    return sequences;
  }

  private List<Long> listSequences(TableKeys keys, long firstSequence, long endSequence) {
    List<Long> sequences = new ArrayList<>();
    storage.scanEntries(
        keys.createKey(firstSequence),
        keys.createKey(endSequence),
        false,
        (key, _) -> sequences.add(TableKeys.getNumber(key)));
    return sequences;
  }
}
