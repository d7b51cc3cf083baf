package dev.lantern.simulation;

import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.ledger.BalanceSum;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.GetBalance;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.payments.settlement.proto.ExceptionResolution;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.GatewayMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What tests of settlement do behind the ledger's back, and as an operator. */
final class SettlementScenarios {
  private SettlementScenarios() {}

  /** Sends {@code call} as a gateway whose journal entries were lost, and returns the result. */
  static AcquirerResult sendUnrecordedCall(SettlementFixture fixture, AcquirerCall.Builder call) {
    Topology.Node outsider = new Topology.Node("outsider", Role.GATEWAY, Location.THIRD, 1);
    List<AcquirerResult> results = new ArrayList<>();
    fixture
        .cluster
        .getAcquirerLinks()
        .createPort(outsider, fixture.world.startProcess(outsider.name()), _ -> {})
        .send(call.setAcquirer(ACQUIRER_NAME).build(), () -> true, results::add);
    fixture.waitUntil("the acquirer answers", () -> !results.isEmpty(), Duration.ofSeconds(5));
    return results.getFirst();
  }

  /** Returns the transaction id of an approved sale of 500 cents that has no intent. */
  static long sendUnrecordedSale(SettlementFixture fixture, long reference) {
    AcquirerResult result;
    do {
      var sale = AuthorizeCall.newBuilder().setOperation(createOperation(fixture, reference, 500));
      result = sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setAuthorize(sale));
    } while (result.getStatus() != Status.APPROVED);
    return result.getTransactionId();
  }

  static AcquirerOperation createOperation(SettlementFixture fixture, long reference, long amount) {
    return AcquirerOperation.newBuilder()
        .setReference(reference)
        .setCreatedAtMs(fixture.getNowMs())
        .setAmount(amount)
        .setCurrency("usd")
        .build();
  }

  /**
   * Closes {@code batchId} at the acquirer with every open charge and refund, if {@code isFull}.
   */
  static void closeUnrecordedBatch(SettlementFixture fixture, long batchId, boolean isFull) {
    var close = CloseBatchCall.newBuilder().setBatchId(batchId);
    boolean isHostCapture = new CutoffSchedule(fixture.acquirer.getProfile()).isHostCapture();
    if (isFull && !isHostCapture) {
      var part = UploadBatchPartCall.newBuilder().setBatchId(batchId);
      RunningTotals totals = new RunningTotals();
      for (ModelTransaction open : findUnsettled(fixture)) {
        part.addItemsBuilder()
            .setKind(open.getKind())
            .setTransactionId(open.getId())
            .setAmount(open.getAmount())
            .setCurrency("usd");
      }
      part.getItemsList().forEach(totals::addTransaction);
      sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setUploadBatchPart(part));
      close.setPartCount(1).addAllTotals(totals.toList());
    }
    AcquirerCall.Builder call =
        AcquirerCall.newBuilder().setCloseBatch(close.setIgnoreTotals(isHostCapture));
    assertThat(sendUnrecordedCall(fixture, call).getStatus()).isEqualTo(Status.OK);
  }

  /** Returns the acquirer's live charges and refunds that have not settled. */
  static List<ModelTransaction> findUnsettled(SettlementFixture fixture) {
    return fixture.acquirer.getTransactions().stream()
        .filter(transaction -> transaction.isLive() && !transaction.isSettled())
        .filter(
            transaction -> transaction.getKind() != TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
        .toList();
  }

  /** Returns the id of the charge of each live refund. */
  static List<Long> findRefundedIds(SettlementFixture fixture) {
    return fixture.acquirer.getTransactions().stream()
        .filter(transaction -> transaction.getKind() == TransactionKind.TRANSACTION_KIND_REFUND)
        .filter(ModelTransaction::isLive)
        .map(ModelTransaction::getOriginalId)
        .toList();
  }

  static List<SettlementException> findOpenExceptions(SettlementFixture fixture) {
    return fixture.readExceptions().stream().filter(exception -> !exception.getIsClosed()).toList();
  }

  /** Returns the refusal, which is empty if the action was taken. A payment goes to merchant 1. */
  static String resolveException(
      SettlementFixture fixture, SettlementException exception, Action action) {
    return resolveException(
        fixture, exception, ResolveException.newBuilder().setAction(action).setMerchant(1));
  }

  static String resolveException(
      SettlementFixture fixture, SettlementException exception, ResolveException.Builder command) {
    int shard = References.getShard(exception.getTransaction().getReference());
    return fixture
        .callShard(
            shard >= 1 && shard <= fixture.cluster.getTopology().getPaymentShardCount() ? shard : 1,
            command.setKey(exception.getKey()).build(),
            ExceptionResolution.getDefaultInstance())
        .getRefusal();
  }

  static void closeException(SettlementFixture fixture, SettlementException exception) {
    fixture.callShard(
        References.getShard(exception.getTransaction().getReference()),
        SettlementCommand.newBuilder().setCloseException(exception.getKey()).build(),
        Empty.getDefaultInstance());
  }

  /** Returns merchant 1's balance in its only currency. */
  static Balance.Amounts readBalance(SettlementFixture fixture) {
    BalanceSum sum = new BalanceSum();
    for (int shard = 1; shard <= fixture.cluster.getTopology().getPaymentShardCount(); shard++) {
      sum.addBalance(
          fixture.callShard(
              shard, GetBalance.newBuilder().setMerchant(1).build(), Balance.getDefaultInstance()));
    }
    return sum.toBalance().getAmounts(0);
  }

  /** Returns the acquirer's settled charges less its settled refunds. */
  static long sumSettledAmounts(SettlementFixture fixture) {
    return fixture.acquirer.getTransactions().stream()
        .filter(ModelTransaction::isSettled)
        .mapToLong(settled ->
            settled.getKind() == TransactionKind.TRANSACTION_KIND_REFUND
                ? -settled.getAmount()
                : settled.getAmount())
        .sum();
  }

  /** Requires that each shard's balances are the sums of its records' postings. */
  static void auditLedger(SettlementFixture fixture) {
    long auditId = fixture.getNowMs();
    for (int shard = 1; shard <= fixture.cluster.getTopology().getPaymentShardCount(); shard++) {
      fixture.callShard(
          shard,
          StartAudit.newBuilder().setAuditId(auditId).build(),
          AuditStarted.getDefaultInstance());
      fixture.runFor(Duration.ofSeconds(1));
      AuditReport report =
          fixture.callShard(
              shard,
              GetAuditReport.newBuilder().setAuditId(auditId).build(),
              AuditReport.getDefaultInstance());
      assertThat(report.getStatus()).isEqualTo(AuditReport.Status.FINISHED);
      assertThat(report.getViolationsList()).isEmpty();
    }
  }

  static void restartGateways(SettlementFixture fixture) {
    for (GatewayMachine gateway : fixture.cluster.getMachines(GatewayMachine.class)) {
      gateway.kill();
      gateway.start();
    }
  }
}
