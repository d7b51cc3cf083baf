package dev.lantern.gateway.warmup;

import com.google.protobuf.Message;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.WatchOperation;
import dev.lantern.payments.proto.WatchOperationResponse;

/**
 * Answers in place of the shard leaders during the warm-up, with the mixture of results that
 * follows a takeover: grants, replays, pending payments, declines, voids and reused keys.
 */
final class SyntheticBackend {
  private static final int REJECTION_INTERVAL = 100;
  private static final Outcome[] REPLAYED_OUTCOMES = {
    Outcome.APPROVED, Outcome.PENDING, Outcome.APPROVED, Outcome.DECLINED, Outcome.VOIDED
  };

  private final Scheduler scheduler;
  private long sequence;
  private long intentCount;

  SyntheticBackend(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void registerHandlers(Rpc rpc, int paymentShardCount) {
    for (int shard = 1; shard <= paymentShardCount; shard++) {
      int scope = shard;
      rpc.registerHandler(
          scope,
          BeginIntent.getDefaultInstance(),
          (request, responder) -> responder.accept(answerIntent(scope, request)));
      rpc.registerHandler(
          scope,
          RecordOutcome.getDefaultInstance(),
          (request, responder) -> responder.accept(answerOutcome(request.getResult())));
      rpc.registerHandler(
          scope,
          WatchOperation.getDefaultInstance(),
          (_, responder) -> responder.accept(WatchOperationResponse.getDefaultInstance()));
    }
  }

  private Message answerIntent(int shard, BeginIntent request) {
    if (++intentCount % REJECTION_INTERVAL == 0) {
      return BeginIntentResponse.newBuilder()
          .setStatus(BeginIntentResponse.Status.REJECTED)
          .setRejection(Rejection.KEY_REUSED)
          .build();
    }
    Operation grant =
        Operation.newBuilder()
            .setReference(References.createReference(shard, ++sequence))
            .setCreatedAtMs(scheduler.getWallClockMillis())
            .setIntentEpoch(request.getEpoch())
            .setBatchId(1)
            .build();
    if (scheduler.getRandom().nextInt(3) > 0) {
      return BeginIntentResponse.newBuilder().setGrant(grant).build();
    }
    Operation existing =
        request.getOperation().toBuilder()
            .mergeFrom(grant)
            .clearAttemptId()
            .setOutcome(REPLAYED_OUTCOMES[scheduler.getRandom().nextInt(REPLAYED_OUTCOMES.length)])
            .setDecision(Decision.newBuilder().setEpoch(request.getEpoch()))
            .build();
    return BeginIntentResponse.newBuilder()
        .setStatus(BeginIntentResponse.Status.EXISTING)
        .setView(Operations.createView(existing))
        .build();
  }

  private static Message answerOutcome(AcquirerResult result) {
    boolean isApproved = result.getStatus() == AcquirerResult.Status.APPROVED;
    return OutcomeResponse.newBuilder()
        .setOutcome(isApproved ? Outcome.APPROVED : Outcome.DECLINED)
        .setDecision(Decision.newBuilder().setEpoch(1).setTransactionId(result.getTransactionId()))
        .build();
  }
}
