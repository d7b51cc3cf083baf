package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.CurrencyAmount;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.SettledBatch;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a batch from SUBMITTED to SETTLED: matches the acquirer's final report with the ledger,
 * handles each difference, and posts the settlement and the fees (S4).
 *
 * <p>One pass over the report gives a digest for each shard. Only the shards whose own digest
 * differs are compared line by line.
 */
final class FinalMatch {
  private static final Logger LOG = LoggerFactory.getLogger(FinalMatch.class);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final StrayRefunds refunds;
  private final long batchId;
  private final ReportReader report;
  private final Runnable onEnd;
  private final ReportVerifier verifier;
  private final Map<String, Long> feesByCurrency = new TreeMap<>();
  private RunningTotals reportedTotals = new RunningTotals();
  private boolean isReportConfirmed;

  /** The shards whose digests differed in the last read, or null before the first has ended. */
  private @Nullable Set<Integer> lastDifferingShards;

  private boolean isReportAbandoned;

  /** {@code onEnd} runs when the batch has settled at every shard. */
  FinalMatch(
      AcquirerSession session,
      AcquirerClock clock,
      StrayRefunds refunds,
      long batchId,
      ReportReader report,
      Runnable onEnd) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.clock = clock;
    this.refunds = refunds;
    this.batchId = batchId;
    this.report =
        report.withWatchdog(
            new StallWatchdog(session, ExceptionKind.REPORT_MISSING, batchId, this::abandonReport));
    this.verifier = new ReportVerifier(session, batchId, report);
    this.onEnd = onEnd;
  }

  void start() {
    shards.readStatuses(progress -> {
      if (progress.getBatchId() != batchId) {
        onEnd.run();
        return;
      }
      // A shard that lost journal entries may have lost its exceptions with them.
      if (progress.findSettledShard().isPresent() && !progress.isRecovered()) {
        finishMatch(progress, 0);
        return;
      }
      reportedTotals = new RunningTotals();
      feesByCurrency.clear();
      ShardDigests digests = new ShardDigests(progress);
      report.readPages(
          (page, onHandled) -> {
            page.forEach(digests::addTransaction);
            page.forEach(this::addToTotals);
            onHandled.run();
          },
          () -> verifyRead(progress, digests.findDifferingShards()));
    });
  }

  private void verifyRead(BatchProgress progress, Set<Integer> differingShards) {
    lastDifferingShards = differingShards;
    verifier.verifyRead(
        RunningTotals.countTransactions(reportedTotals.toList()),
        isConfirmed -> {
          isReportConfirmed = isConfirmed;
          handleDifferences(progress, differingShards);
        },
        this::start);
  }

  /** A close with the acquirer's totals lacks lines that only the report names. */
  private void abandonReport() {
    isReportAbandoned = true;
    if (lastDifferingShards != null) {
      withholdLines(lastDifferingShards);
    } else {
      new ClosedTotalsCheck(session, batchId)
          .checkTotals(hasDifference ->
              withholdLines(hasDifference ? Set.copyOf(shards.getShards()) : Set.of()));
    }
  }

  /**
   * The lines that the close left out have not settled, and no charge of {@code differingShards} is
   * known to have. Each shard's leader adds the sales whose captures are unconfirmed.
   */
  private void withholdLines(Set<Integer> differingShards) {
    shards.readStatus(
        Transactions.HOME_SHARD,
        status -> {
          BatchState state = status.getState();
          Set<Long> omittedIds = new HashSet<>();
          if (state.getBatchId() == batchId) {
            omittedIds.addAll(state.getPartialClose().getOmittedTransactionIdsList());
            omittedIds.addAll(state.getPartialClose().getUnverifiedTransactionIdsList());
          }
          DifferenceSearch.reportMissingLines(
              session,
              batchId,
              omittedIds,
              differingShards,
              () -> finishAfterRemedies(Math.max(differingShards.size(), omittedIds.size())));
        });
  }

  /** Settles with the summary of an earlier coordinator, if a shard holds one. */
  private void finishMatch(BatchProgress progress, long differenceCount) {
    progress
        .findSettledShard()
        .ifPresentOrElse(
            this::resumeSettlement, () -> settleBatch(createSummary(progress, differenceCount)));
  }

  private void resumeSettlement(int settledShard) {
    shards.listSettledBatches(settledShard, batchId, 1, batches -> settleBatch(batches.getFirst()));
  }

  private void addToTotals(AcquirerTransaction transaction) {
    reportedTotals.addTransaction(transaction);
    if (transaction.getFee() != 0) {
      feesByCurrency.merge(transaction.getCurrency(), transaction.getFee(), Math::addExact);
    }
  }

  private void handleDifferences(BatchProgress progress, Set<Integer> differingShards) {
    if (differingShards.isEmpty()) {
      finishMatch(progress, 0);
      return;
    }
    Map<Integer, Long> differingShardSizes = new TreeMap<>();
    for (int shard : differingShards) {
      differingShardSizes.put(shard, progress.getStatus(shard).getState().getDigest().getCount());
    }
    new DifferenceSearch(
            session,
            batchId,
            report,
            reportedTotals.toList(),
            findOmittedIds(progress),
            !isReportConfirmed,
            () -> verifier.rejectRead(this::start, this::abandonReport))
        .handleDifferences(
            differingShardSizes,
            differenceCount -> refunds.runRound(() -> finishAfterRemedies(differenceCount)));
  }

  /** Returns the lines that the close left out, if the report has exactly that close's totals. */
  private Set<Long> findOmittedIds(BatchProgress progress) {
    BatchState state = progress.getStatus(Transactions.HOME_SHARD).getState();
    boolean isReportOfClose =
        state.getBatchId() == batchId
            && Set.copyOf(state.getPartialClose().getTotalsList())
                .equals(Set.copyOf(reportedTotals.toList()));
    return isReportOfClose
        ? Set.copyOf(state.getPartialClose().getOmittedTransactionIdsList())
        : Set.of();
  }

  /** The remedies may have approved captures into the batch, which changes its totals. */
  private void finishAfterRemedies(long differenceCount) {
    shards.readStatuses(progress -> {
      if (progress.getBatchId() == batchId) {
        finishMatch(progress, differenceCount);
      } else {
        onEnd.run();
      }
    });
  }

  private SettledBatch createSummary(BatchProgress progress, long differenceCount) {
    SettledBatch.Builder summary =
        SettledBatch.newBuilder()
            .setAcquirer(session.getProfile().name())
            .setBatchId(batchId)
            .addAllLedgerTotals(progress.getTotals())
            .addAllReportedTotals(reportedTotals.toList())
            .setDifferenceCount(differenceCount)
            .setIsRecovered(progress.isRecovered())
            .setIsReportMatched(!isReportAbandoned && session.hasFormat5())
            .setSettledAtMs(clock.getNowMs());
    feesByCurrency.forEach((currency, amount) ->
        summary.addFees(CurrencyAmount.newBuilder().setCurrency(currency).setAmount(amount)));
    return summary.build();
  }

  private void settleBatch(SettledBatch summary) {
    shards.commitEverywhere(
        BatchCommand.newBuilder().setBatchId(batchId).setSettle(summary),
        () -> {
          LOG.info(
              "Batch settled: acquirer={} batch={} differenceCount={}",
              summary.getAcquirer(),
              batchId,
              summary.getDifferenceCount());
          onEnd.run();
        });
  }
}
