package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.ACCEPTED_REFUND_PAID;
import static dev.lantern.sandbox.verify.Check.APPROVAL_IN_LEDGER;
import static dev.lantern.sandbox.verify.Check.APPROVAL_SETTLED_ONCE;
import static dev.lantern.sandbox.verify.Check.APPROVAL_SURVIVES_SITE_LOSS;
import static dev.lantern.sandbox.verify.Check.CAPTURE_EXCLUDES_CANCELLATION;
import static dev.lantern.sandbox.verify.Check.FENCED_WITHIN_3_SECONDS;
import static dev.lantern.sandbox.verify.Check.FOLLOW_UP_IN_LEDGER;
import static dev.lantern.sandbox.verify.Check.NO_SECOND_ATTEMPT;
import static dev.lantern.sandbox.verify.Check.ONE_CHARGE_PER_KEY;
import static dev.lantern.sandbox.verify.Check.ONLY_CURRENT_EPOCH_APPROVES;
import static dev.lantern.sandbox.verify.Check.PENDING_AT_MOST_10_MINUTES;
import static dev.lantern.sandbox.verify.Check.REFUNDS_WITHIN_CAPTURED_AMOUNT;
import static dev.lantern.sandbox.verify.Check.REFUND_SETTLED_ONCE;
import static dev.lantern.sandbox.verify.Check.REFUSED_AT_MOST_30_SECONDS;
import static dev.lantern.sandbox.verify.Check.RESPONSES_VALID;
import static dev.lantern.sandbox.verify.Check.RETRY_RETURNS_ORIGINAL;
import static dev.lantern.sandbox.verify.Check.STRAY_AUTHORIZATION_VOIDED;
import static dev.lantern.sandbox.verify.Check.STRAY_HAS_EXCEPTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.CheckResult.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test falsifies the records of a correct run, and names exactly the checks that notice. */
class VerifierTest {
  /** {@link MoneyCheckerTest} has the others. */
  private static final List<Check> PAYMENT_CHECKS =
      Stream.of(Check.values()).filter(check -> !check.needsPayouts()).toList();

  private final RunRecords records = new RunRecords();

  @Test
  void passesEveryCheckOnCorrectRun() throws Exception {
    assertThat(findChecks(Status.PASS)).isEqualTo(PAYMENT_CHECKS);
  }

  @Test
  void doesNotPassEmptyRecords() throws Exception {
    records.history.clear();
    records.ledger.clear();
    records.acquirerLog.clear();

    assertThat(findChecks(Status.NOT_EXERCISED)).isEqualTo(PAYMENT_CHECKS);
    assertThatThrownBy(Verifier.verify(records.toInputs())::requirePassed)
        .hasMessageContaining("no approval");
  }

  @Test
  void namesTheChecksThatNeedFaultsOrSettlement() throws Exception {
    records.faults.clear();
    records.acquirerLog.removeIf(record -> record.getEvent().endsWith("settled"));
    records.isSettled = false;

    assertThat(findChecks(Status.NOT_EXERCISED))
        .containsExactly(
            APPROVAL_SURVIVES_SITE_LOSS,
            APPROVAL_SETTLED_ONCE,
            ONE_CHARGE_PER_KEY,
            STRAY_AUTHORIZATION_VOIDED,
            FENCED_WITHIN_3_SECONDS,
            REFUSED_AT_MOST_30_SECONDS,
            REFUND_SETTLED_ONCE,
            STRAY_HAS_EXCEPTION);
  }

  @Test
  void detectsRefusedVoidWithoutAnException() throws Exception {
    records.exceptions.clear();
    records.acquirerLog.remove(records.findAcquirerRecord("refund", "compensation"));
    assertFailures(ONE_CHARGE_PER_KEY, STRAY_HAS_EXCEPTION);
  }

  @Test
  void acceptsNoExceptionForAStrayThatTheAcquirerWouldHaveVoided() throws Exception {
    records.acquirerLog.remove(records.findAcquirerRecord("reversal", "unvoidable"));
    assertFailures(ONE_CHARGE_PER_KEY, STRAY_AUTHORIZATION_VOIDED);
  }

  @Test
  void detectsStrayThatWasRefundedTwice() throws Exception {
    records.addStrayRefund("second");
    assertFailures(REFUND_SETTLED_ONCE);
  }

