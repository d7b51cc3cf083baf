package dev.lantern.store.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.NetworkDecline;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.WatchOperation;
import dev.lantern.payments.proto.WatchOperationResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends a {@link WarmUpCluster} what gateways send in a takeover: new payments, their results, the
 * results of the previous epoch, and retries. No acquirer is called. Confined to the cluster's
 * loop.
 */
final class SyntheticPayments {
  static final int PAYMENTS_PER_ROUND = 1_000;

  /** Each sends its next payment when the previous one is answered. */
  private static final int CLIENT_COUNT = 200;

  private static final int MAX_AMOUNT = 100_000;
  private static final int MERCHANT_COUNT = 2_000;
  private static final long START_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final ByteString FILLER = ByteString.copyFrom(new byte[200]);

  private final Scheduler scheduler;
  private final WarmUpCluster cluster;
  private final List<AcquirerProfile> acquirers;
  private final KeyHash keyHash = new KeyHash();
  private final SplittableRandom random = new SplittableRandom();
  private final List<Integer> unreportedNumbers = new ArrayList<>();
  private final List<BeginIntentResponse> retryResponses = new ArrayList<>();
  private Consumer<List<BeginIntentResponse>> onRoundFinished = _ -> {};
  private int paymentCount;
  private int roundStartCount;
  private int openCallCount;

  SyntheticPayments(Scheduler scheduler, WarmUpCluster cluster, List<AcquirerProfile> acquirers) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.acquirers = acquirers;
  }

  /** {@code onFinished} receives the responses to the retries of earlier rounds' payments. */
  void startRound(Consumer<List<BeginIntentResponse>> onFinished) {
    onRoundFinished = onFinished;
    roundStartCount = paymentCount;
    retryResponses.clear();
    unreportedNumbers.forEach(number -> sendRetry(number, true));
    unreportedNumbers.clear();
    for (int client = 0; client < CLIENT_COUNT; client++) {
      // Clients that start together would share a few large replication rounds.
      openCallCount++;
      scheduler.schedule(
          random.nextLong(START_PERIOD_NANOS),
          () -> {
            sendPayment();
            finishCall();
          });
    }
  }

  private void finishCall() {
    if (--openCallCount == 0) {
      onRoundFinished.accept(List.copyOf(retryResponses));
    }
  }

  private void sendPayment() {
    if (paymentCount - roundStartCount == PAYMENTS_PER_ROUND) {
      return;
    }
    int number = paymentCount++;
    if (roundStartCount > 0) {
      sendRetry(random.nextInt(roundStartCount), false);
    }
    callLeader(
        createIntent(number),
        BeginIntentResponse.getDefaultInstance(),
        response -> {
          if (!response.hasGrant()) {
            sendPayment();
          } else if (number % 8 == 0) {
            unreportedNumbers.add(number);
            sendPayment();
          } else {
            sendResult(response.getGrant().getReference(), this::sendPayment);
          }
        });
  }

  /** A leader ignores a result that it has already proposed, so only one retry reports it. */
  private void sendRetry(int number, boolean reportsResult) {
    callLeader(
        createIntent(number),
        BeginIntentResponse.getDefaultInstance(),
        response -> {
          retryResponses.add(response);
          Operation operation = response.getView().getOperation();
          if (response.hasGrant()) {
            // The first request was refused, for the acquirer's limits.
            sendResult(response.getGrant().getReference(), () -> {});
          } else if (response.hasView() && !operation.hasDecision()) {
            callLeader(
                WatchOperation.newBuilder().setReference(operation.getReference()).build(),
                WatchOperationResponse.getDefaultInstance(),
                _ -> {});
            if (reportsResult) {
              sendResult(operation.getReference(), () -> {});
            }
          }
        });
  }

  /** Returns the same request for the same {@code number}, but with a new attempt. */
  private BeginIntent createIntent(int number) {
    SplittableRandom fields = new SplittableRandom(number);
    int merchant = (int) Math.pow(MERCHANT_COUNT, fields.nextDouble());
    ByteString key =
        ByteString.copyFromUtf8(new UUID(fields.nextLong(), fields.nextLong()).toString());
    return BeginIntent.newBuilder()
        .setOperation(
            Operation.newBuilder()
                .setKind(number % 10 == 1 ? OperationKind.AUTHORIZATION : OperationKind.SALE)
                .setMerchant(merchant)
                .setIdempotencyKey(key)
                .setFingerprint(FILLER.substring(0, Long.BYTES))
                .setAttemptId(random.nextLong())
                .setCallTag(number % 4 == 0 ? 0 : random.nextInt())
                .setAcquirer(acquirers.get(fields.nextInt(acquirers.size())).name())
                .setAmount(fields.nextInt(50, MAX_AMOUNT))
                .setCurrency(fields.nextBoolean() ? "usd" : "eur")
                .setEncryptedCard(FILLER.substring(0, 43))
                .setDetails(FILLER.substring(fields.nextInt(FILLER.size()))))
        .setKeyHash(keyHash.hashKey(merchant, key))
        .setEpoch(cluster.getEpoch())
        .build();
  }

  /** A repeated report of {@code reference} has the same result. */
  private void sendResult(long reference, Runnable onRecorded) {
    AcquirerResult.Builder result = AcquirerResult.newBuilder();
    switch ((int) (References.getSequence(reference) % 16)) {
      case 0 -> result.setStatus(AcquirerResult.Status.NOT_SENT);
      case 1 ->
          result
              .setStatus(AcquirerResult.Status.DECLINED)
              .setDeclineReason(DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS)
              .setNetworkDecline(NetworkDecline.newBuilder().setResponseCode("51"));
      default ->
          result
              .setStatus(AcquirerResult.Status.APPROVED)
              .setTransactionId(reference)
              .setApprovalCode(Long.hashCode(reference))
              .addTransactionsBuilder()
              .setReference(reference)
              .setTransactionId(reference)
              .setAmount(MAX_AMOUNT)
              .setCurrency("usd");
    }
    callLeader(
        RecordOutcome.newBuilder().setReference(reference).setResult(result).build(),
        OutcomeResponse.getDefaultInstance(),
        _ -> onRecorded.run());
  }

  private <R extends Message> void callLeader(
      Message request, R prototype, Consumer<R> onResponse) {
    openCallCount++;
    Cancellable[] retransmissions = new Cancellable[1];
    var call =
        cluster
            .getGatewayRpc()
            .openCall(
                WarmUpCluster.SHARD,
                request,
                prototype,
                response -> {
                  retransmissions[0].cancel();
                  onResponse.accept(response);
                  finishCall();
                });
    call.limitResponse(Integer.MAX_VALUE, _ -> {});
    Runnable send = () -> call.sendTo(cluster.getLeaderAddress());
    retransmissions[0] = scheduler.schedulePeriodically(RETRANSMISSION_NANOS, send);
    send.run();
  }
}
