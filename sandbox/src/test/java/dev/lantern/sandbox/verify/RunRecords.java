package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.ExceptionRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * The editable records of a correct run that exercises every check. Site a is cut off from the
 * witness at 10 s and killed at 20 s. A payment's id, reference and transaction id derive from its
 * key.
 */
final class RunRecords {
  final List<Exchange.Builder> history = new ArrayList<>();
  final List<LedgerPayment.Builder> ledger = new ArrayList<>();
  final List<AcquirerRecord.Builder> acquirerLog = new ArrayList<>();
  final List<ExceptionRecord.Builder> exceptions = new ArrayList<>();
  final List<FaultRecord> faults = new ArrayList<>();
  boolean isSettled = true;

  RunRecords() {
    addFault(10_000, "cut-witness", "a");
    addFault(20_000, "kill", "a");

    addApprovedPayment("early", 9_000, "a", 1);
    addExchange("early", 15_000, Result.APPROVED, "b", 2).setCause(Cause.REPLAY);

    addExchange("declined", 9_100, Result.DECLINED, "a", 1);
    addLedgerPayment("declined", Result.DECLINED, 1);
    addAcquirerRecord("authorization", "declined");

    addExchange("voided", 9_900, Result.NO_RESPONSE, "", 0);
    addExchange("voided", 14_000, Result.PENDING, "b", 2).setCause(Cause.RETRY);
    addExchange("voided", 40_000, Result.FAILED, "b", 2).setCause(Cause.RETRY);
    history.forEach(
        exchange -> exchange.setSubmittedAtUs(Math.min(exchange.getSentAtUs(), 9_900_000)));
    addLedgerPayment("voided", Result.FAILED, 2).setIntentEpoch(1);
    addAcquirerRecord("authorization", "voided").setApproved(true);
    addAcquirerRecord("reversal", "voided").setMatched(true);

    addExchange("refused", 11_000, Result.REFUSED, "a", 1);
    addApprovedPayment("late", 14_000, "b", 2);

    addApprovedPayment("manual", 15_000, "b", 2);
    findLedgerPayment("manual").setCaptureMethod("manual").setAmountCaptured(700);
    findAcquirerRecord("settled", "manual").setAmount(700);
    addFollowUp("capture", Operation.CAPTURE, 700, Result.APPROVED);
    addFollowUp("cancel", Operation.CANCEL, 0, Result.REJECTED);
    addRefund("refund", 400);

    findLedgerPayment("declined").setId("pi_checkout").setRevision(1);
    findExchange("declined").setObjectId("pi_checkout");
    addApprovedPayment("second card", 9_200, "a", 1).setObjectId("pi_checkout");
    findLedgerPayment("second card").setId("pi_checkout").setRevision(2);
    addExchange("double click", 9_200, Result.REJECTED, "a", 1).setCheckoutId("pi_checkout");

    addApprovedPayment("renewal", 16_000, "b", 2)
        .setCompletedOperation(true)
        .setCustomerId("cus_1")
        .setRequestedMethodId("pm_1");
    findLedgerPayment("renewal").setCustomer("cus_1").setCardUsage("merchant_initiated");
    findAcquirerRecord("authorization", "renewal")
        .setCardUsage("merchant_initiated")
        .setHasNetworkTransactionId(true);
    addExchange("misuse", 17_000, Result.REJECTED, "b", 2)
        .setCompletedOperation(true)
        .setOperation(Operation.MISUSE_CARD);

    addLedgerPayment("unvoidable", Result.FAILED, 2);
    addAcquirerRecord("authorization", "unvoidable").setApproved(true);
    addAcquirerRecord("reversal", "unvoidable").setFault("rejected");
    addAcquirerRecord("settled", "unvoidable");
    addStrayRefund("compensation");
    exceptions.add(ExceptionRecord.newBuilder().setAcquirer("e").setKind("stray_charge"));
    exceptions.getLast().getTransactionBuilder().setTransactionId("txn_unvoidable");
  }

  /** Adds an automatic refund of the stray with key {@code unvoidable}. */
  void addStrayRefund(String key) {
    addAcquirerRecord("refund", key).setApproved(true).setOriginalTransactionId("txn_unvoidable");
  }

