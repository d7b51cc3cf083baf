package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.util.stream.Stream;

/**
 * Finds where a time lies among a shard's sequence numbers, with a few dozen reads. Creation times
 * never decrease along them, except that an adopted operation has the time of its adoption. It
 * therefore takes no part in the search, and counts as created with its neighbours.
 */
record CreationTimeSearch(AppliedState state) {
  /** Returns the first sequence number whose operation was created at or after {@code timeMs}. */
  long findFirstSequence(long timeMs) {
    return findFirstSequence(1, timeMs);
  }

  /** The same, without reading below {@code minSequence}. */
  long findFirstSequence(long minSequence, long timeMs) {
    long lowSequence = minSequence;
    long highSequence = state.getNextSequence();
    long firstSequence = highSequence;
    while (lowSequence < highSequence) {
      long middleSequence = lowSequence + (highSequence - lowSequence) / 2;
      Operation next = findRecordFrom(middleSequence);
      long sequence = References.getSequence(next.getReference());
      if (sequence != 0 && next.getCreatedAtMs() < timeMs) {
        lowSequence = sequence + 1;
      } else {
        highSequence = middleSequence;
        firstSequence = sequence == 0 ? firstSequence : sequence;
      }
    }
    return Stream.concat(
            state.getOpenOperations().stream().map(OpenOperation::getIntent),
            state.getDeferredOperations().getOperations().stream())
        .filter(pending -> pending.getCreatedAtMs() >= timeMs && isInOrder(pending))
        .mapToLong(pending -> References.getSequence(pending.getReference()))
        .reduce(firstSequence, Math::min);
  }

  /** Returns the default instance if there is no further record. */
  private Operation findRecordFrom(long firstSequence) {
    Operation[] found = {Operation.getDefaultInstance()};
    state
        .getStorage()
        .scanRecords(
            firstSequence,
            (_, record) -> {
              Operation operation = Records.parseOperation(record);
              if (isInOrder(operation)) {
                found[0] = operation;
              }
              return !isInOrder(operation);
            });
    return found[0];
  }

  /**
   * An adopted operation has no fingerprint. Neither has an expiry or a payout, which come in
   * millions.
   */
  private static boolean isInOrder(Operation operation) {
    return !operation.getFingerprint().isEmpty()
        || operation.getKind() == OperationKind.CANCEL
        || operation.hasPosting();
  }
}
