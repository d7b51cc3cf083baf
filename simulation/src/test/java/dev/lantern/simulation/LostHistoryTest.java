package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static dev.lantern.simulation.RecoveryScenarios.createFixture;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.restartGateways;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The acquirer holds transactions and batches that the ledger lacks, as after a restore. */
class LostHistoryTest {
  @ParameterizedTest
  @EnumSource(names = {"A", "B", "E"})
  void showsTheWholeGapAndSettlesWhatTheOperatorAdopts(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    List<Operation> authorizations = fixture.createAuthorizations(6);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    LostHistory history = new LostHistory(fixture);
    long adoptedSettledId = history.sendSale();
    long refundedId = history.sendSale();
    long settledCaptureId = history.sendCapture(authorizations.get(0));
    closeUnrecordedBatch(fixture, 1, true);
    long secondBatchId = history.sendSale();
    closeUnrecordedBatch(fixture, 2, true);
    long adoptedOpenId = history.sendSale();
    long voidedId = history.sendSale();
    long openCaptureId = history.sendCapture(authorizations.get(1));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    long refundId = history.sendRefund(sale, 40);

    List<SettlementException> gap = searchGap(fixture);

    assertThat(gap)
        .allMatch(item -> item.getKey().getKind() == ExceptionKind.UNRECORDED_TRANSACTION)
        .extracting(item -> item.getKey().getSubject() + "@" + item.getBatchId())
        .containsExactlyInAnyOrder(
            adoptedSettledId + "@1",
            refundedId + "@1",
            settledCaptureId + "@1",
            secondBatchId + "@2",
            adoptedOpenId + "@0",
            voidedId + "@0",
            openCaptureId + "@0",
            refundId + "@0");
    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    for (SettlementException item : gap) {
      long id = item.getKey().getSubject();
      var command =
          ResolveException.newBuilder()
              .setAction(id == refundedId || id == voidedId ? Action.VOID : Action.ADOPT)
              .setMerchant(1)
              .setPaymentReference(id == refundId ? sale.getReference() : 0);
      assertThat(resolveException(fixture, item, command)).isEmpty();
      assertThat(resolveException(fixture, item, command)).as("a repetition").isEmpty();
    }
    auditLedger(fixture);
    releaseHold(fixture);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(10));
    fixture.closeBatch();

    assertThat(findUnsettled(fixture)).isEmpty();
    assertThat(fixture.acquirer.getTransactions().get((int) voidedId - 1).isLive()).isFalse();
    assertThat(findRefundedIds(fixture))
        .containsExactlyInAnyOrder(refundedId, sale.getDecision().getTransactionId());
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void neitherVoidsNorRefundsTheGapWithoutAnOperator(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    LostHistory history = new LostHistory(fixture);
    history.sendSale();
    closeUnrecordedBatch(fixture, 1, true);
    history.sendSale();
    searchGap(fixture);
    releaseHold(fixture);

    fixture.closeBatch();
    fixture.closeBatch();

    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
    List<SettlementException> gap = findOpenExceptions(fixture);
    assertThat(gap).hasSize(2);
    gap.forEach(item -> assertThat(resolveException(fixture, item, Action.ADOPT)).isEmpty());
    fixture.closeBatch();
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(1_000);
    assertBalanceIsSettled(fixture);
  }

  @Test
  void paysNoRetryOfALostRefundWhoseKeyIsAdopted() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation sale = createSaleWithLostRefund(fixture, 40);
    // The fixture's next request has this key.
    var adoption =
        ResolveException.newBuilder()
            .setPaymentReference(sale.getReference())
            .setIdempotencyKey(ByteString.copyFromUtf8("key-5"));
    assertThat(resolveException(fixture, searchGap(fixture).getFirst(), adoption)).isEmpty();
    releaseHold(fixture);

