package dev.lantern.gateway.admin.ledger;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The paths and JSON bodies of the ledger routes on a gateway's admin port. */
public final class LedgerAdminApi {
  /** GET: length-delimited {@code ExportPage} messages; see {@link LedgerExport}. */
  public static final String EXPORT_PATH = "/v1/ledger/pages";

  /** GET: {@link Statistics}. */
  public static final String STATISTICS_PATH = "/v1/ledger/statistics";

  /** POST with the query of {@link CheckOptions}: {@link CheckResult}. */
  public static final String CHECK_PATH = "/v1/ledger/check";

  /** GET with {@code id}, or with {@code merchant} and {@code key}: {@link Timeline}. */
  public static final String TIMELINE_PATH = "/v1/ledger/timeline";

  /** Sums over the shards that answered. */
  public record Statistics(
      long operationCount,
      long openCount,
      long inDoubtCount,
      Map<String, Long> inDoubtByAcquirer,
      List<Integer> unreachableShards) {}

  /**
   * Which records a check reads. By default, those that no earlier check has read.
   *
   * @param isFull whether it reads all records in one pass, and relies on no earlier check
   * @param fromMs above 0, the start of a period whose records it reads again
   * @param toMs the end of that period, or 0 for none
   */
  public record CheckOptions(boolean isFull, long fromMs, long toMs, int parallelShardCount) {
    public String formatQuery() {
      return "?full=%b&from_ms=%d&to_ms=%d&parallel_shards=%d"
          .formatted(isFull, fromMs, toMs, parallelShardCount);
    }
  }

  /** The ledger is consistent if no shard has a violation. */
  public record CheckResult(List<ShardCheck> shards, List<AccountBalances> balances) {}

  /**
   * One shard, as {@code replicas} stored it at {@code journalIndex}.
   *
   * @param recordCount the records up to where the check ended
   * @param readRecordCount those that it read. A gateway of release 0.3.0 does not state it.
   */
  public record ShardCheck(
      int shard,
      long journalIndex,
      long recordCount,
      @Nullable Long readRecordCount,
      List<String> replicas,
      boolean coversBothSites,
      List<String> violations) {}

  /** Minor units over all shards. Debits are positive, so the six sum to zero. */
  public record AccountBalances(
      String acquirer,
      String currency,
      long receivable,
      long cash,
      long fees,
      long merchantPayable,
      long merchantFees,
      long adjustments) {}

  /**
   * A payment and what happened to it, oldest first.
   *
   * @param merchantId null, as is the key, for a transaction that only the acquirer knows
   * @param formattedAmount in major units, such as {@code 19.99 USD}
   * @param amountRefunding the sum of the refunds that are pending
   * @param inDoubt whether the payment, its capture or a refund is in doubt now
   * @param settled whether the sale or its capture is in a batch that has settled
   * @param sameKeyPaymentId a second payment whose key is the same text in Latin-1
   * @param exceptionsComplete false if the shard has more exceptions than a search reads
   */
  public record Timeline(
      String id,
      @Nullable String merchantId,
      @Nullable String idempotencyKey,
      long amount,
      String currency,
      String formattedAmount,
      long amountCaptured,
      long amountRefunded,
      long amountRefunding,
      String status,
      String outcome,
      String acquirer,
      int shard,
      boolean inDoubt,
      boolean settled,
      @Nullable String sameKeyPaymentId,
      boolean exceptionsComplete,
      List<TimelineEntry> entries) {}

  /**
   * An intent, a decision or a settlement exception.
   *
   * @param epoch null for an exception
   * @param operation the kind of the operation or of the exception
   * @param step {@code intent}, {@code queued} for one that awaits its acquirer, {@code exception},
   *     or the outcome: approved, declined, not_sent, rejected_by_the_acquirer or voided
   * @param source for a decision: attempt, late_report or resolution
   * @param declineReason for a decline, or rejected_by_the_acquirer for a payment voided for that
   * @param timeQueuedMs for a deferred operation's decision: from its intent to that of the attempt
   *     that decided it
   * @param timeInDoubtMs for an operation that is or was in doubt: from its intent until now or
   *     until its decision
   * @param remedy for an exception
   */
  public record TimelineEntry(
      long timeMs,
      @Nullable Long epoch,
      String operation,
      String step,
      String reference,
      long amount,
      String currency,
      String formattedAmount,
      @Nullable Long batchId,
      boolean settled,
      @Nullable String transactionId,
      @Nullable String source,
      @Nullable String declineReason,
      @Nullable Long timeQueuedMs,
      @Nullable Long timeInDoubtMs,
      @Nullable String remedy) {}

  private LedgerAdminApi() {}
}
