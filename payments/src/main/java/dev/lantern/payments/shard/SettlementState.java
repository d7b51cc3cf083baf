package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The replicated state of voids and batches in one payment shard. Every replica calls these methods
 * in journal order, so their effects must depend on nothing but their arguments and the shard.
 */
public interface SettlementState {
  /** Builds the state, at start and after each snapshot. */
  @FunctionalInterface
  interface Loader {
    /** Restores what {@link #captureImage} returned; {@code image} is empty for a new shard. */
    SettlementState loadState(ShardState shard, ByteString image);
  }

  /** What is known about a capture that the ledger lacks. */
  enum LostCapture {
    NONE,
    /** A gap follows the payment, and its search has not ended or the payment is pending. */
    POSSIBLE,
    FOUND
  }

  /** Returns the state that is not in the storage's general table, for a checkpoint. */
  Message captureImage();

  /** Applies a command from {@link ShardLeader#proposeCommand}. */
  void applyCommand(ByteString command);

  /** Returns the batch of a new or renewed settleable operation (S2), which has its reference. */
  long assignBatch(OperationOrBuilder operation);

  /**
   * Observes a decision, after its record and postings. A VOIDED operation must enter the void
   * queue here, and so must the {@code original_transaction_id} of a CANCEL.
   */
  void recordDecision(Operation operation);

  /** Observes the end of a merchant's {@code refund}, which is given in its last pending state. */
  default void recordRefundOutcome(Operation refund, Outcome outcome) {}

  /** Observes a merchant's {@code capture} with its final outcome. */
  default void recordCaptureOutcome(Operation capture) {}

  /** Observes the rejection of {@code attempt} of a capture whose earlier attempt has no result. */
  void recordUnresolvedCapture(Operation attempt);

  /** Observes the rejection of a further {@code attempt} of a refund that stays pending. */
  void recordRejectedRefund(Operation attempt);

  /**
   * Queues a void of an approval that the final {@code operation} did not adopt: a duplicate, or
   * one that arrived after another outcome. The same transaction can be reported repeatedly.
   */
  void recordStrayApproval(
      Operation operation, long transactionId, String transactionText, long amount);

  /** Returns, in a fixed order, every acquirer at which the shard has had a payment. */
  default Collection<String> getKnownAcquirers() {
    return List.of();
  }

  /** Returns whether {@code acquirer} has an unsettled approval, a void or an open exception. */
  default boolean hasUnfinishedWork(String acquirer) {
    return false;
  }

  /**
   * Notes that entries after this point may have been lost, before sequence numbers are skipped.
   */
  void recordJournalGap();

  /** Returns whether {@code reference} was assigned before the last gap. */
  default boolean precedesGap(long reference) {
    return false;
  }

  /** Returns whether a lost history captured {@code payment}, or may have (S5). */
  default LostCapture findLostCapture(Operation payment) {
    return LostCapture.NONE;
  }

  /**
   * Returns whether the ledger lacks {@code reference}, and an operator may still adopt it (S5).
   * The result depends on the configured acquirers, so only a leader may use it.
   */
  default boolean mayBeLost(long reference, boolean isHeld) {
    return false;
  }

  /**
   * Returns whether the search may still find a lost capture or refund of the payment, because
   * another acquirer can extend the gap. Only a leader may use it, as {@link #mayBeLost}.
   */
  default boolean maySearchResume(long paymentReference) {
    return false;
  }

  /** Returns whether a lost history may have a transaction that no operator has decided yet. */
  default boolean mayLackTransactions(boolean isHeld) {
    return false;
  }

  /** Returns whether the acquirer has yet to settle {@code approval}, which its batch lacked. */
  default boolean isMissingFromReports(Operation approval) {
    return false;
  }

  /** Returns the total that the refunds of the charge of {@code refund} may reach (S9). */
  default long findRefundLimit(Operation refund) {
    return Long.MAX_VALUE;
  }

  /** Withholds the funds of the charges that reports have lacked before format 4. */
  default void withholdEarlierFunds() {}

  /** Returns the open or closed exception with {@code key}. */
  default Optional<SettlementException> findException(ExceptionKey key) {
    return Optional.empty();
  }

  /** Returns the references of the open exceptions' transactions, whose remedies read them. */
  default List<Long> listOpenExceptionReferences() {
    return List.of();
  }

  /** Starts the components that run only on the leader. */
  SettlementLeader startLeading(ShardLeader leader);
}
