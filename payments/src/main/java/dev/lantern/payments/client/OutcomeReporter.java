package dev.lantern.payments.client;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AbandonAttempt;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.replication.gateway.ShardClient;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
final class OutcomeReporter {
  /** How long a merchant waits for the commit. It spans a leader change within the site. */
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_BACKLOG = 50_000;
  private static final int MAX_OPEN_ABANDONMENTS_PER_SHARD = 8;

  private final ShardClient shardClient;
  private final int paymentShardCount;
  private final List<AbandonmentQueue> abandonmentsByShard;
  private int resultBacklog;
  private int abandonmentBacklog;

  OutcomeReporter(ShardClient shardClient, int paymentShardCount) {
    this.shardClient = shardClient;
    this.paymentShardCount = paymentShardCount;
    this.abandonmentsByShard =
        IntStream.rangeClosed(0, paymentShardCount).mapToObj(AbandonmentQueue::new).toList();
  }

  /** Returns the number of unaccepted reports that no merchant is waiting for. */
  int getBacklog() {
    return resultBacklog + abandonmentBacklog;
  }

  /** Reports an attempt's result. One callback runs; after a timeout the offer continues. */
  void reportResult(
      long reference,
      AcquirerResult result,
      Consumer<OutcomeResponse> onResponse,
      Runnable onTimeout) {
    RecordOutcome report = createReport(reference, result);
    shardClient.call(
        References.getShard(reference),
        report,
        OutcomeResponse.getDefaultInstance(),
        COMMIT_TIMEOUT_NANOS,
        onResponse,
        () -> {
          resultBacklog++;
          offerResult(report);
          onTimeout.run();
        });
  }

  /** Reports a response that followed a timeout or another response. */
  void reportLateResult(long reference, AcquirerResult result) {
    int shard = References.getShard(reference);
    if (shard >= 1 && shard <= paymentShardCount && resultBacklog < MAX_BACKLOG) {
      resultBacklog++;
      offerResult(createReport(reference, result));
    }
  }

  /** Reports that the attempt of {@code begin}, which may have an intent, will never send. */
  void reportAbandonment(int shard, BeginIntent begin) {
    if (abandonmentBacklog >= MAX_BACKLOG) {
      return;
    }
    abandonmentBacklog++;
    AbandonmentQueue queue = abandonmentsByShard.get(shard);
    queue.waitingReports.add(
        AbandonAttempt.newBuilder()
            .setMerchant(begin.getOperation().getMerchant())
            .setIdempotencyKey(begin.getOperation().getIdempotencyKey())
            .setKeyHash(begin.getKeyHash())
            .setAttemptId(begin.getOperation().getAttemptId())
            .build());
    queue.sendReports();
  }

  private void offerResult(RecordOutcome report) {
    shardClient.call(
        References.getShard(report.getReference()),
        report,
        OutcomeResponse.getDefaultInstance(),
        OFFER_TIMEOUT_NANOS,
        response -> resultBacklog--,
        () -> offerResult(report));
  }

  private static RecordOutcome createReport(long reference, AcquirerResult result) {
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