  @Test
  void acceptsAFailedRefundOnlyAfterARefusal() throws Exception {
    records
        .findLedgerPayment("manual")
        .addRefundsBuilder()
        .setOutcome("failed")
        .setReference("ref_failed")
        .setAmount(1000);
    var attempt =
        records.addAcquirerRecord("refund", "failed").setOriginalTransactionId("txn_manual");
    attempt.setFault("server_error");
    assertFailures(ACCEPTED_REFUND_PAID);
    attempt.setFault("rejected");
    assertFailures();
  }

  @Test
  void detectsSettlementOfAnEarlierRefundAttempt() throws Exception {
    records.findLedgerPayment("manual").getRefundsBuilder(0).addFailedReferences("ref_first");
    records.addAcquirerRecord("refund", "first").setAmount(400).setApproved(true);
    var reversal = records.addAcquirerRecord("reversal", "first").setMatched(true);
    assertFailures();
    reversal.setEvent("refund_settled");
    assertFailures(STRAY_AUTHORIZATION_VOIDED, REFUND_SETTLED_ONCE);
  }

  @Test
  void acceptsAPendingRefundOnlyDuringAnAcquirerFault() throws Exception {
    records
        .findLedgerPayment("manual")
        .addRefundsBuilder()
        .setOutcome("pending")
        .setReference("ref_pending")
        .setCreatedAtMs(30_000);
    assertFailures(PENDING_AT_MOST_10_MINUTES);
    records.addFault(27_000, "acquirer", "d", "down");
    records.addFault(28_000, "acquirer", "e", "duplicate-requests");
    assertFailures(PENDING_AT_MOST_10_MINUTES);
    records.addFault(29_000, "acquirer", "e", "down");
    assertFailures();
  }

  @Test
  void limitsARefundTo10MinutesAfterItsAcquirerRecovers() throws Exception {
    records.addFault(15_000, "acquirer", "e", "down");
    records.addFault(700_000, "acquirer", "e", "normal");
    var refund = records.findLedgerPayment("manual").getRefundsBuilder(0).setCreatedAtMs(16_000);
    refund.setDecidedAtMs(1_300_000);
    assertFailures();
    refund.setDecidedAtMs(1_301_000);
    assertFailures(PENDING_AT_MOST_10_MINUTES);
  }

  @Test
  void limitsACaptureTo10MinutesAfterItsAcquirerRecovers() throws Exception {
    records.addFault(15_000, "cut-acquirers", "b");
    records.addFault(700_000, "heal");
    records.findExchange("capture").setReceivedAtUs(1_400_000_000);
    var pending = records.addFollowUp("capture", Operation.CAPTURE, 700, Result.PENDING);
    pending.setSentAtUs(1_300_000_000);
    assertFailures();
    pending.setSentAtUs(1_301_000_000);
    assertFailures(PENDING_AT_MOST_10_MINUTES);
  }

  @Test
  void detectsApprovalLostWithSite() throws Exception {
    records.ledger.remove(records.findLedgerPayment("early"));
    records.acquirerLog.removeIf(record -> record.getReference().equals("ref_early"));
    assertFailures(APPROVAL_IN_LEDGER, APPROVAL_SURVIVES_SITE_LOSS);
  }

  @Test
  void detectsApprovalThatTheLedgerVoided() throws Exception {
    records.addApprovedPayment("new", 25_000, "b", 2);
    records.findLedgerPayment("new").setOutcome("failed");
    records.findAcquirerRecord("settled", "new").setEvent("reversal").setMatched(true);
    assertFailures(APPROVAL_IN_LEDGER);
  }

  @Test
  void detectsApprovalWithAnotherAmountInTheLedger() throws Exception {
    records.addApprovedPayment("new", 25_000, "b", 2).setAmount(1001);
    assertFailures(APPROVAL_IN_LEDGER);
  }

  @Test
  void detectsUnsettledApproval() throws Exception {
    records.acquirerLog.remove(records.findAcquirerRecord("settled", "early"));
    assertFailures(APPROVAL_SETTLED_ONCE);
  }

  @Test
  void detectsWrongSettledAmount() throws Exception {
    records.findAcquirerRecord("settled", "early").setAmount(100);
    assertFailures(APPROVAL_SETTLED_ONCE);
  }

