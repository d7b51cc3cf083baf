package dev.lantern.gateway.request;

import java.util.Locale;
import java.util.function.Supplier;

/**
 * Why a node answers 429 or 503. Merchants see only the error; the reason is a label of {@code
 * lantern_gateway_refusals_total} and {@code lantern_edge_refusals_total}.
 */
public enum RefusalReason {
  /** The merchant is among the heaviest during an overload. */
  MERCHANT_EXCESS(ApiError.RATE_LIMITED),
  /** Even the small merchants exceed the capacity. */
  OVERLOAD(ApiError.OVERLOADED),
  /** The loop's requests or unread responses fill their share of the heap. */
  MEMORY_BUDGET(ApiError.OVERLOADED),
  /** The shard's uncommitted entries or its journal tail are at their quota. */
  JOURNAL_QUOTA(ApiError.OVERLOADED),
  /** Every acquirer is down, draining or at its in-flight cap. */
  NO_ACQUIRER(ApiError.NO_ACQUIRER),
  /** The routing rules, or the merchant's missing ids, exclude every acquirer. */
  NO_ELIGIBLE_ACQUIRER(ApiError.NO_ELIGIBLE_ACQUIRER),
  /** The request waited in the queue of a shard that commits nothing. */
  SHARD_STALLED(ApiError.UNAVAILABLE),
  /** The shard's leader did not respond in time. */
  SHARD_TIMEOUT(ApiError.UNAVAILABLE),
  RECOVERY_HOLD(ApiError.UNAVAILABLE),
  PAYMENT_BUSY(ApiError.PAYMENT_BUSY),
  /** The request may have arrived before another with its key was rejected. */
  PRECEDES_REJECTION(ApiError.UNAVAILABLE),
  /** The gateway has no lease, or the edge reaches no gateway that has one. */
  NOT_ACTIVE(ApiError.NOT_ACTIVE),
  /** A gateway to which the request was passed gave no usable response. */
  GATEWAY_FAILURE(ApiError.UNAVAILABLE);

  @SuppressWarnings("ImmutableEnumChecker") // Nothing modifies the rendered body.
  private final Supplier<MerchantResponse> responses;

  private final String label = name().toLowerCase(Locale.ROOT);

  RefusalReason(ApiError error) {
    responses = error.prerenderResponse();
  }

  public String getLabel() {
    return label;
  }

  public MerchantResponse createResponse() {
    return responses.get().setRefusalLabel(label);
  }
}
