package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.client.SubmissionResult.Reason;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.GetShardStatistics;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.ShardStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P1 to P4 and R7, for one payment. */
final class AuthorizationTest {
  private static final Operation SALE = createSale("key", 1_000);
  private static final long FIRST_REFERENCE = References.createReference(1, 1);

  private final SimulatedShards cluster = new SimulatedShards(1);
  private final TestShardGroup shard = cluster.shards.getFirst();

  @Test
  void replaysOutcomeWithoutJournalWriteOrAcquirerCall() {
    OperationView first = cluster.completeOperation(SALE);

    assertThat(first.getOperation().getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(cluster.submitOperation(SALE))
        .isEqualTo(new SubmissionResult.Completed(first, true, 0));
    assertThat(cluster.getCommandCount()).isEqualTo(2);
    assertThat(cluster.reportedIntentCount).isOne();
    assertThat(cluster.acquirers.calls).hasSize(1);
    assertThat(cluster.acquirers.reservationCount).isZero();
  }

  @Test
  void rejectsKeyWithChangedRequestButScopesKeysByMerchant() {
    cluster.completeOperation(SALE);

    assertThat(cluster.submitOperation(createSale("key", 2_000)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.KEY_REUSED));
    cluster.completeOperation(SALE.toBuilder().setMerchant(MERCHANT + 1).build());
    assertThat(cluster.acquirers.calls).hasSize(2);
  }

  @Test
  void concurrentRequestsForOneKeySendOnce() {
    var first = cluster.startOperation(SALE);
    var second = cluster.startOperation(SALE);

    assertThat(cluster.awaitResult(second)).isInstanceOf(SubmissionResult.Pending.class);
    assertThat(cluster.awaitResult(first)).isInstanceOf(SubmissionResult.Completed.class);
    assertThat(cluster.acquirers.calls).hasSize(1);
  }

  @Test
  void keysWithEqualHashesKeepSeparateOperations() {
    List<Long> references = new ArrayList<>();
    for (String key : List.of("first", "second", "first", "second")) {
      BeginIntent begin =
          BeginIntent.newBuilder()
              .setOperation(createSale(key, 1).toBuilder().setAcquirer("a").setAttemptId(5))
              .setKeyHash(42)
              .setEpoch(1)
              .build();
      references.add(
          cluster
              .callLeader(1, begin, BeginIntentResponse.getDefaultInstance())
              .getGrant()
              .getReference());
    }

    assertThat(references).map(References::getSequence).containsExactly(1L, 2L, 1L, 2L);
  }

  @Test
  void leaderWithoutConfirmationNeverAnswersPending() {
    var unused = cluster.startOperation(SALE);
    cluster.runUntilSent(1);
    shard.stallJournal();

    assertThat(cluster.submitOperation(SALE))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.SHARD_TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderChangeAtEitherCommitPutsNothingInDoubt(boolean keepsProposals) {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(1.5);
    cluster.changeLeaders("b-store", keepsProposals);
    cluster.runUntilSent(1);
    shard.stallJournal();
    cluster.runForSeconds(1.5);
    cluster.changeLeaders("a-store", keepsProposals);

    Operation payment =
        ((SubmissionResult.Completed) cluster.awaitResult(answer)).view().getOperation();
    assertThat(payment.getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(payment.getDecision().getSource()).isEqualTo(DecisionSource.ATTEMPT);
    assertThat(cluster.acquirers.calls).hasSize(1);
  }

  @Test
  void deposedGatewayReportsApprovalToNextEpochAndDoesNotReturnIt() {
    var answer = cluster.startOperation(SALE);
    cluster.runUntilSent(1);
    shard.stallJournal();
    cluster.lease.release();
    cluster.runForSeconds(90);

    assertThat(answer).isCompletedWithValue(new SubmissionResult.Unavailable(Reason.NO_LEASE));
    assertThat(cluster.client.getUnfinishedCount()).isEqualTo(1);

    cluster.takeOver("b-store", false);
    Operation payment = cluster.findByKey("key").getOperation();
    assertThat(payment.getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(payment.getDecision().getEpoch()).isEqualTo(2);
    assertThat(payment.getDecision().getSource()).isEqualTo(DecisionSource.LATE_REPORT);
    assertThat(cluster.acquirers.calls).singleElement().matches(AcquirerCall::hasAuthorize);
    assertThat(cluster.client.getUnfinishedCount()).isZero();
  }

  @Test
  void committedApprovalIsNotReturnedWithoutLease() {
    var answer = cluster.startOperation(SALE);
    cluster.runUntilSent(1);
    cluster.lease.release();

    assertThat(cluster.awaitResult(answer))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.NO_LEASE));
    assertThat(cluster.findByKey("key").getOperation().getOutcome()).isEqualTo(Outcome.APPROVED);
  }

  @Test
  void grantAfterLeaseEndedIsNeverSent() {
    var unused = cluster.startOperation(SALE);
    cluster.lease.release();
    cluster.runForSeconds(1);

    assertNeverSent();
  }

  @Test
  void gatewayPausedPastSendDeadlineNeverSends() {
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(0.01);
    cluster.getProcess("a-gateway").pause();
    shard.runRound();
    cluster.runForSeconds(5);
    cluster.getProcess("a-gateway").resume();
    cluster.runForSeconds(1);

    assertNeverSent();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 6})
  void intentThatTakeoverCommittedWithoutGrantFailsUnsent(double stallSeconds) {
    shard.stallJournal();
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(stallSeconds);
    cluster.takeOver("b-store", true);
    cluster.grantLease();
    cluster.runForSeconds(1);

    assertNeverSent();
  }

  @Test
  void retryAfterAStoreBacklogLongerThanTheSendDeadlineIsApproved() {
    cluster.getProcess("a-store").pause();
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(5);
    cluster.getProcess("a-store").resume();
    cluster.runForSeconds(2);

    assertApprovedWithOneSend(cluster.submitOperation(SALE));
  }

  @ParameterizedTest
  @ValueSource(doubles = {3.9, 6, 19})
  void intentThatCommitsLateIsSent(double stallSeconds) {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(stallSeconds);
    shard.resumeJournal();

    assertApprovedWithOneSend(cluster.awaitResult(answer));
  }

  @Test
  void paymentThatWaitsPastTheSendDeadlineHoldsNoAcquirerSlot() {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(4.1);
    assertThat(cluster.acquirers.reservationCount).isZero();

    shard.resumeJournal();

    assertApprovedWithOneSend(cluster.awaitResult(answer));
    assertThat(cluster.acquirers.reservationCount).isZero();
  }

  @Test
  void backlogOfAStalledShardFitsInTheStreamsOfItsAcquirer() {
    cluster.acquirers.streamCount = 6;
    shard.stallJournal();
    List<Operation> sales = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      sales.add(createSale("key-" + index, 1_000));
      var unused = cluster.startOperation(sales.getLast());
      cluster.runForSeconds(1);
    }
    shard.resumeJournal();
    cluster.runForSeconds(2);

    assertThat(cluster.acquirers.calls).hasSize(6);
    assertThat(sales)
        .extracting(sale -> cluster.completeOperation(sale).getOperation().getOutcome())
        .containsOnly(Outcome.APPROVED);
    assertThat(cluster.acquirers.reservationCount).isZero();
  }

