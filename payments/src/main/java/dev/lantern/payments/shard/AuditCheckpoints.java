package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.AuditCheckpoint;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The committed results of a shard's audits, in the general table by their end sequence. */
final class AuditCheckpoints {
  private static final byte KEY_PREFIX = 0x3A;

  /** No checkpoint ends there, since sequence numbers start at 1. */
  private static final long ADOPTION_COUNT_KEY = 0;

  private final ShardStorage storage;

  AuditCheckpoints(ShardStorage storage) {
    this.storage = storage;
  }

  /** Returns the last checkpoint that ends at or before {@code sequence}, or the empty one. */
  AuditCheckpoint findLast(long sequence) {
    return findFirstInRange(1, Math.clamp(sequence, 0, Long.MAX_VALUE - 1) + 1, true)
        .orElse(AuditCheckpoint.getDefaultInstance());
  }

  Optional<AuditCheckpoint> findNext(AuditCheckpoint previous) {
    return findFirstInRange(previous.getEndSequence() + 1, Long.MAX_VALUE, false);
  }

  /** Returns the first checkpoint whose sums include every record below {@code sequence}. */
  Optional<AuditCheckpoint> findFirstCovering(long sequence) {
    Optional<AuditCheckpoint> checkpoint = findFirstInRange(sequence, Long.MAX_VALUE, false);
    while (checkpoint.isPresent()
        && checkpoint.get().getOpenSequencesList().stream().anyMatch(open -> open < sequence)) {
      checkpoint = findNext(checkpoint.get());
    }
    return checkpoint;
  }

  long getAdoptionCount() {
    byte[] value = storage.findEntry(createKey(ADOPTION_COUNT_KEY));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Ignores a checkpoint that an adoption or another check has made obsolete. */
  void applyCommit(AuditCheckpoint checkpoint) {
    AuditCheckpoint last = findLast(Long.MAX_VALUE);
    if (checkpoint.getAdoptionCount() == getAdoptionCount()
        && checkpoint.getEndSequence() >= Math.max(1, last.getEndSequence())
        && checkpoint.getJournalIndex() > last.getJournalIndex()) {
      storage.putEntry(createKey(checkpoint.getEndSequence()), checkpoint.toByteArray());
    }
  }

  /** Deletes the checkpoints that should have covered the adopted {@code sequence}. */
  void recordAdoption(long sequence) {
    storage.putEntry(
        createKey(ADOPTION_COUNT_KEY),
        ByteBuffer.allocate(Long.BYTES).putLong(getAdoptionCount() + 1).array());
    for (AuditCheckpoint last = findLast(Long.MAX_VALUE);
        last.getEndSequence() > sequence;
        last = findLast(Long.MAX_VALUE)) {
      storage.deleteEntry(createKey(last.getEndSequence()));
    }
  }

  private Optional<AuditCheckpoint> findFirstInRange(long first, long end, boolean isReversed) {
    List<AuditCheckpoint> found = new ArrayList<>();
    storage.scanEntries(
        createKey(first),
        createKey(end),
        isReversed,
        (_, value) -> !found.add(Records.parseValue(AuditCheckpoint.getDefaultInstance(), value)));
    return found.stream().findFirst();
  }

  private static byte[] createKey(long endSequence) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(KEY_PREFIX).putLong(endSequence).array();
  }
}
