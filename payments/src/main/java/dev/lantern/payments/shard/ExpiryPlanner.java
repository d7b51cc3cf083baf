package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.erasure.RecordErasure;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ExpiryCommand;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.proto.SealedSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Decides which records of one segment outlive it. A payment's <em>family</em> is its
 * PaymentIntent's revisions, captures, cancellation, refunds and attempts. It expires as a whole,
 * with the segment of its newest record, so no record ever names one that is gone. A family does
 * not name a failed capture or an unsent attempt, so those expire separately, and no later.
 */
final class ExpiryPlanner {
  private static final int RECORDS_PER_STEP = 128;
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final AppliedState state;
  private final long endSequence;
  private final long cutoffMs;
  private final Set<Long> unresolvedReferences;
  private final List<ByteString> retainedRecords = new ArrayList<>();
  private final Set<Long> deletedSequences = new TreeSet<>();
  private final LongHashSet expiringReferences = new LongHashSet();
  private long nextSequence;
  private long expiredTimeMs;
  private int retainedBytes;
  private boolean isBlocked;

  /** Only a segment whose records were all decided before {@code cutoffMs} can expire. */
  ExpiryPlanner(AppliedState state, SealedSegment segment, long cutoffMs) {
    this.state = state;
    this.nextSequence = segment.getPreviousEndSequence();
    this.endSequence = segment.getEndSequence();
    this.cutoffMs = cutoffMs;
    this.unresolvedReferences =
        Stream.of(
                state.streamUnresolvedReferences().boxed(),
                state.getLedger().getCuts().listWithheldReferences().stream(),
                state.getSettlement().listOpenExceptionReferences().stream())
            .flatMap(Function.identity())
            .collect(Collectors.toSet());
  }

  /** Returns whether the segment has a record that is too recent, or that has not settled. */
  boolean isBlocked() {
    return isBlocked;
  }

  boolean isComplete() {
    return nextSequence == endSequence;
  }

  /** Returns whether the records that are planned so far expire {@code reference}. */
  boolean isExpiring(long reference) {
    return expiringReferences.contains(reference);
  }

  boolean hasFullCommand() {
    return retainedBytes >= MAX_RETAINED_BYTES;
  }

  /** Plans a few more records. It can be repeated after a missing segment. */
  void planRecords() {
    Map<Long, byte[]> records = new TreeMap<>();
    state
        .getStorage()
        .scanRecords(
            nextSequence,
            (sequence, record) ->
                sequence < endSequence
                    && records.put(sequence, record) == null
                    && records.size() < RECORDS_PER_STEP
                    && sequence + 1 < endSequence);
    for (Map.Entry<Long, byte[]> record : records.entrySet()) {
      if (isBlocked || hasFullCommand()) {
        return;
      }
      planRecord(record.getKey(), record.getValue());
      nextSequence = record.getKey() + 1;
    }
    if (records.size() < RECORDS_PER_STEP) {
      nextSequence = endSequence;
    }
  }

  /** Returns the records to retain since the last call and, once complete, the deletions. */
  ExpiryCommand.Builder takeCommand() {
    ExpiryCommand.Builder command =
        ExpiryCommand.newBuilder()
            .setEndSequence(endSequence)
            .addAllRetainedRecords(retainedRecords);
    retainedRecords.clear();
    retainedBytes = 0;
    return isComplete()
        ? command
            .setIsLast(true)
            .addAllDeletedSequences(deletedSequences)
            .setExpiredTimeMs(expiredTimeMs)
        : command;
  }

  private void planRecord(long sequence, byte[] record) {
    byte[] filtered = state.getErasure().getTable().filterRecord(sequence, record);
    Operation operation = Records.parseOperation(filtered);
    if (Operations.getDecidedAtMs(operation) >= cutoffMs
        || (Operations.isPosted(operation) && !state.getLedger().hasSettled(operation))) {
      isBlocked = true;
      return;
    }
    Set<Long> expiredReferences = findExpiredReferences(operation);
    if (expiredReferences.isEmpty()) {
      retainedRecords.add(ByteString.copyFrom(filtered));
      retainedBytes += filtered.length;
      return;
    }
    expiredTimeMs = Math.max(expiredTimeMs, Operations.getDecidedAtMs(operation) + 1);
    for (long reference : expiredReferences) {
      expiringReferences.add(reference);
      long memberSequence = References.getSequence(reference);
      if (state.getStorage().hasLateRecord(memberSequence)
          || state.getStorage().findEntry(TableKeys.PAYMENT_STATE.createKey(memberSequence))
              != null) {
        deletedSequences.add(memberSequence);
      }
    }
  }