    for (int count = 0; count < 2; count++) {
      fixture.submitOperation(createRefundRequest(sale, 40));
      fixture.runFor(Duration.ofSeconds(10));
      assertThat(fixture.getSentCalls(REFUND)).hasSize(count);
    }
  }

  /** The queued refund has key-5. Any other key names a second refund of the same amount. */
  @ParameterizedTest
  @CsvSource({"'',1", "key-5,1", "lost-key,2"})
  void adoptsALostRefundAsAQueuedOneUnlessTheirKeysDiffer(String key, int expectedRefundCount) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation sale = createSaleWithLostRefund(fixture, 40);
    fixture.acquirer.setMode(Mode.DOWN);
    fixture.submitOperation(createRefundRequest(sale, 40));
    fixture.runFor(Duration.ofSeconds(3));
    setHold(fixture);
    fixture.acquirer.setMode(Mode.NORMAL);
    var adoption =
        ResolveException.newBuilder()
            .setPaymentReference(sale.getReference())
            .setIdempotencyKey(ByteString.copyFromUtf8(key));

    resumeSuspendedRefunds(fixture);
    assertThat(resolveException(fixture, searchGap(fixture).getFirst(), adoption)).isEmpty();
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(1));
    fixture.closeBatch();

    assertThat(findRefundedIds(fixture)).hasSize(expectedRefundCount);
    assertBalanceIsSettled(fixture);
  }

  /** The lost history voided the refund's first attempt, and paid the second. */
  @Test
  void paysARefundOnceThatStaysInDoubtWhileTheGapIsSearched() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    Runnable healLinks = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    fixture.submitOperation(createRefundRequest(sale, 40));
    fixture.runFor(Duration.ofSeconds(1));

    Runnable endFault =
        fixture.acquirer.addCallFault(
            new CallFault(CallFault.Effect.REJECTION, Set.of(INQUIRE), 1, false));
    healLinks.run();
    new LostHistory(fixture).sendRefund(sale, 40);
    fixture.runFor(Duration.ofSeconds(5));
    SettlementException refund = searchGap(fixture).getFirst();
    var command = ResolveException.newBuilder().setPaymentReference(sale.getReference());

    resumeSuspendedRefunds(fixture);
    assertThat(resolveException(fixture, refund, command)).isEmpty();
    assertThat(findOpenExceptions(fixture))
        .extracting(SettlementException::getRemedy)
        .containsExactly(Remedy.ADOPTION_PENDING);
    endFault.run();
    fixture.waitUntilResolved(Duration.ofSeconds(20));
    releaseHold(fixture);
    fixture.runFor(Duration.ofSeconds(20));
    fixture.closeBatch();

    assertThat(findRefundedIds(fixture)).hasSize(1);
    fixture.checkSettlement();
  }

  @Test
  void refusesToCancelAPaymentThatTheLostHistoryCaptured() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    List<Operation> authorizations = fixture.createAuthorizations(5).subList(0, 2);
    long capturedId = new LostHistory(fixture).sendCapture(authorizations.getFirst());
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(INQUIRE), 0.03, true));
    setHold(fixture);
    releaseHold(fixture);

    submitFollowUps(fixture, OperationKind.CANCEL, authorizations);
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
    submitFollowUps(fixture, OperationKind.CANCEL, authorizations);
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.acquirer.getTransaction(capturedId).isLive()).isTrue();
    assertThat(fixture.getSentCalls(REVERSE)).hasSize(1);
  }

  @Test
  void closesABatchOfWhichTheLostHistoryUploadedAFurtherPart() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    int shardCount = fixture.cluster.getTopology().getPaymentShardCount();
    var part = UploadBatchPartCall.newBuilder().setBatchId(1).setPartId(3L * shardCount + 1);
    sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setUploadBatchPart(part));
    fixture.startPayments(20);

    fixture.closeBatch();

    fixture.checkSettlement();
  }

  @Test
  void uploadsNoCaptureThatAnEarlierBatchSettled() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    Runnable endFault = rejectCalls(fixture, AcquirerCall.KindCase.CLOSE_BATCH);
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(3));
    // The ledger has this capture in batch 2.
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(authorization));
    fixture.runFor(Duration.ofSeconds(3));
    endFault.run();
    closeUnrecordedBatch(fixture, 1, true);
    fixture.waitUntil("batch 1 settles", fixture::isCloseFinished, Duration.ofMinutes(1));

    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void sendsNoQueuedCaptureOrRefundAgainThatTheLostHistorySent() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    fixture.acquirer.setMode(Mode.DOWN);
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(authorization));
    submitFollowUps(fixture, OperationKind.REFUND, List.of(sale));
    fixture.runFor(Duration.ofSeconds(5));
    Runnable healLinks =
        fixture.cluster.getAcquirerLinks().addCut(node -> node.location() != Location.THIRD, false);
    LostHistory history = new LostHistory(fixture);
    setHold(fixture);
    fixture.acquirer.setMode(Mode.NORMAL);
    history.sendCapture(authorization, 900);
    history.sendRefund(sale, sale.getAmount());
    closeUnrecordedBatch(fixture, 1, true);
    healLinks.run();
    SettlementException refund = searchGap(fixture).getFirst();
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(2));

    var command = ResolveException.newBuilder().setPaymentReference(sale.getReference());
    assertThat(resolveException(fixture, refund, command)).isEmpty();
    fixture.closeBatch();

    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    fixture.checkSettlement();
    assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @EnumSource(names = {"A", "B", "E"})
  void settlesNewPaymentsAfterTheLedgerLostAClose(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    closeUnrecordedBatch(fixture, 1, false);
    fixture.startPayments(40);
    fixture.runFor(Duration.ofSeconds(3));

    fixture.closeBatch();
    assertThat(readBalance(fixture).getAvailable()).isZero();
    auditLedger(fixture);
    fixture.cluster.restartStores(List.of(fixture.acquirer.getProfile()));
    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  /** Shards are archived independently, so either can lack the last steps of a close. */
  @ParameterizedTest
  @CsvSource({"3, 3", "3, 2", "3, 1", "3, 0", "2, 3", "1, 3", "0, 3", "2, 0"})
  void settlesTheNextBatchAfterAShardLostStepsOfAClose(int homeStepCount, int otherStepCount) {
    SettlementFixture fixture =
        createFixture(
            AcquirerContract.B,
            Duration.ofHours(12),
            topology -> topology.getPaymentShardCount() == 2);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    closeUnrecordedBatch(fixture, 1, true);
    fixture.acquirer.setMode(Mode.DOWN);
    commitSteps(fixture, 2, otherStepCount);
    commitSteps(fixture, 1, homeStepCount);
    restartGateways(fixture);
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(20));
    fixture.startPayments(40);

    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(fixture.readProgress().getBatchId()).isEqualTo(3);
    assertThat(fixture.readExceptions()).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void refundsNoApprovalOfTheLedgerAfterAnAcquirerIsRenamed() {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.B, 1, Duration.ofMinutes(10));
    fixture.startPayments(40);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.closeBatch();
    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(3));
    AcquirerProfile profile = fixture.acquirer.getProfile();
    List<AcquirerProfile> renamedProfiles =
        List.of(
            new AcquirerProfile(
                "renamed",
                profile.weight(),
                profile.maxLatencyMs(),
                profile.maxRequestAgeMs(),
                profile.connection(),
                profile.recovery(),
                profile.settlement()));
    fixture.cluster.getAcquirerLinks().setProfiles(renamedProfiles);
    restartGateways(fixture);
    fixture.cluster.restartStores(renamedProfiles);

    fixture.runUntilMs(fixture.cutoffMs);

    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .containsOnly(ExceptionKind.UNEXPECTED_IN_REPORT);
  }

  @ParameterizedTest
  @EnumSource(names = {"A", "B", "E"})
  void leavesTheVoidOfAPaymentThatWasOpenAtTheGapToAnOperator(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    Runnable acceptInquiries = rejectCalls(fixture, AcquirerCall.KindCase.INQUIRE);
    fixture.acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    fixture.startPayments(10);
    setHold(fixture);
    releaseHold(fixture);
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);

    fixture.waitUntilResolved(Duration.ofMinutes(9));
    acceptInquiries.run();
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    List<SettlementException> withheldVoids =
        findOpenExceptions(fixture).stream()
            .filter(item -> item.getKey().getKind() == ExceptionKind.VOID_WITHHELD)
            .toList();
    assertThat(withheldVoids).hasSize(10);
    for (SettlementException item : withheldVoids) {
      assertThat(
              resolveException(fixture, item, ResolveException.newBuilder().setAction(Action.VOID)))
          .isEmpty();
    }
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(fixture.acquirer.getTransactions()).noneMatch(ModelTransaction::isLive);
  }

  @Test
  void reportsAFailingRefundAndPaysItDespiteThatException() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    Runnable healLinks = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    fixture.submitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.REFUND)
            .setPaymentReference(sale.getReference()));
    fixture.runFor(Duration.ofMillis(300));
    healLinks.run();
    // Each attempt is then lost in the same way.
    fixture.setCallListener(call -> {
      if (call.hasRefund()) {
        fixture.world.schedule(1, fixture.cluster.getAcquirerLinks().addCut(_ -> true, false));
      }
    });
    searchGap(fixture);
    resumeSuspendedRefunds(fixture);
    releaseHold(fixture);

    fixture.waitUntil(
        "an exception is raised",
        () -> !findOpenExceptions(fixture).isEmpty(),
        Duration.ofMinutes(5));
    assertThat(findOpenExceptions(fixture).getFirst().getKey().getKind())
        .isEqualTo(ExceptionKind.REFUND_UNRESOLVED);
    fixture.setCallListener(_ -> {});
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(findRefundedIds(fixture)).containsExactly(sale.getDecision().getTransactionId());
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void withholdsTheRefundOfALateVoidThatWasPendingAtTheNextGap() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    new LostHistory(fixture).sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    Runnable acceptVoids = rejectCalls(fixture, AcquirerCall.KindCase.REVERSE);
    assertThat(resolveException(fixture, sale, Action.VOID)).isEmpty();
    releaseHold(fixture);
    setHold(fixture);
    fixture.acquirer.runCutoff();
    acceptVoids.run();
    searchGap(fixture);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(3));

    assertThat(findRefundedIds(fixture)).isEmpty();
    assertThat(findOpenExceptions(fixture))
        .extracting(SettlementException::getRemedy)
        .containsExactly(Remedy.REFUND_WITHHELD);
    assertThat(resolveException(fixture, sale, Action.VOID)).isEmpty();
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(findRefundedIds(fixture)).containsExactly(sale.getKey().getSubject());
  }

  @Test
  void reportsARejectedCaptureThatWasQueuedBeforeTheGap() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    rejectCalls(fixture, AcquirerCall.KindCase.CAPTURE);
    fixture.submitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.CAPTURE)
            .setPaymentReference(authorization.getReference()));
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(resolveException(fixture, searchGap(fixture).getFirst(), Action.RESUBMIT)).isEmpty();
    releaseHold(fixture);

    fixture.runFor(Duration.ofMinutes(4));

    assertThat(findOpenExceptions(fixture))
        .extracting(item -> item.getKey().getKind())
        .containsExactly(ExceptionKind.CAPTURE_UNRESOLVED);
  }

  @Test
  void reusesNoReferenceThatFollowsAnAdoptionFromALostHold() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    // The hold skips fewer than 2^32 sequence numbers, so this one lies ahead.
    long lostSequence = 1L << 32;
    sendUnrecordedSale(fixture, References.createReference(1, lostSequence));
    var adoption = ResolveException.newBuilder().setAction(Action.ADOPT).setMerchant(1);
    assertThat(resolveException(fixture, searchGap(fixture).getFirst(), adoption)).isEmpty();
    releaseHold(fixture);

    fixture.startPayments(20);

    assertThat(fixture.getSentCalls(AcquirerCall.KindCase.AUTHORIZE))
        .extracting(sent ->
            References.getSequence(sent.call().getAuthorize().getOperation().getReference())
                - lostSequence)
        .noneMatch(lead -> lead > 0 && lead < 1_000_000);
  }

  static Runnable rejectCalls(SettlementFixture fixture, AcquirerCall.KindCase kind) {
    return fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(kind), 1, /* isPermanent= */ true));
  }

  static void assertBalanceIsSettled(SettlementFixture fixture) {
    Balance.Amounts balance = readBalance(fixture);
    assertThat(balance.getPending()).isZero();
    assertThat(balance.getAvailable()).isEqualTo(sumSettledAmounts(fixture));
    auditLedger(fixture);
  }

  static void setHold(SettlementFixture fixture) {
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SET_HOLD, "", () -> {});
    fixture.runFor(Duration.ofSeconds(2));
  }

  static List<SettlementException> searchGap(SettlementFixture fixture) {
    if (!fixture.readProgress().isHeld()) {
      setHold(fixture);
    }
    restartGateways(fixture);
    fixture.waitUntil(
        "the gap is searched",
        () -> !fixture.readProgress().hasUnsearchedGap(),
        Duration.ofMinutes(1));
    return findOpenExceptions(fixture);
  }

  /** States that no merchant has seen the failure of a refund that was pending at the gap. */
  static void resumeSuspendedRefunds(SettlementFixture fixture) {
    for (SettlementException exception : findOpenExceptions(fixture)) {
      if (exception.getKey().getKind() == ExceptionKind.REFUND_SUSPENDED) {
        assertThat(resolveException(fixture, exception, Action.RESUBMIT)).isEmpty();
      }
    }
  }

  static void releaseHold(SettlementFixture fixture) {
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RELEASE_HOLD, "", () -> {});
    fixture.runFor(Duration.ofSeconds(2));
  }

  private static void commitSteps(SettlementFixture fixture, int shard, int stepCount) {
    var drain =
        BatchCommand.Drain.newBuilder()
            .setDrainedAtMs(fixture.getNowMs())
            .setCutoffAtMs(fixture.cutoffMs);
    List<BatchCommand.Builder> steps =
        List.of(
            BatchCommand.newBuilder().setDrain(drain),
            BatchCommand.newBuilder().setMarkSubmitted(true),
            BatchCommand.newBuilder().setSettle(SettledBatch.getDefaultInstance()));
    for (BatchCommand.Builder step : steps.subList(0, stepCount)) {
      fixture.callShard(
          shard,
          SettlementCommand.newBuilder()
              .setBatch(step.setAcquirer(ACQUIRER_NAME).setBatchId(1))
              .build(),
          Empty.getDefaultInstance());
    }
  }

  private static Operation createSaleWithLostRefund(SettlementFixture fixture, long amount) {
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    new LostHistory(fixture).sendRefund(sale, amount);
    // Longer than the visibility lag, as a change of epoch would be.
    fixture.runFor(Duration.ofSeconds(15));
    return sale;
  }
}
