package dev.lantern.payments.settlement;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.CaptureSender;
import dev.lantern.payments.resolution.LeaderContext;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.tables.SaleCaptures;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.Leadership;

/**
 * Runs the {@link CaptureSender}, and decides how sales and their refunds are sent, for one term.
 */
final class CaptureService {
  /** Bounds the queue, and the time for which a close waits for it. */
  private static final int MAX_BACKLOG_SECONDS = 60;

  private final SettlementTables tables;
  private final Leadership leadership;
  private final CaptureSender sender;

  CaptureService(LeaderContext context, SettlementTables tables) {
    this.tables = tables;
    this.leadership = context.leader().getLeadership();
    this.sender =
        new CaptureSender(context, tables.getCaptures(), new SaleCaptures(tables)::isPostponed);
  }

  /** While the queue is full, a sale is sent as one message, so that no checkout fails. */
  boolean capturesSeparately(Operation request) {
    String acquirer = request.getAcquirer();
    ClusterView view = leadership.getClusterView();
    long paymentShardCount = view.getShardsCount() - 1L;
    return request.getKind() == OperationKind.SALE
        && tables.getProfiles().getProfile(acquirer).settlement().capturesSalesSeparately()
        && ClusterFormat.hasFormat4(view)
        && tables.getCaptures().getEntries(acquirer).size() * paymentShardCount
            < MAX_BACKLOG_SECONDS * CaptureSender.CAPTURES_PER_SECOND;
  }

  /** See {@link dev.lantern.payments.shard.SettlementLeader#awaitsCapture}. */
  boolean awaitsCapture(Operation request) {
    return tables.getCaptures().blocksRefund(request)
        && !Attempts.hasParent(request)
        && sender.expediteCapture(request.getPaymentReference());
  }

  /** Adds the queued captures of {@code acquirer} to the counts in {@code status}. */
  BatchStatus.Builder addCounts(String acquirer, BatchStatus.Builder status) {
    long awaitedCount = new SaleCaptures(tables).countAwaited(acquirer);
    return status
        .setQueuedCaptureCount(tables.getCaptures().getEntries(acquirer).size())
        .setAwaitedCaptureCount(awaitedCount)
        .setOpenCaptureCount(status.getOpenCaptureCount() + awaitedCount)
        .setOpenCount(status.getOpenCount() + awaitedCount);
  }

  void stop() {
    sender.stop();
  }
}
