package dev.lantern.gateway.http;

import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A reason to refuse a request at the HTTP level. */
enum HttpRefusal {
  MALFORMED(400, "The request is not valid HTTP."),
  DUPLICATE_KEY(400, "The request has more than one Idempotency-Key header."),
  /** Ignoring the header would book a payment to another account than its sender intends. */
  CONNECTED_ACCOUNT(400, "The Stripe-Account header is not supported. Use that account's API key."),
  /** Newer SDKs send this header in place of Stripe-Account. */
  ACCOUNT_CONTEXT(400, "The Stripe-Context header is not supported. Use that account's API key."),
  TIMEOUT(408, "The request was not received completely within the receive timeout."),
  BODY_TOO_LARGE(413, "The request body exceeds " + HttpLimits.MAX_BODY_BYTES + " bytes."),
  HEADERS_TOO_LARGE(
      431, "The request line or headers exceed " + HttpLimits.MAX_HEADER_BYTES + " bytes."),
  BUFFERS_FULL(
      503, "Too many requests or responses are partly transferred. Retry with the same key.");

  private final int status;
  private final String message;

  HttpRefusal(int status, String message) {
    this.status = status;
    this.message = message;
  }

  /** Returns the reason to refuse a request with such headers, in either HTTP version. */
  static @Nullable HttpRefusal findForHeaders(
      boolean hasSecondKey, Predicate<CharSequence> hasHeader) {
    if (hasSecondKey) {
      return DUPLICATE_KEY;
    }
    if (hasHeader.test(MerchantRequest.STRIPE_ACCOUNT)) {
      return CONNECTED_ACCOUNT;
    }
    return hasHeader.test(MerchantRequest.STRIPE_CONTEXT) ? ACCOUNT_CONTEXT : null;
  }

  MerchantResponse createResponse(MerchantHandler handler) {
    return handler.createRefusal(status, message);
  }
}
