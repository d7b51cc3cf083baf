package dev.lantern.payments.shard;

import static dev.lantern.payments.proto.OperationKind.AUTHORIZATION;
import static dev.lantern.payments.proto.OperationKind.CAPTURE;
import static dev.lantern.payments.proto.OperationKind.REFUND;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.client.SubmissionResult.Reason;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rejection or a decline is final only if no other attempt of its key can take effect. */
final class FinalRefusalTest {
  private static final SubmissionResult UNEXPECTED_STATE =
      new SubmissionResult.Rejected(Rejection.UNEXPECTED_STATE);
  private static final SubmissionResult PRECEDES_REJECTION =
      new SubmissionResult.Unavailable(Reason.PRECEDES_REJECTION);

  private final SimulatedShards cluster = new SimulatedShards(4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRefundThatArrivedBeforeItsRejectionAndAcceptsNewOne(boolean takesOver) {
    Operation payment = authorizePayment();
    Operation refund = createFollowUp(REFUND, "refund", payment, 0);
    long arrivalNanos = cluster.world.getNowNanos();
    assertThat(cluster.submitOperation(refund)).isEqualTo(UNEXPECTED_STATE);
    cluster.completeOperation(createFollowUp(CAPTURE, "capture", payment, 0));
    if (takesOver) {
      cluster.takeOver("b-store", true);
      cluster.grantLease();
      cluster.runForSeconds(1);
    }

    assertThat(cluster.awaitResult(cluster.startOperation(refund, arrivalNanos)))
        .isEqualTo(PRECEDES_REJECTION);

    assertThat(cluster.acquirers.calls).noneMatch(call -> call.hasRefund());
    assertThat(cluster.completeOperation(refund).getOperation().getOutcome())
        .isEqualTo(Outcome.APPROVED);
  }

  @ParameterizedTest
  @EnumSource(names = {"CAPTURE", "CANCEL"})
  void refusesRequestThatArrivedWhileItsPaymentWasPending(OperationKind kind) {
    var authorization = cluster.startOperation(createPayment(AUTHORIZATION, "pay", 1_000));
    cluster.runUntilSent(1);
    Operation request = createFollowUp(kind, "key", cluster.findByKey("pay").getOperation(), 0);
    long arrivalNanos = cluster.world.getNowNanos();
    assertThat(cluster.submitOperation(request)).isEqualTo(UNEXPECTED_STATE);
    cluster.awaitResult(authorization);

    assertThat(cluster.awaitResult(cluster.startOperation(request, arrivalNanos)))
        .isEqualTo(PRECEDES_REJECTION);

    assertThat(cluster.findByKey("key").hasOperation()).isFalse();
  }

  @Test
  void writesNoIntentForDelayedCopyOfRejectedRequest() {
    Operation payment = authorizePayment();
    Operation refund = createFollowUp(REFUND, "refund", payment, 0);
    BeginIntent delayedRequest =
        BeginIntent.newBuilder()
            .setOperation(refund)
            .setKeyHash(new KeyHash().hashKey(refund.getMerchant(), refund.getIdempotencyKey()))
            .setEpoch(cluster.getEpoch())
            .setIsKeyClaimed(true)
            .build();
    cluster.submitOperation(refund);
    cluster.completeOperation(createFollowUp(CAPTURE, "capture", payment, 0));
    int commandCount = cluster.getCommandCount();

    BeginIntentResponse response =
        cluster.callLeader(
            References.getShard(payment.getReference()),
            delayedRequest,
            BeginIntentResponse.getDefaultInstance());

    assertThat(response.getStatus()).isEqualTo(BeginIntentResponse.Status.CHECK_ARRIVAL);
    assertThat(cluster.getCommandCount()).isEqualTo(commandCount);
  }

  @Test
  void acceptsOldRequestWhoseKeyWasNeverRejectedAfterTakeover() {
    Operation capture = createFollowUp(CAPTURE, "capture", authorizePayment(), 0);
    long arrivalNanos = cluster.world.getNowNanos();
    cluster.runForSeconds(2);
    cluster.takeOver("b-store", true);
    cluster.grantLease();

    assertThat(cluster.awaitResult(cluster.startOperation(capture, arrivalNanos)))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  @Test
  void repeatedRejectionWritesNothing() {
    Operation refund = createFollowUp(REFUND, "refund", authorizePayment(), 0);
    cluster.submitOperation(refund);
    int commandCount = cluster.getCommandCount();

    assertThat(cluster.submitOperation(refund)).isEqualTo(UNEXPECTED_STATE);

    assertThat(cluster.getCommandCount()).isEqualTo(commandCount);
  }

  @Test
  void lateDeclineDoesNotDecideCaptureInDoubt() {
    Operation capture = createFollowUp(CAPTURE, "capture", authorizePayment(), 0);
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    Operation intent =
        ((SubmissionResult.Pending) cluster.submitOperation(capture)).view().getOperation();

    cluster.acquirers.lateResultHandler.handleLateResult(
        intent.getAcquirer(),
        intent.getReference(),
        AcquirerResult.newBuilder().setStatus(Status.DECLINED).build());
    cluster.runForSeconds(1);

    assertThat(cluster.submitOperation(capture)).isInstanceOf(SubmissionResult.Pending.class);
  }

  @Test
  void approvesACaptureWhoseCopyWasDeclinedLongBeforeItsApprovalArrives() {
    Operation capture = createFollowUp(CAPTURE, "capture", authorizePayment(), 0);
    cluster.getShardOf(capture.getPaymentReference()).getSettlement().confirmsRefusals = false;
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    cluster.submitOperation(capture);
    Operation intent = cluster.findByKey("capture").getOperation();

    cluster.acquirers.lateResultHandler.handleLateResult(
        intent.getAcquirer(), intent.getReference(), TestAcquirers.createApproval(1));
    cluster.runForSeconds(1);

    assertThat(cluster.findByKey("capture").getOperation().getOutcome())
        .isEqualTo(Outcome.APPROVED);
  }

  @Test
  void declinesAndVoidsApprovalOfLessThanAmount() {
    Operation request = createPayment(OperationKind.SALE, "pay", 1_000);
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    Operation intent =
        ((SubmissionResult.Pending) cluster.submitOperation(request)).view().getOperation();
    AcquirerResult.Builder approval = TestAcquirers.createApproval(7).toBuilder();
    approval.addTransactionsBuilder().setTransactionId(7).setAmount(999);

    cluster.acquirers.lateResultHandler.handleLateResult(
        intent.getAcquirer(), intent.getReference(), approval.build());
    cluster.runForSeconds(1);

    assertThat(cluster.completeOperation(request).getOperation().getOutcome())
        .isEqualTo(Outcome.DECLINED);
    assertThat(cluster.getShardOf(intent.getReference()).getSettlement().strayTransactionIds)
        .containsExactly(7L);
  }

  @Test
  void marksRefundThatWasNotSentAsDeferred() {
    Operation sale =
        cluster.completeOperation(createPayment(OperationKind.SALE, "pay", 1_000)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.NOT_SENT;

    SubmissionResult result = cluster.submitOperation(createFollowUp(REFUND, "refund", sale, 0));

    assertThat(((SubmissionResult.Pending) result).view().getOperation().hasDeferral()).isTrue();
  }

  private Operation authorizePayment() {
    return cluster.completeOperation(createPayment(AUTHORIZATION, "pay", 1_000)).getOperation();
  }
}
