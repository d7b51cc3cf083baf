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
import dev.lantern.replication.shard.Leadership;

/**
 * Runs the {@link CaptureSender}, and decides how sales and their refunds are sent, for one term.
 */
final class CaptureService {
  /** For one host in the whole cluster. It bounds the images, and the wait of a close. */
  private static final int MAX_QUEUED_COUNT = 120_000;

  private final SettlementTables tables;
  private final Leadership leadership;
  private final CaptureSender sender;
  private final ListedCaptures listedCaptures;

  CaptureService(LeaderContext context, SettlementTables tables) {
    this.tables = tables;
    this.leadership = context.leader().getLeadership();
    this.sender =
        new CaptureSender(context, tables.getCaptures(), new SaleCaptures(tables)::isPostponed);
    this.listedCaptures = new ListedCaptures(context, tables);
  }

  boolean capturesSeparately(Operation request) {
    return request.getKind() == OperationKind.SALE
        && tables
            .getProfiles()
            .getProfile(request.getAcquirer())
            .settlement()
            .capturesSalesSeparately()
        && ClusterFormat.hasFormat4(leadership.getClusterView());
  }

  /** Returns whether {@code request} is a sale whose capture would not fit in the queue. */
  boolean exceedsQueueLimit(Operation request) {
    long paymentShardCount = leadership.getClusterView().getShardsCount() - 1L;
    return capturesSeparately(request)
        && tables.getCaptures().getEntries(request.getAcquirer()).size() * paymentShardCount
            >= MAX_QUEUED_COUNT;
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
    listedCaptures.stop();
  }
}
