package dev.lantern.replication.shard;

import java.util.OptionalLong;
import java.util.Set;

/** A read needs history that is not on this replica's disk. That history has been requested. */
public final class MissingSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long endSequence;
  private final boolean hasHash;
  private final long hash;

  /** Creates the exception for the segment that ends at {@code endSequence}. */
  public MissingSegmentException(long endSequence) {
    super("The segment with endSequence=" + endSequence + " has no local file");
    this.endSequence = endSequence;
    this.hasHash = false;
    this.hash = 0;
  }

  /** Creates the exception for history that is not in a segment. It has no stack trace. */
  public MissingSegmentException(String message) {
    this(message, false, 0);
  }

  private MissingSegmentException(String message, boolean hasHash, long hash) {
    super(message, null, false, false);
    this.endSequence = 0;
    this.hasHash = hasHash;
    this.hash = hash;
  }

  /** Creates the exception for a key or entry about which no log replica has answered yet. */
  public static MissingSegmentException createForHash(long hash) {
    return new MissingSegmentException("A key may be in a missing index file", true, hash);
  }

  /** Returns whether the read waits for the answer about one of {@code hashes}. */
  public boolean awaitsAnyHash(Set<Long> hashes) {
    return hasHash && hashes.contains(hash);
  }

  /** Returns the end sequence of the needed segment, if the read needs one. */
  public OptionalLong findEndSequence() {
    return endSequence == 0 ? OptionalLong.empty() : OptionalLong.of(endSequence);
  }
}
