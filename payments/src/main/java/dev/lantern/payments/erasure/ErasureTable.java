package dev.lantern.payments.erasure;

import com.google.protobuf.Message;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ErasureBucket;
import dev.lantern.payments.proto.ErasureMark;
import dev.lantern.payments.proto.ErasureMarks;
import dev.lantern.payments.proto.ErasureState;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RedactedCustomers;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentedStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * What one shard has erased: two horizons, and a mark for each record that departs from them. Every
 * read passes through it, so an erasure takes effect when it is applied, whatever a file still has.
 */
public final class ErasureTable {
  private static final int BUCKET_BITS = 14;

  /** Bounds the late records that one command rewrites. */
  private static final int MAX_LATE_RECORD_COUNT = 1_000;

  private final SegmentedStorage storage;
  private ErasureState state;

  public ErasureTable(SegmentedStorage storage) {
    this.storage = storage;
    this.state =
        readValue(
            TableKeys.ERASURE_STATE.createKey(0),
            ErasureState.newBuilder().setCardHorizon(1).setTokenHorizon(1).build());
  }

  public ErasureState getState() {
    return state;
  }

  /** Returns the stored {@code operation} without what has been erased. */
  public Operation filterOperation(Operation operation) {
    long sequence = References.getSequence(operation.getReference());
    return sequence >= state.getErasedEnd()
        ? operation
        : RecordErasure.eraseOperation(operation, getMark(sequence), state);
  }

  /** The same for an encoded operation. */
  public byte[] filterRecord(long sequence, byte[] record) {
    return sequence >= state.getErasedEnd()
        ? record
        : eraseRecord(record, getMark(sequence), state);
  }

  /** Returns a filter of the records in a range, as of now, which any thread may call. */
  public UnaryOperator<byte[]> captureFilter(long firstSequence, long endSequence) {
    ErasureMarks marks = readMarks(firstSequence, endSequence);
    ErasureState horizons = state;
    return record -> {
      Operation operation = Records.parseOperation(record);
      ErasureMark mark =
          marks.getMarksBySequenceOrDefault(
              References.getSequence(operation.getReference()), ErasureMark.getDefaultInstance());
      return encodeIfChanged(record, operation, mark, horizons);
    };
  }

  public ErasureMarks readMarks(long firstSequence, long endSequence) {
    ErasureMarks.Builder marks = ErasureMarks.newBuilder();
    storage.scanEntries(
        TableKeys.ERASURE_MARK.createKey(firstSequence),
        TableKeys.ERASURE_MARK.createKey(endSequence),
        false,
        (key, value) -> {
          marks.putMarksBySequence(
              TableKeys.getNumber(key),
              Records.parseValue(ErasureMark.getDefaultInstance(), value));
          return true;
        });
    return marks.build();
  }

  /** Returns the marks of a range, with the owners of its cards. */
  public ErasureMarks readMarksAndOwners(long firstSequence, long endSequence) {
    ErasureMarks.Builder marks = readMarks(firstSequence, endSequence).toBuilder();
    storage.scanEntries(
        TableKeys.CARD_OWNER.createKey(References.createReference(0, firstSequence)),
        TableKeys.CARD_OWNER.createKey(References.createReference(0, endSequence)),
        false,
        (key, value) -> {
          marks.putOwnersBySequence(
              References.getSequence(TableKeys.getNumber(key)), ByteBuffer.wrap(value).getLong());
          return true;
        });
    return marks.build();
  }

  /** A redaction of format 4 has no time, and counts from the start of the repair. */
  public RedactedCustomers readRedactedCustomers(long firstReference, int maxCount) {
    RedactedCustomers.Builder page = RedactedCustomers.newBuilder();
    storage.scanEntries(
        TableKeys.REDACTED_CUSTOMER.createKey(firstReference),
        TableKeys.REDACTED_CUSTOMER.createKey(Long.MAX_VALUE),
        false,
        (key, value) -> {
          if (page.getTimesMsByReferenceCount() == maxCount) {
            page.setNextReference(TableKeys.getNumber(key));
            return false;
          }
          page.putTimesMsByReference(
              TableKeys.getNumber(key),
              value.length == 0 ? state.getRepairStartedAtMs() : ByteBuffer.wrap(value).getLong());
          return true;
        });
    return page.build();
  }

