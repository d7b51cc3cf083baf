package dev.lantern.payments.shard;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.proto.Operation;
import java.util.List;
import java.util.function.Consumer;

/** The resolver, void queue and batch closing of one payment shard, for one term. */
public interface SettlementLeader {
  /** Returns whether a new external operation may start at {@code request}'s acquirer (S3). */
  boolean isAccepting(Operation request);

  /**
   * Returns whether the send deadline of {@code payment} may count from the application of its
   * intent or, if {@code isRenewed}, of its renewal (S3).
   */
  default boolean permitsLateSend(Operation payment, boolean isRenewed) {
    return isAccepting(payment);
  }

  /**
   * Returns whether the admitted {@code request} may be a merchant's retry of a capture or refund
   * whose key was lost in a gap (S5). The acquirer would decline that capture, and pay that refund
   * again.
   */
  default boolean mayRepeatLostOperation(Operation request) {
    return false;
  }

  /**
   * Returns whether a payment that {@code acquirer} rejects is to be voided. It may have approved a
   * copy of the request, which only a list would reveal. These voids are a precaution, so they stop
   * while the queue is long.
   */
  default boolean shouldVoidRejectedPayment(String acquirer) {
    return false;
  }

  /** Returns the time of the host {@code acquirer} if the cluster's is ahead of it, or else 0. */
  default long findHostTimeMs(String acquirer) {
    return 0;
  }

  /**
   * Returns whether the admitted {@code request} is a sale that is sent as an authorization (S7).
   */
  default boolean capturesSeparately(Operation request) {
    return false;
  }

  /**
   * Returns whether {@code request} refunds a sale whose queued capture is about to end. It is then
   * refused as busy, which spares its merchant a pending refund.
   */
  default boolean awaitsCapture(Operation request) {
    return false;
  }

  boolean isConfigured(String acquirer);

  /** Returns how many operations of all shards the configured {@code acquirer} can resolve (P7). */
  double computeMaxOpenCount(String acquirer);

  /**
   * Takes over an operation that is in doubt (P3). Called at most once for an operation in a term,
   * and never from within {@link SettlementState#startLeading}. A gateway's late report can still
   * decide it at any time.
   */
  void resolveOperation(OpenOperation operation);

  /**
   * Runs {@code onConfirmed} if an inquiry after the visibility lag shows no approval of the
   * capture in doubt with {@code reference}, whose only send was refused. The network may have
   * duplicated that send (P9). A resubmission cancels this.
   */
  void confirmRefusal(long reference, Runnable onConfirmed);

  /** Cancels all timers. */
  void stop();

  /** Asks about {@code payment} once, after all other calls. The result is UNKNOWN on a timeout. */
  default void inquireInBackground(Operation payment, Consumer<AcquirerResult> onResult) {
    onResult.accept(AcquirerResult.getDefaultInstance());
  }

  /** Voids the uncaptured duplicates of {@code payment} in {@code lines}, as a close would (S4). */
  default void voidDuplicates(Operation payment, List<AcquirerTransaction> lines) {}
}
