package dev.lantern.payments.settlement;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.LeaderContext;
import dev.lantern.payments.resolution.Resolver;
import dev.lantern.payments.resolution.VoidSender;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Describes one acquirer's batches and backlog at one shard, for one term. */
record BatchStatusReader(
    LeaderContext context,
    SettlementTables tables,
    Resolver resolver,
    VoidSender voidSender,
    CaptureService captures,
    HostClocks hostClocks) {
  BatchStatus readStatus(GetBatchStatus request) {
    String acquirer = request.getAcquirer();
    ShardBatches batches = tables.getBatches(acquirer);
    if (request.getHostTimeMs() != 0) {
      hostClocks.recordTime(acquirer, request.getHostTimeMs());
    }
    long batchId = batches.getOldestBatchId();
    List<VoidEntry> entries =
        tables.getVoids().getEntries().stream()
            .filter(entry -> entry.getAcquirer().equals(acquirer))
            .toList();
    List<VoidEntry> unconfirmed = entries.stream().filter(entry -> !entry.getIsWatched()).toList();
    List<VoidEntry> batchVoids =
        unconfirmed.stream().filter(entry -> isAwaited(entry, batchId)).toList();
    List<Operation> openIntents = batches.findOpenIntents();
    BatchState batchState = batches.captureState();

    LongSummaryStatistics deferredTimesMs =
        tables.getShardState().getDeferredOperations().summarizeCreationTimesMs(acquirer);
    BatchStatus.Builder status =
        BatchStatus.newBuilder()
            .setDeferredCount(deferredTimesMs.getCount())
            // The minimum of no operations is Long.MAX_VALUE.
            .setOldestDeferredAgeMs(
                Math.max(0, context.scheduler().getWallClockMillis() - deferredTimesMs.getMin()))
            .setState(batchState)
            .setJournalTimeMs(tables.getShardState().getJournalTimeMs())
            .setIsUnreachable(resolver.isUnreachable(acquirer))
            .addAllInDoubtLines(
                request.getWithInDoubtLines() ? listInDoubtLines(acquirer) : List.of())
            .addAllQueuedTotals(
                request.getWithQueuedTotals()
                    ? new ChargeEvidence(tables, acquirer).sumQueuedSales()
                    : List.of())
            .setIsFormatCurrent(true)
            .setHasFormat3(true)
            .setHasFormat4(ClusterFormat.hasFormat4(getView()))
            .setFirstOperationAtMs(
                tables.getKnownAcquirers().contains(acquirer)
                    ? batches.findFirstOperationTimeMs()
                    : 0)
            .addAllUnsearchedGaps(tables.findUnsearchedGaps(acquirer))
            .addAllTotals(tables.getShardState().getLedger().getBatchTotals(acquirer, batchId))
            .setOpenCount(openIntents.size())
            .setOpenCaptureCount(
                openIntents.stream()
                    .filter(intent -> intent.getKind() == OperationKind.CAPTURE)
                    .count())
            .setBatchVoidCount(batchVoids.size())
            .setHoldVoidCount(
                batchVoids.stream()
                    .filter(
                        entry -> entry.getKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
                    .count())
            .setIdleMs(tables.getIntentTimes().getIdleMs(acquirer, batchId))
            .setIsHeld(getView().getRecoveryHold())
            .setInDoubtCount(resolver.countInDoubt(acquirer))
            .setVoidCount(unconfirmed.size())
            .setWatchedVoidCount(entries.size() - unconfirmed.size())
            .setOldestVoidAgeMs(voidSender.getOldestVoidAgeMs(acquirer))
            .setOpenExceptionCount(
                tables.getExceptions().getOpenCounts().getOrDefault(acquirer, 0L));
    return captures.addCounts(acquirer, status).build();
  }

  /**
   * A failed sale settles only at a host. Before a gap, only an inquiry shows which of several
   * copies a lost history adopted (S5).
   */
  private List<AcquirerTransaction> listInDoubtLines(String acquirer) {
    return resolver.listUnansweredIntents(acquirer).stream()
        .filter(
            intent -> !getView().getRecoveryHold() && !tables.precedesGap(intent.getReference()))
        .filter(intent ->
            Operations.isRefund(intent.getKind())
                || (intent.getKind() == OperationKind.SALE
                    && context.profiles().isHostCapture(acquirer)))
        // A line lacks the network transaction id that renewals cite. An authorization cannot
        // settle, so it can wait for an inquiry or a void.
        .filter(intent -> !(intent.getSavesCard() && intent.getIsCapturedSeparately()))
        .map(intent ->
            Transactions.toTransaction(intent).toBuilder()
                .setKind(Transactions.getSentKind(intent))
                .build())
        .toList();
  }

  /** A refused void has an exception, and is awaited only while it can still prevent a charge. */
  private static boolean isAwaited(VoidEntry entry, long batchId) {
    return entry.getIsRefused()
        ? entry.getBatchId() == batchId
            && entry.getKind() != TransactionKind.TRANSACTION_KIND_AUTHORIZATION
        : entry.getBatchId() <= batchId;
  }

  private ClusterView getView() {
    return context.leader().getLeadership().getClusterView();
  }
}