  /** Returns a number that grows with each erasure in the range of one segment, from 0. */
  public long getRevision(long firstSequence, long endSequence) {
    if (firstSequence >= state.getErasedEnd()) {
      return 0;
    }
    long markRevision = 0;
    boolean hasTokens = false;
    long lastNumber = (endSequence - 1) >> BUCKET_BITS;
    for (long number = firstSequence >> BUCKET_BITS; number <= lastNumber; number++) {
      ErasureBucket bucket = getBucket(number);
      markRevision = Math.max(markRevision, bucket.getMarkRevision());
      hasTokens |= bucket.getHasTokens();
    }
    return markRevision
        + countBelow(state.getCardHorizon(), firstSequence, endSequence)
        + (hasTokens ? countBelow(state.getTokenHorizon(), firstSequence, endSequence) : 0);
  }

  /** Erases the records that the seal of {@code segment} has moved to the general table. */
  public void handleSeal(SealedSegment segment) {
    if (segment.getPreviousEndSequence() < state.getErasedEnd()) {
      eraseLateRecords(segment.getPreviousEndSequence(), segment.getEndSequence());
    }
  }

  ErasureMark getMark(long sequence) {
    return sequence >= state.getMarkEnd()
        ? ErasureMark.getDefaultInstance()
        : readValue(TableKeys.ERASURE_MARK.createKey(sequence), ErasureMark.getDefaultInstance());
  }

  void eraseCard(long sequence, long timeMs) {
    ErasureMark mark = getMark(sequence);
    if (mark.getCardErasedAtMs() == 0) {
      storeErasure(sequence, mark.toBuilder().setCardErasedAtMs(timeMs), timeMs);
    }
  }

  /** Lets a new payment's card expire at the card horizon, whose advance rewrites its segment. */
  void scheduleCardErasure(long sequence, long timeMs) {
    storeMark(sequence, ErasureMark.newBuilder().setCardErasedAtMs(timeMs));
  }

  void redactRecord(long sequence, long timeMs) {
    ErasureMark mark = getMark(sequence);
    if (mark.getRedactedAtMs() == 0) {
      storeErasure(sequence, mark.toBuilder().setRedactedAtMs(timeMs), timeMs);
    }
  }

  /** Keeps the card of a payment that the card horizon is about to pass. */
  void holdCard(long sequence) {
    storeMark(sequence, getMark(sequence).toBuilder().setIsHeld(true));
  }

  void releaseCard(long sequence, long timeMs) {
    storeErasure(
        sequence, getMark(sequence).toBuilder().clearIsHeld().setReleasedAtMs(timeMs), timeMs);
  }

  void addToken(long sequence) {
    long number = sequence >> BUCKET_BITS;
    if (state.getTokenEnd() <= number << BUCKET_BITS) {
      storeBucket(number, getBucket(number).toBuilder().setHasTokens(true));
    }
    storeState(state.toBuilder().setTokenEnd(sequence + 1));
  }

  /** Exempts a stored card from expiry, unless that has already passed it. */
  void bindToken(long sequence) {
    if (sequence >= state.getTokenHorizon() && sequence < state.getTokenEnd()) {
      storeMark(sequence, getMark(sequence).toBuilder().setIsBound(true));
    }
  }

  /** Returns whether a command of format 5 has started the repair of the earlier records. */
  boolean hasStartedRepair() {
    return state.getRepairEnd() != 0;
  }

  void advanceRepair(long repairSequence, long nextSequence, long timeMs) {
    ErasureState.Builder next = state.toBuilder();
    if (!hasStartedRepair()) {
      next.setRepairEnd(nextSequence).setRepairStartedAtMs(timeMs);
    }
    storeState(next.setRepairSequence(Math.max(state.getRepairSequence(), repairSequence)));
  }

