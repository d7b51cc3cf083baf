package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.createDuplicatedSales;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.replication.gateway.ArchiveBarrier;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.RelayMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The open bugs of voids, closes, disputes and relays. */
class SettlementDefectTest {
  /** Longer than the period at which the dispute report is read. */
  private static final Duration DISPUTE_READ_TIME = Duration.ofSeconds(75);

  @Test
  @ExpectedToFail(
      value = "F124: an upload omits a rejected charge, and keeps its refund",
      withExceptions = MultipleFailuresError.class)
  void settlesNoRefundOfAChargeThatItsOwnBatchOmits() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(5));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    fixture.submitOperation(createRefundRequest(sale, 10));
    fixture.runFor(Duration.ofSeconds(5));
    fixture.startPayments(5);
    fixture.runFor(Duration.ofMinutes(1));
    fixture.acquirer.getRefusals().rejectLine(1);

    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransaction(1).isSettled()).isFalse();
    assertThat(fixture.acquirer.getTransaction(2).getAmount()).isEqualTo(10);
    assertAll(() -> assertThat(fixture.acquirer.getTransaction(2).isSettled()).isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "F118: the refund of a stray charge has merchant=0",
      withExceptions = MultipleFailuresError.class)
  void namesTheMerchantInTheRefundOfASettledDuplicate() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    rejectCalls(fixture, KindCase.REVERSE);
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);
    fixture.waitUntil(
        "a duplicate is refunded",
        () -> !fixture.getSentCalls(KindCase.REFUND).isEmpty(),
        Duration.ofMinutes(5));

    assertAll(() ->
        assertThat(fixture.getSentCalls(KindCase.REFUND).getFirst().call().getMerchant()).isOne());
  }

  @Test
  @ExpectedToFail(
      value = "F119: a close does not wait for the inquiry sweep",
      withExceptions = MultipleFailuresError.class)
  void voidsADuplicateBeforeItsBatchClosesAtAnAcquirerWithoutAList() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
    long copyId =
        sendUnrecordedSale(fixture, fixture.createAuthorizations(3).getFirst().getReference());

    fixture.closeBatch();

    assertAll(() -> assertThat(fixture.acquirer.getTransaction(copyId).isLive()).isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "F125: a repeated closing notice in a later page counts as a new dispute",
      withExceptions = MultipleFailuresError.class)
  void ignoresARepeatedLossOfADisputeThatWasThenWon() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation sale = createSettledSale(fixture);
    reportDispute(fixture, sale, 60, DisputeStatus.DISPUTE_STATUS_LOST);
    reportDispute(fixture, sale, 60, DisputeStatus.DISPUTE_STATUS_WON);
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sale.getAmount());

    reportDispute(fixture, sale, 60, DisputeStatus.DISPUTE_STATUS_LOST);

    assertAll(() -> assertThat(readBalance(fixture).getAvailable()).isEqualTo(sale.getAmount()));
  }

  @Test
  @ExpectedToFail(
      value = "F125: a notice with a lower amount only raises unmatched_dispute",
      withExceptions = MultipleFailuresError.class)
  void reinstatesThePartOfADisputeThatIsWon() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation sale = createSettledSale(fixture);
    reportDispute(fixture, sale, 60, DisputeStatus.DISPUTE_STATUS_NEEDS_RESPONSE);
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sale.getAmount() - 60);

    reportDispute(fixture, sale, 25, DisputeStatus.DISPUTE_STATUS_WON);

    assertAll(
        () -> assertThat(readBalance(fixture).getAvailable()).isEqualTo(sale.getAmount() - 35));
  }

  @Test
  @ExpectedToFail(
      value = "F126: a refund is posted although the final report lacks it",
      withExceptions = MultipleFailuresError.class)
  void deductsNoRefundThatDidNotSettle() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation sale = createSettledSale(fixture);
    fixture.submitOperation(createRefundRequest(sale, 40));
    fixture.runFor(Duration.ofSeconds(5));
    fixture.acquirer.getOmittedIds().add(findUnsettled(fixture).getFirst().getId());

    fixture.closeBatch();

    assertThat(sumSettledAmounts(fixture)).isEqualTo(sale.getAmount());
    assertAll(() -> assertThat(readBalance(fixture).getAvailable()).isEqualTo(sale.getAmount()));
  }

  @Test
  @ExpectedToFail(
      value = "F138: a close that cannot be encoded is NOT_SENT, which is repeated without a limit",
      withExceptions = MultipleFailuresError.class)
  void raisesAnExceptionForACloseThatIsNeverSentToAReachableHost() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.startPayments(2);
    fixture.acquirer.getRefusals().forceStatus(KindCase.CLOSE_BATCH, Status.NOT_SENT);

    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(5));

    assertThat(fixture.getSentCalls(KindCase.CLOSE_BATCH)).isNotEmpty();
    assertAll(() -> assertThat(findOpenExceptions(fixture)).isNotEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "F138: a forwarded call lacks the long timeout",
      withExceptions = MultipleFailuresError.class)
  void appliesTheLongTimeoutToAForwardedCall() {
    SettlementFixture fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            time ->
                List.of(
                    AcquirerContract.B.createProfile(time, AcquirerContract.B.recovery),
                    AcquirerContract.B.createUnusedProfile("y", time)));
    fixture.acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    fixture.cluster.getAcquirerLinks().setInquiryDelayMs(6_000);
    fixture
        .cluster
        .getAcquirerLinks()
        .closeLinks(node -> node.location() == Location.A, fixture.acquirer);

    fixture.runFor(Duration.ofMinutes(3));

    assertThat(fixture.cluster.getView().getEpoch()).isOne();
    assertThat(fixture.getSentCalls(KindCase.INQUIRE))
        .anyMatch(sent -> sent.call().getHasLongTimeout());
    assertAll(
        () -> assertThat(fixture.readProgress().getSum(BatchStatus::getInDoubtCount)).isZero());
  }

  @Test
  @ExpectedToFail(
      value = "slow-relay: a relay gets its full share between its stalls",
      withExceptions = MultipleFailuresError.class)
  void avoidsARelayThatKeepsStalling() {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, SimulatedCluster.FIRST_RELAY_SEED);
    fixture.acquirer.approveAuthorizations();
    RelayMachine relay = fixture.cluster.getMachines(RelayMachine.class).getFirst();

    for (int step = 0; step < 8 * 120; step++) {
      relay.setPaused(step % 120 < 90);
      // The first three stalls identify the relay.
      if (step >= 3 * 120) {
        fixture.submitPayment();
      }
      fixture.runFor(Duration.ofMillis(20));
    }
    fixture.runFor(Duration.ofSeconds(10));
    fixture.waitUntilResolved(Duration.ofMinutes(2));

    List<Outcome> outcomes = fixture.readOutcomes();
    assertThat(fixture.cluster.getRelayChecker().getWriteCount()).isPositive();
    assertAll(() -> assertThat(Set.copyOf(outcomes)).containsOnly(Outcome.APPROVED));
  }

  @Test
  @ExpectedToFail(
      value = "F123: the archive barrier succeeds at its timeout",
      withExceptions = MultipleFailuresError.class)
  void confirmsNoChangeThatAStalledArchiverLacks() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.cluster.getMachines(WitnessMachine.class).stream()
        .flatMap(machine -> machine.findLeader().stream())
        .forEach(witness -> witness.setArchiverRunning(true));
    fixture.createAuthorizations(10);
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    fixture
        .getServingGateway()
        .useShardClient(client -> waits.add(ArchiveBarrier.awaitShard(client, 1)));
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(waits.getFirst()).isNotDone();

    fixture.runFor(Duration.ofSeconds(10));

    assertAll(() -> assertThat(waits.getFirst().state()).isNotEqualTo(Future.State.SUCCESS));
  }

  @Test
  @ExpectedToFail(
      value = "settled-stray: a void's result ALREADY_SETTLED is not recorded",
      withExceptions = MultipleFailuresError.class)
  void endsTheDrainAfterTheCutoffIfTheListLacksTheSettledFlag() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    fixture.acquirer.getRefusals().omitSettledFlags();
    Runnable acceptVoids = rejectCalls(fixture, KindCase.REVERSE);
    fixture.acquirer.approveAuthorizations();
    fixture.acquirer.setMode(ModelAcquirer.Mode.DUPLICATE_REQUESTS);
    fixture.startPayments(1);
    fixture.runUntilMs(fixture.cutoffMs);
    fixture.acquirer.runCutoff();
    assertThat(fixture.acquirer.getTransactions()).hasSize(2).allMatch(ModelTransaction::isSettled);

    acceptVoids.run();
    fixture.runFor(Duration.ofMinutes(5));

    assertAll(() -> assertThat(findRefundedIds(fixture)).hasSize(1));
  }

  @Test
  @ExpectedToFail(
      value = "F170: a report's line has the time of the intent, not of the approval",
      withExceptions = MultipleFailuresError.class)
  void datesASettledSaleLikeItsBalanceTransaction() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.approveAuthorizations();
    fixture.acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(30));
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    fixture.closeBatch();
    assertThat(fixture.readOutcomes()).containsExactly(Outcome.APPROVED);
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    ReadBatchPage query =
        ReadBatchPage.newBuilder()
            .setAcquirer(sale.getAcquirer())
            .setBatchId(sale.getBatchId())
            .setWithOwners(true)
            .build();

    BatchPage.Owner line =
        fixture
            .callShard(
                References.getShard(sale.getReference()), query, BatchPage.getDefaultInstance())
            .getOwners(0);

    assertAll(() -> assertThat(line.getCreatedAtMs()).isEqualTo(Operations.getDecidedAtMs(sale)));
  }

  private static Operation createSettledSale(SettlementFixture fixture) {
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.closeBatch();
    return findApprovals(fixture, OperationKind.SALE).getFirst();
  }

  private static void reportDispute(
      SettlementFixture fixture, Operation sale, long amount, DisputeStatus status) {
    DisputeNotice.Builder notice = DisputeNotice.newBuilder().setId("CB-1").setStatus(status);
    notice
        .getChargeBuilder()
        .setReference(sale.getReference())
        .setTransactionId(sale.getDecision().getTransactionId())
        .setAmount(amount)
        .setCurrency(sale.getCurrency());
    fixture.acquirer.reportDispute(notice.build());
    fixture.runFor(DISPUTE_READ_TIME);
  }
}
