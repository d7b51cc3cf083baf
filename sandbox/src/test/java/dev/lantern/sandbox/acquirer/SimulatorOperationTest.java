package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static dev.lantern.sandbox.acquirer.Calls.AMOUNT;
import static dev.lantern.sandbox.acquirer.Calls.createAuthorization;
import static dev.lantern.sandbox.acquirer.Calls.createCapture;
import static dev.lantern.sandbox.acquirer.Calls.createInquiry;
import static dev.lantern.sandbox.acquirer.Calls.createItem;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static dev.lantern.sandbox.acquirer.Calls.createRefund;
import static dev.lantern.sandbox.acquirer.Calls.createReversal;
import static dev.lantern.sandbox.acquirer.Calls.createSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.CardChecks;
import dev.lantern.payments.acquirer.proto.CardChecks.Check;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.StoredCredential.Usage;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Authorizations, captures, refunds and reversals at each simulator, without visibility lag. */
final class SimulatorOperationTest extends SharedFixtureTest {
  SimulatorOperationTest() {
    super(0);
  }

  @EachAcquirer
  void givesTestCardsTheirResults(String acquirer) {
    Map.of(
            "4000000000000002", DeclineReason.DECLINE_REASON_GENERIC,
            "4000000000009995", DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS,
            "4000000000009987", DeclineReason.DECLINE_REASON_LOST_CARD,
            "4000000000009979", DeclineReason.DECLINE_REASON_STOLEN_CARD,
            "4000000000000069", DeclineReason.DECLINE_REASON_EXPIRED_CARD,
            "4000000000000127", DeclineReason.DECLINE_REASON_INCORRECT_CVC,
            "4000000000000119", DeclineReason.DECLINE_REASON_PROCESSING_ERROR)
        .forEach((card, reason) ->
            assertThat(fixture.sendCall(acquirer, createSale(createOperation(), card)))
                .extracting(AcquirerResult::getStatus, AcquirerResult::getDeclineReason)
                .containsExactly(Status.DECLINED, reason));
    fixture.obtainApproval(acquirer, createSale(createOperation(), "378282246310005"));
  }

