package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Failure;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why a checkout failed. It succeeds only if the payment's first request returns the acquirer's
 * approval or decline, within 3 s of its scheduled send time beyond the acquirer's own time.
 */
public enum CheckoutFailure {
  /** 429 or 503, even if a retry then succeeds. */
  REFUSED,
  VOIDED,
  /** 202: the decision came after the call. */
  PENDING,
  /** The call returned the approval or decline too late. */
  LATE,
  UNANSWERED,
  INVALID,
  /** The generator did not send the request, or its scheduling lag made the response late. */
  GENERATOR;

  private static final long MAX_ADDED_LATENCY_US = 3_000_000;

  /** Every request has some lag, which would claim the few that miss the limit by as little. */
  private static final long MAX_NORMAL_LAG_US = 100_000;

  /** Returns null if the checkout succeeded. {@code exchange} is a payment's first request. */
  static @Nullable CheckoutFailure classify(Exchange exchange) {
    return switch (exchange.getResult()) {
      case APPROVED, DECLINED -> classifyDecision(exchange);
      case FAILED -> VOIDED;
      case PENDING -> PENDING;
      case REFUSED -> REFUSED;
      case NO_RESPONSE -> exchange.getFailure() == Failure.NOT_SENT ? GENERATOR : UNANSWERED;
      case REJECTED, INVALID, UNRECOGNIZED -> INVALID;
    };
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static @Nullable CheckoutFailure classifyDecision(Exchange exchange) {
    long excessUs = Tally.getAddedLatencyUs(exchange) - MAX_ADDED_LATENCY_US;
    if (excessUs <= 0) {
      return null;
    }
    long lagUs = exchange.getSchedulingLagUs();
    return lagUs > MAX_NORMAL_LAG_US && excessUs <= lagUs ? GENERATOR : LATE;
  }
}
