package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.payout.PayoutProcedure;
import dev.lantern.payments.payout.PayoutProcedure.OpeningBalances;
import dev.lantern.payments.payout.StatementReader;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.BookSnapshot;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.FeeTerms;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutTotals;
import dev.lantern.payments.proto.ReadBooks;
import dev.lantern.payments.proto.ReadPayoutTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fees, what each payout covers, statements and the books. */
final class PayoutTest {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  private final PayoutFixture fixture = new PayoutFixture();
  private final SimulatedShards cluster = fixture.cluster;

  @ParameterizedTest
  @CsvSource({
    "1000, 29000, 30, 0, 59",
    "1017, 29000, 30, 0, 59",
    "1018, 29000, 30, 0, 60",
    "50, 10000, 0, 0, 1",
    "50, 29000, 100, 0, 50",
    "999999999999, 1000000, 0, 0, 999999999999",
    "105000, 29000, 0, 100, 3000"
  })
  void roundsFeesHalfUp(long amount, int rate, long fixedAmount, int unit, long expectedFee) {
    FeeTerms.Builder terms = FeeTerms.newBuilder().setRate(rate).setFixedAmount(fixedAmount);
    Operation sale =
        Operation.newBuilder().setAmount(amount).setFeeTerms(terms.setRoundingUnit(unit)).build();

    assertThat(BalanceChanges.computeFee(sale)).isEqualTo(expectedFee);
  }

  @Test
  void chargesAPartialCaptureByTheTermsOfItsAuthorization() {
    Operation authorization =
        fixture.completeOperation(
            SimulatedShards.createPayment(OperationKind.AUTHORIZATION, "hold", 5_000).toBuilder()
                .setMerchant(1)
                .setFeeTerms(PayoutFixture.FEE_TERMS)
                .build());
    fixture.completeOperation(
        SimulatedShards.createFollowUp(OperationKind.CAPTURE, "capture", authorization, 2_000));
    fixture.settleBatch(1);

    assertThat(fixture.getAvailableAmount(1)).isEqualTo(2_000 - 88);
    fixture.assertLedgerIsIntact();
  }

