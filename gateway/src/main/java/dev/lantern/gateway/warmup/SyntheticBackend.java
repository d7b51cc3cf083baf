package dev.lantern.gateway.warmup;

import com.google.protobuf.Message;
import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.dialect.MessageDefinition;
import dev.lantern.acquirer.iso.dialect.MessageKind;
import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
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
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Answers in place of the shard leaders and the acquirers during the warm-up, with the mixture of
 * results that follows a takeover: grants, replays, pending payments, declines, voids and reused
 * keys.
 */
final class SyntheticBackend implements AcquirerPort, AcquirerRouter {
  private static final String APPROVAL_CODE = "123456";
  private static final int ISO_APPROVAL_CODE_FIELD = 38;
  private static final int ISO_RESPONSE_CODE_FIELD = 39;
  private static final int ISO_TRANSACTION_ID_FIELD = 62;
  private static final CallContext CONTEXT = CallContext.createDetached(0);
  private static final int REJECTION_INTERVAL = 100;
  private static final Outcome[] REPLAYED_OUTCOMES = {
    Outcome.APPROVED, Outcome.PENDING, Outcome.APPROVED, Outcome.DECLINED, Outcome.VOIDED
  };

  private final Scheduler scheduler;
  private long sequence;
  private long intentCount;

  SyntheticBackend(Scheduler scheduler, Rpc rpc, int paymentShardCount) {
    this.scheduler = scheduler;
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

  @Override
  public void send(
      AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
    boolean isApproved = scheduler.getRandom().nextInt(10) > 0;
    AcquirerResult.Builder result =
        sendGuard.getAsBoolean() && scheduler.getRandom().nextBoolean()
            ? exchangeIsoMessages(call, isApproved)
            : exchangeJsonDocuments(call, isApproved);
    scheduler.execute(() -> onResult.accept(result.setDurationMicros(200_000).build()));
  }

  @Override
  public void setLateResultHandler(LateResultHandler handler) {
    // Every result is delivered to its own call.
  }

  @Override
  public String reserveAcquirer(Predicate<String> isDraining) {
    return "warm-up";
  }

  @Override
  public void releaseAcquirer(String acquirer) {
    // A reservation holds nothing.
  }

  private AcquirerResult.Builder exchangeIsoMessages(AcquirerCall call, boolean isApproved) {
    MessageDefinition definition = DialectFile.SIMULATOR.getMessage(MessageKind.ofCall(call));
    WireFormat format = DialectFile.SIMULATOR.format();
    ByteBuf frame =
        format.encodeFrame(
            definition
                .createRequest(call, sequence, CONTEXT)
                .setField(ISO_RESPONSE_CODE_FIELD, isApproved ? "00" : "05")
                .setField(ISO_APPROVAL_CODE_FIELD, APPROVAL_CODE)
                .setNumber(ISO_TRANSACTION_ID_FIELD, sequence));
    return definition.readResult(
        format.decodeMessage(frame.skipBytes(format.getFraming().getPrefixByteCount())));
  }

  private static AcquirerResult.Builder exchangeJsonDocuments(
      AcquirerCall call, boolean isApproved) {
    String response =
        "{\"reference\":\""
            + AcquirerReferences.formatReference(call.getAuthorize().getOperation().getReference())
            + "\",\"status\":\""
            + (isApproved ? "approved" : "declined")
            + "\",\"approval_code\":\""
            + APPROVAL_CODE
            + "\",\"transaction_id\":"
            + JsonCodec.encodeCall(call, CONTEXT).length
            + "}";
    return JsonCodec.decodeResponse(response.getBytes(StandardCharsets.US_ASCII)).result();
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
