package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.CAPTURE_EXCLUDES_CANCELLATION;
import static dev.lantern.sandbox.verify.Check.FOLLOW_UP_IN_LEDGER;
import static dev.lantern.sandbox.verify.Check.REFUNDS_WITHIN_CAPTURED_AMOUNT;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Compares one payment's captures, cancellations and refunds with the ledger. Thread-safe. */
final class LifecycleChecker {
  private final Findings findings;

  LifecycleChecker(Findings findings) {
    this.findings = findings;
  }

  /** Each of {@code followUps} holds the exchanges of one idempotency key. */
  void checkPayment(LedgerPayment payment, Collection<List<Exchange>> followUps) {
    followUps.forEach(exchanges -> checkFollowUp(payment, exchanges));
    checkConflict(payment, followUps);
    if (payment.getRefundsCount() > 0) {
      findings.addCases(REFUNDS_WITHIN_CAPTURED_AMOUNT, 1);
      long refundedAmount =
          payment.getRefundsList().stream()
              .filter(refund -> refund.getOutcome().equals("approved"))
              .mapToLong(LedgerPayment::getAmount)
              .sum();
      if (refundedAmount > payment.getAmountCaptured()) {
        findings.addViolation(
            REFUNDS_WITHIN_CAPTURED_AMOUNT,
            "%s has %d refunded of %d captured"
                .formatted(payment.getId(), refundedAmount, payment.getAmountCaptured()));
      }
    }
  }

  private void checkFollowUp(LedgerPayment payment, List<Exchange> exchanges) {
    // A rejection does not consume the key, so another request with that key may still succeed.
    Exchange answer =
        exchanges.size() == 1 && exchanges.getFirst().getResult() == Result.REJECTED
            ? exchanges.getFirst()
            : exchanges.stream().filter(KeyChecker::hasOutcome).findFirst().orElse(null);
    if (answer == null) {
      return;
    }
    findings.addCases(FOLLOW_UP_IN_LEDGER, 1);
    boolean isApproved = answer.getResult() == Result.APPROVED;
    boolean isConsistent =
        switch (answer.getOperation()) {
          case CAPTURE -> payment.getAmountCaptured() == (isApproved ? answer.getAmount() : 0);
          case CANCEL -> payment.getStatus().equals("canceled") == isApproved;
          case REFUND -> isRefundConsistent(payment, answer);
          // SavedCardChecker judges it.
          case MISUSE_CARD -> true;
          case AUTHORIZE, CREATE, UPDATE, CREATE_CUSTOMER, DETACH_CARD, UNRECOGNIZED -> false;
        };
    if (!isConsistent) {
      findings.addViolation(
          FOLLOW_UP_IN_LEDGER,
          "%s of %d with key %s was %s, but %s is %s with %d captured and refunds %s"
              .formatted(
                  answer.getOperation(),
                  answer.getAmount(),
                  answer.getIdempotencyKey(),
                  answer.getResult(),
                  payment.getId(),
                  payment.getStatus(),
                  payment.getAmountCaptured(),
                  payment.getRefundsList().stream()
                      .map(refund -> refund.getIdempotencyKey() + " " + refund.getOutcome())
                      .toList()));
    }
  }

  private static boolean isRefundConsistent(LedgerPayment payment, Exchange answer) {
    List<LedgerPayment> refunds =
        payment.getRefundsList().stream()
            .filter(refund -> refund.getIdempotencyKey().equals(answer.getIdempotencyKey()))
            .toList();
    if (answer.getResult() == Result.REJECTED) {
      return refunds.isEmpty();
    }
    return refunds.size() == 1
        && refunds.getFirst().getId().equals(answer.getObjectId())
        && refunds.getFirst().getAmount() == answer.getAmount()
        && refunds.getFirst().getOutcome().equalsIgnoreCase(answer.getResult().name());
  }

  private void checkConflict(LedgerPayment payment, Collection<List<Exchange>> followUps) {
    Set<Result> captureResults = collectResults(followUps, Operation.CAPTURE);
    Set<Result> cancelResults = collectResults(followUps, Operation.CANCEL);
    if (captureResults.isEmpty() || cancelResults.isEmpty()) {
      return;
    }
    findings.addCases(CAPTURE_EXCLUDES_CANCELLATION, 1);
    if (captureResults.contains(Result.APPROVED) && cancelResults.contains(Result.APPROVED)) {
      findings.addViolation(
          CAPTURE_EXCLUDES_CANCELLATION, payment.getId() + " was both captured and canceled");
    }
    if (captureResults.equals(Set.of(Result.REJECTED)) && cancelResults.equals(captureResults)) {
      findings.addViolation(
          CAPTURE_EXCLUDES_CANCELLATION,
          payment.getId() + " rejected both its capture and its cancellation");
    }
  }

  private static Set<Result> collectResults(
      Collection<List<Exchange>> followUps, Operation operation) {
    Set<Result> results = EnumSet.noneOf(Result.class);
    followUps.stream()
        .flatMap(List::stream)
        .filter(exchange -> exchange.getOperation() == operation)
        .filter(
            exchange -> KeyChecker.hasOutcome(exchange) || exchange.getResult() == Result.REJECTED)
        .forEach(exchange -> results.add(exchange.getResult()));
    return results;
  }
}