  @Test
  void listsEachTransactionUnderThePayoutThatPaidIt() {
    List<Operation> first = completeConcurrentSales("first", 500);
    fixture.startSecondBatch();
    List<Operation> second = completeConcurrentSales("second", 500);
    first.add(fixture.adjustBalance(1, "first", 7));
    fixture.settleBatch(1);
    fixture.payBalances();
    second.add(fixture.adjustBalance(1, "second", -9));
    second.add(fixture.completeRefund(first.getFirst(), 400));
    fixture.settleBatch(2);
    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).containsExactly(500 * 941L + 7, 500 * 941L - 409);
    assertListed(1, first);
    assertListed(2, second);
    fixture.assertLedgerIsIntact();
  }

  @Test
  void keepsTheTotalsOfARunWhileTheLedgerChanges() {
    List<Operation> first = completeSales(6);
    fixture.startSecondBatch();
    List<Operation> second = completeSales(6);
    fixture.settleBatch(1);
    PayoutRun run = PayoutRun.newBuilder().setId(1).build();
    for (int shard = 1; shard <= PayoutFixture.SHARD_COUNT; shard++) {
      fixture.submitCommand(shard - 1, PayoutCommand.newBuilder().setCut(run));
    }
    fixture.settleBatch(2);
    second.add(fixture.adjustBalance(1, "late", 5));
    second.add(adoptSale(1));
    ReadPayoutTotals query = ReadPayoutTotals.newBuilder().setRunId(1).addMerchants(1).build();

    assertThat(
            fixture.callAllShards(query, PayoutTotals.getDefaultInstance()).stream()
                .flatMap(totals -> totals.getTotalsList().stream())
                .mapToLong(PayoutTotals.Total::getAmount)
                .sum())
        .isEqualTo(6 * 941);
    fixture.payBalances(OpeningBalances.UNKNOWN, true);
    first.addAll(second);
    assertListed(2, first);
  }

  @Test
  void carriesANegativeBalanceForward() {
    List<Operation> operations = completeSales(1);
    operations.add(fixture.adjustBalance(1, "penalty", -1_500));
    fixture.settleBatch(1);
    fixture.payBalances();
    assertThat(fixture.messages).contains("Carried forward 1 balances that are negative");
    fixture.startSecondBatch();
    operations.addAll(completeSales(1));
    fixture.settleBatch(2);
    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).containsExactly(2 * 941L - 1_500);
    assertListed(2, operations);
  }

  @Test
  void startsOneRunForEachDueTime() {
    for (long dueAtMs : List.of(100L, 100L, 200L, 200L)) {
      PayoutProcedure.Options options =
          new PayoutProcedure.Options(dueAtMs + 5, dueAtMs, 0, OpeningBalances.UNKNOWN, false);
      new PayoutProcedure(fixture.createCoordinator(), fixture, options, _ -> {}).payBalances();
    }

    assertThat(fixture.publishedRuns)
        .map(record -> record.getRun().getCreatedAtMs())
        .containsExactly(105L, 205L);
  }

  @Test
  void exportsThePostingsOfAPeriod() {
    fixture.adjustBalance(1, "earlier", 1);
    Operation posting = fixture.adjustBalance(1, "later", 2);
    ExportOperations query =
        ExportOperations.newBuilder().setFromTimeMs(posting.getCreatedAtMs()).build();

    assertThat(fixture.callAllShards(query, ExportPage.getDefaultInstance()))
        .flatMap(ExportPage::getOperationsList)
        .containsExactly(posting.toByteString());
  }

  @Test
  void withholdsBalancesThatCannotBePaid() {
    fixture.adjustBalance(1, "credit", 100);
    fixture.adjustBalance(2, "credit", 100);
    MerchantChanges.Builder changes = MerchantChanges.newBuilder();
    changes.addMerchantsBuilder().setNumber(1);
    changes.addMerchants(
        fixture.directory.findByNumber(2).details().toBuilder().setIsDisabled(true));
    fixture.directory.applyChanges(changes.build());
    fixture.payBalances();

    assertThat(fixture.publishedRuns.getFirst().getOrdersList()).isEmpty();
    assertThat(fixture.messages)
        .containsExactly(
            "Carried forward 1 balances of disabled merchants",
            "Carried forward 1 balances of merchants without a bank account");
  }

  @Test
  void booksAnAdjustmentAndAReturnOnce() {
    assertThat(fixture.adjustBalance(1, "ticket", 100))
        .isEqualTo(fixture.adjustBalance(1, "ticket", 100));
    fixture.payBalances();
    PayoutCommand.Builder command = PayoutCommand.newBuilder();
    command.getPayoutReturnBuilder().setKey(PayoutKeys.parseId("PO-000001M1USD").orElseThrow());
    Operation failure = fixture.submitCommand(1, command).getOperation();
    assertThat(fixture.submitCommand(1, command).getOperation()).isEqualTo(failure);
    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).containsExactly(100L, 100L);
    assertListed(2, List.of(failure));
    assertThat(EventType.findTypes(failure)).containsExactly(EventType.PAYOUT_FAILED);
    fixture.assertLedgerIsIntact();
  }

  @Test
  void paysAResubmittedSaleOnceWhetherOrNotARunHadCoveredIt() {
    Operation early = fixture.completeSale(1, 1_000);
    Operation late = fixture.completeSale(1, 2_000);
    fixture.settleBatch(1);
    resubmitSale(early);
    fixture.payBalances();
    resubmitSale(late);
    fixture.settleBatch(2);
    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).containsExactly(1_912L, 941L);
    assertListed(1, List.of(late));
    assertListed(2, List.of(early));
    fixture.assertLedgerIsIntact();
  }

  @Test
  void listsAWithheldSaleUnderThePayoutThatFollowsItsRelease() {
    Operation withheld = fixture.completeSale(1, 2_000);
    int shard = References.getShard(withheld.getReference());
    List<Operation> first = completeSales(1);
    cluster.commitAction(shard, state -> state.getLedger().withholdFunds(withheld, 1));
    fixture.settleBatch(1);
    fixture.payBalances();
    Operation credit = fixture.adjustBalance(1, "credit", 5);
    fixture.payBalances();
    cluster.commitAction(shard, state -> state.getLedger().releaseFunds(withheld));
    fixture.payBalances();

    assertThat(fixture.listTransfers(1)).containsExactly(941L, 5L, 1_912L);
    assertListed(1, first);
    assertListed(2, List.of(credit));
    assertListed(3, List.of(withheld));
    fixture.assertLedgerIsIntact();
  }

  @ParameterizedTest
  @CsvSource({"PAID, 941", "UNPAID, 1941"})
  void asksAboutTheBalancesOfAnEarlierRelease(OpeningBalances choice, long expectedAmount) {
    cluster.setFormatVersion(FormatVersions.FORMAT_3);
    fixture.completeOperation(
        SimulatedShards.createSale("old", 1_000).toBuilder().setMerchant(1).build());
    fixture.settleBatch(1);
    cluster.setFormatVersion(FormatVersions.FORMAT_4);
    fixture.startSecondBatch();
    completeSales(1);

    assertThatThrownBy(fixture::payBalances).hasMessageContaining("--opening-balances paid");
    fixture.payBalances(choice, false);
    fixture.settleBatch(2);
    fixture.payBalances(choice, false);

    assertThat(fixture.listTransfers(1).stream().mapToLong(Long::longValue).sum())
        .isEqualTo(expectedAmount);
    assertThat(fixture.getAvailableAmount(1)).isZero();
    assertThat(readBooks(0)).anyMatch(snapshot -> snapshot.getHistoryStartMs() != 0);
  }

  @Test
  void readsAStatementOfAnyPeriodDuringPayments() {
    List<Operation> sales = completeSales(600);
    fixture.stepHook = () -> fixture.completeSale(1, 777);
    long fromMs = Operations.getDecidedAtMs(sales.get(100));
    long toMs = Operations.getDecidedAtMs(sales.get(550));
    List<Long> references = new ArrayList<>();

    assertThat(
            StatementReader.readStatement(
                fixture,
                1,
                fromMs,
                toMs,
                view -> references.add(view.getOperation().getReference())))
        .isEqualTo(Map.of("usd", 100 * 941L));
    assertThat(references).isEqualTo(getReferences(sales.subList(100, 550)));
  }

  @Test
  void keepsTheBooksOfEachHour() {
    long createdAtMs = fixture.completeSale(1, 1_000).getCreatedAtMs();
    long hourMs = createdAtMs - createdAtMs % HOUR_MS;
    cluster.advanceLeaderClock(3 * HOUR_MS);
    completeSales(9);
    cluster.shards.forEach(TestShardGroup::restartFollower);
    cluster.changeLeaders("b-store", false);

    assertThat(
            LongStream.rangeClosed(-1, 5)
                .map(hour ->
                    readBooks(hourMs + hour * HOUR_MS).stream()
                        .flatMap(snapshot -> snapshot.getBalancesList().stream())
                        .mapToLong(AcquirerBalances::getMerchantFees)
                        .sum()))
        .containsExactly(0L, 0L, -59L, -59L, -59L, -590L, -590L);
  }

  private List<BookSnapshot> readBooks(long timeMs) {
    return fixture.callAllShards(
        ReadBooks.newBuilder().setTimeMs(timeMs).build(), BookSnapshot.getDefaultInstance());
  }

  private List<Operation> completeSales(int count) {
    List<Operation> sales = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      sales.add(fixture.completeSale(1, 1_000));
    }
    return sales;
  }

  private List<Operation> completeConcurrentSales(String keyPrefix, int count) {
    List<CompletableFuture<SubmissionResult>> results = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Operation.Builder sale = SimulatedShards.createSale(keyPrefix + index, 1_000).toBuilder();
      results.add(
          cluster.startOperation(sale.setMerchant(1).setFeeTerms(PayoutFixture.FEE_TERMS).build()));
    }
    return results.stream()
        .map(result -> ((SubmissionResult.Completed) cluster.awaitResult(result)).view())
        .map(OperationView::getOperation)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private Operation adoptSale(long batchId) {
    Operation request =
        SimulatedShards.createSale("", 300).toBuilder()
            .setMerchant(1)
            .setAcquirer("a")
            .setBatchId(batchId)
            .build();
    List<Operation> approvals = new ArrayList<>();
    cluster.commitAction(
        1,
        state -> {
          approvals.add(state.adoptOperation(request, 1, ""));
          state.getLedger().postSettlement("a", batchId);
        });
    return approvals.getFirst();
  }

  private void resubmitSale(Operation sale) {
    cluster.commitAction(
        References.getShard(sale.getReference()),
        state ->
            state
                .getLedger()
                .postResubmission(sale, sale.getAmount(), 1, new FundsSource("usd", "a", 2)));
  }

  private void assertListed(int runId, List<Operation> expected) {
    assertThat(getReferences(fixture.listPaidOperations(1, runId)))
        .containsExactlyInAnyOrderElementsOf(getReferences(expected));
  }

  private static List<Long> getReferences(List<Operation> operations) {
    return operations.stream().map(Operation::getReference).toList();
  }
}
