package dev.lantern.simulation.check;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The documented limits of the search for a gap at an acquirer without a list.
 *
 * @param exceptions the open and closed exceptions of all acquirers
 */
record GapSearchLimits(
    ModelAcquirer acquirer, List<SettlementException> exceptions, FaultHistory history) {
  private static final long MAX_UNKNOWN_RUN_LENGTH = 128;
  private static final long MAX_INQUIRY_COUNT = 6;

  /** A higher sequence number follows a recovery hold, and may belong to another gap. */
  private static final long MAX_FIRST_GAP_SEQUENCE = 1 << 20;

  /** Returns whether the search skipped it, or too many unknown references precede it. */
  boolean isHidden(ModelTransaction transaction) {
    return isSkipped(transaction.getReference())
        || isSkipped(transaction.getCaptureReference())
        || followsUnknownRun(
            Math.max(transaction.getReference(), transaction.getCaptureReference()));
  }

  /** An outage alone makes the search skip nothing. */
  private boolean isSkipped(long reference) {
    return acquirer.hasFailedCallAbout(reference)
        && acquirer.countUnansweredInquiries(reference, history.getRestoreTimeMs())
            >= MAX_INQUIRY_COUNT;
  }

  private boolean followsUnknownRun(long target) {
    long[] knownSequences =
        acquirer.getTransactions().stream()
            .flatMapToLong(
                known -> LongStream.of(known.getReference(), known.getCaptureReference()))
            .filter(known ->
                known <= target && References.getShard(known) == References.getShard(target))
            .filter(known -> known == target || !isSkipped(known))
            .map(References::getSequence)
            .sorted()
            .toArray();
    long previous = findLastSequenceAtOtherAcquirers(References.getShard(target));
    for (long sequence : knownSequences) {
      if (sequence - previous > MAX_UNKNOWN_RUN_LENGTH) {
        return true;
      }
      previous = Math.max(previous, sequence);
    }
    return false;
  }

  /** Each lost transaction that another acquirer has shown extends the search. */
  private long findLastSequenceAtOtherAcquirers(int shard) {
    return exceptions.stream()
        .filter(exception ->
            exception.getKey().getKind() == ExceptionKind.UNRECORDED_TRANSACTION
                && !acquirer.hasName(exception.getKey().getAcquirer()))
        .mapToLong(exception -> exception.getTransaction().getReference())
        .filter(reference -> References.getShard(reference) == shard)
        .map(References::getSequence)
        .filter(sequence -> sequence <= MAX_FIRST_GAP_SEQUENCE)
        .max()
        .orElse(0);
  }
}
