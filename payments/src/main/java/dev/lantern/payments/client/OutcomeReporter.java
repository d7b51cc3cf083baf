package dev.lantern.payments.client;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AbandonAttempt;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.replication.gateway.ShardClient;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Offers what became of each attempt to whichever leader is current, in either site and with or
 * without a lease, until one accepts it (P4). It never contacts an acquirer: an approval that this
 * gateway cannot commit may already have been confirmed to the merchant by the other site.
 *
 * <p>An attempt's own result is never dropped. Their number is bounded all the same, because a
 * shard that accepts no result grants no attempt. Other reports are dropped at a limit, which
 * leaves their operations to resolution and reconciliation.
 */
public final class OutcomeReporter {
  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_BACKLOG = 50_000;
  private static final int MAX_OPEN_ABANDONMENTS_PER_SHARD = 8;

  private final ShardClient shardClient;
  private final int paymentShardCount;
  private final List<AbandonmentQueue> abandonmentsByShard;
  private int resultBacklog;
  private int abandonmentBacklog;

  public OutcomeReporter(ShardClient shardClient, int paymentShardCount) {
    this.shardClient = shardClient;
    this.paymentShardCount = paymentShardCount;
    this.abandonmentsByShard =
        IntStream.rangeClosed(0, paymentShardCount).mapToObj(AbandonmentQueue::new).toList();
  }

  /** Returns the number of unaccepted reports that no merchant is waiting for. */
  public int getBacklog() {
    return resultBacklog + abandonmentBacklog;
  }

  /** Takes over an attempt's own result, for whose commit the merchant no longer waits. */
  public void offerResult(RecordOutcome report) {
    resultBacklog++;
    sendResult(report);
  }

  /** Reports a response that followed a timeout or another response. */
  public void reportLateResult(String acquirer, long reference, AcquirerResult result) {
    int shard = References.getShard(reference);
    if (shard >= 1 && shard <= paymentShardCount && resultBacklog < MAX_BACKLOG) {
      offerResult(createReport(reference, result).toBuilder().setAcquirer(acquirer).build());
    }
  }

  /** Reports that {@code attempt}, which may have an intent, will never send. */
  void reportAbandonment(int shard, OperationOrBuilder attempt, long keyHash) {
    if (abandonmentBacklog >= MAX_BACKLOG) {
      return;
    }
    abandonmentBacklog++;
    AbandonmentQueue queue = abandonmentsByShard.get(shard);
    queue.waitingReports.add(
        AbandonAttempt.newBuilder()
            .setMerchant(attempt.getMerchant())
            .setIdempotencyKey(attempt.getIdempotencyKey())
            .setKeyHash(keyHash)
            .setAttemptId(attempt.getAttemptId())
            .build());
    queue.sendReports();
  }

  private void sendResult(RecordOutcome report) {
    shardClient.call(
        References.getShard(report.getReference()),
        report,
        OutcomeResponse.getDefaultInstance(),
        OFFER_TIMEOUT_NANOS,
        response -> resultBacklog--,
        () -> sendResult(report));
  }

  public static RecordOutcome createReport(long reference, AcquirerResult result) {
    return RecordOutcome.newBuilder().setReference(reference).setResult(result).build();
  }

  /**
   * Paces one shard's reports. After an outage nearly all of them are about requests that never
   * reached a leader, and would compete with new payments. The few that have an intent are the
   * oldest.
   */
  private final class AbandonmentQueue {
    private final int shard;
    private final Queue<AbandonAttempt> waitingReports = new ArrayDeque<>();
    private int openReportCount;

    private AbandonmentQueue(int shard) {
      this.shard = shard;
    }

    private void sendReports() {
      while (openReportCount < MAX_OPEN_ABANDONMENTS_PER_SHARD && !waitingReports.isEmpty()) {
        openReportCount++;
        shardClient.call(
            shard,
            waitingReports.remove(),
            OutcomeResponse.getDefaultInstance(),
            OFFER_TIMEOUT_NANOS,
            _ -> finishReport(),
            this::finishReport);
      }
    }

    private void finishReport() {
      openReportCount--;
      abandonmentBacklog--;
      sendReports();
    }
  }
}
