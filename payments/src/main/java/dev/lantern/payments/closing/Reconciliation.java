package dev.lantern.payments.closing;

import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One comparison of an acquirer's open transactions with the ledger (S4).
 *
 * <p>Nearly all of them are the draining batch's own sales and refunds, which one digest for each
 * shard confirms. Only if a digest differs is the list read again, and that shard asked about each
 * of its lines.
 */
public final class Reconciliation {
  /**
   * What a pass found.
   *
   * @param strayCount the draining batch's strays that can settle
   * @param totals what a host-capture acquirer settles if every listed transaction stays
   */
  record Result(long strayCount, List<BatchTotal> totals) {}

  /** A listed transaction that the ledger does not confirm. */
  public record Difference(AcquirerTransaction transaction, Verdict verdict) {}

  /** How a pass confirms the draining batch's own lines. */
  enum Method {
    /** Costs the shards nothing, but takes a second read of the list if a digest differs. */
    DIGESTS,
    /** Asks the shards about each line, in one read. */
    EVERY_LINE
  }

  /** Lines are collected over several pages, since a round of checks waits behind other scans. */
  private static final int MIN_CHECK_SIZE = 1_000;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final BatchProgress batch;
  private final ShardDigests digests;
  private final RunningTotals totals = new RunningTotals();
  private final List<AcquirerTransaction> uncheckedLines = new ArrayList<>();
  private final boolean skipsQueuedReferences;
  private final Consumer<AcquirerTransaction> onUndecidedLine;
  private long strayCount;

  private Reconciliation(
      AcquirerSession session,
      BatchProgress batch,
      boolean skipsQueuedReferences,
      Consumer<AcquirerTransaction> onUndecidedLine) {
    this.onUndecidedLine = onUndecidedLine;
    this.skipsQueuedReferences = skipsQueuedReferences;
    this.session = session;
    this.shards = new ShardRequests(session);
    this.batch = batch;
    this.digests = new ShardDigests(batch);
  }

  /**
   * Passes the differences of each page to {@code pageHandler}, with a task that continues the
   * pass. It changes nothing.
   */
  public static void reportDifferences(
      AcquirerSession session, BiConsumer<List<Difference>, Runnable> pageHandler, Runnable onEnd) {
    ShardRequests shards = new ShardRequests(session);
    ReportReader.ofOpenTransactions(session)
        .readPages(
            (page, onHandled) -> {
              List<Difference> differences = new ArrayList<>();
              shards.checkTransactions(
                  page,
                  (transaction, verdict) -> {
                    if (verdict != Verdict.CONFIRMED && verdict != Verdict.CAPTURED_LATER) {
                      differences.add(new Difference(transaction, verdict));
                    }
                  },
                  () -> pageHandler.accept(differences, onHandled));
            },
            onEnd);
  }

  /**
   * Has the shards commit a void of each stray, and an exception for each unrecorded transaction.
   *
   * @param isLastResort whether to void a stray by id although a void of its reference is queued.
   *     While those voids make progress, that would only double the backlog.
   * @param onUndecidedLine receives each line whose operation has no outcome yet
   */
  static void voidStrays(
      AcquirerSession session,
      BatchProgress batch,
      Method method,
      boolean isLastResort,
      Consumer<AcquirerTransaction> onUndecidedLine,
      Consumer<Result> onResult) {
    boolean skipsQueuedReferences = canSkipQueuedReferences(session) && !isLastResort;
    Reconciliation run = new Reconciliation(session, batch, skipsQueuedReferences, onUndecidedLine);
    Runnable reportResult = () -> onResult.accept(new Result(run.strayCount, run.totals.toList()));
    run.readList(
        line -> run.addLine(line, method),
        method == Method.DIGESTS ? () -> run.checkDifferingShards(reportResult) : reportResult);
  }

  /**
   * Voids the strays of a list that may be incomplete, until {@code isCanceled} holds. It shows
   * nothing about the batch.
   */
  static void voidStraysEarly(
      AcquirerSession session, BatchProgress batch, BooleanSupplier isCanceled) {
    ReportReader.ofOpenTransactions(session)
        .readPages(
            (page, onHandled) -> {
              if (!isCanceled.getAsBoolean()) {
                voidListedStrays(session, batch, page, _ -> {}, onHandled);
              }
            },
            () -> {});
  }

