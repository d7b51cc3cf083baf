package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.erasure.ErasureTable;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.ExpiryCommand;
import dev.lantern.payments.proto.ExpiryState;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.replication.segment.SegmentedStorage;

/**
 * Applies the expiry of segments on every replica. The records that outlive a segment move to the
 * general table first. An operation that joins an old family meanwhile cancels that expiry.
 */
final class RecordExpiry {
  private static final byte[] STATE_KEY = TableKeys.ERASURE_STATE.createKey(1);

  private final SegmentedStorage storage;
  private final ErasureTable erasures;
  private ExpiryState state;

  RecordExpiry(SegmentedStorage storage, ErasureTable erasures) {
    this.storage = storage;
    this.erasures = erasures;
    this.state =
        storage.findEntry(STATE_KEY) instanceof byte[] value
            ? Records.parseValue(ExpiryState.getDefaultInstance(), value)
            : ExpiryState.getDefaultInstance();
  }

  /** Returns the end of the checkpoint from which an audit must start at the earliest. */
  long getAuditSequence() {
    return state.getAuditSequence();
  }

  /** Returns the time before which the listings can name expired records. */
  long getExpiredTimeMs() {
    return state.getExpiredTimeMs();
  }

  void recordIntent(Operation intent) {
    if (state.getPlannedEnd() != 0
        && intent.getKind() != OperationKind.KEY_CLAIM
        && intent.getKind() != OperationKind.CUSTOMER_CHANGE
        && (isPlanned(intent.getPaymentReference())
            || isPlanned(intent.getRevision().getRootReference()))) {
      storeState(state.toBuilder().clearPlannedEnd());
    }
  }

  /**
   * Returns whether the leader admitted the revision {@code request} just before its root expired.
   */
  boolean hasExpiredRoot(Operation request) {
    long sequence = References.getSequence(request.getRevision().getRootReference());
    return request.hasRevision()
        && sequence < storage.getExpiredEnd()
        && !storage.hasLateRecord(sequence);
  }

  /** Returns the end of unreleased segments that had expired by {@code timeMs}, or 0. */
  long findReleasableEnd(long timeMs) {
    return state.getReleasableEnd() > storage.getReleasedEnd()
            && state.getReleasableAtMs() <= timeMs
        ? state.getReleasableEnd()
        : 0;
  }

  void applyCommand(ExpiryCommand command, long timeMs) {
    storage.releaseSegments(command.getReleasedEnd());
    applyStep(command);
    if (state.getReleasableEnd() <= storage.getReleasedEnd()) {
      storeState(
          state.toBuilder().setReleasableEnd(storage.getExpiredEnd()).setReleasableAtMs(timeMs));
    }
  }

  private void applyStep(ExpiryCommand command) {
    if (command.getIsFirst()) {
      storeState(state.toBuilder().setPlannedEnd(command.getEndSequence()));
    }
    if (command.getEndSequence() != state.getPlannedEnd()) {
      return;
    }
    for (ByteString retained : command.getRetainedRecordsList()) {
      byte[] record = retained.toByteArray();
      long sequence = References.getSequence(Records.parseOperation(record).getReference());
      storage.replaceLateRecord(sequence, erasures.filterRecord(sequence, record));
    }
    if (command.getIsLast()) {
      for (long sequence : command.getDeletedSequencesList()) {
        storage.deleteLateRecord(sequence);
        storage.deleteEntry(TableKeys.PAYMENT_STATE.createKey(sequence));
      }
      storage.expireSegments(command.getEndSequence());
      storeState(
          state.toBuilder()
              .clearPlannedEnd()
              .setAuditSequence(Math.max(state.getAuditSequence(), command.getAuditSequence()))
              .setExpiredTimeMs(Math.max(state.getExpiredTimeMs(), command.getExpiredTimeMs())));
    }
  }

  private boolean isPlanned(long reference) {
    return reference != 0 && References.getSequence(reference) < state.getPlannedEnd();
  }

  private void storeState(ExpiryState.Builder newState) {
    state = newState.build();
    storage.putEntry(STATE_KEY, state.toByteArray());
  }
}