  @Test
  void detectsAuthorizationInAnotherCurrency() throws Exception {
    records.findAcquirerRecord("authorization", "early").setCurrency("eur");
    assertFailures(NO_SECOND_ATTEMPT);
  }

  @Test
  void detectsApprovalThatTheAcquirerDeclined() throws Exception {
    records.findAcquirerRecord("authorization", "early").setApproved(false);
    assertFailures(APPROVAL_SETTLED_ONCE);
  }

  @Test
  void detectsApprovalSettledTwice() throws Exception {
    records.addAcquirerRecord("settled", "early");
    assertFailures(APPROVAL_SETTLED_ONCE, ONE_CHARGE_PER_KEY);
  }

  @Test
  void detectsSettledChargeOfVoidedPayment() throws Exception {
    records.addAcquirerRecord("settled", "voided");
    assertFailures(ONE_CHARGE_PER_KEY);
  }

  @Test
  void detectsTwoPaymentsUnderOneKey() throws Exception {
    records.addApprovedPayment("twin", 25_000, "b", 2);
    records.history.removeLast();
    records.findLedgerPayment("twin").setIdempotencyKey("late");
    assertFailures(ONE_CHARGE_PER_KEY, NO_SECOND_ATTEMPT);
  }

  @Test
  void acceptsOneKeyAtTwoMerchants() throws Exception {
    records
        .addApprovedPayment("twin", 25_000, "b", 2)
        .setMerchantId("acct_2")
        .setIdempotencyKey("late");
    records.findLedgerPayment("twin").setMerchantId("acct_2").setIdempotencyKey("late");
    assertFailures();
  }

  @Test
  void detectsVoidThatMatchedNothing() throws Exception {
    records.findAcquirerRecord("reversal", "voided").setMatched(false);
    assertFailures(STRAY_AUTHORIZATION_VOIDED);
  }

  @Test
  void acceptsNetworkDuplicateOnlyIfVoided() throws Exception {
    records.addFault(9_000, "acquirer", "e", "duplicate-requests");
    records.addAcquirerRecord("authorization", "early").setApproved(true).setTransactionId("copy");
    assertFailures(STRAY_AUTHORIZATION_VOIDED);

    records.addAcquirerRecord("reversal", "early").setMatched(true).setTransactionId("copy");
    assertFailures();
  }

  @Test
  void detectsResendEvenIfTheAcquirerDeduplicatedIt() throws Exception {
    records.addFault(1_000, "acquirer", "e", "duplicate-requests");
    records.addFault(2_000, "acquirer", "e", "normal");
    records.addAcquirerRecord("authorization", "early");
    assertFailures(NO_SECOND_ATTEMPT);
  }

  @Test
  void detectsAttemptWithoutIntent() throws Exception {
    records.addAcquirerRecord("authorization", "unknown");
    assertFailures(NO_SECOND_ATTEMPT);
  }

  @Test
  void detectsReplayWithAnotherBody() throws Exception {
    records.addExchange("late", 25_000, Result.APPROVED, "b", 2).setBodyChecksum(7);
    assertFailures(RETRY_RETURNS_ORIGINAL);
  }

  @Test
  void detectsPendingAfterFinalResponseUnlessConcurrent() throws Exception {
    records.addExchange("late", 14_400, Result.PENDING, "b", 2).setCause(Cause.RETRY_STORM);
    assertFailures();

    records.addExchange("late", 14_600, Result.PENDING, "b", 2).setCause(Cause.RETRY_STORM);
    assertFailures(RETRY_RETURNS_ORIGINAL);
  }

  @Test
  void detectsChangedRequestThatWasNotRejected() throws Exception {
    records.addExchange("late", 25_000, Result.REJECTED, "b", 2).setAmount(1010);
    assertFailures();

    records.history.getLast().setResult(Result.INVALID);
    assertFailures(RETRY_RETURNS_ORIGINAL, RESPONSES_VALID);
  }

  @Test
  void detectsInFlightApprovalAfterTheFencingDeadline() throws Exception {
    records.addApprovedPayment("slow", 12_500, "a", 1);
    assertFailures();

    records.history.getLast().setReceivedAtUs(13_001_000);
    assertFailures(FENCED_WITHIN_3_SECONDS);
  }

