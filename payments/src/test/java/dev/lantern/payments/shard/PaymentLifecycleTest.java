package dev.lantern.payments.shard;

import static dev.lantern.payments.proto.OperationKind.CANCEL;
import static dev.lantern.payments.proto.OperationKind.CAPTURE;
import static dev.lantern.payments.proto.OperationKind.REFUND;
import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createPayment;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.client.SubmissionResult.Reason;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Captures, cancellations, expiry and refunds, with keys in other shards than their payments. */
final class PaymentLifecycleTest {
  private static final SubmissionResult UNEXPECTED_STATE =
      new SubmissionResult.Rejected(Rejection.UNEXPECTED_STATE);

  private static final SubmissionResult PAYMENT_BUSY =
      new SubmissionResult.Unavailable(Reason.PAYMENT_BUSY);

  private final SimulatedShards cluster = new SimulatedShards(4);

  @Test
  void partialCapturePostsOnlyCapturedAmountAndLeavesReplaysUnchanged() {
    Operation request = createPayment(OperationKind.AUTHORIZATION, "pay", 1_000);
    OperationView authorized = cluster.completeOperation(request);
    Operation payment = authorized.getOperation();
    assertThat(cluster.getBalance(MERCHANT).getAmountsList()).isEmpty();

    Operation capture = createFollowUp(CAPTURE, "capture", payment, 600);
    OperationView captured = cluster.completeOperation(capture);
    cluster.completeOperation(createFollowUp(REFUND, "refund", payment, 100));

    assertThat(cluster.acquirers.calls.get(1).getCapture().getAuthorizationTransactionId())
        .isEqualTo(payment.getDecision().getTransactionId());
    assertThat(getStatus()).isEqualTo(PaymentStatus.SUCCEEDED);
    assertThat(getPendingAmount()).isEqualTo(500);
    assertThat(cluster.completeOperation(request)).isEqualTo(authorized);
    assertThat(cluster.completeOperation(capture)).isEqualTo(captured);
    assertThat(cluster.findByKey("capture").getState().getRefundedAmount()).isEqualTo(100);
  }

  @Test
  void rejectsRequestsThatPaymentDoesNotPermitWithoutConsumingKey() {
    Operation payment = authorizePayment();
    Operation foreignCapture =
        createFollowUp(CAPTURE, "key", payment, 0).toBuilder().setMerchant(MERCHANT + 1).build();

    assertThat(cluster.submitOperation(createFollowUp(REFUND, "key", payment, 0)))
        .isEqualTo(UNEXPECTED_STATE);
    assertThat(cluster.submitOperation(createFollowUp(CAPTURE, "key", payment, 1_001)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.AMOUNT_TOO_LARGE));
    assertThat(cluster.submitOperation(foreignCapture))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
    cluster.completeOperation(createFollowUp(CAPTURE, "key", payment, 0));
    assertThat(cluster.submitOperation(createFollowUp(CAPTURE, "again", payment, 0)))
        .isEqualTo(UNEXPECTED_STATE);
    assertThat(cluster.submitOperation(createFollowUp(CANCEL, "again", payment, 0)))
        .isEqualTo(UNEXPECTED_STATE);
  }

  @Test
  void keyCannotBeReusedForAnotherPaymentOrEndpointInAnyShard() {
    List<SubmissionResult> answers = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      Operation sale = cluster.completeOperation(createSale("pay" + index, 100)).getOperation();
      answers.add(cluster.submitOperation(createFollowUp(REFUND, "shared", sale, 0)));
    }
    answers.add(cluster.submitOperation(createSale("shared", 100)));

