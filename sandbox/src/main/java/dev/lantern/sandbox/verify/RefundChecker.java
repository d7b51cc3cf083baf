package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.ACCEPTED_REFUND_PAID;
import static dev.lantern.sandbox.verify.Check.REFUND_SETTLED_ONCE;

import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks the refunds of each charge, whose attempts have different references. It keeps only the
 * charges with a refund that failed or that returned a stray.
 */
final class RefundChecker {
  private record Charge(String acquirer, String transactionId) {}

  private final Findings findings;
  private final Set<Charge> refusedCharges = new HashSet<>();
  private final Map<String, Charge> chargesByFailedRefund = new HashMap<>();
  private final Set<Charge> refundedStrays = ConcurrentHashMap.newKeySet();

  RefundChecker(Findings findings) {
    this.findings = findings;
  }

  /** Called by one thread. */
  void addAcquirerRecord(AcquirerRecord record) {
    if (record.getEvent().equals("refund")
        && !record.getApproved()
        && !record.getFault().equals("server_error")) {
      refusedCharges.add(new Charge(record.getAcquirer(), record.getOriginalTransactionId()));
    }
  }

  /** Called by one thread. */
  void addPayment(LedgerPayment payment) {
    for (LedgerPayment refund : payment.getRefundsList()) {
      findings.addCases(ACCEPTED_REFUND_PAID, refund.getOutcome().equals("pending") ? 0 : 1);
      if (!List.of("approved", "pending").contains(refund.getOutcome())) {
        chargesByFailedRefund.put(
            refund.getId(), new Charge(payment.getAcquirer(), payment.getTransactionId()));
      }
    }
  }

  /** Counts an automatic refund that the acquirer approved and has not reversed. Thread-safe. */
  void addStrayRefund(AcquirerRecord refund) {
    Charge stray = new Charge(refund.getAcquirer(), refund.getOriginalTransactionId());
    if (!refundedStrays.add(stray)) {
      findings.addViolation(REFUND_SETTLED_ONCE, "The stray " + stray + " was refunded twice");
    }
  }

  void finish() {
    chargesByFailedRefund.forEach((refundId, charge) -> {
      if (!refusedCharges.contains(charge)) {
        findings.addViolation(
            ACCEPTED_REFUND_PAID, refundId + " failed, but its acquirer refused no refund");
      }
    });
  }
}