  @Test
  void acceptsDelayedApprovalOnlyIfAThrottleOverlapsIt() throws Exception {
    records.addApprovedPayment("slow", 12_500, "a", 1);
    records.history.getLast().setReceivedAtUs(13_001_000);
    records.addFault(11_000, "throttle", "--stall-ms", "600", "--period-ms", "1000", "a");
    assertFailures();

    records.addFault(11_500, "heal", "throttle", "a");
    assertFailures(FENCED_WITHIN_3_SECONDS);
  }

  @Test
  void detectsApprovalOfRequestAfterTheFencingDeadlineDuringAThrottle() throws Exception {
    records.addFault(11_000, "throttle", "a", "--stall-ms", "600", "--period-ms", "1000");
    records.addApprovedPayment("slow", 13_001, "a", 1);

    assertFailures(FENCED_WITHIN_3_SECONDS);
  }

  @Test
  void acceptsApprovalAfterTheCutIsHealed() throws Exception {
    records.addFault(12_000, "heal", "cut-witness", "b");
    records.addApprovedPayment("slow", 13_000, "a", 1);
    assertFailures(FENCED_WITHIN_3_SECONDS);

    records.addFault(12_500, "heal");
    assertFailures();
  }

  @Test
  void detectsApprovalInOldEpoch() throws Exception {
    records.addApprovedPayment("stale", 25_000, "b", 2);
    records.addApprovedPayment("new", 24_000, "a", 3);
    records.addFault(23_000, "heal");
    assertFailures(ONLY_CURRENT_EPOCH_APPROVES);
  }

  @Test
  void detectsTwoSitesInOneEpoch() throws Exception {
    records.addApprovedPayment("split", 9_000, "b", 1);
    assertFailures(ONLY_CURRENT_EPOCH_APPROVES);
  }

  @Test
  void detectsRefusalsOver30SecondsAfterTheFault() throws Exception {
    for (long timeMs = 25_000; timeMs < 50_000; timeMs += 1000) {
      records.addExchange("refused" + timeMs, timeMs, Result.REFUSED, "b", 2);
    }
    assertThat(findChecks(Status.NOT_EXERCISED)).containsExactly(REFUSED_AT_MOST_30_SECONDS);

    records.addApprovedPayment("recovered", 52_000, "b", 2);
    assertFailures();

    records.addExchange("unanswered", 50_000, Result.NO_RESPONSE, "", 0);
    assertFailures(REFUSED_AT_MOST_30_SECONDS);
  }

  @Test
  void countsStatus429AsARefusal() throws Exception {
    for (long timeMs = 25_000; timeMs <= 50_000; timeMs += 1000) {
      records.addExchange("refused" + timeMs, timeMs, Result.REFUSED, "b", 2).setHttpStatus(429);
    }

    assertFailures(REFUSED_AT_MOST_30_SECONDS);
  }

  @Test
  void countsAHeldRequestAsARefusal() throws Exception {
    for (long timeMs = 25_000; timeMs <= 50_000; timeMs += 1000) {
      records
          .addApprovedPayment("held" + timeMs, timeMs, "b", 2)
          .setAcquirerTimeUs(500_000)
          .setReceivedAtUs(55_000_000);
    }

    assertFailures(REFUSED_AT_MOST_30_SECONDS);
  }

  @Test
  void detectsDecisionAfter10Minutes() throws Exception {
    records.findLedgerPayment("voided").setCreatedAtMs(9_900).setDecidedAtMs(609_901);
    assertFailures(PENDING_AT_MOST_10_MINUTES);

    records.addFault(1_000, "clock", "b", "3600");
    assertFailures();

    records.addExchange("voided", 610_000, Result.PENDING, "b", 2).setSubmittedAtUs(9_900_000);
    assertFailures(RETRY_RETURNS_ORIGINAL, PENDING_AT_MOST_10_MINUTES);
  }

  @Test
  void detectsPaymentPendingAfterSettlement() throws Exception {
    records.addExchange("stuck", 25_000, Result.PENDING, "b", 2);
    records.addLedgerPayment("stuck", Result.PENDING, 2);
    assertFailures(PENDING_AT_MOST_10_MINUTES);
  }

