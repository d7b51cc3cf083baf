package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.Merchants.Merchant;
import org.jspecify.annotations.Nullable;

/**
 * What a merchant asks for under one idempotency key, and what it has learnt so far. Owned by one
 * worker.
 */
final class MerchantOperation {
  final Merchant merchant;
  final String idempotencyKey;
  final OperationSpecification specification;

  /** The approved payment that a capture, cancellation or refund applies to. */
  final @Nullable MerchantOperation payment;

  final long submittedAtUs;
  final boolean isProbe;

  int retryCount;
  long lastStormRetryAtUs;
  boolean isStormCandidate;

  /** A pooled client still waits for the response to its first request. */
  boolean isAwaited;

  private Result finalResult = Result.NO_RESPONSE;
  private int finalBodyChecksum;
  private String objectId = "";

  MerchantOperation(
      Merchant merchant,
      String idempotencyKey,
      OperationSpecification specification,
      @Nullable MerchantOperation payment,
      long submittedAtUs,
      boolean isProbe) {
    this.merchant = merchant;
    this.idempotencyKey = idempotencyKey;
    this.specification = specification;
    this.payment = payment;
    this.submittedAtUs = submittedAtUs;
    this.isProbe = isProbe;
  }

  /** Returns whether the merchant has stopped retrying. */
  boolean isCompleted() {
    return finalResult != Result.NO_RESPONSE;
  }

  /** Returns whether the key has an outcome. A rejection does not consume the key. */
  boolean hasOutcome() {
    return ResponseChecker.isFinal(finalResult);
  }

  String getObjectId() {
    return objectId;
  }

  void complete(Exchange.Builder exchange) {
    finalResult = exchange.getResult();
    finalBodyChecksum = exchange.getBodyChecksum();
    objectId = exchange.getObjectId();
  }

  boolean matchesFinalResponse(Exchange.Builder exchange) {
    return exchange.getResult() == finalResult && exchange.getBodyChecksum() == finalBodyChecksum;
  }
}
