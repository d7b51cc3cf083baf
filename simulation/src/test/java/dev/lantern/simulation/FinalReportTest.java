package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CAPTURE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_SETTLED;
import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.CorrectedBatches;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ListSettledBatches;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettledBatches;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A final report that is missing, and the ledger totals beside one that differs. */
class FinalReportTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheWaitForAMissingReport(boolean isOnCommand) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    Runnable deliverReport = rejectCalls(fixture, LIST_SETTLED);
    fixture.startPayments(20);
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(80));
    fixture.callShard(
        Transactions.HOME_SHARD,
        SettlementCommand.newBuilder()
            .setCloseException(findOpenExceptions(fixture).getFirst().getKey())
            .build(),
        Empty.getDefaultInstance());
    List<SettlementException> exceptions = findOpenExceptions(fixture);
    assertThat(exceptions)
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.REPORT_MISSING);

    if (isOnCommand) {
      assertThat(resolveException(fixture, exceptions.getFirst(), Action.MARK_APPROVED)).isEmpty();
    } else {
      deliverReport.run();
    }

    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(20));
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void reportsALineThatTheCloseLeftOutIfTheReportIsAbandoned() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable deliverReports = rejectCalls(fixture, LIST_SETTLED);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.getRefusals().rejectLine(findUnsettled(fixture).getFirst().getId());
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(2));

    SettlementException missingReport = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, missingReport, Action.MARK_APPROVED)).isEmpty();
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(20));

    List<SettlementException> exceptions = findOpenExceptions(fixture);
    assertThat(exceptions)
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.MISSING_FROM_REPORT);
    deliverReports.run();
    fixture.acquirer.getRefusals().clear();
    assertThat(resolveException(fixture, exceptions.getFirst(), Action.RESUBMIT)).isEmpty();
    fixture.closeBatch();
    fixture.checkSettlement();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void reportsAFinalReportThatFailsWhenItIsReadAgain() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.getOmittedIds().add(findUnsettled(fixture).getFirst().getId());
    fixture.setCallListener(call -> {
      if (call.hasListSettled() && fixture.getSentCalls(LIST_SETTLED).size() == 2) {
        rejectCalls(fixture, LIST_SETTLED);
      }
    });

    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(80));

    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .contains(ExceptionKind.REPORT_MISSING);
    SettlementException missing = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, missing, Action.MARK_APPROVED)).isEmpty();
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(20));
    assertThat(readBatch(fixture, 1).getDifferenceCount()).isPositive();
  }

  @Test
  void countsTheCapturesThatTheReportDecides() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    List<Operation> authorizations = fixture.createAuthorizations(5);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runFor(Duration.ofSeconds(2));
    rejectCalls(fixture, INQUIRE);
    rejectCalls(fixture, CAPTURE);
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.closeBatch();

    assertThat(readBatch(fixture, 1).getLedgerTotalsList())
        .singleElement()
        .returns(readBalance(fixture).getAvailable(), BatchTotal::getChargeAmount);
  }

  @Test
  void countsAResubmittedLineOnlyInTheBatchThatSettlesIt() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.getOmittedIds().add(findUnsettled(fixture).getFirst().getId());
    fixture.closeBatch();
    fixture.acquirer.getOmittedIds().clear();

    SettlementException missing = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, missing, Action.RESUBMIT)).isEmpty();
    fixture.closeBatch();

    assertThatTotalsAgree(fixture, 1);
    assertThatTotalsAgree(fixture, 2);
  }

  @Test
  void countsASaleThatIsAdoptedIntoASettledBatch() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    closeWithUnrecordedSales(fixture, 500);

    adoptSale(fixture);

    assertThatTotalsAgree(fixture, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsASaleThatFormat2AdoptedIntoASettledBatch(boolean isAdoptingDuringRecount) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.cluster.setPaymentCommandRewriter(FinalReportTest::convertToFormat2);
    fixture.startPayments(10);
    closeWithUnrecordedSales(fixture, 500, 501);
    adoptSale(fixture);

    fixture.cluster.setPaymentCommandRewriter(command -> command);
    // A request to a shard that does not exist gets no response, which suspends the recount.
    int pageTypeId = MessageTypes.getTypeId(ReadBatchPage.getDefaultInstance());
    fixture.world.setMessageRewriter(message ->
        isAdoptingDuringRecount
                && message instanceof RpcRequest request
                && request.getTypeId() == pageTypeId
                && request.getScope() == 2
            ? request.toBuilder().setScope(99).build()
            : message);
    SettlementScenarios.restartGateways(fixture);
    fixture.runFor(Duration.ofSeconds(10));
    adoptSale(fixture);
    fixture.world.setMessageRewriter(message -> message);
    fixture.runFor(Duration.ofSeconds(10));

    assertThatTotalsAgree(fixture, 1);
  }

  private static ByteString convertToFormat2(ByteString command) {
    return command.concat(
        ShardCommand.newBuilder().setFormatVersion(FormatVersions.FORMAT_2).build().toByteString());
  }

  private static void closeWithUnrecordedSales(SettlementFixture fixture, long... sequences) {
    for (long sequence : sequences) {
      sendUnrecordedSale(fixture, References.createReference(2, sequence));
    }
    fixture.runFor(Duration.ofSeconds(10));
    fixture.closeBatch();
  }

  private static void adoptSale(SettlementFixture fixture) {
    SettlementException unrecorded = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, unrecorded, Action.ADOPT)).isEmpty();
  }

  @Test
  void countsNoLineThatAShardLostAfterAnotherStoredTheSummary() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(12);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.DOWN);
    SettledBatch.Builder summary = SettledBatch.newBuilder().setBatchId(1);
    summary.addLedgerTotalsBuilder().setCurrency("usd").setChargeCount(99).setChargeAmount(99_000);

    for (int shard = 1; shard <= fixture.cluster.getTopology().getPaymentShardCount(); shard++) {
      for (BatchCommand.Builder step :
          List.of(
              BatchCommand.newBuilder().setDrain(BatchCommand.Drain.getDefaultInstance()),
              BatchCommand.newBuilder().setMarkSubmitted(true),
              BatchCommand.newBuilder().setSettle(summary))) {
        var command =
            SettlementCommand.newBuilder().setBatch(step.setAcquirer(ACQUIRER_NAME).setBatchId(1));
        fixture.callShard(shard, command.build(), Empty.getDefaultInstance());
      }
    }

    assertThat(readBatch(fixture, 1).getLedgerTotalsList())
        .singleElement()
        .returns(readBalance(fixture).getAvailable(), BatchTotal::getChargeAmount);
  }

  static void assertThatTotalsAgree(SettlementFixture fixture, long batchId) {
    SettledBatch batch = readBatch(fixture, batchId);
    assertThat(batch.getLedgerTotalsList()).isNotEmpty().isEqualTo(batch.getReportedTotalsList());
  }

  static SettledBatch readBatch(SettlementFixture fixture, long batchId) {
    var request =
        ListSettledBatches.newBuilder()
            .setAcquirer(ACQUIRER_NAME)
            .setMaxBatchId(batchId)
            .setLimit(1)
            .build();
    List<SettledBatches> responses =
        IntStream.rangeClosed(1, fixture.cluster.getTopology().getPaymentShardCount())
            .mapToObj(
                shard -> fixture.callShard(shard, request, SettledBatches.getDefaultInstance()))
            .toList();
    return CorrectedBatches.applyCorrections(responses.getFirst().getBatches(0), responses);
  }
}
