package dev.lantern.payments.shard;

import dev.lantern.payments.ledger.SettlementPostings;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.storage.ShardStorage;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * A payment shard's applied state, as settlement sees it. Anything that changes it may be called
 * only while a command is being applied.
 */
public interface ShardState {
  /** General table keys that start with this byte or a higher one belong to settlement. */
  byte FIRST_SETTLEMENT_KEY_PREFIX = 0x40;

  int getShard();

  /** Returns the leader's clock as of the last applied command. It never decreases. */
  long getJournalTimeMs();

  /**
   * Returns whether every replica that applies the current command runs this release. Otherwise the
   * command must change the stored state exactly as it does in the previous release.
   */
  boolean isFormatCurrent();

  /** Returns a sequence number above that of every operation so far, except tombstones. */
  long getNextSequence();

  ShardStorage getStorage();

  SettlementPostings getLedger();

  /** Returns the pending or final operation, or null if the shard does not know it. */
  @Nullable Operation findOperation(long reference);

  /** Returns the reference of the pending or approved capture of {@code payment}, or 0. */
  long getCaptureReference(Operation payment);

  /** Returns a live view of the pending operations, in ascending order of reference. */
  Collection<OpenOperation> getOpenOperations();

  /**
   * Decides VOIDED, unless the operation is final (P2) or a capture (P8).
   *
   * @return whether it did, in which case {@link SettlementState#recordDecision} has run
   */
  boolean voidOperation(long reference);

  /**
   * Stores a VOIDED tombstone for an unknown reference of this shard, which is then never assigned.
   * {@link SettlementState#recordDecision} is not called for it.
   */
  Operation createTombstone(long reference, String acquirer);
}
