package dev.lantern.payments.closing;

import com.google.protobuf.Empty;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.proto.ListSettledBatches;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettledBatches;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.settlement.proto.Verdicts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Settlement requests to the shard leaders about one acquirer. Each is repeated until answered. */
final class ShardRequests {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRequests.class);

  /** The pages of all scans arrive on one gateway loop, which also serves payments. */
  private static final int MAX_SCAN_COUNT = 4;

  private static final int PAGES_PER_REQUEST = 8;

  /** Strays are rare, so more of them in one batch suggest a fault that an operator should see. */
  private static final int MAX_AUTOMATIC_REFUND_COUNT = 1_000;

  private final AcquirerSession session;
  private final String acquirer;

  ShardRequests(AcquirerSession session) {
    this.session = session;
    this.acquirer = session.getProfile().name();
  }

  /**
   * Runs {@code scan} for each of {@code shards}, a few at a time. Consecutive shards share a
   * leader's store, so each acquirer takes them in a scattered order of its own.
   */
  void runScans(Collection<Integer> shards, BiConsumer<Integer, Runnable> scan, Runnable onDone) {
    List<Integer> order = new ArrayList<>(shards);
    Collections.shuffle(order, new SplittableRandom(acquirer.hashCode()));
    ConcurrentSteps.runLimited(order, MAX_SCAN_COUNT, scan, onDone);
  }

  List<Integer> getShards() {
    return IntStream.rangeClosed(1, session.getShardCount()).boxed().toList();
  }

  int getShard(AcquirerTransaction transaction) {
    return Transactions.getShard(transaction.getReference(), session.getShardCount());
  }

  void readStatus(int shard, Consumer<BatchStatus> onStatus) {
    GetBatchStatus request = GetBatchStatus.newBuilder().setAcquirer(acquirer).build();
    session.callShard(shard, request, BatchStatus.getDefaultInstance(), onStatus);
  }

  void readStatuses(Consumer<BatchProgress> onProgress) {
    readStatuses(GetBatchStatus.newBuilder(), onProgress);
  }

  void readStatusesWithInDoubtLines(Consumer<BatchProgress> onProgress) {
    readStatuses(GetBatchStatus.newBuilder().setWithInDoubtLines(true), onProgress);
  }

  void readStatusesWithQueuedTotals(Consumer<BatchProgress> onProgress) {
    readStatuses(GetBatchStatus.newBuilder().setWithQueuedTotals(true), onProgress);
  }

  private void readStatuses(GetBatchStatus.Builder options, Consumer<BatchProgress> onProgress) {
    GetBatchStatus request = options.setAcquirer(acquirer).build();
    List<BatchStatus> statuses =
        new ArrayList<>(
            Collections.nCopies(session.getShardCount(), BatchStatus.getDefaultInstance()));
    ConcurrentSteps.runAll(
        getShards(),
        (shard, onDone) ->
            session.callShard(
                shard,
                request,
                BatchStatus.getDefaultInstance(),
                status -> {
                  statuses.set(shard - 1, status);
                  onDone.run();
                }),
        () -> onProgress.accept(new BatchProgress(statuses)));
  }

  /** Reports up to {@code limit} of a shard's settled batches, from {@code maxBatchId} downward. */
  void listSettledBatches(
      int shard, long maxBatchId, int limit, Consumer<List<SettledBatch>> onBatches) {
    session.callShard(
        shard,
        ListSettledBatches.newBuilder()
            .setAcquirer(acquirer)
            .setMaxBatchId(maxBatchId)
            .setLimit(limit)
            .build(),
        SettledBatches.getDefaultInstance(),
        response -> onBatches.accept(response.getBatchesList()));
  }

  void commitCommand(int shard, SettlementCommand.Builder command, Runnable onCommitted) {
    session.callShard(
        shard, command.build(), Empty.getDefaultInstance(), unused -> onCommitted.run());
  }

  void commitStep(int shard, BatchCommand.Builder step, Runnable onCommitted) {
    commitCommand(shard, createCommand(step), onCommitted);
  }

  /** Commits {@code step} of a batch at the home shard. */
  void commitAtHome(BatchCommand.Builder step, Runnable onCommitted) {
    commitStep(Transactions.HOME_SHARD, step, onCommitted);
  }

  /** Commits {@code step} at the other shards and then at the home shard. */
  void commitEverywhere(BatchCommand.Builder step, Runnable onCommitted) {
    ConcurrentSteps.runAll(
        getShards().stream().filter(shard -> shard != Transactions.HOME_SHARD).toList(),
        (shard, onDone) -> commitStep(shard, step, onDone),
        () -> commitAtHome(step, onCommitted));
  }

  void markRecovered(long batchId, Runnable onCommitted) {
    LOG.warn(
        "The acquirer closed a batch that the ledger did not submit: acquirer={} batch={}",
        acquirer,
        batchId);
    commitEverywhere(
        BatchCommand.newBuilder().setBatchId(batchId).setMarkRecovered(true), onCommitted);
  }

  void markSkipped(long batchId, Runnable onCommitted) {
    LOG.warn(
        "The lines of a refused batch move to the next: acquirer={} batch={}", acquirer, batchId);
    commitEverywhere(
        BatchCommand.newBuilder().setBatchId(batchId).setMarkSkipped(true), onCommitted);
  }

  /** Returns an exception about {@code line} in {@code batchId}, which is 0 for an open line. */
  SettlementException createException(ExceptionKind kind, long batchId, AcquirerTransaction line) {
    return SettlementException.newBuilder()
        .setKey(Transactions.createKey(acquirer, kind, line.getTransactionId()))
        .setBatchId(batchId)
        .setTransaction(line)
        .build();
  }

  /**
   * Has each exception's shard raise it and start its remedy.
   *
   * @param options the flags of each shard's command
   */
  void recordDifferences(
      List<SettlementException> exceptions, RecordDifferences options, Runnable onCommitted) {
    int refundLimit = Math.max(1, MAX_AUTOMATIC_REFUND_COUNT / session.getShardCount());
    Map<Integer, RecordDifferences.Builder> commands = new TreeMap<>();
    for (SettlementException exception : exceptions) {
      commands
          .computeIfAbsent(
              getShard(exception.getTransaction()),
              shard -> options.toBuilder().setRefundLimit(refundLimit))
          .addExceptions(exception);
    }
    ConcurrentSteps.runAll(
        commands.entrySet(),
        (command, onDone) ->
            commitCommand(
                command.getKey(),
                SettlementCommand.newBuilder().setRecordDifferences(command.getValue()),
                onDone),
        onCommitted);
  }

  /** Raises an exception for each of the open {@code lines} that the ledger has no record of. */
  void recordUnrecorded(List<AcquirerTransaction> lines, Runnable onCommitted) {
    recordDifferences(
        lines.stream()
            .map(line -> createException(ExceptionKind.UNRECORDED_TRANSACTION, 0, line))
            .toList(),
        RecordDifferences.getDefaultInstance(),
        onCommitted);
  }

  /** Raises an exception of {@code kind} about the oldest batch of {@code progress}. */
  void recordBatchException(ExceptionKind kind, BatchProgress progress, Runnable onCommitted) {
    long batchId = progress.getBatchId();
    LOG.error(
        "A batch cannot close normally: acquirer={} batch={} exception={}",
        acquirer,
        batchId,
        kind);
    // Overdue voids concern none of the batch's approvals.
    boolean hasTotals = kind != ExceptionKind.VOIDS_OVERDUE;
    SettlementException.Builder exception =
        SettlementException.newBuilder()
            .setKey(Transactions.createKey(acquirer, kind, batchId))
            .setBatchId(batchId)
            .addAllBatchTotals(hasTotals ? progress.getTotals() : List.of());
    commitCommand(
        Transactions.HOME_SHARD,
        SettlementCommand.newBuilder().setRecordException(exception),
        onCommitted);
  }

  /** Reports the exception of {@code kind} about {@code batchId}, or the default instance. */
  void readBatchException(
      ExceptionKind kind, long batchId, Consumer<SettlementException> onException) {
    session.callShard(
        Transactions.HOME_SHARD,
        Transactions.createKey(acquirer, kind, batchId),
        ExceptionPage.getDefaultInstance(),
        page ->
            onException.accept(
                page.getExceptionsCount() == 0
                    ? SettlementException.getDefaultInstance()
                    : page.getExceptions(0)));
  }

  /** Reports whether an operator has marked the exception of {@code kind} as approved. */
  void readApproval(ExceptionKind kind, long batchId, Consumer<Boolean> onAnswer) {
    readBatchException(
        kind,
        batchId,
        exception -> onAnswer.accept(exception.getRemedy() == Remedy.MARKED_APPROVED));
  }

  /** Passes each transaction with its verdict to {@code visitor}. */
  void checkTransactions(
      List<AcquirerTransaction> transactions,
      BiConsumer<AcquirerTransaction, Verdict> visitor,
      Runnable onChecked) {
    ConcurrentSteps.runAll(
        groupByShard(transactions).entrySet(),
        (group, onDone) -> {
          CheckTransactions request = group.getValue().build();
          session.callShard(
              group.getKey(),
              request,
              Verdicts.getDefaultInstance(),
              verdicts -> {
                for (int i = 0; i < request.getTransactionsCount(); i++) {
                  visitor.accept(request.getTransactions(i), verdicts.getVerdicts(i));
                }
                onDone.run();
              });
        },
        onChecked);
  }

  /** Proposes a void of each stray to its shard, which has the last word (S4). */
  void voidStrays(
      List<AcquirerTransaction> strays, boolean skipsQueuedReferences, Runnable onCommitted) {
    ConcurrentSteps.runAll(
        groupByShard(strays).entrySet(),
        (group, onDone) ->
            commitCommand(
                group.getKey(),
                SettlementCommand.newBuilder()
                    .setVoidStrays(
                        group.getValue().setSkipsQueuedReferences(skipsQueuedReferences)),
                onDone),
        onCommitted);
  }

  /**
   * Streams one shard's part of a closed batch. {@code pageHandler} receives each page and a task
   * that requests the next page.
   */
  void scanBatch(
      int shard, long batchId, BiConsumer<BatchPage, Runnable> pageHandler, Runnable onEnd) {
    readPage(shard, createPageRequest(batchId), BatchPage.getDefaultInstance(), pageHandler, onEnd);
  }

  /**
   * As {@link #scanBatch}, without the approvals below {@code firstSequence}.
   *
   * @param isEarly true for a batch that is still open, whose last page can then still grow
   */
  void scanBatchFrom(
      int shard,
      long batchId,
      long firstSequence,
      boolean isEarly,
      BiConsumer<BatchPage, Runnable> pageHandler,
      Runnable onEnd) {
    readPage(
        shard,
        createPageRequest(batchId).setFirstSequence(firstSequence).setIsEarly(isEarly),
        BatchPage.getDefaultInstance(),
        pageHandler,
        onEnd);
  }

  /** As {@link #scanBatch}, for the lines that a settled batch held when it was submitted. */
  void scanSubmittedLines(
      int shard, long batchId, BiConsumer<BatchPage, Runnable> pageHandler, Runnable onEnd) {
    readPage(
        shard,
        createPageRequest(batchId).setWithRemovedLines(true),
        BatchPage.getDefaultInstance(),
        pageHandler,
        onEnd);
  }

  private ReadBatchPage.Builder createPageRequest(long batchId) {
    return ReadBatchPage.newBuilder()
        .setAcquirer(acquirer)
        .setBatchId(batchId)
        .setFollowingPageCount(PAGES_PER_REQUEST - 1)
        .setAllowsPartialPage(true);
  }

  /**
   * Passes on only whole pages, because their boundaries decide a batch's parts (S2).
   *
   * @param partialPage what earlier responses returned of the page at the request's cursor
   */
  private void readPage(
      int shard,
      ReadBatchPage.Builder request,
      BatchPage partialPage,
      BiConsumer<BatchPage, Runnable> pageHandler,
      Runnable onEnd) {
    session.callShard(
        shard,
        request.build(),
        BatchPage.getDefaultInstance(),
        response -> {
          List<BatchPage> pages = new ArrayList<>(response.getFollowingPagesList());
          pages.addFirst(
              partialPage.toBuilder()
                  .clearNextCursor()
                  .clearIsPartial()
                  .mergeFrom(response)
                  .clearFollowingPages()
                  .build());
          request.setCursor(pages.getLast().getNextCursor());
          BatchPage nextPartialPage =
              pages.getLast().getIsPartial() ? pages.removeLast() : BatchPage.getDefaultInstance();
          ConcurrentSteps.runLimited(
              pages,
              1,
              pageHandler,
              request.getCursor() == 0
                  ? onEnd
                  : () -> readPage(shard, request, nextPartialPage, pageHandler, onEnd));
        });
  }

  private SettlementCommand.Builder createCommand(BatchCommand.Builder step) {
    return SettlementCommand.newBuilder().setBatch(step.setAcquirer(acquirer));
  }

  private Map<Integer, CheckTransactions.Builder> groupByShard(
      List<AcquirerTransaction> transactions) {
    Map<Integer, CheckTransactions.Builder> groups = new TreeMap<>();
    for (AcquirerTransaction transaction : transactions) {
      groups
          .computeIfAbsent(
              getShard(transaction), shard -> CheckTransactions.newBuilder().setAcquirer(acquirer))
          .addTransactions(transaction);
    }
    return groups;
  }
}
