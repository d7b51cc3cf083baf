package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.APPROVAL_IN_LEDGER;
import static dev.lantern.sandbox.verify.Check.APPROVAL_SURVIVES_SITE_LOSS;
import static dev.lantern.sandbox.verify.Check.NO_SECOND_ATTEMPT;
import static dev.lantern.sandbox.verify.Check.ONE_CHARGE_PER_KEY;
import static dev.lantern.sandbox.verify.Check.ONLY_CURRENT_EPOCH_APPROVES;
import static dev.lantern.sandbox.verify.Check.PENDING_AT_MOST_10_MINUTES;
import static dev.lantern.sandbox.verify.Check.RESPONSES_VALID;
import static dev.lantern.sandbox.verify.Check.RETRY_RETURNS_ORIGINAL;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** Compares what a merchant saw under one idempotency key with the ledger. Thread-safe. */
final class KeyChecker {
  private static final long MAX_PENDING_MS = 600_000;

  private final Findings findings;
  private final LifecycleChecker lifecycle;
  private final boolean isSettled;
  private final long lastSiteLossMs;
  private final boolean areClocksCorrect;
  private final FaultIntervals faults;
  private final LongAccumulator longestPendingMs = new LongAccumulator(Math::max, 0);

  KeyChecker(FaultIntervals faults, boolean isSettled, Findings findings) {
    this.findings = findings;
    this.faults = faults;
    lifecycle = new LifecycleChecker(findings);
    this.isSettled = isSettled;
    lastSiteLossMs = faults.getLastSiteLossMs();
    areClocksCorrect = faults.areClocksCorrect();
  }

  /** Either list may be empty: a refused key is in no ledger, and other clients have no history. */
  void checkKey(String key, List<Exchange> unorderedExchanges, List<LedgerPayment> payments) {
    List<Exchange> exchanges = new ArrayList<>();
    Map<String, List<Exchange>> followUpsByKey = new HashMap<>();
    unorderedExchanges.stream()
        .sorted(Comparator.comparingLong(Exchange::getReceivedAtUs))
        .forEach(exchange -> {
          if (exchange.getOperation() == Operation.AUTHORIZE) {
            exchanges.add(exchange);
          } else {
            followUpsByKey
                .computeIfAbsent(exchange.getIdempotencyKey(), _ -> new ArrayList<>())
                .add(exchange);
          }
        });
    if (payments.size() > 1) {
      String description = key + " has " + payments.size() + " payments in the ledger";
      findings.addViolation(NO_SECOND_ATTEMPT, description);
      if (payments.stream().filter(payment -> payment.getOutcome().equals("approved")).count()
          > 1) {
        findings.addViolation(ONE_CHARGE_PER_KEY, description + ", several of them approved");
      }
    }
    LedgerPayment payment = payments.isEmpty() ? null : payments.getFirst();
    checkRetries(key, exchanges);
    checkAgainstLedger(key, exchanges, payment);
    checkPendingTime(key, exchanges, payment);
    String acquirer = payment == null ? "" : payment.getAcquirer();
    followUpsByKey.forEach((followUpKey, followUp) -> {
      String description = "key " + followUpKey + ", a follow-up to " + key + ",";
      checkRetries(description, followUp);
      checkFollowUpTime(description, followUp, acquirer);
    });
    if (payment != null) {
      payment.getRefundsList().forEach(refund -> checkRefundTime(refund, acquirer));
      lifecycle.checkPayment(payment, followUpsByKey.values());
    }
  }

  void finish() {
    if (longestPendingMs.get() > 0) {
      findings.addNote(PENDING_AT_MOST_10_MINUTES, "longest: " + longestPendingMs.get() + " ms");
    }
  }

  private void checkRetries(String key, List<Exchange> exchanges) {
    Exchange original = null;
    for (Exchange exchange : exchanges) {
      Result result = exchange.getResult();
      if (result == Result.NO_RESPONSE) {
        continue;
      }
      findings.addCases(RESPONSES_VALID, 1);
      boolean isRetry = exchange.getCause() != Cause.FIRST_ATTEMPT;
      if (result == Result.INVALID) {
        findings.addViolation(RESPONSES_VALID, key + ": " + exchange.getError());
      }
      if (isRetry && result != Result.REFUSED) {
        findings.addCases(RETRY_RETURNS_ORIGINAL, 1);
      }
      if (original != null && result != Result.REFUSED && !isConsistent(original, exchange)) {
        findings.addViolation(
            RETRY_RETURNS_ORIGINAL,
            key + " got " + describeExchange(original) + ", then " + describeExchange(exchange));
      }
      if (original == null && hasOutcome(exchange)) {
        original = exchange;
      }
    }
  }

  private static boolean isConsistent(Exchange original, Exchange later) {
    if (later.getAmount() != original.getAmount()) {
      return later.getResult() == Result.REJECTED;
    }
    if (later.getResult() == Result.PENDING || later.getResult() == Result.REJECTED) {
      // Responses to concurrent requests may arrive in either order.
      return later.getSentAtUs() <= original.getReceivedAtUs();
    }
    return later.getResult() == original.getResult()
        && later.getHttpStatus() == original.getHttpStatus()
        && later.getObjectId().equals(original.getObjectId())
        && later.getBodyChecksum() == original.getBodyChecksum();
  }

  private void checkAgainstLedger(
      String key, List<Exchange> exchanges, @Nullable LedgerPayment payment) {
    boolean isFirstApproval = true;
    for (Exchange exchange : exchanges) {
      Result result = exchange.getResult();
      if (result == Result.APPROVED) {
        checkApproval(key, exchange, payment, isFirstApproval);
        isFirstApproval = false;
      } else if ((hasOutcome(exchange) || result == Result.PENDING)
          && !matchesLedger(exchange, payment)) {
        findings.addViolation(RESPONSES_VALID, describeMismatch(key, exchange, payment));
      }
    }
  }

