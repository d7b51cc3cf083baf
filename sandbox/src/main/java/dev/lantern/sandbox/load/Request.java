package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Failure;
import io.netty.handler.codec.http2.Http2Headers;

/** One HTTP request for an operation. */
final class Request {
  /** The default of Stripe's SDKs. */
  static final long TIMEOUT_US = 80 * RunClock.MICROS_PER_SECOND;

  /** Keeps a changed amount valid in every currency. */
  private static final long AMOUNT_CHANGE = 10;

  /** Receives exactly one call for each request, on the worker's event loop. */
  interface Listener {
    void handleResponse(Request request, Http2Headers headers, byte[] body);

    void handleFailure(Request request, Failure failure, String reason);
  }

  final MerchantOperation operation;
  final Cause cause;
  final long dueAtUs;
  final long sentAtUs;

  /** Whether the merchant had the operation's final response when it sent this request. */
  final boolean followsFinalResponse;

  boolean isProbe;

  /** Set when the request is written to a connection. */
  int streamId;

  /** Set if the request opens an HTTP/1.1 connection. The first includes the second. */
  long connectTimeUs;

  long handshakeQueueTimeUs;

  Request(MerchantOperation operation, Cause cause, long dueAtUs, long sentAtUs) {
    this.operation = operation;
    this.cause = cause;
    this.dueAtUs = dueAtUs;
    this.sentAtUs = sentAtUs;
    followsFinalResponse = operation.hasOutcome();
    isProbe = operation.isProbe;
  }

  /** Returns a history record with the request fields filled in. */
  Exchange.Builder describe() {
    return Exchange.newBuilder()
        .setMerchantId(operation.merchant.id())
        .setIdempotencyKey(operation.idempotencyKey)
        .setOperation(operation.specification.type())
        .setPaymentKey(operation.payment == null ? "" : operation.payment.idempotencyKey)
        .setCheckoutId(operation.specification.checkoutId())
        .setCustomerId(operation.specification.subscription().customerId())
        .setRequestedMethodId(operation.specification.subscription().cardId())
        .setPaymentMethodId(operation.specification.subscription().cardId())
        .setAmount(getAmount())
        .setCurrency(operation.specification.currency())
        .setCause(cause)
        .setProbe(isProbe)
        .setSubmittedAtUs(operation.submittedAtUs)
        .setSentAtUs(sentAtUs)
        .setConnectTimeUs(connectTimeUs)
        .setSchedulingLagUs(sentAtUs - dueAtUs + handshakeQueueTimeUs);
  }

  String formatBody() {
    return operation.specification.formatBody(getAmount());
  }

  private long getAmount() {
    return operation.specification.amount() + (cause == Cause.CHANGED_REQUEST ? AMOUNT_CHANGE : 0);
  }
}
