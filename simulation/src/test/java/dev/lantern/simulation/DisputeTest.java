package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.DisputeStatus.DISPUTE_STATUS_LOST;
import static dev.lantern.payments.acquirer.proto.DisputeStatus.DISPUTE_STATUS_NEEDS_RESPONSE;
import static dev.lantern.payments.acquirer.proto.DisputeStatus.DISPUTE_STATUS_WON;
import static dev.lantern.payments.operation.EventType.DISPUTE_CLOSED;
import static dev.lantern.payments.operation.EventType.DISPUTE_CREATED;
import static dev.lantern.payments.operation.EventType.DISPUTE_FUNDS_REINSTATED;
import static dev.lantern.payments.operation.EventType.DISPUTE_FUNDS_WITHDRAWN;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.EventBatch;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadEvents;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.RecordDisputes;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disputes from the acquirer's report, judged by the merchant's balance and the ledger's audit. */
class DisputeTest {
  /** Longer than the period of the reads. */
  private static final Duration READ_TIME = Duration.ofSeconds(75);

  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);

  @Test
  void debitsOnceAndReinstatesOnceWhateverIsRepeated() {
    List<Operation> sales = createSettledSales(6);
    long settledAmount = sumSettledAmounts(fixture);
    Operation won = sales.get(0);
    Operation lost = sales.get(1);

    for (Operation sale : List.of(won, lost, won, lost)) {
      fixture.acquirer.reportDispute(createNotice(sale, 60, DISPUTE_STATUS_NEEDS_RESPONSE));
    }
    fixture.runFor(READ_TIME);
    assertAvailable(settledAmount - 120);

    fixture.acquirer.reportDispute(createNotice(won, 60, DISPUTE_STATUS_WON));
    fixture.acquirer.reportDispute(createNotice(won, 60, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.acquirer.reportDispute(createNotice(won, 60, DISPUTE_STATUS_WON));
    fixture.acquirer.reportDispute(createNotice(lost, 60, DISPUTE_STATUS_LOST));
    // The first notice of this one already closes it.
    fixture.acquirer.reportDispute(createNotice(sales.get(2), 60, DISPUTE_STATUS_WON));
    fixture.runFor(READ_TIME);

    assertAvailable(settledAmount - 60);
    assertThat(readEventTypes())
        .containsExactlyInAnyOrderEntriesOf(
            Map.of(
                DISPUTE_CREATED,
                3L,
                DISPUTE_FUNDS_WITHDRAWN,
                3L,
                DISPUTE_CLOSED,
                3L,
                DISPUTE_FUNDS_REINSTATED,
                2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void debitsAgainOnceIfAWonDisputeIsLost(boolean isInOnePage) {
    Operation sale = createSettledSales(1).getFirst();
    DisputeNotice won = createNotice(sale, 60, DISPUTE_STATUS_WON);
    DisputeNotice lost = createNotice(sale, 60, DISPUTE_STATUS_LOST);
    fixture.acquirer.reportDispute(won);
    fixture.runFor(isInOnePage ? Duration.ZERO : READ_TIME);
    fixture.acquirer.reportDispute(lost);
    fixture.runFor(READ_TIME);
    assertAvailable(sale.getAmount() - 60);

    // A restore of another shard repeats the report from its start, in pages of any size.
    recordDisputes(sale, 1, won);
    recordDisputes(sale, 2, won, lost);
    assertAvailable(sale.getAmount() - 60);
    fixture.acquirer.reportDispute(won);
    fixture.runFor(READ_TIME);
    recordDisputes(sale, 3, won, lost, won);

    assertAvailable(sale.getAmount());
    assertThat(readEventTypes())
        .containsEntry(DISPUTE_FUNDS_WITHDRAWN, 2L)
        .containsEntry(DISPUTE_FUNDS_REINSTATED, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90, 130, 200})
  void debitsOnceIfTheSiteIsLostDuringARead(int killDelayMs) {
    List<Operation> sales = createSettledSales(100);
    sales.forEach(sale ->
        fixture.acquirer.reportDispute(createNotice(sale, 10, DISPUTE_STATUS_NEEDS_RESPONSE)));
    fixture.setCallListener(call -> {
      if (call.hasListDisputes()) {
        fixture.world.schedule(
            Duration.ofMillis(killDelayMs).toNanos(),
            () -> fixture.applyToSite(Location.A, Machine::kill));
        fixture.setCallListener(_ -> {});
      }
    });

    fixture.runFor(READ_TIME.multipliedBy(2));

    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("b");
    assertAvailable(sumSettledAmounts(fixture) - 10L * sales.size());
    assertThat(readEventTypes()).containsEntry(DISPUTE_CREATED, (long) sales.size());
  }

  @Test
  void booksAgainWhatARestoreHasLost() {
    List<Operation> sales = createSettledSales(6);
    fixture.acquirer.reportDispute(createNotice(sales.get(0), 60, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.runFor(READ_TIME);
    SimulatedArchive archive = new SimulatedArchive(fixture.cluster);
    fixture.runFor(Duration.ofSeconds(10));
    fixture.acquirer.reportDispute(createNotice(sales.get(1), 7, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.runFor(READ_TIME);

    archive.restoreCluster();
    fixture.waitUntil("the cluster restarts", fixture.cluster::isFullyRedundant, READ_TIME);
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture) - 60);
    LostHistoryTest.releaseHold(fixture);
    fixture.runFor(READ_TIME);

    assertAvailable(sumSettledAmounts(fixture) - 67);
  }

  @Test
  void refundsOnlyWhatTheDisputeHasLeft() {
    Operation sale = createSettledSales(1).getFirst();
    fixture.acquirer.reportDispute(createNotice(sale, 60, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.runFor(READ_TIME);
    SubmissionResult rejection = new SubmissionResult.Rejected(Rejection.CHARGE_DISPUTED);

    assertThat(submitRefund(sale, sale.getAmount() - 59)).isEqualTo(rejection);
    submitRefund(sale, 0);
    assertThat(submitRefund(sale, 0)).isEqualTo(rejection);
    fixture.acquirer.reportDispute(createNotice(sale, 60, DISPUTE_STATUS_WON));
    fixture.runFor(READ_TIME);
    submitRefund(sale, 0);

    assertThat(findApprovals(fixture, OperationKind.REFUND))
        .extracting(Operation::getAmount)
        .containsExactlyInAnyOrder(sale.getAmount() - 60, 60L);
  }

  @Test
  void failsADeferredRefundThatTheDisputeHasReturned() {
    Operation sale = createSettledSales(1).getFirst();
    fixture.acquirer.setMode(ModelAcquirer.Mode.DOWN);
    assertThat(submitRefund(sale, 0)).isInstanceOf(SubmissionResult.Pending.class);

    recordDisputes(sale, 0, createNotice(sale, 60, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    fixture.runFor(READ_TIME);

    assertThat(fixture.readOutcomes())
        .containsExactlyInAnyOrder(Outcome.APPROVED, Outcome.DECLINED);
    assertThat(fixture.getSentCalls(KindCase.REFUND)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTION", "SERVER_ERROR"})
  void sendsARefundInFlightNoFurtherTimeAfterTheDispute(CallFault.Effect effect) {
    List<Operation> sales = createSettledSales(8);
    Runnable repair =
        fixture.acquirer.addCallFault(new CallFault(effect, Set.of(KindCase.REFUND), 1, true));
    fixture.acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    sales.forEach(sale -> fixture.submitOperation(createRefundRequest(sale, 0)));
    fixture.runFor(Duration.ofSeconds(1));
    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(sales.size());

    sales.forEach(
        sale -> recordDisputes(sale, 0, createNotice(sale, 60, DISPUTE_STATUS_NEEDS_RESPONSE)));
    repair.run();
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    fixture.waitUntilResolved(Duration.ofMinutes(5));
    fixture.runFor(READ_TIME);

    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(sales.size());
    assertThat(fixture.readOutcomes()).contains(Outcome.DECLINED).doesNotContain(Outcome.PENDING);
    fixture.closeBatch();
    fixture.checkSettlement();
    assertAvailable(sumSettledAmounts(fixture) - 60L * sales.size());
  }

  @Test
  void debitsNoMerchantForAnotherTransactionOrAmount() {
    List<Operation> sales = createSettledSales(2);
    DisputeNotice.Builder duplicate =
        createNotice(sales.get(0), 60, DISPUTE_STATUS_LOST).toBuilder();
    duplicate.getChargeBuilder().setTransactionId(999);

    fixture.acquirer.reportDispute(duplicate.build());
    fixture.acquirer.reportDispute(createNotice(sales.get(1), 5_000, DISPUTE_STATUS_LOST));
    fixture.runFor(READ_TIME);

    assertAvailable(sumSettledAmounts(fixture));
    assertThat(findOpenExceptions(fixture))
        .hasSize(2)
        .allSatisfy(exception -> {
          assertThat(exception.getKey().getKind()).isEqualTo(ExceptionKind.UNMATCHED_DISPUTE);
          assertThat(resolveException(fixture, exception, Action.RESUBMIT)).contains("no charge");
        });
  }

  @Test
  void reinstatesNothingForADisputeThatIsWonInPart() {
    Operation sale = createSettledSales(1).getFirst();
    fixture.acquirer.reportDispute(createNotice(sale, 60, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.acquirer.reportDispute(createNotice(sale, 25, DISPUTE_STATUS_WON));

    fixture.runFor(READ_TIME);

    assertAvailable(sumSettledAmounts(fixture) - 60);
    assertThat(findOpenExceptions(fixture))
        .map(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.UNMATCHED_DISPUTE);
  }

  @Test
  void booksTheDisputeOfALostPaymentAfterItsAdoption() {
    createSettledSales(1);
    long reference = new LostHistory(fixture).sendSale();
    LostHistoryTest.searchGap(fixture);
    LostHistoryTest.releaseHold(fixture);
    SettlementException lostSale = findOpenExceptions(fixture).getFirst();
    fixture.acquirer.reportDispute(
        DisputeNotice.newBuilder()
            .setId("CB-" + reference)
            .setCharge(lostSale.getTransaction())
            .build());
    fixture.runFor(READ_TIME);
    long availableAmount = readBalance(fixture).getAvailable();

    assertThat(resolveException(fixture, lostSale, Action.ADOPT)).isEmpty();
    SettlementException dispute = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, dispute, Action.RESUBMIT)).isEmpty();
    assertThat(resolveException(fixture, dispute, Action.RESUBMIT)).isEmpty();

    assertAvailable(availableAmount - lostSale.getTransaction().getAmount());
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {70, 100})
  void adoptsALostRefundOfAChargeThatWasDisputedLater(long disputedPercent) {
    Operation sale = createSettledSales(1).getFirst();
    long refundAmount = sale.getAmount() / 2;
    long disputedAmount = sale.getAmount() * disputedPercent / 100;
    new LostHistory(fixture).sendRefund(sale, refundAmount);
    fixture.runFor(Duration.ofSeconds(15));
    SettlementException lostRefund = LostHistoryTest.searchGap(fixture).getFirst();
    LostHistoryTest.releaseHold(fixture);
    fixture.acquirer.reportDispute(
        createNotice(sale, disputedAmount, DISPUTE_STATUS_NEEDS_RESPONSE));
    fixture.runFor(READ_TIME);
    assertAvailable(sale.getAmount() - disputedAmount);

    var adoption = ResolveException.newBuilder().setPaymentReference(sale.getReference());
    assertThat(resolveException(fixture, lostRefund, adoption)).isEmpty();
    fixture.closeBatch();

    assertAvailable(sale.getAmount() - disputedAmount - refundAmount);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(submitRefund(sale, 1))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.CHARGE_DISPUTED));
  }

  private List<Operation> createSettledSales(int count) {
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(count);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.closeBatch();
    fixture.runFor(Duration.ofSeconds(1));
    return findApprovals(fixture, OperationKind.SALE);
  }

  /** Commits a page that starts at the report's first notice. */
  private void recordDisputes(Operation sale, long nextCursor, DisputeNotice... notices) {
    RecordDisputes.Builder page =
        RecordDisputes.newBuilder()
            .setAcquirer(sale.getAcquirer())
            .setNextCursor(nextCursor)
            .addAllNotices(List.of(notices));
    fixture.callShard(
        References.getShard(sale.getReference()),
        SettlementCommand.newBuilder().setRecordDisputes(page).build(),
        Empty.getDefaultInstance());
  }

  private SubmissionResult submitRefund(Operation sale, long amount) {
    fixture.submitOperation(createRefundRequest(sale, amount));
    fixture.runFor(Duration.ofSeconds(3));
    return fixture.results.getLast();
  }

  private void assertAvailable(long expectedAmount) {
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(expectedAmount);
    auditLedger(fixture);
  }

  private Map<EventType, Long> readEventTypes() {
    return IntStream.rangeClosed(1, fixture.cluster.getTopology().getPaymentShardCount())
        .mapToObj(shard ->
            fixture.callShard(
                shard,
                ReadEvents.newBuilder().setLimit(1_000).build(),
                EventBatch.getDefaultInstance()))
        .flatMap(batch -> batch.getViewsList().stream())
        .filter(view -> view.getOperation().hasDispute())
        .flatMap(view -> EventType.findTypes(view.getOperation()))
        .collect(Collectors.groupingBy(type -> type, Collectors.counting()));
  }

  private static DisputeNotice createNotice(Operation sale, long amount, DisputeStatus status) {
    return DisputeNotice.newBuilder()
        .setId("CB-" + sale.getReference())
        .setStatus(status)
        .setCharge(
            AcquirerTransaction.newBuilder()
                .setReference(sale.getReference())
                .setTransactionId(sale.getDecision().getTransactionId())
                .setAmount(amount)
                .setCurrency(sale.getCurrency()))
        .build();
  }
}