  private void checkApproval(
      String key, Exchange approval, @Nullable LedgerPayment payment, boolean isFirstApproval) {
    boolean precedesSiteLoss = approval.getReceivedAtUs() / 1000 < lastSiteLossMs;
    if (isFirstApproval) {
      findings.addCases(APPROVAL_IN_LEDGER, 1);
      findings.addCases(APPROVAL_SURVIVES_SITE_LOSS, precedesSiteLoss ? 1 : 0);
    }
    if (payment == null || !matchesLedger(approval, payment)) {
      findings.addViolation(APPROVAL_IN_LEDGER, describeMismatch(key, approval, payment));
      if (precedesSiteLoss) {
        findings.addViolation(
            APPROVAL_SURVIVES_SITE_LOSS, describeMismatch(key, approval, payment));
      }
    } else if (payment.getEpoch() > approval.getEpoch()) {
      findings.addViolation(
          ONLY_CURRENT_EPOCH_APPROVES,
          "%s was approved in epoch %d, but committed in epoch %d"
              .formatted(key, approval.getEpoch(), payment.getEpoch()));
    }
  }

  private static boolean matchesLedger(Exchange exchange, @Nullable LedgerPayment payment) {
    return payment != null
        && payment.getId().equals(exchange.getObjectId())
        && payment.getAmount() == exchange.getAmount()
        && payment.getCurrency().equals(exchange.getCurrency())
        && (exchange.getResult() == Result.PENDING
            || payment.getOutcome().equalsIgnoreCase(exchange.getResult().name()));
  }

  /** The 10 minutes of a capture or refund start when its acquirer can take it. */
  private void checkFollowUpTime(String key, List<Exchange> exchanges, String acquirer) {
    exchanges.stream()
        .filter(exchange -> exchange.getResult() == Result.PENDING)
        .mapToLong(exchange -> {
          long startMs = exchange.getSubmittedAtUs() / 1000;
          long endMs = exchange.getSentAtUs() / 1000;
          return exchange.getOperation() == Operation.CANCEL
              ? endMs - startMs
              : endMs - faults.getAcquirerRecoveryMs(acquirer, startMs, endMs);
        })
        .max()
        .ifPresent(pendingMs -> recordPendingTime(key, /* wasPending= */ true, pendingMs));
  }

  private void checkRefundTime(LedgerPayment refund, String acquirer) {
    long createdAtMs = refund.getCreatedAtMs();
    boolean isPending = refund.getOutcome().equals("pending");
    long endMs = isPending ? Long.MAX_VALUE : refund.getDecidedAtMs();
    long startMs = faults.getAcquirerRecoveryMs(acquirer, createdAtMs, endMs);
    // The records do not show when the ledger was read, so a deferred refund has no deadline.
    if (!isPending || startMs == createdAtMs) {
      checkPendingTime(
          refund.getId(), List.of(), refund.toBuilder().setCreatedAtMs(startMs).build());
    }
  }

  private void checkPendingTime(
      String key, List<Exchange> exchanges, @Nullable LedgerPayment payment) {
    boolean wasPending = false;
    long pendingMs = 0;
    for (Exchange exchange : exchanges) {
      if (exchange.getResult() == Result.PENDING) {
        wasPending = true;
        pendingMs = (exchange.getSentAtUs() - exchange.getSubmittedAtUs()) / 1000;
      }
    }
    if (payment != null && payment.getOutcome().equals("pending")) {
      // The records do not show how this payment ends, so it is no case of a kept promise.
      wasPending = false;
      if (isSettled) {
        findings.addViolation(PENDING_AT_MOST_10_MINUTES, key + " is pending after settlement");
      }
    } else if (payment != null) {
      wasPending |= payment.getEpoch() > payment.getIntentEpoch();
      if (areClocksCorrect) {
        pendingMs = Math.max(pendingMs, payment.getDecidedAtMs() - payment.getCreatedAtMs());
      }
    }
    recordPendingTime(key, wasPending, pendingMs);
  }

  private void recordPendingTime(String key, boolean wasPending, long pendingMs) {
    if (wasPending) {
      findings.addCases(PENDING_AT_MOST_10_MINUTES, 1);
      longestPendingMs.accumulate(pendingMs);
    }
    if (pendingMs > MAX_PENDING_MS) {
      findings.addViolation(
          PENDING_AT_MOST_10_MINUTES, key + " was pending for " + pendingMs + " ms");
    }
  }

  static boolean hasOutcome(Exchange exchange) {
    Result result = exchange.getResult();
    return result == Result.APPROVED || result == Result.DECLINED || result == Result.FAILED;
  }

  private static String describeExchange(Exchange exchange) {
    return "%s (HTTP %d, %s, amount %d %s, body checksum %08x)"
        .formatted(
            exchange.getResult().name().toLowerCase(Locale.ROOT),
            exchange.getHttpStatus(),
            exchange.getObjectId(),
            exchange.getAmount(),
            exchange.getCurrency(),
            exchange.getBodyChecksum());
  }

  private static String describeMismatch(
      String key, Exchange exchange, @Nullable LedgerPayment payment) {
    String entry =
        payment == null
            ? "no payment"
            : "%s (%s, amount %d %s)"
                .formatted(
                    payment.getOutcome(),
                    payment.getId(),
                    payment.getAmount(),
                    payment.getCurrency());
    return key + " got " + describeExchange(exchange) + ", but the ledger has " + entry;
  }
}
