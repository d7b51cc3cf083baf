package dev.lantern.gateway.request;

import dev.lantern.common.JsonDocuments;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** An error in the shape of Stripe's API. */
public record ApiError(
    int status,
    String type,
    @Nullable String code,
    @Nullable String declineCode,
    @Nullable String parameter,
    String message,
    DeclineAdvice advice) {
  public static final String API_ERROR = "api_error";
  public static final String CARD_ERROR = "card_error";
  public static final String INVALID_REQUEST_ERROR = "invalid_request_error";

  private static final String RETRY_ADVICE = " Retry with the same Idempotency-Key.";

  public static final ApiError KEY_REUSED =
      new ApiError(
          400,
          "idempotency_error",
          null,
          null,
          null,
          "This Idempotency-Key was already used with different parameters or another endpoint.");
  public static final ApiError KEY_ADOPTED =
      new ApiError(
          400,
          "idempotency_error",
          "request_already_succeeded",
          null,
          null,
          "The first request with this Idempotency-Key succeeded, but its response was lost in a"
              + " data recovery and cannot be replayed. Do not send it again under another key:"
              + " that would charge or refund the customer twice.");
  static final ApiError RATE_LIMITED =
      new ApiError(
          429,
          INVALID_REQUEST_ERROR,
          "rate_limit",
          null,
          null,
          "The service is overloaded, and this account exceeds its share." + RETRY_ADVICE);
  static final ApiError OVERLOADED = ofUnavailable("overloaded", "The service is overloaded.");
  static final ApiError NOT_ACTIVE =
      ofUnavailable("site_not_active", "This site is not serving payments.");
  static final ApiError NO_ACQUIRER =
      ofUnavailable("acquirer_unavailable", "No acquirer can take the payment now.");
  static final ApiError NO_ELIGIBLE_ACQUIRER =
      ofUnavailable(
          "acquirer_unavailable",
          "No acquirer is enabled for this account, currency and card brand.");
  public static final ApiError UNAVAILABLE =
      ofUnavailable("service_unavailable", "The result of the request is not available yet.");
  static final ApiError PAYMENT_BUSY =
      ofUnavailable(
          "service_unavailable",
          "The answer depends on a capture or refund that is pending, or on an operation that a"
              + " data recovery may have lost.");
  public static final ApiError INTERNAL =
      new ApiError(500, API_ERROR, null, null, null, "An internal error occurred." + RETRY_ADVICE);

  /** Creates an error that is no decline by an acquirer. */
  public ApiError(
      int status,
      String type,
      @Nullable String code,
      @Nullable String declineCode,
      @Nullable String parameter,
      String message) {
    this(status, type, code, declineCode, parameter, message, DeclineAdvice.NONE);
  }

  /** Returns an error that has no code and names no parameter. */
  public static ApiError ofStatus(int status, String message) {
    return new ApiError(
        status, status >= 500 ? API_ERROR : INVALID_REQUEST_ERROR, null, null, null, message);
  }

  /**
   * Returns the error of a request that two releases would treat differently, for {@code reason}.
   */
  public static ApiError ofUpgrade(String reason) {
    return ofUnavailable(
        "service_unavailable", "This request must wait until an upgrade is complete. " + reason);
  }

  private static ApiError ofUnavailable(String code, String message) {
    return new ApiError(503, API_ERROR, code, null, null, message + RETRY_ADVICE);
  }

  public MerchantResponse createResponse() {
    return createResponse(json -> {});
  }

  /** Returns a response whose error object also has what {@code extraProperties} writes. */
  public MerchantResponse createResponse(Consumer<JsonGenerator> extraProperties) {
    return wrapBody(renderBody(extraProperties));
  }

  /** Returns a source of responses that share one body, for an error that overload repeats. */
  Supplier<MerchantResponse> prerenderResponse() {
    byte[] body = renderBody(json -> {});
    return () -> wrapBody(body);
  }

  private byte[] renderBody(Consumer<JsonGenerator> extraProperties) {
    return JsonDocuments.renderDocument(json -> {
      json.writeStartObject().writeObjectPropertyStart("error");
      writeProperties(json);
      extraProperties.accept(json);
      json.writeEndObject().writeEndObject();
    });
  }

  private MerchantResponse wrapBody(byte[] body) {
    MerchantResponse response = new MerchantResponse(status, body);
    if (status == 401) {
      response.addHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"Lantern\"");
    } else if (status == 408 || status == 429 || status >= 500) {
      response
          .addHeader(HttpHeaderNames.RETRY_AFTER, "1")
          .addHeader(MerchantResponse.SHOULD_RETRY, "true");
    }
    return response;
  }

  /** Writes the error's properties into the current JSON object. */
  public void writeProperties(JsonGenerator json) {
    json.writeStringProperty("type", type);
    if (code != null) {
      json.writeStringProperty("code", code);
    }
    if (declineCode != null) {
      json.writeStringProperty("decline_code", declineCode);
    }
    advice.writeProperties(json);
    if (parameter != null) {
      json.writeStringProperty("param", parameter);
    }
    json.writeStringProperty("message", message);
  }
}