  /** Returns how far one command may move a horizon from {@code sequence} to {@code target}. */
  long limitHorizon(long sequence, long target) {
    long[] limit = {Math.max(sequence, target)};
    int[] count = {0};
    storage.scanLateRecords(
        sequence,
        target,
        (lateSequence, _) -> {
          if (++count[0] > MAX_LATE_RECORD_COUNT) {
            limit[0] = lateSequence;
          }
          return count[0] <= MAX_LATE_RECORD_COUNT;
        });
    return limit[0];
  }

  void advanceHorizons(long cardHorizon, long tokenHorizon) {
    ErasureState previous = state;
    storeState(
        state.toBuilder()
            .setCardHorizon(cardHorizon)
            .setTokenHorizon(tokenHorizon)
            .setErasedEnd(Math.max(state.getErasedEnd(), Math.max(cardHorizon, tokenHorizon))));
    eraseLateRecords(previous.getCardHorizon(), cardHorizon);
    eraseLateRecords(previous.getTokenHorizon(), tokenHorizon);
  }

  void recordFlush(long flushSequence, long timeMs) {
    storeState(state.toBuilder().setFlushSequence(flushSequence).setFlushTimeMs(timeMs));
  }

  private void storeErasure(long sequence, ErasureMark.Builder mark, long timeMs) {
    storeMark(sequence, mark);
    storeState(
        state.toBuilder()
            .setErasedEnd(Math.max(state.getErasedEnd(), sequence + 1))
            .setMarkRevision(Math.max(state.getMarkRevision() + 1, timeMs)));
    long number = sequence >> BUCKET_BITS;
    storeBucket(number, getBucket(number).toBuilder().setMarkRevision(state.getMarkRevision()));
    eraseLateRecords(sequence, sequence + 1);
  }

  private void storeMark(long sequence, ErasureMark.Builder mark) {
    storage.putEntry(TableKeys.ERASURE_MARK.createKey(sequence), mark.build().toByteArray());
    if (sequence >= state.getMarkEnd()) {
      storeState(state.toBuilder().setMarkEnd(sequence + 1));
    }
  }

  private void eraseLateRecords(long firstSequence, long endSequence) {
    Map<Long, byte[]> records = new TreeMap<>();
    storage.scanLateRecords(
        firstSequence, endSequence, (sequence, record) -> records.put(sequence, record) == null);
    records.forEach((sequence, record) -> {
      byte[] erased = filterRecord(sequence, record);
      if (!Arrays.equals(erased, record)) {
        storage.replaceLateRecord(sequence, erased);
      }
    });
  }

  private ErasureBucket getBucket(long number) {
    return readValue(
        TableKeys.ERASURE_BUCKET.createKey(number), ErasureBucket.getDefaultInstance());
  }

  private void storeBucket(long number, ErasureBucket.Builder bucket) {
    storage.putEntry(TableKeys.ERASURE_BUCKET.createKey(number), bucket.build().toByteArray());
  }

  private void storeState(ErasureState.Builder newState) {
    state = newState.build();
    storage.putEntry(TableKeys.ERASURE_STATE.createKey(0), state.toByteArray());
  }

  private <M extends Message> M readValue(byte[] key, M defaultValue) {
    byte[] value = storage.findEntry(key);
    return value == null ? defaultValue : Records.parseValue(defaultValue, value);
  }

  /** Sequence number 0 has no record, so a horizon of 1 has erased nothing. */
  private static long countBelow(long horizon, long firstSequence, long endSequence) {
    return Math.max(0, Math.min(horizon, endSequence) - Math.max(1, firstSequence));
  }

  private static byte[] eraseRecord(byte[] record, ErasureMark mark, ErasureState horizons) {
    return encodeIfChanged(record, Records.parseOperation(record), mark, horizons);
  }

  private static byte[] encodeIfChanged(
      byte[] record, Operation operation, ErasureMark mark, ErasureState horizons) {
    Operation erased = RecordErasure.eraseOperation(operation, mark, horizons);
    return erased.equals(operation) ? record : Records.replaceErasableFields(record, erased);
  }
}