  /** Has the shards commit a void of each of the listed {@code lines} that is a stray. */
  static void voidListedStrays(
      AcquirerSession session,
      BatchProgress batch,
      List<AcquirerTransaction> lines,
      Consumer<AcquirerTransaction> onUndecidedLine,
      Runnable onCommitted) {
    Reconciliation run =
        new Reconciliation(session, batch, canSkipQueuedReferences(session), onUndecidedLine);
    run.uncheckedLines.addAll(lines);
    run.checkLines(onCommitted);
  }

  private static boolean canSkipQueuedReferences(AcquirerSession session) {
    return session.getProfile().recovery().reversalKey() != ReversalKey.TRANSACTION_ID;
  }

  private void readList(Consumer<AcquirerTransaction> lineVisitor, Runnable onEnd) {
    ReportReader.ofOpenTransactions(session)
        .readPages(
            (page, onHandled) -> {
              page.forEach(lineVisitor);
              if (uncheckedLines.size() >= MIN_CHECK_SIZE) {
                checkLines(onHandled);
              } else {
                onHandled.run();
              }
            },
            () -> checkLines(onEnd));
  }

  private void addLine(AcquirerTransaction line, Method method) {
    if (line.getKind() != TransactionKind.TRANSACTION_KIND_AUTHORIZATION) {
      totals.addTransaction(line);
    }
    if (method == Method.DIGESTS && isLeftToDigest(line)) {
      digests.addTransaction(line);
    } else {
      uncheckedLines.add(line);
    }
  }

  private void checkDifferingShards(Runnable onEnd) {
    Set<Integer> differingShards = digests.findDifferingShards();
    if (differingShards.isEmpty()) {
      onEnd.run();
      return;
    }
    readList(
        line -> {
          if (isLeftToDigest(line) && differingShards.contains(shards.getShard(line))) {
            uncheckedLines.add(line);
          }
        },
        onEnd);
  }

  /** An undecided transaction belongs to the next batch, and stays listed until that closes. */
  private void checkLines(Runnable onDone) {
    List<AcquirerTransaction> lines = List.copyOf(uncheckedLines);
    uncheckedLines.clear();
    List<AcquirerTransaction> strays = new ArrayList<>();
    List<AcquirerTransaction> unrecordedLines = new ArrayList<>();
    shards.checkTransactions(
        lines,
        (line, verdict) -> {
          if (verdict == Verdict.CONFIRMED
              && line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE) {
            digests.addTransaction(line);
          }
          // A stray that has settled is refunded by the match of the final report.
          if (VerdictRules.isStray(verdict) && !line.getIsSettled()) {
            strays.add(line);
            boolean isHold = line.getKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION;
            strayCount += verdict == Verdict.LATER_STRAY || isHold ? 0 : 1;
          } else if (VerdictRules.isUnrecorded(verdict)) {
            unrecordedLines.add(line);
          } else if (verdict == Verdict.UNDECIDED) {
            onUndecidedLine.accept(line);
          }
        },
        () ->
            shards.voidStrays(
                strays,
                skipsQueuedReferences,
                () -> shards.recordUnrecorded(unrecordedLines, onDone)));
  }

  /**
   * A capture is listed under its authorization's reference, so only the shard knows its batch. A
   * draining host gets no capture, so there an authorization of the batch has none in the next.
   */
  private boolean isLeftToDigest(AcquirerTransaction line) {
    BatchState state = batch.getStatus(shards.getShard(line)).getState();
    long sequence = References.getSequence(line.getReference());
    boolean isHostCapture =
        line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
            && session.getProfile().settlement().capturesSalesSeparately();
    return (line.getKind() == TransactionKind.TRANSACTION_KIND_SALE
            || isHostCapture
            || Transactions.isRefund(line))
        && sequence >= state.getFirstSequence()
        && sequence < state.getEndSequence();
  }
}
