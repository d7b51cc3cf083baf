package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CAPTURE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.SettlementChecker;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merchant retries a capture or refund that the lost history sent. */
class RetryAfterGapTest {
  private static final SubmissionResult PAYMENT_BUSY =
      new SubmissionResult.Unavailable(SubmissionResult.Reason.PAYMENT_BUSY);
  private static final String KEY_TEXT = "r\u00e9f-1";
  private static final ByteString LATIN_1_KEY = ByteString.copyFrom(KEY_TEXT, ISO_8859_1);

  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
  private final LostHistory history = new LostHistory(fixture);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoRetryOfALostCapture(boolean isGapSearched) {
    Operation payment = fixture.createAuthorizations(5).getFirst();
    history.sendCapture(payment);
    recordGap(isGapSearched);

    assertThat(submitRequest(createCaptureRequest(payment))).isEqualTo(PAYMENT_BUSY);
    assertThat(fixture.getSentCalls(CAPTURE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoRetryOfALostRefund(boolean isGapSearched) {
    Operation sale = createSale();
    history.sendRefund(sale, sale.getAmount());
    recordGap(isGapSearched);

    assertThat(submitRequest(createRefundRequest(sale, 0))).isEqualTo(PAYMENT_BUSY);

    fixture.runFor(Duration.ofMinutes(1));
    adoptRefund(findOpenExceptions(fixture).getFirst(), sale, "");
    assertThat(submitRequest(createRefundRequest(sale, 0)))
        .isEqualTo(new SubmissionResult.Rejected(Rejection.ALREADY_REFUNDED));
    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNoRetryOfALostRefundOfAnAdoptedPayment(boolean hadRecoveryHold) {
    if (hadRecoveryHold) {
      history.skipSequences();
    }
    Operation.Builder sale = Operation.newBuilder();
    sale.getDecisionBuilder().setTransactionId(history.sendSale());
    sale.setReference(fixture.acquirer.getTransactions().getFirst().getReference());
    history.sendRefund(sale.build(), 40);
    setHold(fixture);
    SettlementException lostSale =
        searchGap(fixture).stream()
            .filter(
                item -> item.getTransaction().getKind() == TransactionKind.TRANSACTION_KIND_SALE)
            .findFirst()
            .orElseThrow();
    assertThat(resolveException(fixture, lostSale, ResolveException.Action.ADOPT)).isEmpty();
    releaseHold(fixture);

    assertThat(submitRequest(createRefundRequest(sale.build(), 40))).isEqualTo(PAYMENT_BUSY);
  }

  /** The amount 0 asks for the remainder, which the lost refunds have spent. */
  @ParameterizedTest
  @ValueSource(longs = {0, 59})
  void sendsNoRefundForWhichLostRefundsMayHaveLeftTooLittle(long amount) {
    Operation sale = createSale();
    history.sendRefund(sale, 40);
    history.sendRefund(sale, sale.getAmount() - 80);
    recordGap(true);

    assertThat(submitRequest(createRefundRequest(sale, amount))).isEqualTo(PAYMENT_BUSY);
    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
  }

  @Test
  void sendsTheRetryOfALostRefundThatTheOperatorVoided() {
    Operation sale = createSale();
    history.sendRefund(sale, 40);
    recordGap(true);
    SettlementException lostRefund = findOpenExceptions(fixture).getFirst();

    assertThat(resolveException(fixture, lostRefund, ResolveException.Action.VOID)).isEmpty();
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(submitRequest(createRefundRequest(sale, 40)))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  @Test
  void sendsWhatNoLostOperationMatches() {
    Operation sale = createSale();
    history.sendRefund(sale, 40);
    fixture.createAuthorizations(5);
    recordGap(true);

    Operation authorization = findApprovals(fixture, OperationKind.AUTHORIZATION).getFirst();
    assertThat(submitRequest(createCaptureRequest(authorization)))
        .isInstanceOf(SubmissionResult.Completed.class);
    assertThat(submitRequest(createRefundRequest(sale, 41)))
        .isInstanceOf(SubmissionResult.Completed.class);
  }

  /** The operator gives a key as text, and some HTTP clients write a header as Latin-1. */
  @Test
  void recognizesAnAdoptedKeyThatIsSentAsLatin1() {
    Operation sale = createSale();
    history.sendRefund(sale, 40);
    setHold(fixture);
    adoptRefund(searchGap(fixture).getFirst(), sale, KEY_TEXT);
    releaseHold(fixture);

    fixture.submitOperation(createRefundRequest(sale, 40), LATIN_1_KEY);
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.results.getLast())
        .isEqualTo(new SubmissionResult.Rejected(Rejection.KEY_ADOPTED));
  }

  @Test
  void adoptsALostRefundAsAQueuedOneWhoseKeyWasSentAsLatin1() {
    Operation sale = createSale();
    history.sendRefund(sale, 40);
    fixture.acquirer.setMode(Mode.DOWN);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.submitOperation(createRefundRequest(sale, 40), LATIN_1_KEY);
    fixture.runFor(Duration.ofSeconds(3));
    setHold(fixture);
    fixture.acquirer.setMode(Mode.NORMAL);

    adoptRefund(searchGap(fixture).getFirst(), sale, KEY_TEXT);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(transaction -> transaction.getOriginalId() != 0)
        .hasSize(1);
  }

  /** The lost history paid a refund of 40 and one of the remainder, which has the amount 0. */
  @ParameterizedTest
  @ValueSource(longs = {0, 40})
  void checkerFindsAPaidRetryIfThePaymentHasARefundOfTheRemainder(long requestedAmount) {
    Operation sale = createSale();
    history.sendRefund(sale, 40);
    history.sendRefund(sale, sale.getAmount() - 40);
    FaultHistory faults = new FaultHistory();
    faults.setGap(0, fixture.getNowMs());
    faults.addRefundRequest(createKeyedRefund(sale, 40).build());
    faults.addRefundRequest(createKeyedRefund(sale, 0).build());
    fixture.runFor(Duration.ofSeconds(1));
    long paidAmount = requestedAmount == 0 ? sale.getAmount() : requestedAmount;
    Operation retry =
        history.sendApprovedRefund(sale, paidAmount).toBuilder()
            .setIdempotencyKey(createKeyedRefund(sale, requestedAmount).getIdempotencyKey())
            .build();
    faults.addReadmission(retry.getReference());

    var checker = new SettlementChecker(fixture.acquirer, List.of(retry), List.of(), faults);

    assertThatThrownBy(checker::checkRecords)
        .hasMessageContaining("the retry of a lost refund is not paid");
  }

  private static Operation.Builder createKeyedRefund(Operation sale, long amount) {
    return createRefundRequest(sale, amount)
        .setIdempotencyKey(ByteString.copyFromUtf8("refund-" + amount));
  }

  private Operation createSale() {
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(3));
    return findApprovals(fixture, OperationKind.SALE).getFirst();
  }

  private void recordGap(boolean isSearched) {
    setHold(fixture);
    if (isSearched) {
      searchGap(fixture);
    }
    releaseHold(fixture);
    assertThat(fixture.readProgress().hasUnsearchedGap()).isEqualTo(!isSearched);
  }

  private void adoptRefund(SettlementException lostRefund, Operation sale, String key) {
    var adoption =
        ResolveException.newBuilder()
            .setPaymentReference(sale.getReference())
            .setIdempotencyKey(ByteString.copyFromUtf8(key));
    assertThat(resolveException(fixture, lostRefund, adoption)).isEmpty();
  }

  private static Operation.Builder createCaptureRequest(Operation payment) {
    return Operation.newBuilder()
        .setKind(OperationKind.CAPTURE)
        .setPaymentReference(payment.getReference());
  }

  private SubmissionResult submitRequest(Operation.Builder request) {
    fixture.results.clear();
    fixture.submitOperation(request);
    fixture.runFor(Duration.ofSeconds(5));
    return fixture.results.getFirst();
  }
}