  @Test
  void backlogOfAStalledShardTakesNoStreamFromOtherShards() {
    SimulatedShards shards = new SimulatedShards(2);
    shards.acquirers.streamCount = 1;
    shards.shards.getFirst().stallJournal();
    List<Operation> sales =
        IntStream.range(0, 20).mapToObj(index -> createSale("key-" + index, 1_000)).toList();
    Map<Integer, List<Operation>> salesByShard =
        sales.stream()
            .collect(
                Collectors.groupingBy(sale ->
                    KeyHash.getShard(
                        new KeyHash().hashKey(MERCHANT, sale.getIdempotencyKey()), 2)));
    var unused = shards.startOperation(salesByShard.get(1).getFirst());
    shards.runForSeconds(4.1);

    assertThat(shards.submitOperation(salesByShard.get(1).getLast()))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.SHARD_TIMEOUT));
    assertThat(shards.completeOperation(salesByShard.get(2).getFirst()).getOperation().getOutcome())
        .isEqualTo(Outcome.APPROVED);
  }

  @Test
  void lateIntentIsNotSentToADrainingAcquirer() {
    shard.stallJournal();
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(6);
    shard.getSettlement().drainingAcquirers.add("a");
    shard.resumeJournal();
    cluster.runForSeconds(1);

    assertNeverSent();
  }

  @Test
  @ExpectedToFail("2.7: a late intent cannot move away from an acquirer that permits no late send")
  void lateIntentThatItsAcquirerCannotTakeIsApproved() {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(6);
    cluster.changeLeaders("b-store", true);
    shard.getSettlement().drainingAcquirers.add("a");

    assertApprovedWithOneSend(cluster.awaitResult(answer));
  }

  @Test
  void isolatedGatewayWaitsForAGrantOnlyUntilTheSendDeadline() {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.isolateGateway();
    cluster.runForSeconds(4.1);

    assertThat(answer).isCompletedWithValue(new SubmissionResult.Unavailable(Reason.SHARD_TIMEOUT));
  }

  @Test
  @ExpectedToFail("2.7: an intent that commits after the wait for its grant fails the payment")
  void retryAfterAStallLongerThanTheGrantTimeoutIsApproved() {
    shard.stallJournal();
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(21);
    shard.resumeJournal();
    cluster.runForSeconds(2);

    assertApprovedWithOneSend(cluster.submitOperation(SALE));
  }

  @Test
  void requestThatReachesSlowNewLeaderLateGetsNewDeadline() {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(3.5);
    cluster.changeLeaders("b-store", false);
    cluster.getProcess("b-store").pause();
    cluster.runForSeconds(0.9);
    cluster.getProcess("b-store").resume();

    assertApprovedWithOneSend(cluster.awaitResult(answer));
  }

  @Test
  void replacedAttemptContinuesIfPreviousLeaderWroteItsIntent() {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(3);
    cluster.changeLeaders("b-store", true);

    assertApprovedWithOneSend(cluster.awaitResult(answer));
  }

  @Test
  void replacedAttemptKeepsItsOwnDeadlineWithoutARenewal() {
    shard.stallJournal();
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(3.5);
    cluster.changeLeaders("b-store", true);
    shard.getSettlement().drainingAcquirers.add("a");
    cluster.getProcess("b-store").pause();
    cluster.runForSeconds(0.9);
    cluster.getProcess("b-store").resume();
    cluster.runForSeconds(1);

    assertNeverSent();
  }

  @ParameterizedTest
  @ValueSource(doubles = {3.95, 6, 19})
  void intentThatANewLeaderCommitsLateIsSent(double stallSeconds) {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.runForSeconds(stallSeconds);
    cluster.changeLeaders("b-store", true);

    assertApprovedWithOneSend(cluster.awaitResult(answer));
    assertThat(cluster.acquirers.reservationCount).isZero();
  }

  @Test
  void renewalRestartsTheAgeOfAnIntentOnEveryReplica() {
    shard.stallJournal();
    var unused = cluster.startOperation(SALE);
    cluster.runForSeconds(6);
    cluster.changeLeaders("b-store", true);
    shard.stallJournal();
    cluster.runForSeconds(3);
    shard.resumeJournal();
    cluster.runUntilSent(1);
    cluster.getProcess("a-gateway").kill();
    cluster.changeLeaders("a-store", false);

    cluster.runForSeconds(5);
    assertThat(shard.getSettlement().inDoubtReferences).isEmpty();
    cluster.runForSeconds(2);
    assertThat(shard.getSettlement().inDoubtReferences).containsExactly(FIRST_REFERENCE);
  }

  @Test
  void requestFromEarlierEpochWritesNothing() {
    shard.stallJournal();
    var answer = cluster.startOperation(SALE);
    cluster.takeOver("b-store", false);

    assertThat(cluster.awaitResult(answer))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.NO_LEASE));
    assertThat(cluster.getCommandCount()).isZero();
  }

  @Test
  void ambiguousAnswerStaysPendingUntilResolution() {
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;

    assertThat(cluster.submitOperation(SALE)).isInstanceOf(SubmissionResult.Pending.class);
    assertThat(cluster.submitOperation(SALE)).isInstanceOf(SubmissionResult.Pending.class);
    assertThat(shard.getSettlement().inDoubtReferences).containsExactly(FIRST_REFERENCE);
    assertThat(readStatistics().getInDoubtByAcquirerMap()).isEqualTo(Map.of("a", 1L));

    var inquiry =
        TestAcquirers.createApproval(8).toBuilder()
            .addTransactions(AcquirerTransaction.newBuilder().setTransactionId(8))
            .addTransactions(AcquirerTransaction.newBuilder().setTransactionId(9));
    shard.getSettlement().getLeader().proposeResult(FIRST_REFERENCE, inquiry.build(), () -> {});
    cluster.runForSeconds(1);

    assertThat(cluster.completeOperation(SALE).getOperation().getDecision().getTransactionId())
        .isEqualTo(8);
    assertThat(shard.getSettlement().strayTransactionIds).containsExactly(9L);
    assertThat(cluster.acquirers.calls).hasSize(1);
    assertThat(readStatistics().getInDoubtCount()).isZero();
  }

  @Test
  void operationOfLostGatewayBecomesOverdue() {
    var unused = cluster.startOperation(SALE);
    cluster.runUntilSent(1);
    cluster.getProcess("a-gateway").kill();

    cluster.runForSeconds(5);
    assertThat(shard.getSettlement().inDoubtReferences).isEmpty();
    cluster.runForSeconds(5);
    assertThat(shard.getSettlement().inDoubtReferences).containsExactly(FIRST_REFERENCE);
  }

  @Test
  void approvalAfterVoidDecisionIsStray() {
    var answer = cluster.startOperation(SALE);
    cluster.runUntilSent(1);
    shard.getSettlement().proposeVoid(FIRST_REFERENCE);

    assertThat(
            ((SubmissionResult.Completed) cluster.awaitResult(answer))
                .view()
                .getOperation()
                .getOutcome())
        .isEqualTo(Outcome.VOIDED);
    assertThat(shard.getSettlement().strayTransactionIds).containsExactly(1L);
    assertThat(cluster.getBalance(MERCHANT).getAmountsList()).isEmpty();
  }

  @Test
  void approvalSurvivesLaterVoidAndOnlyItsDuplicateIsStray() {
    OperationView approved = cluster.completeOperation(SALE);
    shard.getSettlement().proposeVoid(FIRST_REFERENCE);
    for (long transactionId : List.of(1L, 2L)) {
      cluster.acquirers.lateResultHandler.handleLateResult(
          "a", FIRST_REFERENCE, TestAcquirers.createApproval(transactionId));
    }
    cluster.runForSeconds(1);

    assertThat(cluster.completeOperation(SALE)).isEqualTo(approved);
    assertThat(shard.getSettlement().strayTransactionIds).containsExactly(2L);
  }

  @Test
  void lateResultOfAnotherAcquirerDecidesAndVoidsNothing() {
    var answer = cluster.startOperation(SALE);
    cluster.runUntilSent(1);
    Runnable reportApproval =
        () ->
            cluster.acquirers.lateResultHandler.handleLateResult(
                "b", FIRST_REFERENCE, TestAcquirers.createApproval(7));

    reportApproval.run();
    Operation payment =
        ((SubmissionResult.Completed) cluster.awaitResult(answer)).view().getOperation();
    reportApproval.run();
    cluster.runForSeconds(1);

    assertThat(payment.getAcquirer()).isEqualTo("a");
    assertThat(payment.getDecision().getTransactionId()).isOne();
    assertThat(shard.getSettlement().strayTransactionIds).isEmpty();
  }

  @Test
  void drainingAcquirerIsReplacedBeforeIntentAndReplayNeedsNone() {
    shard.getSettlement().drainingAcquirers.add("a");
    assertThat(cluster.completeOperation(SALE).getOperation().getAcquirer()).isEqualTo("b");

    shard.getSettlement().drainingAcquirers.add("b");
    assertThat(cluster.submitOperation(createSale("other", 1)))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.NO_ACQUIRER));
    cluster.completeOperation(SALE);
    assertThat(cluster.getCommandCount()).isEqualTo(2);
    assertThat(cluster.acquirers.reservationCount).isZero();
  }

  @Test
  void refusalAtCapacityDoesNotConsumeKey() {
    cluster.isAtCapacity = true;
    assertThat(cluster.submitOperation(SALE))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.AT_CAPACITY));
    assertThat(cluster.getCommandCount()).isZero();

    cluster.isAtCapacity = false;
    cluster.completeOperation(createSale("key", 2_000));
  }

  @Test
  void recoveryHoldRefusesPaymentsAndSkipsReferencesOfLostTail() {
    cluster.isRecoveryHold = true;
    assertThat(cluster.submitOperation(SALE))
        .isEqualTo(new SubmissionResult.Unavailable(Reason.RECOVERY_HOLD));
    cluster.runForSeconds(1);

    cluster.isRecoveryHold = false;
    assertThat(
            References.getSequence(cluster.completeOperation(SALE).getOperation().getReference()))
        .isGreaterThan(1L << 31);
  }

  @Test
  void tombstonedReferenceIsNeverAssignedEvenAfterRestart() {
    shard.getSettlement().proposeVoid(FIRST_REFERENCE);
    cluster.runForSeconds(20);
    shard.restartFollower();
    cluster.changeLeaders("b-store", false);

    assertThat(
            References.getSequence(cluster.completeOperation(SALE).getOperation().getReference()))
        .isEqualTo(2);
  }

  @Test
  void journalTimeAdvancesUnderLeaderWithEarlierClock() {
    long firstMs = cluster.completeOperation(SALE).getOperation().getCreatedAtMs();
    cluster.getProcess("b-store").setWallClockErrorMillis(-TimeUnit.HOURS.toMillis(3));
    cluster.changeLeaders("b-store", false);
    cluster.runForSeconds(10);

    assertThat(cluster.completeOperation(createSale("later", 1)).getOperation().getCreatedAtMs())
        .isBetween(firstMs + 9_000, firstMs + 11_000);
  }

  private ShardStatistics readStatistics() {
    return cluster.callLeader(
        1, GetShardStatistics.getDefaultInstance(), ShardStatistics.getDefaultInstance());
  }

  private void assertApprovedWithOneSend(SubmissionResult result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            SubmissionResult.Completed.class,
            completed ->
                assertThat(completed.view().getOperation().getOutcome())
                    .isEqualTo(Outcome.APPROVED));
    assertThat(cluster.acquirers.calls).hasSize(1);
  }

  private void assertNeverSent() {
    assertThat(cluster.findByKey("key").getOperation().getOutcome()).isEqualTo(Outcome.NOT_SENT);
    assertThat(cluster.acquirers.calls).isEmpty();
  }
}