    assertThat(answers.getFirst()).isInstanceOf(SubmissionResult.Completed.class);
    assertThat(answers.subList(1, 13))
        .containsOnly(new SubmissionResult.Rejected(Rejection.KEY_REUSED));
  }

  @Test
  void concurrentRefundsNeverExceedCapturedAmount() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    var answers =
        IntStream.range(0, 10)
            .mapToObj(
                index -> cluster.startOperation(createFollowUp(REFUND, "r" + index, sale, 300)))
            .toList();

    assertThat(answers)
        .map(cluster::awaitResult)
        .filteredOn(SubmissionResult.Completed.class::isInstance)
        .hasSize(3);
    assertThat(
            cluster
                .completeOperation(createFollowUp(REFUND, "rest", sale, 0))
                .getOperation()
                .getAmount())
        .isEqualTo(100);
    assertThat(cluster.submitOperation(createFollowUp(REFUND, "more", sale, 0)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.ALREADY_REFUNDED));
    assertThat(getPendingAmount()).isZero();
  }

  @Test
  void pendingRefundKeepsItsReservationAcrossTakeoverAndVoidUntilDeclined() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    Operation refund = createFollowUp(REFUND, "refund", sale, 0);
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    cluster.submitOperation(refund);
    cluster.takeOver("b-store", false);
    cluster.grantLease();

    long reference =
        ((SubmissionResult.Pending) cluster.submitOperation(refund))
            .view()
            .getOperation()
            .getReference();
    assertThat(cluster.submitOperation(createFollowUp(REFUND, "second", sale, 0)))
        .isEqualTo(PAYMENT_BUSY);
    assertThat(cluster.acquirers.calls).hasSize(2);

    cluster.getShardOf(reference).getSettlement().proposeVoid(reference);
    assertThat(cluster.submitOperation(createFollowUp(REFUND, "second", sale, 0)))
        .isEqualTo(PAYMENT_BUSY);
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    cluster.completeOperation(Attempts.createRequest(cluster.findByKey("refund").getOperation()));
    assertThat(cluster.completeOperation(refund).getOperation().getOutcome())
        .isEqualTo(Outcome.DECLINED);
    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    cluster.completeOperation(createFollowUp(REFUND, "second", sale, 0));
    assertThat(getPendingAmount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void exactlyOneOfConcurrentCaptureAndCancelWins(int keySuffix) {
    Operation payment = authorizePayment();
    var capture =
        cluster.startOperation(createFollowUp(CAPTURE, "capture" + keySuffix, payment, 0));
    var cancel = cluster.startOperation(createFollowUp(CANCEL, "cancel" + keySuffix, payment, 0));

    boolean isCaptured = cluster.awaitResult(capture) instanceof SubmissionResult.Completed;
    assertThat(cluster.awaitResult(isCaptured ? cancel : capture)).isEqualTo(UNEXPECTED_STATE);
    assertThat(getStatus())
        .isEqualTo(isCaptured ? PaymentStatus.SUCCEEDED : PaymentStatus.CANCELED);
    assertThat(cluster.acquirers.calls).hasSize(isCaptured ? 2 : 1);
  }

  @Test
  void declinedCaptureLeavesPaymentCapturable() {
    Operation payment = authorizePayment();
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    cluster.completeOperation(createFollowUp(CAPTURE, "capture", payment, 0));

    assertThat(getStatus()).isEqualTo(PaymentStatus.REQUIRES_CAPTURE);
  }

  @Test
  void unsentCaptureIsDeferredAndNeverVoided() {
    Operation payment = authorizePayment();
    cluster.acquirers.nextStatus = () -> Status.NOT_SENT;
    SubmissionResult answer =
        cluster.submitOperation(createFollowUp(CAPTURE, "capture", payment, 0));
    long reference = ((SubmissionResult.Pending) answer).view().getOperation().getReference();
    TestSettlement settlement = cluster.getShardOf(reference).getSettlement();
    settlement.proposeVoid(reference);

    assertThat(settlement.inDoubtReferences).isEmpty();
    assertThat(cluster.submitOperation(createFollowUp(CANCEL, "cancel", payment, 0)))
        .isEqualTo(PAYMENT_BUSY);
    assertThat(getStatus()).isEqualTo(PaymentStatus.PROCESSING);

    cluster.acquirers.nextStatus = () -> Status.APPROVED;
    Operation attempt = Attempts.createRequest(cluster.findByKey("capture").getOperation());
    cluster.completeOperation(attempt);
    cluster.completeOperation(attempt);

    assertThat(cluster.acquirers.calls.getLast().getCapture().getOperation().getReference())
        .isEqualTo(reference);
    assertThat(getStatus()).isEqualTo(PaymentStatus.SUCCEEDED);
    assertThat(getPendingAmount()).isEqualTo(1_000);
  }

  @Test
  void refundStaysPendingHoweverManyAttemptsAreVoided() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    Operation request = createFollowUp(REFUND, "refund", sale, 0);
    for (int count = 1; count <= 100; count++) {
      long reference =
          ((SubmissionResult.Pending) cluster.submitOperation(request))
              .view()
              .getOperation()
              .getReference();
      cluster.getShardOf(reference).getSettlement().proposeVoid(reference);
      cluster.runForSeconds(1);
      Operation refund = cluster.findByKey("refund").getOperation();
      assertThat(refund.getOutcome()).isEqualTo(Outcome.PENDING);
      request = Attempts.createRequest(refund);
    }
  }

  @Test
  void refundOfRemainderWaitsForPendingPartialRefund() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    var unused = cluster.startOperation(createFollowUp(REFUND, "part", sale, 300));
    cluster.runUntilSent(2);
    cluster.acquirers.nextStatus = () -> Status.APPROVED;

    OperationView refund = cluster.completeOperation(createFollowUp(REFUND, "rest", sale, 0));

    assertThat(refund.getOperation().getAmount()).isEqualTo(1_000);
  }

  @Test
  void listsRefundEventsOfOneMillisecondInTheOrderOfTheirTotals() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    List<Operation> refunds = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      cluster.submitOperation(createFollowUp(REFUND, "r" + index, sale, 10));
      refunds.add(cluster.findByKey("r" + index).getOperation());
    }

    for (Operation refund : refunds.reversed()) {
      cluster.acquirers.lateResultHandler.handleLateResult(
          refund.getAcquirer(),
          refund.getReference(),
          TestAcquirers.createApproval(refund.getReference()));
    }
    cluster.runForSeconds(1);

    var query = ListOperations.newBuilder().setMerchant(MERCHANT).setLimit(10);
    assertThat(
            cluster
                .listAllPages(query.addListings(Listing.REFUND_SUCCEEDED))
                .getFirst()
                .getViewsList())
        .extracting(view -> view.getOperation().getDecision().getPaymentState().getRefundedAmount())
        .containsExactly(30L, 20L, 10L);
  }

  @Test
  void startsNoFurtherAttemptDuringSwitchover() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.NOT_SENT;
    cluster.submitOperation(createFollowUp(REFUND, "refund", sale, 0));
    Operation attempt = Attempts.createRequest(cluster.findByKey("refund").getOperation());
    cluster.acquirers.nextStatus = () -> Status.APPROVED;

    cluster.isDraining = true;
    assertThat(cluster.submitOperation(attempt)).isInstanceOf(SubmissionResult.Unavailable.class);

    cluster.isDraining = false;
    assertThat(cluster.completeOperation(attempt).getOperation().getOutcome())
        .isEqualTo(Outcome.APPROVED);
  }

  @Test
  void leaderThatOpenedAtCheckpointCountsNoFailedRefund() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    cluster.acquirers.nextStatus = () -> Status.DECLINED;
    for (int index = 0; index < 100; index++) {
      cluster.completeOperation(createFollowUp(REFUND, "refund" + index, sale, 1));
    }
    cluster.runForSeconds(120);
    cluster.getShardOf(sale.getReference()).restartFollower();
    cluster.changeLeaders("b-store", true);
    int commandCount = cluster.getCommandCount();

    cluster.completeOperation(createFollowUp(REFUND, "pay-last", sale, 1));

    assertThat(cluster.getCommandCount() - commandCount).as("claim, intent, result").isEqualTo(3);
  }

  @Test
  void failedRefundsDoNotCountTowardTheLimit() {
    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();
    for (int index = 0; index < 200; index++) {
      Status status = index < 100 ? Status.DECLINED : Status.APPROVED;
      cluster.acquirers.nextStatus = () -> status;
      cluster.completeOperation(createFollowUp(REFUND, "refund" + index, sale, 1));
    }

    assertThat(cluster.submitOperation(createFollowUp(REFUND, "last", sale, 1)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.TOO_MANY_REFUNDS));
    assertThat(getPendingAmount()).isEqualTo(900);
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "RATE_LIMITED", "NOT_PROCESSED"})
  void paymentThatTheAcquirerDidNotProcessFailsWithoutAnInquiry(Status status) {
    cluster.acquirers.nextStatus = () -> status;

    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();

    assertThat(sale.getOutcome()).isEqualTo(Outcome.NOT_SENT);
    assertThat(sale.getDecision().getDeclineReason())
        .isEqualTo(DeclineReason.DECLINE_REASON_INVALID_OPERATION);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersions.FORMAT_3, FormatVersions.FORMAT_4})
  void storesTheNetworksDeclineFromFormat4(int formatVersion) {
    cluster.setFormatVersion(formatVersion);
    cluster.acquirers.nextStatus = () -> Status.DECLINED;

    Operation sale = cluster.completeOperation(createSale("pay", 1_000)).getOperation();

    assertThat(sale.getDecision().hasNetworkDecline())
        .isEqualTo(formatVersion == FormatVersions.FORMAT_4);
  }

  @Test
  void uncapturedAuthorizationsExpireAfterSevenDays() {
    Operation payment = authorizePayment();
    for (int index = 0; index < 600; index++) {
      var unused =
          cluster.startOperation(createPayment(OperationKind.AUTHORIZATION, "k" + index, 50));
    }
    cluster.runForSeconds(2);
    cluster.completeOperation(
        createFollowUp(CAPTURE, "capture", cluster.findByKey("k0").getOperation(), 0));

    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(7) - TimeUnit.MINUTES.toMillis(5));
    assertThat(getStatus()).isEqualTo(PaymentStatus.REQUIRES_CAPTURE);
    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(7));

    assertThat(cluster.findByKey("pay").getState().getIsExpired()).isTrue();
    assertThat(cluster.shards)
        .flatMap(shard -> shard.getSettlement().decisions)
        .filteredOn(operation -> operation.getKind() == CANCEL)
        .hasSize(600);
    assertThat(cluster.submitOperation(createFollowUp(CAPTURE, "late", payment, 0)))
        .isEqualTo(UNEXPECTED_STATE);
  }

  @Test
  void authorizationDoesNotExpireByAnUnconfirmedClock() {
    cluster.completeOperation(createPayment(OperationKind.AUTHORIZATION, "pay", 50));

    cluster.getProcess("a-store").setWallClockErrorMillis(TimeUnit.DAYS.toMillis(8));
    cluster.runForSeconds(61);

    assertThat(getStatus()).isEqualTo(PaymentStatus.REQUIRES_CAPTURE);
  }

  @Test
  void adoptedAuthorizationExpiresInTheSameTerm() {
    long reference = References.createReference(1, 2);
    TestSettlement settlement = cluster.getShardOf(reference).getSettlement();
    settlement.proposeVoid(reference);
    for (int index = 0; index < 40; index++) {
      cluster.completeOperation(createSale("pay" + index, 100));
    }
    cluster.runForSeconds(61);
    settlement.proposeAdoption(reference);
    cluster.runForSeconds(1);

    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(8));

    assertThat(settlement.decisions.getLast().getPaymentReference()).isEqualTo(reference);
  }

  @Test
  void adoptedAuthorizationDelaysTheExpiryOfNoLaterOne() {
    long reference = References.createReference(1, 1);
    TestSettlement settlement = cluster.getShardOf(reference).getSettlement();
    settlement.proposeVoid(reference);
    cluster.runForSeconds(1);
    for (int index = 0; index < 40; index++) {
      cluster.completeOperation(createPayment(OperationKind.AUTHORIZATION, "k" + index, 50));
    }
    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(5));
    settlement.proposeAdoption(reference);
    cluster.runForSeconds(1);

    cluster.advanceLeaderClock(TimeUnit.DAYS.toMillis(8));

    for (int index = 0; index < 40; index++) {
      assertThat(cluster.findByKey("k" + index).getState().getIsExpired()).isTrue();
    }
  }

  /** Each sale stands for about 290,000 of the largest that the API accepts. */
  @Test
  void paymentsAreRejectedBeforeTheSumOfAllShardsOverflows() {
    List<SubmissionResult> results = new ArrayList<>();
    for (int index = 0; index < 160; index++) {
      results.add(cluster.submitOperation(createSale("pay" + index, 1L << 58)));
      cluster.runForSeconds(1);
    }

    assertThat(results.getLast()).isEqualTo(new SubmissionResult.Rejected(Rejection.LEDGER_FULL));
    assertThat(getPendingAmount()).isEqualTo(1L << 62);
    Operation sale = cluster.findByKey("pay0").getOperation();
    cluster.completeOperation(createFollowUp(REFUND, "refund", sale, 0));
    cluster.completeOperation(createSale("other", 100).toBuilder().setCurrency("eur").build());
  }

  @Test
  void storedPaymentMethodIsPrivateToItsMerchant() {
    Operation stored =
        cluster
            .completeOperation(createPayment(OperationKind.PAYMENT_METHOD, "card", 0))
            .getOperation();
    FindOperation.Builder query = FindOperation.newBuilder().setReference(stored.getReference());

    assertThat(cluster.findOperation(query.setMerchant(MERCHANT)).getView().getOperation())
        .isEqualTo(stored);
    assertThat(cluster.findOperation(query.setMerchant(MERCHANT + 1)).hasView()).isFalse();
    assertThat(cluster.acquirers.calls).isEmpty();
  }

  private Operation authorizePayment() {
    return cluster
        .completeOperation(createPayment(OperationKind.AUTHORIZATION, "pay", 1_000))
        .getOperation();
  }

  private PaymentStatus getStatus() {
    OperationView view = cluster.findByKey("pay");
    return PaymentStatus.getStatus(view.getOperation(), view.getState());
  }

  private long getPendingAmount() {
    return cluster.getBalance(MERCHANT).getAmounts(0).getPending();
  }
}