  @Test
  void detectsDeclineThatWasCharged() throws Exception {
    records.addApprovedPayment("new", 25_000, "b", 2).setResult(Result.DECLINED);
    assertFailures(RESPONSES_VALID);
  }

  @Test
  void detectsLostCapture() throws Exception {
    records.findExchange("capture").setAmount(1000);
    assertFailures(FOLLOW_UP_IN_LEDGER);
  }

  @Test
  void detectsRejectedRefundThatWasPaid() throws Exception {
    records.findExchange("refund").setResult(Result.REJECTED);
    assertFailures(FOLLOW_UP_IN_LEDGER);
  }

  @Test
  void detectsCaptureAndCancellationThatBothWon() throws Exception {
    records.findExchange("cancel").setResult(Result.APPROVED);
    assertFailures(FOLLOW_UP_IN_LEDGER, CAPTURE_EXCLUDES_CANCELLATION);
  }

  @Test
  void detectsCanceledPaymentThatWasNotVoided() throws Exception {
    records.addApprovedPayment("new", 25_000, "b", 2);
    records.acquirerLog.removeLast();
    records.findLedgerPayment("new").setCaptureMethod("manual").setStatus("canceled");
    assertFailures(STRAY_AUTHORIZATION_VOIDED);
  }

  @Test
  void detectsRefundsAboveTheCapturedAmount() throws Exception {
    records.addRefund("rest", 300);
    assertFailures();

    records.addRefund("excess", 1);
    assertFailures(REFUNDS_WITHIN_CAPTURED_AMOUNT);
  }

  @Test
  void detectsRefundPaidTwice() throws Exception {
    records.addAcquirerRecord("refund", "refund").setAmount(400).setTransactionId("copy");
    records.addAcquirerRecord("refund_settled", "refund").setAmount(400).setTransactionId("copy");
    assertFailures(NO_SECOND_ATTEMPT, REFUND_SETTLED_ONCE);
  }

  @Test
  void detectsTwoApprovalsOfOnePaymentIntent() throws Exception {
    records.addApprovedPayment("third card", 9_300, "a", 1).setObjectId("pi_checkout");
    records.findLedgerPayment("third card").setId("pi_checkout").setRevision(3);
    assertFailures(Check.ONE_CHARGE_PER_CHECKOUT);
  }

  @Test
  void detectsAnAttemptThatBeganBeforeTheEarlierOneFailed() throws Exception {
    records.findLedgerPayment("declined").setDecidedAtMs(1);
    assertFailures(Check.ONE_CHARGE_PER_CHECKOUT);
  }

  @Test
  void detectsARejectedConfirmationOfAnUnpaidPaymentIntent() throws Exception {
    records.findExchange("double click").setCheckoutId("pi_unpaid");
    assertFailures(RESPONSES_VALID);
  }

  @Test
  void detectsADetachedCardThatReachedItsAcquirer() throws Exception {
    records.addLedgerPayment("misuse", Result.DECLINED, 2);
    records.addAcquirerRecord("authorization", "misuse");
    assertFailures(Check.SAVED_CARD_ONLY_FOR_CUSTOMER);
  }

  @Test
  void detectsARenewalForAnotherCustomer() throws Exception {
    records.findLedgerPayment("renewal").setCustomer("cus_2");
    assertFailures(Check.SAVED_CARD_PAYS);
  }

  @Test
  void detectsARenewalThatDoesNotCiteTheFirstUse() throws Exception {
    records.findAcquirerRecord("authorization", "renewal").setHasNetworkTransactionId(false);
    assertFailures(Check.STORED_CREDENTIAL_SENT);
  }

  private void assertFailures(Check... expected) throws Exception {
    VerificationReport report = Verifier.verify(records.toInputs());
    assertThat(findChecks(report, Status.FAIL)).as(report.format()).containsExactly(expected);
    assertThat(report.isPassed()).isEqualTo(expected.length == 0);
  }

  private List<Check> findChecks(Status status) throws Exception {
    return findChecks(Verifier.verify(records.toInputs()), status);
  }

  private static List<Check> findChecks(VerificationReport report, Status status) {
    return report.results().stream()
        .filter(result -> result.status() == status)
        .map(CheckResult::check)
        .toList();
  }
}
