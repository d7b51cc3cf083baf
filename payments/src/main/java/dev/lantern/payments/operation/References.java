package dev.lantern.payments.operation;

import dev.lantern.payments.acquirer.AcquirerReferences;
import java.util.OptionalLong;

/**
 * The number that identifies an operation to merchants and acquirers: its shard in the low 12 bits,
 * and above them a sequence number that the shard assigns in journal order, from 1.
 */
public final class References {
  public static final int SHARD_BITS = 12;
  public static final int ID_DIGIT_COUNT = 12;

  private References() {}

  public static long createReference(int shard, long sequence) {
    return sequence << SHARD_BITS | shard;
  }

  /** Returns the shard, which need not exist if {@code reference} came from outside. */
  public static int getShard(long reference) {
    return (int) (reference & ((1 << SHARD_BITS) - 1));
  }

  public static long getSequence(long reference) {
    return reference >>> SHARD_BITS;
  }

  /** Returns a public id: {@code prefix}, such as {@code pi_}, and the acquirer's reference. */
  public static String formatId(String prefix, long reference) {
    return AcquirerReferences.formatReference(prefix, reference);
  }

  /** Inverts {@link #formatId}, or returns nothing if {@code id} is not such an id. */
  public static OptionalLong parseId(String prefix, String id) {
    boolean isWellFormed =
        id.startsWith(prefix)
            && id.length() == prefix.length() + ID_DIGIT_COUNT
            && id.chars().skip(prefix.length()).allMatch(References::isIdDigit);
    if (!isWellFormed) {
      return OptionalLong.empty();
    }
    long reference = AcquirerReferences.parseReference(id.substring(prefix.length()));
    return reference <= AcquirerReferences.MAX_REFERENCE && getSequence(reference) > 0
        ? OptionalLong.of(reference)
        : OptionalLong.empty();
  }

  private static boolean isIdDigit(int character) {
    return (character >= '0' && character <= '9') || (character >= 'A' && character <= 'Z');
  }
}
