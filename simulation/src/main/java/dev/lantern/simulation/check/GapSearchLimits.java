package dev.lantern.simulation.check;

import dev.lantern.payments.operation.References;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.stream.LongStream;

/** The documented limits of the search for a gap at an acquirer without a list. */
record GapSearchLimits(ModelAcquirer acquirer) {
  private static final long MAX_UNKNOWN_RUN_LENGTH = 128;

  /** Returns whether its inquiry was refused, or too many unknown references precede it. */
  boolean isHidden(ModelTransaction transaction) {
    return acquirer.hasFailedCallAbout(transaction)
        || followsUnknownRun(
            Math.max(transaction.getReference(), transaction.getCaptureReference()));
  }

  private boolean followsUnknownRun(long target) {
    long[] knownSequences =
        acquirer.getTransactions().stream()
            .flatMapToLong(
                known -> LongStream.of(known.getReference(), known.getCaptureReference()))
            .filter(known ->
                known <= target && References.getShard(known) == References.getShard(target))
            .filter(known -> known == target || !acquirer.hasFailedCallAbout(known))
            .map(References::getSequence)
            .sorted()
            .toArray();
    long previous = 0;
    for (long sequence : knownSequences) {
      if (sequence - previous > MAX_UNKNOWN_RUN_LENGTH) {
        return true;
      }
      previous = sequence;
    }
    return false;
  }
}
