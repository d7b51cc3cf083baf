package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Checks the attempts of one PaymentIntent against each other. Thread-safe. */
record CheckoutChecker(Findings findings) {
  static boolean isRejectedConfirmation(Exchange exchange) {
    return exchange.getOperation() == Operation.AUTHORIZE
        && exchange.getResult() == Result.REJECTED
        && !exchange.getCheckoutId().isEmpty();
  }

  void checkCheckout(String id, List<Exchange> rejections, List<LedgerPayment> unorderedAttempts) {
    List<LedgerPayment> attempts =
        unorderedAttempts.stream()
            .sorted(Comparator.comparingInt(LedgerPayment::getRevision))
            .toList();
    if (attempts.size() + rejections.size() > 1) {
      findings.addCases(Check.ONE_CHARGE_PER_CHECKOUT, 1);
    }
    for (int index = 1; index < attempts.size(); index++) {
      LedgerPayment earlier = attempts.get(index - 1);
      LedgerPayment later = attempts.get(index);
      boolean hasFailed = Set.of("declined", "failed").contains(earlier.getOutcome());
      if (!hasFailed || earlier.getDecidedAtMs() > later.getCreatedAtMs()) {
        findings.addViolation(
            Check.ONE_CHARGE_PER_CHECKOUT,
            "%s got the attempt of key %s before that of key %s had failed; it is %s"
                .formatted(
                    id,
                    later.getIdempotencyKey(),
                    earlier.getIdempotencyKey(),
                    earlier.getOutcome()));
      }
    }
    // The load generator cancels no unpaid PaymentIntent, so only another key's approval rejects.
    for (Exchange rejection : rejections) {
      if (attempts.stream()
          .noneMatch(attempt ->
              attempt.getOutcome().equals("approved")
                  && !attempt.getIdempotencyKey().equals(rejection.getIdempotencyKey()))) {
        findings.addViolation(
            Check.RESPONSES_VALID,
            "%s rejected key %s, but has no approval of another key"
                .formatted(id, rejection.getIdempotencyKey()));
      }
    }
  }
}
