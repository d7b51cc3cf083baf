package dev.lantern.payments.ledger;

import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.proto.Operation;
import java.util.List;

/** The part of one shard's ledger that settlement reads and posts to. */
public interface SettlementPostings {
  /** Returns this shard's approved operations in a batch that has not settled, by currency. */
  List<BatchTotal> getBatchTotals(String acquirer, long batchId);

  /**
   * Moves this shard's part of the batch from receivable to cash, and its merchants' funds from
   * pending to available. An acquirer's batches settle in ascending order. Safe to repeat.
   */
  void postSettlement(String acquirer, long batchId);

  /**
   * Moves an approval that its batch did not settle into the unsettled batch {@code target}, so
   * that it is receivable, and pending for the merchant of {@code owner}, until that batch settles.
   * Funds that a payout run has covered stay available.
   */
  void postResubmission(
      Operation owner, long signedAmount, long previousBatchId, FundsSource target);

  /**
   * Keeps the funds of {@code approval}, a line of {@code batchId}, pending until they are released
   * or resubmitted. Returns false if they are withheld already, or a payout run has covered them.
   */
  boolean withholdFunds(Operation approval, long batchId);

  /** Makes the withheld funds of {@code approval} available. Returns false if it has none. */
  boolean releaseFunds(Operation approval);

  /** Posts a fee that the acquirer withheld. Any one shard may post it, once. */
  void postFee(String acquirer, String currency, long amount);
}
