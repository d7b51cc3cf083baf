package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.List;

/** Checks the requests under one key that name a customer or a saved card. Thread-safe. */
record SavedCardChecker(Findings findings) {
  void checkKey(String key, List<Exchange> exchanges, List<LedgerPayment> payments) {
    for (Exchange exchange : exchanges) {
      if (exchange.getCompletedOperation()) {
        checkFinalResponse(key, exchange, payments);
      }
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
      if (payments.isEmpty()) {
        findings.addViolation(Check.SAVED_CARD_PAYS, key + " was refused: " + exchange.getError());
      }
    }
  }
}
