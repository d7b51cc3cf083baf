package dev.lantern.gateway.admin.settlement;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of the settlement routes. Amounts are minor units and times are ISO 8601. */
public final class SettlementAdminApi {
  public static final String PATH = "/v1/settlement";

  private SettlementAdminApi() {}

  public record Status(boolean recoveryHold, List<AcquirerStatus> acquirers) {}

  /**
   * The recovery backlog and the oldest unsettled batch of one acquirer.
   *
   * @param resolutionEstimateMs the time for one inquiry about each operation in doubt, or null if
   *     the inquiries cannot be sent
   * @param voidCount the voids that the acquirer has not acknowledged
   * @param watchedVoidCount the voids that matched nothing and are being repeated
   * @param deferredCount the captures and refunds that wait for the acquirer
   * @param queuedCaptureCount the approved sales that the host has yet to capture
   * @param cutoffAtRisk whether the backlog may outlast the cutoff, or a close has missed it
   * @param searchingGap whether transactions that a restore lost may have no exception yet
   */
  public record AcquirerStatus(
      String acquirer,
      long inDoubtCount,
      @Nullable Long resolutionEstimateMs,
      long voidCount,
      long watchedVoidCount,
      long oldestVoidAgeMs,
      long deferredCount,
      long oldestDeferredAgeMs,
      long queuedCaptureCount,
      long openExceptionCount,
      String nextCutoff,
      boolean cutoffAtRisk,
      boolean searchingGap,
      Batch batch) {}

  /**
   * An unsettled batch. Every lower id has settled.
   *
   * @param stage {@code open}, {@code draining} or {@code submitted}
   * @param openCount the operations without an outcome that its close waits for
   * @param voidCount the voids that its close waits for
   * @param visibilityWaitMs how much longer its close waits for late requests to be listed
   */
  public record Batch(
      long id,
      String stage,
      long openCount,
      long voidCount,
      long visibilityWaitMs,
      List<Total> totals) {}

  public record Total(
      String currency, long chargeCount, long chargeAmount, long refundCount, long refundAmount) {}

  /** Closes the open batches of {@code acquirers}, or of all acquirers if there is none. */
  public record CloseRequest(@Nullable List<String> acquirers) {}

  /** The close is complete when each acquirer's batch in {@code batchIds} has settled. */
  public record CloseResponse(Map<String, Long> batchIds) {}

  /** A {@code recovered} batch was closed at the acquirer by a history that the ledger lost. */
  public record SettledBatchView(
      String acquirer,
      long id,
      String settledAt,
      List<Total> ledgerTotals,
      List<Total> reportedTotals,
      Map<String, Long> fees,
      long differenceCount,
      boolean recovered) {}

  /** Newest first for each acquirer. */
  public record SettledBatchList(List<SettledBatchView> batches) {}

  /** {@code transactionId} is the acquirer's, and {@code reference} is the payment id's suffix. */
  public record TransactionView(
      String kind, String reference, String transactionId, long amount, String currency) {}

  /**
   * A difference between the ledger and an acquirer.
   *
   * @param batchId 0 for an unrecorded transaction that no closed batch holds
   * @param transaction null for a kind that concerns a whole batch
   * @param objectId the id by which a merchant knows the transaction
   * @param amounts by currency: the transaction's amount, or the charges of the whole batch
   * @param actions the routes under the exception's path that apply to it
   */
  public record ExceptionView(
      String id,
      String acquirer,
      long batchId,
      String kind,
      String remedy,
      boolean closed,
      String raisedAt,
      @Nullable TransactionView transaction,
      @Nullable String objectId,
      Map<String, Long> amounts,
      List<String> actions) {}

  /**
   * What an acquirer does not know about a transaction that an operator adopts.
   *
   * @param merchant the merchant's id, for a payment that the ledger lacks
   * @param payment the refunded payment's id, for a refund
   * @param refund the id that the merchant holds, for a refund that was sent under another one
   * @param sale whether a listed authorization or capture is a payment with automatic capture
   */
  public record AdoptRequest(
      @Nullable String merchant,
      @Nullable String idempotencyKey,
      @Nullable String payment,
      @Nullable String refund,
      @Nullable String paymentIntent,
      @Nullable Boolean sale) {}

  /** {@code objectId} is a payment or refund that a merchant holds, and that the ledger lacks. */
  public record SearchRequest(@Nullable String objectId) {}

  /** {@code nextCursor} is null on the last page. */
  public record ExceptionList(List<ExceptionView> exceptions, @Nullable String nextCursor) {}

  /**
   * One line of a report-only reconciliation.
   *
   * @param exceptionId the exception to adopt or void, for a transaction that the ledger lacks
   * @param batchId the closed batch that holds the transaction, or null
   */
  public record DifferenceView(
      String acquirer,
      String verdict,
      TransactionView transaction,
      String objectId,
      @Nullable String exceptionId,
      @Nullable Long batchId) {}
}
