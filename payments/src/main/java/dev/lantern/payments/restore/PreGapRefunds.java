package dev.lantern.payments.restore;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.tables.LostRefunds;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.shard.OpenOperation;
import dev.lantern.payments.shard.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Guards the refunds that were requested before a journal gap. The lost history may have paid one
 * under a reference of its own, or declined it and spent its amount on other refunds.
 */
public final class PreGapRefunds {
  private final SettlementTables tables;
  private final ShardState shard;
  private final LostRefunds lostRefunds;

  public PreGapRefunds(SettlementTables tables) {
    this.tables = tables;
    this.shard = tables.getShardState();
    this.lostRefunds = tables.getExceptions().getLostRefunds();
  }

  /**
   * Returns whether {@code request} must wait until an operator has dealt with the lost refunds. An
   * acquirer's line does not name its payment, so any that is no larger may belong to this one.
   */
  public boolean mustWait(Operation request) {
    if (request.getKind() != OperationKind.REFUND
        || !Attempts.hasParent(request)
        || !tables.precedesGap(request.getParentReference())) {
      return false;
    }
    return new SuspendedRefunds(tables).isSuspended(request) || mayConflictWithLostRefund(request);
  }

  /**
   * Returns whether {@code refund} may repeat a lost refund, or exceed what the lost refunds have
   * left of its payment. A queued refund has reserved its amount, and a new request has not.
   */
  boolean mayConflictWithLostRefund(Operation refund) {
    String acquirer = refund.getAcquirer();
    Operation payment = Objects.requireNonNull(shard.findOperation(refund.getPaymentReference()));
    long spareAmount =
        shard.getUnreservedAmount(payment) - (Attempts.hasParent(refund) ? 0 : refund.getAmount());
    if (tables.hasUnsearchedGap(acquirer)
        || new SearchProgress(tables).maySearchResume(payment.getReference())) {
      return true;
    }
    Predicate<LostRefunds> hasConflict =
        refunds ->
            refunds.containsAmount(acquirer, refund.getAmount())
                || refunds.sumAmounts(acquirer, payment.getAmount()) > spareAmount;
    return hasConflict.test(lostRefunds) && hasConflict.test(excludeOtherCurrencies(payment));
  }

  /** Returns the lost refunds without the undecided ones in another currency. Only for a leader. */
  private LostRefunds excludeOtherCurrencies(Operation payment) {
    String acquirer = payment.getAcquirer();
    LostRefunds remaining = new LostRefunds(lostRefunds.captureImage());
    tables
        .getExceptions()
        .loadUnrecordedTransactions()
        .findRefundAmountsInOtherCurrencies(acquirer, payment.getCurrency())
        .forEach(amount -> remaining.addCount(acquirer, amount, -1));
    return remaining;
  }

  /** Returns whether a pending refund from before a gap may be the lost one of {@code amount}. */
  public boolean hasPendingRefund(String acquirer, long amount) {
    return Stream.concat(
            shard.getDeferredOperations().getOperations().stream(),
            shard.getOpenOperations().stream().map(OpenOperation::getIntent))
        .anyMatch(pending ->
            pending.getKind() == OperationKind.REFUND
                && pending.getAmount() == amount
                && pending.getAcquirer().equals(acquirer)
                && tables.precedesGap(pending.getReference()));
  }

  /**
   * Declines as many queued refunds of {@code payment} as a lost refund of {@code amount}
   * displaces, or none if that would not free enough. The payment must have no operation in doubt.
   */
  void releaseAmount(Operation payment, long amount) {
    long missingAmount = amount - shard.getUnreservedAmount(payment);
    List<Operation> displaced = new ArrayList<>();
    for (Operation queued : shard.getDeferredOperations().getOperations()) {
      if (missingAmount > 0
          && queued.getPaymentReference() == payment.getReference()
          && isKnownUnpaid(queued)) {
        displaced.add(queued);
        missingAmount -= queued.getAmount();
      }
    }
    if (missingAmount <= 0) {
      displaced.forEach(shard::declineRefund);
    }
  }

  private boolean isKnownUnpaid(Operation queued) {
    return queued.getKind() == OperationKind.REFUND
        && tables.precedesGap(queued.getReference())
        && !tables.hasUnsearchedGap(queued.getAcquirer())
        && !tables.getVoids().hasUnconfirmedVoid(queued)
        && !lostRefunds.containsAmount(queued.getAcquirer(), queued.getAmount());
  }
}
