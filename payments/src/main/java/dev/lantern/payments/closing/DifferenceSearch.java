package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a final report with the ledger line by line, and records each difference as an exception
 * (S4). Memory holds one hash for each ledger line of the shards in one pass over the report.
 */
final class DifferenceSearch {
  private static final Logger LOG = LoggerFactory.getLogger(DifferenceSearch.class);
  private static final long MAX_LINES_PER_PASS = 1_000_000;
  private static final long UNDECIDED_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A recovered batch can have millions of differences. */
  private static final int MAX_LOGGED_COUNT = 100;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final long batchId;
  private final ReportReader report;

  /** From the first read of the report. */
  private final List<BatchTotal> reportedTotals;

  /** The transaction ids that were never uploaded, and so can be resubmitted without a review. */
  private final Set<Long> omittedIds;

  /** The transaction ids that are in both the ledger and the report, with different amounts. */
  private final Set<Long> mismatchedIds = new HashSet<>();

  /** The report's other lines that match no line of the batch, by transaction id. */
  private final Map<Long, AcquirerTransaction> unexpectedLinesById = new HashMap<>();

  private final RecordDifferences options;

  /** Ends the search, if a read has other totals than the first. */
  private final Runnable onReportChanged;

  private long differenceCount;

  DifferenceSearch(
      AcquirerSession session,
      long batchId,
      ReportReader report,
      List<BatchTotal> reportedTotals,
      Set<Long> omittedIds,
      boolean isReportUnconfirmed,
      Runnable onReportChanged) {
    this.options =
        RecordDifferences.newBuilder().setIsReportUnconfirmed(isReportUnconfirmed).build();
    this.onReportChanged = onReportChanged;
    this.reportedTotals = reportedTotals;
    this.omittedIds = omittedIds;
    this.report = report;
    this.session = session;
    this.shards = new ShardRequests(session);
    this.batchId = batchId;
  }

  /**
   * Raises MISSING_FROM_REPORT for the lines with {@code transactionIds} and for every charge of
   * {@code differingShards}, and resubmits none. It reads no report.
   */
  static void reportMissingLines(
      AcquirerSession session,
      long batchId,
      Set<Long> transactionIds,
      Set<Integer> differingShards,
      Runnable onEnd) {
    DifferenceSearch search =
        new DifferenceSearch(
            session,
            batchId,
            ReportReader.ofSkippedBatch(session),
            List.of(),
            Set.of(),
            true,
            () -> {});
    search.scanLedger(
        new TreeSet<>(transactionIds.isEmpty() ? differingShards : search.shards.getShards()),
        line ->
            transactionIds.contains(line.getTransactionId())
                || (!Transactions.isRefund(line)
                    && differingShards.contains(search.shards.getShard(line))),
        onEnd);
  }

  /** Searches the shards in {@code lineCountsByShard}, and reports the number of differences. */
  void handleDifferences(Map<Integer, Long> lineCountsByShard, LongConsumer onEnd) {
    if (lineCountsByShard.isEmpty()) {
      onEnd.accept(differenceCount);
      return;
    }
    TreeMap<Integer, Long> remainingShards = new TreeMap<>(lineCountsByShard);
    Set<Integer> passShards = new TreeSet<>();
    long lineCount = 0;
    while (!remainingShards.isEmpty() && lineCount < MAX_LINES_PER_PASS) {
      Map.Entry<Integer, Long> entry = remainingShards.pollFirstEntry();
      passShards.add(entry.getKey());
      lineCount += entry.getValue();
    }
    runPass(passShards, lineCount, () -> handleDifferences(remainingShards, onEnd));
  }

  private void runPass(Set<Integer> passShards, long lineCount, Runnable onEnd) {
    // Sized in advance, since rehashing a million entries would stall the loop.
    LongHashSet unmatchedHashes = new LongHashSet(Math.toIntExact(2 * lineCount));
    scanLedger(
        passShards,
        line -> {
          unmatchedHashes.add(Transactions.computeHash(line));
          return false;
        },
        () ->
            scanReport(
                line ->
                    passShards.contains(shards.getShard(line))
                        && !unmatchedHashes.remove(Transactions.computeHash(line)),
                () ->
                    scanLedger(
                        unmatchedHashes.isEmpty() ? Set.of() : passShards,
                        line ->
                            unmatchedHashes.contains(Transactions.computeHash(line))
                                && !mismatchedIds.contains(line.getTransactionId()),
                        onEnd)));
  }