  @EachAcquirer
  void verifiesACardWithoutARecord(String acquirer) {
    AcquirerOperation operation = createOperation(0);
    AcquirerCall.Builder call = createSale(operation, "4000000000000036");
    call.getAuthorizeBuilder()
        .setIsVerification(true)
        .setCvc("123")
        .setAddressLine("1 Rue de l'Été")
        .setPostalCode("75001");

    AcquirerResult result = fixture.sendCall(acquirer, call);

    assertThat(result.getStatus()).isEqualTo(Status.APPROVED);
    assertThat(result.getNetworkTransactionId()).hasSize(15);
    assertThat(result.getCardChecks())
        .extracting(CardChecks::getCvc, CardChecks::getAddressLine, CardChecks::getPostalCode)
        .containsExactly(Check.PASS, Check.PASS, Check.FAIL);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, operation)).isEmpty();
    call.getAuthorizeBuilder().setCardNumber("4000000000000002");
    assertThat(fixture.getStatus(acquirer, call)).isEqualTo(Status.DECLINED);
  }

  @EachAcquirer
  void recordsStoredCredentialAndAuthenticationData(String acquirer) {
    AcquirerOperation sale = createOperation();
    AcquirerCall.Builder call = createSale(sale);
    call.getAuthorizeBuilder()
        .getStoredCredentialBuilder()
        .setUsage(Usage.MERCHANT_INITIATED)
        .setNetworkTransactionId("123456789012345");
    call.getAuthorizeBuilder()
        .getThreeDSecureBuilder()
        .setVersion("2.2.0")
        .setElectronicCommerceIndicator("05")
        .setCryptogram("AAEC");

    String networkId = fixture.sendCall(acquirer, call).getNetworkTransactionId();

    assertThat(networkId).hasSize(15);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale))
        .extracting(AcquirerEvent::cardUse)
        .containsExactly(new CardUse(Usage.MERCHANT_INITIATED, true, true));
    waitUntil(
        "an inquiry has the network's id",
        () ->
            fixture
                .sendCall(acquirer, createInquiry(sale))
                .getNetworkTransactionId()
                .equals(networkId));
  }

  @EachAcquirer
  void releasesOnlyTheRemainderOfACapture(String acquirer) {
    AcquirerOperation hold = createOperation();
    long id = fixture.obtainApproval(acquirer, createAuthorization(hold));
    fixture.obtainApproval(acquirer, createCapture(createOperation(4_000), id));
    AcquirerCall.Builder reversal = createReversal(hold, id);
    reversal.getReverseBuilder().setRemainingAmount(4_000);

    assertThat(fixture.getStatus(acquirer, reversal)).isEqualTo(Status.MATCHED);

    assertThat(fixture.findEvents(Type.REVERSAL, hold))
        .extracting(event -> event.partial() + " " + event.amount())
        .containsExactly("true " + (AMOUNT - 4_000));
    fixture.obtainApproval(acquirer, createRefund(createOperation(4_000), id));
  }

  @EachAcquirer
  void passesOnTheNetworksCodesInTheResponseAndInAnInquiry(String acquirer) {
    String card = "5105105105105100";
    AcquirerOperation sale =
        Stream.generate(Calls::createOperation)
            .filter(
                operation -> Issuer.findDecline(card, operation.getReference()) == Decline.SECURITY)
            .findFirst()
            .orElseThrow();

    for (AcquirerCall.Builder call : List.of(createSale(sale, card), createInquiry(sale))) {
      AcquirerResult result = fixture.sendCall(acquirer, call);

      assertThat(result.getStatus()).isEqualTo(Status.DECLINED);
      assertThat(result.getNetworkDecline().getResponseCode()).isEqualTo("83");
      assertThat(result.getNetworkDecline().getAdviceCode()).isEqualTo("03");
    }
  }

  @EachAcquirer
  void answersInquiryWithOriginalApproval(String acquirer) {
    AcquirerOperation sale = createOperation().toBuilder().setCurrency("kwd").build();
    AcquirerResult approval = fixture.sendCall(acquirer, createSale(sale));

    AcquirerResult inquiry = fixture.sendCall(acquirer, createInquiry(sale));

    assertThat(inquiry.getStatus()).isEqualTo(Status.APPROVED);
    assertThat(inquiry.getApprovalCode()).isEqualTo(approval.getApprovalCode()).isNotZero();
    assertThat(inquiry.getTransactionsList())
        .containsExactly(createItem(sale, approval.getTransactionId()));
  }

  /** The search for lost cancellations voids only a duplicate that is listed in this way. */
  @EachAcquirer
  void listsAnUncapturedAuthorizationWithItsKindAndReference(String acquirer) {
    AcquirerOperation authorization = createOperation();
    long id = fixture.obtainApproval(acquirer, createAuthorization(authorization));

    assertThat(fixture.sendCall(acquirer, createInquiry(authorization)).getTransactionsList())
        .containsExactly(
            createItem(authorization, id).toBuilder()
                .setKind(TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
                .build());
  }

  @ParameterizedTest
  @CsvSource({"a,1", "b,1", "c,1", "d,1", "e,2", "f,2"})
  void approvesDuplicateOnlyWithoutDeduplication(String acquirer, int expectedApprovalCount) {
    fixture.setMode(acquirer, "duplicate-requests-late");
    AcquirerOperation sale = createOperation();

    fixture.sendCall(acquirer, createSale(sale));

    waitUntil("both copies arrive", () -> fixture.findEvents(Type.AUTHORIZATION, sale).size() == 2);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale))
        .filteredOn(AcquirerEvent::approved)
        .hasSize(expectedApprovalCount);
    assertThat(fixture.sendCall(acquirer, createInquiry(sale)).getTransactionsList())
        .hasSize(expectedApprovalCount);
  }

  @Test
  void approvesACopyThatArrivesBeforeItsOriginalCompletes() {
    fixture.setMode("c", "duplicate-requests");
    fixture.setLatency("c", 2_000);
    AcquirerOperation sale = createOperation();

    fixture.sendCall("c", createSale(sale));

    waitUntil("both copies arrive", () -> fixture.findEvents(Type.AUTHORIZATION, sale).size() == 2);
    assertThat(fixture.findEvents(Type.AUTHORIZATION, sale)).allMatch(AcquirerEvent::approved);
  }

  @ParameterizedTest
  @CsvSource({"a,UNKNOWN", "b,APPROVED", "c,APPROVED", "d,UNKNOWN"})
  void neverReportsDeduplicatedRequestAsDeclined(String acquirer, Status expected) {
    AcquirerOperation sale = createOperation();
    fixture.obtainApproval(acquirer, createSale(sale));

    assertThat(fixture.getStatus(acquirer, createSale(sale))).isEqualTo(expected);
  }

  @Test
  void missesDuplicateInFlightAtAcquirerC() {
    fixture.setLatency("c", 1_500);
    AcquirerOperation sale = createOperation();

    CompletableFuture<AcquirerResult> first = fixture.startCall("c", createSale(sale));

    assertThat(fixture.obtainApproval("c", createSale(sale)))
        .isNotEqualTo(first.join().getTransactionId());
  }

  @ParameterizedTest
  @CsvSource({
    "a,MATCHED,REVERSED",
    "b,ACCEPTED,REVERSED",
    "c,MATCHED,REVERSED",
    "d,REJECTED,APPROVED",
    "e,MATCHED,REVERSED",
    "f,ACCEPTED,REVERSED"
  })
  void reversesByReference(String acquirer, Status expectedAnswer, Status expectedState) {
    AcquirerOperation sale = createOperation();
    fixture.obtainApproval(acquirer, createSale(sale));
    AcquirerCall.Builder reversal = createReversal(sale);

    assertThat(fixture.getStatus(acquirer, reversal)).isEqualTo(expectedAnswer);
    reversal.getReverseBuilder().setIsRepeat(true);
    assertThat(fixture.getStatus(acquirer, reversal)).isEqualTo(expectedAnswer);

    assertThat(fixture.getStatus(acquirer, createInquiry(sale))).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "a,UNMATCHED,DECLINED",
    "b,ACCEPTED,APPROVED",
    "c,UNMATCHED,APPROVED",
    "d,REJECTED,APPROVED",
    "e,UNMATCHED,APPROVED",
    "f,ACCEPTED,APPROVED"
  })
  void blocksOriginalAfterEarlyReversalOnlyAtAcquirerA(
      String acquirer, Status expectedAnswer, Status expectedDecision) {
    AcquirerOperation sale = createOperation();

    assertThat(fixture.getStatus(acquirer, createReversal(sale))).isEqualTo(expectedAnswer);

    assertThat(fixture.getStatus(acquirer, createSale(sale))).isEqualTo(expectedDecision);
    assertThat(fixture.findEvents(Type.REVERSAL, sale))
        .extracting(AcquirerEvent::matched)
        .containsExactly(false);
  }

  @Test
  void requiresCardAndOriginalDataInIsoReversal() {
    AcquirerOperation sale = createOperation();
    fixture.obtainApproval("e", createSale(sale));
    AcquirerCall.Builder withoutCard = createReversal(sale);
    withoutCard.getReverseBuilder().clearEncryptedCard();
    AcquirerOperation wrongTime =
        sale.toBuilder().setCreatedAtMs(sale.getCreatedAtMs() + 1_000).build();

    assertThat(fixture.getStatus("e", withoutCard)).isEqualTo(Status.UNMATCHED);
    assertThat(fixture.getStatus("e", createReversal(wrongTime))).isEqualTo(Status.UNMATCHED);
    assertThat(fixture.getStatus("e", createReversal(sale))).isEqualTo(Status.MATCHED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e", "f"})
  void reversesOneOfTwoCopiesByTransactionId(String acquirer) {
    AcquirerOperation sale = createOperation();
    long firstId = fixture.obtainApproval(acquirer, createSale(sale));
    long secondId = fixture.obtainApproval(acquirer, createSale(sale));

    assertThat(fixture.getStatus(acquirer, createReversal(sale, firstId)))
        .isEqualTo(Status.MATCHED);
    assertThat(fixture.getStatus(acquirer, createReversal(sale, secondId + 1_000_000)))
        .isEqualTo(Status.UNMATCHED);

    assertThat(fixture.sendCall(acquirer, createInquiry(sale)).getTransactionsList())
        .containsExactly(createItem(sale, secondId));
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "e"})
  void declinesOldRequestUnlessAgeLimitIsOff(String acquirer) {
    long createdAtMs = System.currentTimeMillis() - 61_000;
    AcquirerOperation first = createOperation().toBuilder().setCreatedAtMs(createdAtMs).build();
    AcquirerOperation second = createOperation().toBuilder().setCreatedAtMs(createdAtMs).build();

    assertThat(fixture.sendCall(acquirer, createSale(first)).getDeclineReason())
        .isEqualTo(DeclineReason.DECLINE_REASON_STALE_REQUEST);
    fixture.setMode(acquirer, "age-limit-off");
    fixture.obtainApproval(acquirer, createSale(second));
  }

  @EachAcquirer
  void capturesOnceAndRefundsOnlyCharges(String acquirer) {
    long chargeId = fixture.obtainApproval(acquirer, createAuthorization(createOperation()));
    assertThat(fixture.getStatus(acquirer, createRefund(createOperation(1), chargeId)))
        .isEqualTo(Status.DECLINED);
    AcquirerOperation capture = createOperation(AMOUNT / 2);

    assertThat(fixture.obtainApproval(acquirer, createCapture(capture, chargeId)))
        .isEqualTo(chargeId);

    assertThat(fixture.getStatus(acquirer, createCapture(capture, chargeId)))
        .isEqualTo(Status.DUPLICATE);
    assertThat(fixture.getStatus(acquirer, createCapture(createOperation(1), chargeId)))
        .isEqualTo(Status.DECLINED);
    assertThat(fixture.obtainApproval(acquirer, createInquiry(capture))).isEqualTo(chargeId);
    assertThat(fixture.getStatus(acquirer, createRefund(createOperation(AMOUNT), chargeId)))
        .isEqualTo(Status.DECLINED);
    AcquirerOperation refund = createOperation(AMOUNT / 2);
    long refundId = fixture.obtainApproval(acquirer, createRefund(refund, chargeId));
    assertThat(fixture.obtainApproval(acquirer, createInquiry(refund))).isEqualTo(refundId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void refusesRecoveryButAuthorizes(String acquirer) {
    fixture.setMode(acquirer, "reject-recovery");
    AcquirerOperation sale = createOperation();
    fixture.obtainApproval(acquirer, createSale(sale));

    assertThat(fixture.getStatus(acquirer, createInquiry(sale))).isEqualTo(Status.REJECTED);
    assertThat(fixture.getStatus(acquirer, createReversal(sale))).isEqualTo(Status.REJECTED);

    fixture.resetFaults();
    fixture.obtainApproval(acquirer, createInquiry(sale));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void rejectsTheSameReversalsEveryTime(String acquirer) {
    fixture.addCallFault(acquirer, "reject", "reverse", 50, true);
    List<AcquirerOperation> sales = Stream.generate(Calls::createOperation).limit(30).toList();
    sales.forEach(sale -> fixture.obtainApproval(acquirer, createSale(sale)));

    List<Status> statuses =
        sales.stream().map(sale -> fixture.getStatus(acquirer, createReversal(sale))).toList();

    assertThat(statuses).contains(Status.REJECTED).containsAnyOf(Status.MATCHED, Status.ACCEPTED);
    assertThat(sales.stream().map(sale -> fixture.getStatus(acquirer, createReversal(sale))))
        .isEqualTo(statuses);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void processesSomeSalesThatItAnswersWithAServerError(String acquirer) {
    fixture.addCallFault(acquirer, "server-error", "authorize", 100, false);
    List<AcquirerOperation> sales = Stream.generate(Calls::createOperation).limit(30).toList();

    assertThat(sales.stream().map(sale -> fixture.getStatus(acquirer, createSale(sale))))
        .containsOnly(Status.UNKNOWN);
    assertThat(sales.stream().map(sale -> fixture.getStatus(acquirer, createInquiry(sale))))
        .containsOnly(Status.APPROVED, Status.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "e"})
  void listsTheAmountOfAPartialApproval(String acquirer) {
    fixture.setMode(acquirer, "partial-approval");
    AcquirerOperation sale = createOperation();
    fixture.sendCall(acquirer, createSale(sale));

    assertThat(fixture.sendCall(acquirer, createInquiry(sale)).getTransactionsList())
        .singleElement()
        .satisfies(item -> assertThat(item.getAmount()).isEqualTo(AMOUNT / 2));
  }

  @Test
  void namesUnknownAcquirerAndMode() {
    assertThatThrownBy(() -> fixture.addCallFault("a", "reject", "void", 1, false))
        .hasMessageContaining("kind 'void'");
    assertThatThrownBy(() -> fixture.addCallFault("a", "reject", "reverse", 101, false))
        .hasMessageContaining("--percent");
    assertThatThrownBy(() -> fixture.setMode("g", "down")).hasMessageContaining("acquirer 'g'");
    assertThatThrownBy(() -> fixture.setMode("a", "fast")).hasMessageContaining("mode 'fast'");
    assertThatThrownBy(() -> fixture.setLatency("a", -1)).hasMessageContaining("--min-ms");
    assertThatThrownBy(() -> fixture.setLatency("a", 0)).hasMessageContaining("--max-ms >= 1");
  }
}
