package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.ledger.SettlementPostings;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Posting;
import dev.lantern.replication.segment.SegmentedStorage;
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
   * Returns whether the current command has format 2 or later. Otherwise the command must change
   * the stored state exactly as it does in release 0.1.0.
   */
  boolean hasFormat2();

  /**
   * Returns whether the current command has format 3 or later. Otherwise the command must change
   * the stored state exactly as it does in release 0.2.0.
   */
  boolean hasFormat3();

  /**
   * Returns whether the current command has format 4 or later. Otherwise the command must change
   * the stored state exactly as it does in release 0.3.0.
   */
  boolean hasFormat4();

  /**
   * Returns whether the current command has format 5 or later. Otherwise the command must change
   * the stored state exactly as it does in release 0.4.0.
   */
  boolean hasFormat5();

  /** Returns a sequence number above that of every operation so far, except tombstones. */
  long getNextSequence();

  /** Leaves the next {@code count} sequence numbers unassigned. */
  void skipSequences(long count);

  SegmentedStorage getStorage();

  SettlementPostings getLedger();

  /** Returns the pending or final operation, or null if the shard does not know it. */
  @Nullable Operation findOperation(long reference);

  /**
   * Returns the reference of the latest attempt of the pending or approved capture of {@code
   * payment}, or 0.
   */
  long getCaptureReference(Operation payment);

  /**
   * Returns a live view of the pending operations that are not deferred, in ascending order of
   * reference.
   */
  Collection<OpenOperation> getOpenOperations();

  DeferredOperations getDeferredOperations();

  /**
   * Decides an open payment VOIDED (P2). An open capture or refund leaves its batch instead, and is
   * attempted again; the refund's earlier attempt is voided (P8).
   *
   * @return whether the operation was open and no longer is
   */
  boolean voidOperation(long reference);

  /** Takes the open {@code payment} out of its batch. It stays pending and is never sent again. */
  void deferPayment(Operation payment);

  /** Decides the deferred {@code payment} VOIDED. {@link #adoptOperation} would approve it. */
  void failPayment(Operation payment);

  /** Approves a deferred refund, if {@code reference} is one of its attempts and none is open. */
  void adoptRefund(long reference, long transactionId, String transactionText);

  /** Fails the deferred {@code refund}, which has voided attempts and no open one. */
  void failRefund(Operation refund);

  /** Declines a deferred refund that has no open attempt. */
  void declineRefund(Operation refund);

  /** Returns the captured amount of {@code payment}, less its approved and pending refunds. */
  long getUnreservedAmount(Operation payment);

  /**
   * Returns the id under which {@code payment} settles: that of its approval, or of a duplicate
   * whose capture an operator has adopted.
   */
  long getChargeTransactionId(Operation payment);

  /**
   * Opens or advances the dispute of {@code notice}, with its postings and events. Safe to repeat.
   *
   * @param isSuperseded whether a later notice of the same page closes the dispute
   * @return false if the notice matches no charge of the ledger
   */
  boolean recordDispute(String acquirer, DisputeNotice notice, boolean isSuperseded);

  /** Changes the available balance of {@code merchant}. */
  void createPosting(int merchant, String currency, Posting.Builder posting);

  /** Returns false, unless it decided the pending capture that {@code reference} belongs to. */
  boolean decideCapture(long reference, boolean isApproved);

  /**
   * Stores {@code request} as an approval that the ledger had lost (S5), under its own reference
   * or, if that is 0, a new one. Its fingerprint is unknown, so a retry of its key is rejected.
   *
   * @return the approval, or null if its payment does not allow it or its key is in use
   */
  @Nullable Operation adoptOperation(Operation request, long transactionId, String transactionText);

  /**
   * Stores the lost {@code refund} as deferred under its own reference, so that {@link
   * #adoptOperation} can approve an attempt of it. Returns null in the same cases.
   */
  @Nullable Operation adoptDeferredRefund(Operation refund);

  /** Returns whether {@code rootReference} names a PaymentIntent that can take another attempt. */
  boolean isUnpaidPaymentIntent(int merchant, long rootReference);

  /** Returns the operation or the claim that holds the merchant's {@code key}, or null. */
  @Nullable Operation findOperationByKey(int merchant, ByteString key);

  /**
   * Claims the unused {@code key} for the lost operation with {@code reference}, so that a retry is
   * rejected whether or not that operation is adopted yet.
   */
  void claimAdoptedKey(int merchant, ByteString key, long reference);

  /**
   * Stores a VOIDED tombstone for an unknown reference of this shard, which is then never assigned.
   * {@link SettlementState#recordDecision} is not called for it.
   */
  Operation createTombstone(long reference, String acquirer);
}