  private void scanLedger(
      Set<Integer> passShards, Predicate<AcquirerTransaction> isMissing, Runnable onEnd) {
    shards.runScans(
        passShards,
        (shard, onShardEnd) ->
            shards.scanBatch(
                shard,
                batchId,
                (page, onHandled) ->
                    raiseExceptions(
                        page.getItemsList().stream()
                            .filter(isMissing)
                            .map(this::describeUnmatchedLine)
                            .toList(),
                        onHandled),
                onShardEnd),
        onEnd);
  }

  /**
   * A shard's verdict does not compare the amount of a capture or of an adopted refund. A line that
   * has settled with another amount must not count as missing, since it could then be resubmitted.
   */
  private SettlementException describeUnmatchedLine(AcquirerTransaction line) {
    AcquirerTransaction reported = unexpectedLinesById.get(line.getTransactionId());
    return reported == null
            || (Transactions.isRefund(line) && reported.getAmount() == line.getAmount())
        ? createException(ExceptionKind.MISSING_FROM_REPORT, line)
        : createException(ExceptionKind.AMOUNT_MISMATCH, reported);
  }

  /** A read whose totals differ from the first may lack lines that have settled. */
  private void scanReport(Predicate<AcquirerTransaction> isUnexpected, Runnable onEnd) {
    RunningTotals totals = new RunningTotals();
    report.readPages(
        (page, onHandled) -> {
          page.forEach(totals::addTransaction);
          classifyLines(page.stream().filter(isUnexpected).toList(), onHandled);
        },
        () -> {
          if (totals.toList().equals(reportedTotals)) {
            onEnd.run();
          } else {
            onReportChanged.run();
          }
        });
  }

  /** Only the shard can tell a stray from an approval that the ledger holds in another batch. */
  private void classifyLines(List<AcquirerTransaction> lines, Runnable onHandled) {
    List<AcquirerTransaction> undecidedLines = new ArrayList<>();
    List<SettlementException> exceptions = new ArrayList<>();
    Runnable retryUndecided =
        () ->
            session.schedule(UNDECIDED_DELAY_NANOS, () -> classifyLines(undecidedLines, onHandled));
    shards.checkTransactions(
        lines,
        (line, verdict) -> {
          if (verdict == Verdict.UNDECIDED) {
            undecidedLines.add(line);
          } else {
            exceptions.add(
                createException(
                    getExceptionKind(line, verdict), line.toBuilder().setIsSettled(true).build()));
          }
          if (verdict == Verdict.WRONG_AMOUNT) {
            mismatchedIds.add(line.getTransactionId());
          } else if (!VerdictRules.isUnrecorded(verdict)) {
            unexpectedLinesById.put(
                line.getTransactionId(), line.toBuilder().setIsSettled(true).build());
          }
        },
        () -> raiseExceptions(exceptions, undecidedLines.isEmpty() ? onHandled : retryUndecided));
  }

  private static ExceptionKind getExceptionKind(AcquirerTransaction line, Verdict verdict) {
    if (VerdictRules.isUnrecorded(verdict)) {
      return ExceptionKind.UNRECORDED_TRANSACTION;
    }
    if (VerdictRules.isStray(verdict)) {
      return Transactions.isRefund(line) ? ExceptionKind.STRAY_REFUND : ExceptionKind.STRAY_CHARGE;
    }
    return verdict == Verdict.WRONG_AMOUNT
        ? ExceptionKind.AMOUNT_MISMATCH
        : ExceptionKind.UNEXPECTED_IN_REPORT;
  }

  private SettlementException createException(ExceptionKind kind, AcquirerTransaction line) {
    return shards.createException(kind, batchId, line);
  }

  private void raiseExceptions(List<SettlementException> exceptions, Runnable onEnd) {
    for (SettlementException exception : exceptions) {
      if (++differenceCount <= MAX_LOGGED_COUNT) {
        AcquirerTransaction line = exception.getTransaction();
        LOG.error(
            "The final report differs from the ledger: acquirer={} batch={} exception={}"
                + " transactionId={} amount={} currency={}",
            session.getProfile().name(),
            batchId,
            exception.getKey().getKind(),
            Long.toUnsignedString(line.getTransactionId()),
            line.getAmount(),
            line.getCurrency());
      }
    }
    shards.recordDifferences(
        exceptions.stream().filter(exception -> !isOmitted(exception)).toList(),
        options,
        () ->
            shards.recordDifferences(
                exceptions.stream().filter(this::isOmitted).toList(),
                options.toBuilder().setResubmitsMissingLines(true).build(),
                onEnd));
  }

  private boolean isOmitted(SettlementException exception) {
    return omittedIds.contains(exception.getKey().getSubject());
  }
}
