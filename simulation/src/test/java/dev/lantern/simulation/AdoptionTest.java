package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.settlement.proto.Verdicts;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An adoption stores all that the operator states, or is refused. */
class AdoptionTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
  private final LostHistory lostHistory = new LostHistory(fixture);
  private final ByteString key = createKeyOfFirstShard("order-");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesTheKeyOfARepeatedAdoption(boolean isHeld) {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    assertThat(resolveException(fixture, sale, createAdoption())).isEmpty();
    if (!isHeld) {
      releaseHold(fixture);
    }

    assertThat(resolveException(fixture, sale, createAdoption().setIdempotencyKey(key))).isEmpty();
    assertThat(resolveException(fixture, sale, createAdoption().setIdempotencyKey(key))).isEmpty();
    releaseHold(fixture);

    assertKeyIsAdopted(createSale());
    assertThat(findByKey().getView().getOperation().getReference()).isEqualTo(getReference(sale));
  }

  @Test
  void refusesARepetitionThatContradictsTheAdoption() {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    assertThat(resolveException(fixture, sale, createAdoption().setIdempotencyKey(key))).isEmpty();

    assertThat(resolveException(fixture, sale, createAdoption().setMerchant(2)))
        .contains("merchant=acct_000000001");
    var otherKey = createAdoption().setIdempotencyKey(createKeyOfFirstShard("other-"));
    assertThat(resolveException(fixture, sale, otherKey)).contains("another idempotency key");
    var payment = createAdoption().setPaymentReference(getReference(sale));
    assertThat(resolveException(fixture, sale, payment)).contains("no refund");
  }

  @Test
  void refusesAKeyThatAnotherRequestHasUsedAfterTheHold() {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    releaseHold(fixture);
    submitRequest(createSale().setAmount(501));

    assertThat(resolveException(fixture, sale, createAdoption().setIdempotencyKey(key)))
        .contains("another request");
  }

  @Test
  void reservesTheKeyWhileTheBatchClosesAndAdoptsAfterwards() {
    fixture.startPayments(3);
    fixture.startClose();
    fixture.waitUntil(
        "the batch drains",
        () -> !fixture.readProgress().isAnyShardAt(BatchStage.OPEN),
        Duration.ofSeconds(10));
    long saleId = lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();

    assertThat(resolveException(fixture, sale, createAdoption().setIdempotencyKey(key))).isEmpty();
    SettlementScenarios.closeException(fixture, sale);
    assertThat(findOpenExceptions(fixture))
        .extracting(SettlementException::getRemedy)
        .containsExactly(Remedy.ADOPTION_PENDING);
    assertThat(findByKey().getMayBeLost()).isTrue();
    releaseHold(fixture);
    assertKeyIsAdopted(createSale());

    fixture.waitUntil(
        "the sale is adopted", () -> findOpenExceptions(fixture).isEmpty(), Duration.ofMinutes(5));
    fixture.closeBatch();
    assertThat(fixture.acquirer.getTransaction(saleId).isSettled()).isTrue();
    assertThat(findByKey().getView().getOperation().getIdempotencyKey()).isEqualTo(key);
    assertBalanceIsSettled(fixture);
  }

  @ExpectedToFail("postponed-adoption: a close that is due does not wait for postponed adoptions")
  @Test
  void settlesPostponedAdoptionsInABatchThatClosesAtOnce() {
    fixture.startPayments(3);
    BatchCloser closer = new BatchCloser(fixture.cluster);
    closer.startClose();
    closer.requestNextCloses();
    fixture.waitUntil(
        "the batch drains",
        () -> !fixture.readProgress().isAnyShardAt(BatchStage.OPEN),
        Duration.ofSeconds(10));
    setHold(fixture);
    List<Long> saleIds = IntStream.range(0, 300).mapToObj(_ -> lostHistory.sendSale()).toList();
    for (SettlementException sale : searchGap(fixture)) {
      assertThat(resolveException(fixture, sale, createAdoption())).isEmpty();
    }

    releaseHold(fixture);
    fixture.waitUntil(
        "two batches settle", () -> fixture.readProgress().getBatchId() > 2, Duration.ofMinutes(5));

    assertThat(saleIds).allMatch(id -> fixture.acquirer.getTransaction(id).isSettled());
  }

  @Test
  void reservesTheKeyOfARefundWhileItsPaymentHasAnOperationInDoubt() {
    Operation sale = createApprovedSale();
    long refundId = lostHistory.sendRefund(sale, 20);
    Runnable acceptInquiries = rejectCalls(fixture, KindCase.INQUIRE);
    fixture.acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    fixture.submitOperation(createRefundRequest(sale, 30));
    fixture.waitUntil(
        "the refund is in doubt",
        () -> !fixture.getSentCalls(KindCase.INQUIRE).isEmpty(),
        Duration.ofMinutes(1));
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    searchGap(fixture);
    LostHistoryTest.resumeSuspendedRefunds(fixture);
    var adoption = createAdoption().setPaymentReference(sale.getReference()).setIdempotencyKey(key);

    assertThat(resolveException(fixture, findException(refundId), adoption)).isEmpty();
    assertThat(findException(refundId).getRemedy()).isEqualTo(Remedy.ADOPTION_PENDING);
    acceptInquiries.run();
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(findException(refundId).getRemedy()).isEqualTo(Remedy.ADOPTED);
    assertKeyIsAdopted(createRefundRequest(sale, 20));
    assertThat(findRefundedIds(fixture)).hasSize(2);
  }

  @Test
  void adoptsAnAttemptOfALostRefundUnderTheMerchantsId() {
    Operation sale = createApprovedSale();
    long attemptId = lostHistory.sendRefund(sale, 20);
    SettlementException attempt = searchGap(fixture).getFirst();
    int shard = References.getShard(sale.getReference());
    long refundReference = References.createReference(shard, 40);
    var adoption = createAdoption().setPaymentReference(sale.getReference()).setIdempotencyKey(key);

    assertThat(resolveException(fixture, attempt, adoption.setRefundReference(sale.getReference())))
        .contains("neither lost nor a pending refund");
    assertThat(resolveException(fixture, attempt, adoption.setRefundReference(refundReference)))
        .isEmpty();
    releaseHold(fixture);
    fixture.closeBatch();

    assertThat(findByReference(refundReference).getView().getOperation().getOutcome())
        .isEqualTo(Outcome.APPROVED);
    assertThat(findException(attemptId).getRefundReference()).isEqualTo(refundReference);
    assertThat(fixture.acquirer.getTransaction(attemptId).isSettled()).isTrue();
    assertKeyIsAdopted(createRefundRequest(sale, 20));
    assertThat(findRefundedIds(fixture)).hasSize(1);
    assertBalanceIsSettled(fixture);
  }

  @Test
  void rejectsNoRefundOfALostPaymentBeforeTheOperatorDecides() {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    releaseHold(fixture);
    Operation payment = Operation.newBuilder().setReference(getReference(sale)).build();

    assertThat(submitRequest(createRefundRequest(payment, 20)))
        .isInstanceOf(SubmissionResult.Unavailable.class);
    assertThat(findByReference(payment.getReference()).getMayBeLost()).isTrue();

    assertThat(resolveException(fixture, sale, ResolveException.Action.VOID)).isEmpty();
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(submitRequest(createRefundRequest(payment, 20)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
  }

  @Test
  void chargesNoRetryOfALostPaymentWhoseKeyIsNotAdopted() {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    releaseHold(fixture);

    assertThat(submitRequest(createSale())).isInstanceOf(SubmissionResult.Unavailable.class);

    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE)).isEmpty();
    assertThat(resolveException(fixture, sale, createAdoption().setIdempotencyKey(key))).isEmpty();
    assertKeyIsAdopted(createSale());
  }

  @Test
  void admitsTheRetryOfALostPaymentOnceThatIsVoided() {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    releaseHold(fixture);
    submitRequest(createSale());

    assertThat(resolveException(fixture, sale, ResolveException.Action.VOID)).isEmpty();

    assertThat(submitRequest(createSale())).isInstanceOf(SubmissionResult.Completed.class);
  }

  @ParameterizedTest
  @CsvSource({
    "AUTHORIZATION, 900, usd, true",
    "AUTHORIZATION, 699, usd, false",
    "AUTHORIZATION, 900, eur, false",
    "SALE, 700, usd, false"
  })
  void refusesOnlyAPaymentThatALostPartialCaptureCanBelongTo(
      OperationKind kind, long amount, String currency, boolean isRefused) {
    lostHistory.sendCapture(lostHistory.sendAuthorization(), 700);
    searchGap(fixture);
    releaseHold(fixture);

    submitRequest(createSale().setKind(kind).setAmount(amount).setCurrency(currency));

    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE)).hasSize(isRefused ? 0 : 1);
  }

  @ExpectedToFail("1.4: nothing identifies the retry of a payment that is adopted without its key")
  @Test
  void chargesNoRetryOfAPaymentThatIsAdoptedWithoutItsKey() {
    lostHistory.sendSale();
    resolveException(fixture, searchGap(fixture).getFirst(), createAdoption());
    releaseHold(fixture);

    submitRequest(createSale());

    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE)).isEmpty();
  }

  @ExpectedToFail("1.4: releasing the hold admits every payment that the search has not found")
  @Test
  void chargesNoRetryOfALostPaymentIfTheHoldIsReleasedBeforeTheSearchEnds() {
    lostHistory.sendSale();
    rejectCalls(fixture, KindCase.LIST_TRANSACTIONS);
    rejectCalls(fixture, KindCase.INQUIRE);
    LostHistoryTest.setHold(fixture);
    releaseHold(fixture);

    submitRequest(createSale());

    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE)).isEmpty();
  }

  @Test
  void refundsNoChargeThatALostRefundMayHaveReturned() {
    long saleId = lostHistory.sendSale();
    Operation.Builder sale = Operation.newBuilder().setReference(References.createReference(1, 1));
    sale.getDecisionBuilder().setTransactionId(saleId);
    long refundId = lostHistory.sendRefund(sale.build(), 500);
    SettlementScenarios.closeUnrecordedBatch(fixture, 1, true);
    searchGap(fixture);

    assertThat(resolveException(fixture, findException(saleId), ResolveException.Action.VOID))
        .contains("may have returned it already");

    resolveException(fixture, findException(refundId), ResolveException.Action.MARK_APPROVED);
    assertThat(resolveException(fixture, findException(saleId), ResolveException.Action.VOID))
        .isEmpty();
  }

  @Test
  void adoptsTheCaptureOfADuplicateOfTheLedgersApproval() {
    Operation duplicate = lostHistory.sendAuthorization();
    long duplicateId = duplicate.getDecision().getTransactionId();
    Operation captured = lostHistory.sendAuthorization(duplicate::getReference);
    long capturedId = lostHistory.sendCapture(captured, 700);
    searchGap(fixture);
    assertThat(resolveException(fixture, findException(duplicateId), createAdoption())).isEmpty();
    releaseHold(fixture);
    Operation.Builder capture = createRefundRequest(duplicate, 700).setKind(OperationKind.CAPTURE);
    assertThat(submitRequest(capture)).isInstanceOf(SubmissionResult.Unavailable.class);

    assertThat(resolveException(fixture, findException(capturedId), createAdoption())).isEmpty();
    fixture.submitOperation(createRefundRequest(duplicate, 20));
    fixture.runFor(Duration.ofSeconds(6));
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransaction(capturedId).isSettled()).isTrue();
    assertThat(fixture.acquirer.getTransaction(duplicateId).isLive()).isFalse();
    assertThat(findRefundedIds(fixture)).containsExactly(capturedId);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @CsvSource({"700, KEY_ADOPTED", "0, KEY_ADOPTED", "600, UNEXPECTED_STATE"})
  void reportsTheSuccessOfAnAdoptedCaptureToItsRetry(long amount, Rejection expectedRejection) {
    Operation authorization = lostHistory.sendAuthorization();
    lostHistory.sendCapture(authorization, 700);
    resolveException(fixture, searchGap(fixture).getFirst(), createAdoption());
    releaseHold(fixture);

    assertThat(
            submitRequest(
                createRefundRequest(authorization, amount).setKind(OperationKind.CAPTURE)))
        .isEqualTo(new SubmissionResult.Rejected(expectedRejection));
  }

  @Test
  void derivesTheEventIdOfAnAdoptedCaptureFromItsPayment() {
    Operation authorization = lostHistory.sendAuthorization();
    lostHistory.sendCapture(authorization);
    resolveException(fixture, searchGap(fixture).getFirst(), createAdoption());

    long reference =
        findByReference(authorization.getReference()).getView().getState().getCaptureReference();
    assertThat(findByReference(reference).getView().getOperation().getDecision())
        .matches(Decision::getHasPaymentEventId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelsOnlyTheAuthorizationThatALostHistoryHasVoided(boolean hasDuplicates) {
    List<Operation> authorizations =
        fixture.createAuthorizations(12).stream()
            .filter(payment -> References.getShard(payment.getReference()) == 1)
            .toList();
    Operation canceled = authorizations.getLast();
    if (hasDuplicates) {
      authorizations.forEach(payment -> lostHistory.sendAuthorization(payment::getReference));
    }
    lostHistory.sendCancellation(canceled);
    searchGap(fixture);
    releaseHold(fixture);

    // A loss of entries always starts a new term.
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b", () -> {});
    fixture.runFor(Duration.ofSeconds(hasDuplicates ? 90 : 30));

    assertThat(authorizations)
        .hasSizeGreaterThan(1)
        .filteredOn(payment ->
            findByReference(payment.getReference()).getView().getState().getCancelReference() != 0)
        .containsExactly(canceled);
  }

  @ExpectedToFail("F26: an acquirer has only the reference of a deferred refund's attempt")
  @Test
  void sendsADeferredRefundUnderTheReferenceThatItsMerchantHolds() {
    Operation sale = createApprovedSale();
    Runnable acceptRefunds = rejectCalls(fixture, KindCase.REFUND);
    fixture.submitOperation(createRefundRequest(sale, 20), key);
    fixture.runFor(Duration.ofSeconds(1));
    acceptRefunds.run();
    fixture.runFor(Duration.ofSeconds(10));

    assertThat(
            fixture
                .getSentCalls(KindCase.REFUND)
                .getLast()
                .call()
                .getRefund()
                .getOperation()
                .getReference())
        .isEqualTo(findByKey().getView().getOperation().getReference());
  }

  @Test
  void reportsNoSuccessForTheVoidOfAChargeWhoseRefundWasCanceled() {
    lostHistory.sendSale();
    SettlementScenarios.closeUnrecordedBatch(fixture, 1, true);
    SettlementException sale = searchGap(fixture).getFirst();
    assertThat(resolveException(fixture, sale, ResolveException.Action.VOID)).isEmpty();
    SettlementScenarios.closeException(fixture, sale);

    assertThat(resolveException(fixture, sale, ResolveException.Action.VOID)).contains("closed");
  }

  @Test
  void voidsNoCapturedDuplicateOfAnAdoptedAuthorization() {
    Operation authorization = lostHistory.sendAuthorization();
    SettlementException exception = searchGap(fixture).getFirst();
    assertThat(resolveException(fixture, exception, createAdoption())).isEmpty();
    var check = CheckTransactions.newBuilder().setAcquirer(AcquirerContract.ACQUIRER_NAME);
    check.addTransactions(
        exception.getTransaction().toBuilder()
            .setKind(TransactionKind.TRANSACTION_KIND_CAPTURE)
            .setTransactionId(authorization.getDecision().getTransactionId() + 1));

    assertThat(fixture.callShard(1, check.build(), Verdicts.getDefaultInstance()).getVerdictsList())
        .containsExactly(Verdict.UNKNOWN_REFERENCE);
  }

  @ExpectedToFail("1.11: the line of a captured payment has only the captured amount")
  @Test
  void keepsTheAuthorizedAmountOfAPaymentThatWasCapturedInPart() {
    Operation authorization = lostHistory.sendAuthorization();
    lostHistory.sendCapture(authorization, 700);
    resolveException(fixture, searchGap(fixture).getFirst(), createAdoption());

    assertThat(findByReference(authorization.getReference()).getView().getOperation().getAmount())
        .isEqualTo(900);
  }

  @ExpectedToFail("2.4: the first response to an adopted key is lost")
  @Test
  void replaysTheApprovalOfAnAdoptedKey() {
    lostHistory.sendSale();
    SettlementException sale = searchGap(fixture).getFirst();
    resolveException(fixture, sale, createAdoption().setIdempotencyKey(key));
    releaseHold(fixture);

    assertThat(submitRequest(createSale())).isInstanceOf(SubmissionResult.Completed.class);
  }

  @ExpectedToFail("3.3: only an operator decides a payment that was open at a gap")
  @Test
  void decidesAPaymentThatWasOpenAtAGapWithoutAnyInquiryResult() {
    rejectCalls(fixture, KindCase.INQUIRE);
    fixture.acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    fixture.startPayments(1);
    LostHistoryTest.setHold(fixture);
    fixture.acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(10));

    assertThat(fixture.readOutcomes()).hasSize(1);
  }

  @ExpectedToFail("3.6: a lost refund stops the full refund of any payment that can own it")
  @Test
  void acceptsAFullRefundWhileALostRefundOfAnotherPaymentIsOpen() {
    Operation sale = createApprovedSale();
    Operation otherSale =
        findApprovals(fixture, OperationKind.SALE).stream()
            .filter(other -> References.getShard(other.getReference()) == 1 && !other.equals(sale))
            .findFirst()
            .orElseThrow();
    lostHistory.sendRefund(otherSale, 20);
    searchGap(fixture);
    releaseHold(fixture);

    assertThat(submitRequest(createRefundRequest(sale, 0)))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  @Test
  void acceptsAFullRefundWhileALostRefundExceedsItsPayment() {
    Operation sale = createApprovedSale();
    Operation.Builder lostSale = sale.toBuilder();
    lostSale.getDecisionBuilder().setTransactionId(lostHistory.sendSale());
    lostHistory.sendRefund(lostSale.build(), sale.getAmount() + 1);
    assertThat(searchGap(fixture)).hasSize(2);
    releaseHold(fixture);

    assertThat(submitRequest(createRefundRequest(sale, 0)))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  @ParameterizedTest
  @CsvSource({"eur, 0, true", "eur, 20, true", "usd, 0, false", "usd, 20, false"})
  void stopsARefundOnlyForALostRefundInItsCurrency(
      String lostCurrency, long amount, boolean isAccepted) {
    Operation sale = createApprovedSale();
    Operation.Builder lostSale = sale.toBuilder();
    lostSale.getDecisionBuilder().setTransactionId(lostHistory.sendSale());
    lostHistory.sendRefund(lostSale.build(), 20, "eur");
    lostHistory.sendRefund(lostSale.build(), 20, lostCurrency);
    assertThat(searchGap(fixture)).hasSize(3);
    releaseHold(fixture);

    assertThat(submitRequest(createRefundRequest(sale, amount)))
        .isInstanceOf(
            isAccepted ? SubmissionResult.Completed.class : SubmissionResult.Unavailable.class);
  }

  private void assertKeyIsAdopted(Operation.Builder retry) {
    assertThat(submitRequest(retry))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.KEY_ADOPTED));
  }

  private SubmissionResult submitRequest(Operation.Builder request) {
    fixture.submitOperation(request, key);
    fixture.runFor(Duration.ofSeconds(6));
    return fixture.results.getLast();
  }

  /** Returns a sale in shard 1. */
  private Operation createApprovedSale() {
    fixture.startPayments(12);
    fixture.runFor(Duration.ofSeconds(3));
    return findApprovals(fixture, OperationKind.SALE).stream()
        .filter(sale -> References.getShard(sale.getReference()) == 1)
        .findFirst()
        .orElseThrow();
  }

  private SettlementException findException(long transactionId) {
    return fixture.readExceptions().stream()
        .filter(exception -> exception.getKey().getSubject() == transactionId)
        .findFirst()
        .orElseThrow();
  }

  private FindOperationResponse findByKey() {
    return findOperation(FindOperation.newBuilder().setIdempotencyKey(key));
  }

  private FindOperationResponse findByReference(long reference) {
    return findOperation(FindOperation.newBuilder().setReference(reference));
  }

  private FindOperationResponse findOperation(FindOperation.Builder query) {
    return fixture.callShard(
        1, query.setMerchant(1).build(), FindOperationResponse.getDefaultInstance());
  }

  private ByteString createKeyOfFirstShard(String prefix) {
    int shardCount = fixture.cluster.getTopology().getPaymentShardCount();
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> ByteString.copyFromUtf8(prefix + index))
        .filter(candidate -> KeyHash.getShard(new KeyHash().hashKey(1, candidate), shardCount) == 1)
        .findFirst()
        .orElseThrow();
  }

  private static long getReference(SettlementException exception) {
    return exception.getTransaction().getReference();
  }

  private static Operation.Builder createSale() {
    return Operation.newBuilder().setAmount(500).setCurrency("usd");
  }

  private static ResolveException.Builder createAdoption() {
    return ResolveException.newBuilder().setAction(ResolveException.Action.ADOPT).setMerchant(1);
  }
}