  /** Returns what expires with {@code operation}, which is nothing if that is retained. */
  private Set<Long> findExpiredReferences(Operation operation) {
    OperationKind kind = operation.getKind();
    if (Revisions.hasContent(kind) || Operations.isFollowUp(kind)) {
      Set<Long> family = findExpiredFamily(operation);
      return family.isEmpty() ? findExpiredUnnamedRecords(operation) : family;
    }
    boolean isExpired =
        kind == OperationKind.KEY_CLAIM
            || (kind == OperationKind.PAYMENT_METHOD && isUnusedToken(operation))
            || (kind == OperationKind.CUSTOMER_CHANGE && CustomerChanges.hasTarget(operation));
    return isExpired ? Set.of(operation.getReference()) : Set.of();
  }

  /** A customer's card is found through its record, even once its number is erased. */
  private boolean isUnusedToken(Operation card) {
    return card.getEncryptedCard().isEmpty()
        && state.getLifecycle().getCustomers().getCardOwner(card.getReference()) == 0;
  }

  /**
   * Returns {@code member} if it is an attempt that its final operation does not name, or the
   * failed capture that it belongs to, with its attempts. No later expiry of the family finds them.
   */
  private Set<Long> findExpiredUnnamedRecords(Operation member) {
    Operation request =
        Attempts.hasParent(member) ? state.findOperation(member.getParentReference()) : member;
    Set<Long> references = new TreeSet<>();
    if (request != null) {
      if (request.getOutcome() == Outcome.PENDING) {
        return Set.of();
      }
      references.add(request.getReference());
      RecordDependencies.addAttempts(request, references);
      references.remove(0L);
    }
    if (request == null || !references.contains(member.getReference())) {
      references = Set.of(member.getReference());
    } else if (request.getKind() != OperationKind.CAPTURE || !Operations.isUnsuccessful(request)) {
      return Set.of();
    }
    return references.stream().anyMatch(this::isNewerOrUnresolved) ? Set.of() : references;
  }

  private boolean isNewerOrUnresolved(long reference) {
    return References.getSequence(reference) >= endSequence
        || unresolvedReferences.contains(reference);
  }

  private Set<Long> findExpiredFamily(Operation member) {
    Set<Long> family = new TreeSet<>();
    List<Long> unread = new ArrayList<>(List.of(member.getReference()));
    while (!unread.isEmpty()) {
      long reference = unread.removeLast();
      if (reference == 0 || !family.add(reference)) {
        continue;
      }
      if (isNewerOrUnresolved(reference)) {
        return Set.of();
      }
      if (state.findOperation(reference) instanceof Operation operation) {
        if (isInUse(operation)) {
          return Set.of();
        }
        new RecordDependencies(state).addRelatives(operation, unread);
        unread.add(operation.getRevision().getRootReference());
        if (Revisions.isRoot(operation)) {
          state
              .getLifecycle()
              .getRevisions()
              .listRevisions(operation)
              .forEach(revision -> unread.add(revision.getReference()));
        }
      }
    }
    return family;
  }

  /** Returns whether {@code operation} is a payment that holds funds, a saved card or a dispute. */
  private boolean isInUse(Operation operation) {
    if (!Operations.isPayment(operation.getKind())) {
      return false;
    }
    byte[] uncapturedKey =
        TableKeys.UNCAPTURED.createKey(References.getSequence(operation.getReference()));
    return (operation.getSavesCard()
            && operation.getOutcome() == Outcome.APPROVED
            && !RecordErasure.savesStoredCard(operation))
        || state.getStorage().findEntry(uncapturedKey) != null
        || state.getLifecycle().getState(operation).getDisputesCount() > 0;
  }
}
