package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.List;

/** Checks the payments that name a customer or a saved card. Thread-safe. */
record SavedCardChecker(Findings findings) {
  void checkKey(String key, List<Exchange> exchanges, List<LedgerPayment> payments) {
    for (Exchange exchange : exchanges) {
      if (exchange.getCompletedOperation()) {
        checkFinalResponse(key, exchange, payments);
      }
    }
  }

  /** Compares what the acquirers were told under one reference with the ledger's payment. */
  void checkReference(
      String reference, List<AcquirerRecord> records, List<LedgerPayment> payments) {
    for (LedgerPayment payment : payments) {
      if (!payment.getCardUsage().isEmpty()) {
        records.stream()
            .filter(record -> record.getEvent().equals("authorization"))
            .forEach(record -> checkAuthorization(reference, record, payment));
      }
    }
  }

  private void checkAuthorization(String reference, AcquirerRecord record, LedgerPayment payment) {
    findings.addCases(Check.STORED_CREDENTIAL_SENT, 1);
    boolean isFirstUse = payment.getCardUsage().equals("first");
    if (!record.getCardUsage().equals(payment.getCardUsage())
        || record.getHasNetworkTransactionId() == isFirstUse) {
      findings.addViolation(
          Check.STORED_CREDENTIAL_SENT,
          "reference %s is %s, but its acquirer got card_usage=%s has_network_transaction_id=%b"
              .formatted(
                  reference,
                  payment.getCardUsage(),
                  record.getCardUsage(),
                  record.getHasNetworkTransactionId()));
    }
  }

  private void checkFinalResponse(String key, Exchange exchange, List<LedgerPayment> payments) {
    if (exchange.getOperation() == Operation.MISUSE_CARD) {
      findings.addCases(Check.SAVED_CARD_ONLY_FOR_CUSTOMER, 1);
      // A leader that was just deposed can admit it, and it must then fail unsent.
      if (payments.stream().anyMatch(payment -> !payment.getOutcome().equals("failed"))) {
        findings.addViolation(
            Check.SAVED_CARD_ONLY_FOR_CUSTOMER,
            key + " used a card that was detached, or without its customer");
      }
    } else if (exchange.getOperation() == Operation.AUTHORIZE
        && !exchange.getCustomerId().isEmpty()
        && !exchange.getRequestedMethodId().isEmpty()
        && exchange.getResult() != Result.REFUSED) {
      findings.addCases(Check.SAVED_CARD_PAYS, 1);
      if (payments.stream().noneMatch(payment -> isRenewalOf(payment, exchange.getCustomerId()))) {
        findings.addViolation(
            Check.SAVED_CARD_PAYS,
            key
                + " is no renewal of "
                + exchange.getCustomerId()
                + " in the ledger. "
                + exchange.getError());
      }
    }
  }

  private static boolean isRenewalOf(LedgerPayment payment, String customerId) {
    return payment.getCustomer().equals(customerId)
        && payment.getCardUsage().equals("merchant_initiated");
  }
}