  /** Adds an exchange about the payment with key {@code manual}. */
  Exchange.Builder addFollowUp(String key, Operation operation, long amount, Result result) {
    return addExchange(key, 16_000, result, "b", 2)
        .setOperation(operation)
        .setPaymentKey("manual")
        .setAmount(amount);
  }

  /** Adds an approved refund of the payment with key {@code manual} to all three records. */
  void addRefund(String key, long amount) {
    addFollowUp(key, Operation.REFUND, amount, Result.APPROVED);
    addLedgerPayment(key, Result.APPROVED, 2).setAmount(amount);
    findLedgerPayment("manual").addRefunds(ledger.removeLast());
    addAcquirerRecord("refund", key).setAmount(amount).setApproved(true);
    addAcquirerRecord("refund_settled", key).setAmount(amount);
  }

  Exchange.Builder findExchange(String key) {
    return history.stream()
        .filter(row -> row.getIdempotencyKey().equals(key))
        .findAny()
        .orElseThrow();
  }

  void addFault(long timeMs, String fault, String... arguments) {
    faults.add(new FaultRecord(timeMs, timeMs + 5, fault, List.of(arguments)));
    faults.sort(Comparator.comparingLong(FaultRecord::startedAtMs));
  }

  /** Adds the payment to all three records and returns its exchange. */
  Exchange.Builder addApprovedPayment(String key, long sentAtMs, String site, long epoch) {
    addLedgerPayment(key, Result.APPROVED, epoch);
    addAcquirerRecord("authorization", key).setApproved(true);
    addAcquirerRecord("settled", key);
    return addExchange(key, sentAtMs, Result.APPROVED, site, epoch);
  }

  /** Adds a request that was answered after 500 ms. */
  Exchange.Builder addExchange(String key, long sentAtMs, Result result, String site, long epoch) {
    history.add(
        Exchange.newBuilder()
            .setMerchantId("acct_1")
            .setIdempotencyKey(key)
            .setAmount(1000)
            .setCurrency("usd")
            .setSubmittedAtUs(sentAtMs * 1000)
            .setSentAtUs(sentAtMs * 1000)
            .setReceivedAtUs((sentAtMs + 500) * 1000)
            .setResult(result)
            .setHttpStatus(result == Result.REFUSED ? 503 : 200)
            .setObjectId("pi_" + key)
            .setSite(site)
            .setEpoch(epoch));
    return history.getLast();
  }

  LedgerPayment.Builder addLedgerPayment(String key, Result result, long epoch) {
    ledger.add(
        LedgerPayment.newBuilder()
            .setId("pi_" + key)
            .setMerchantId("acct_1")
            .setIdempotencyKey(key)
            .setAmount(1000)
            .setCurrency("usd")
            .setOutcome(result.name().toLowerCase(Locale.ROOT))
            .setEpoch(epoch)
            .setIntentEpoch(epoch)
            .setAcquirer("e")
            .setReference("ref_" + key)
            .setTransactionId("txn_" + key));
    return ledger.getLast();
  }

  AcquirerRecord.Builder addAcquirerRecord(String event, String key) {
    acquirerLog.add(
        AcquirerRecord.newBuilder()
            .setEvent(event)
            .setAcquirer("e")
            .setReference("ref_" + key)
            .setTransactionId("txn_" + key)
            .setAmount(1000)
            .setCurrency("usd")
            .setReceivedAtMs(9_500));
    return acquirerLog.getLast();
  }

  LedgerPayment.Builder findLedgerPayment(String key) {
    return ledger.stream()
        .filter(row -> row.getIdempotencyKey().equals(key))
        .findAny()
        .orElseThrow();
  }

  AcquirerRecord.Builder findAcquirerRecord(String event, String key) {
    return acquirerLog.stream()
        .filter(row -> row.getEvent().equals(event) && row.getReference().equals("ref_" + key))
        .findAny()
        .orElseThrow();
  }

  VerificationInputs toInputs() {
    return new VerificationInputs(
        consumer -> history.forEach(row -> consumer.accept(row.build())),
        consumer -> acquirerLog.forEach(row -> consumer.accept(row.build())),
        consumer -> ledger.forEach(row -> consumer.accept(row.build())),
        consumer -> exceptions.forEach(row -> consumer.accept(row.build())),
        faults,
        isSettled,
        null);
  }
}
