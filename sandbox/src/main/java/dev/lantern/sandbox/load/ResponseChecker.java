package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;

/** Classifies a response and checks it against its request and the merchant API's contract. */
final class ResponseChecker {
  private static final AsciiString SITE = AsciiString.cached("lantern-site");
  private static final AsciiString EPOCH = AsciiString.cached("lantern-epoch");
  private static final AsciiString REPLAYED = AsciiString.cached("idempotent-replayed");
  private static final AsciiString SHOULD_RETRY = AsciiString.cached("stripe-should-retry");
  private static final AsciiString SERVER_TIMING = AsciiString.cached("server-timing");
  private static final String ACQUIRER_TIMING_PREFIX = "acquirer;dur=";
  private static final int QUOTED_BODY_BYTES = 300;
  private static final Set<String> FAILURE_CODES =
      Set.of("authorization_voided", "capture_failed", "refund_voided");
  private static final Set<String> CONFLICT_CODES =
      Set.of("payment_intent_unexpected_state", "amount_too_large", "charge_already_refunded");

  /** Indexed by {@link Result} number. */
  private static final List<String> OUTCOME_LABELS =
      Stream.of(Result.values()).map(result -> result.name().toLowerCase(Locale.ROOT)).toList();

  private static final class ContractViolationException extends Exception {
    private static final long serialVersionUID = 1;

    ContractViolationException(String message) {
      super(message, null, false, false);
    }
  }

  private ResponseChecker() {}

  /** Fills in the response fields of {@code exchange}. */
  static void checkResponse(
      Request request, Http2Headers headers, byte[] body, Exchange.Builder exchange) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    exchange.setBodyChecksum((int) checksum.getValue());
    try {
      readHeaders(headers, exchange);
      exchange.setResult(classifyResponse(request, headers, ResponseBody.parse(body), exchange));
      checkAgainstEarlierResponse(request, exchange);
    } catch (ContractViolationException | JacksonException | NumberFormatException e) {
      String quotedBody =
          new String(body, 0, Math.min(body.length, QUOTED_BODY_BYTES), StandardCharsets.UTF_8);
      exchange.setResult(Result.INVALID).setError(e.getMessage() + "; body: " + quotedBody);
    }
  }

  static boolean isFinal(Result result) {
    return result == Result.APPROVED || result == Result.DECLINED || result == Result.FAILED;
  }

  private static void readHeaders(Http2Headers headers, Exchange.Builder exchange) {
    exchange
        .setHttpStatus(AsciiString.of(headers.status()).parseInt())
        .setSite(headers.get(SITE, "").toString())
        .setEpoch(headers.getLong(EPOCH, 0))
        .setReplayed(headers.contains(REPLAYED, "true", false));
    String timing = headers.get(SERVER_TIMING, "").toString();
    if (timing.startsWith(ACQUIRER_TIMING_PREFIX)) {
      double millis = Double.parseDouble(timing.substring(ACQUIRER_TIMING_PREFIX.length()));
      exchange.setAcquirerTimeUs(Math.round(millis * 1000));
    }
  }

  private static Result classifyResponse(
      Request request, Http2Headers headers, ResponseBody body, Exchange.Builder exchange)
      throws ContractViolationException {
    int httpStatus = exchange.getHttpStatus();
    if (httpStatus == 503 || httpStatus == 429) {
      requireCondition(
          headers.contains(HttpHeaderNames.RETRY_AFTER), "Refusal without Retry-After");
      requireCondition(
          headers.contains(SHOULD_RETRY, "true", false), "Refusal without Stripe-Should-Retry");
      requireCondition(!body.errorType.isEmpty(), "Refusal without an error object");
      return Result.REFUSED;
    }
    if (request.cause == Cause.CHANGED_REQUEST) {
      requireEqual("HTTP status of a changed request", 400, httpStatus);
      requireEqual("error.type", "idempotency_error", body.errorType);
      return Result.REJECTED;
    }
    OperationSpecification specification = request.operation.specification;
    if (httpStatus == 400 && specification.isConfirmation()) {
      requireEqual("error.code", "payment_intent_unexpected_state", body.errorCode);
      requireEqual("id", specification.checkoutId(), body.id);
      return Result.REJECTED;
    }
    if (httpStatus == 400 && request.operation.payment != null) {
      requireCondition(CONFLICT_CODES.contains(body.errorCode), "Unexpected error.code");
      return Result.REJECTED;
    }
    if (httpStatus == 400 && specification.type() == Operation.MISUSE_CARD) {
      requireEqual("error.code", "payment_method_unexpected_state", body.errorCode);
      return Result.REJECTED;
    }
    exchange.setObjectId(body.id);
    if (specification.isCustomerChange()) {
      return checkCustomerChange(specification, httpStatus, body);
    }
    Result result = classifyOutcome(specification, httpStatus, body);
    checkObject(request.operation, result, body);
    if (!exchange.getCustomerId().isEmpty()) {
      checkSavedCard(result, body, exchange);
    }
    requireCondition(!exchange.getSite().isEmpty(), "Missing Lantern-Site");
    requireCondition(exchange.getEpoch() > 0, "Missing Lantern-Epoch");
    if (result == Result.PENDING) {
      requireCondition(headers.contains(HttpHeaderNames.RETRY_AFTER), "202 without Retry-After");
    } else if (result != Result.FAILED && !exchange.getReplayed()) {
      requireCondition(headers.contains(SERVER_TIMING), "First response without Server-Timing");
    }
    return result;
  }

  private static Result checkCustomerChange(
      OperationSpecification specification, int httpStatus, ResponseBody body)
      throws ContractViolationException {
    requireEqual("HTTP status", 200, httpStatus);
    requireEqual("customer", "", body.customer);
    String idPrefix =
        specification.type() == Operation.DETACH_CARD
            ? specification.subscription().cardId()
            : "cus_";
    requireCondition(body.id.startsWith(idPrefix), "Unexpected id");
    return Result.APPROVED;
  }

  private static void checkSavedCard(Result result, ResponseBody body, Exchange.Builder exchange)
      throws ContractViolationException {
    requireEqual("customer", exchange.getCustomerId(), body.customer);
    if (result == Result.APPROVED) {
      requireCondition(
          body.paymentMethod.startsWith(exchange.getRequestedMethodId()), "Another card has paid");
      exchange.setPaymentMethodId(body.paymentMethod);
    }
  }

  private static Result classifyOutcome(
      OperationSpecification specification, int httpStatus, ResponseBody body)
      throws ContractViolationException {
    Result result =
        switch (httpStatus) {
          case 200 -> Result.APPROVED;
          case 202 -> Result.PENDING;
          case 402 -> FAILURE_CODES.contains(body.declineCode) ? Result.FAILED : Result.DECLINED;
          default -> throw new ContractViolationException("Unexpected HTTP status " + httpStatus);
        };
    requireEqual("error.type", httpStatus == 402 ? "card_error" : "", body.errorType);
    requireEqual("status", getExpectedStatus(specification, result), body.status);
    // After a capture or a cancellation, the PaymentIntent's outcome is still its authorization's.
    boolean hasOwnOutcome =
        result == Result.PENDING
            || specification.type() == Operation.AUTHORIZE
            || specification.type() == Operation.MISUSE_CARD
            || specification.type() == Operation.REFUND;
    String outcome = OUTCOME_LABELS.get(hasOwnOutcome ? result.getNumber() : Result.APPROVED_VALUE);
    requireEqual("outcome", specification.isUnconfirmed() ? "" : outcome, body.outcome);
    return result;
  }

  private static String getExpectedStatus(OperationSpecification specification, Result result) {
    if (result == Result.APPROVED) {
      return specification.approvedStatus();
    }
    boolean isPending = result == Result.PENDING;
    return switch (specification.type()) {
      case AUTHORIZE, MISUSE_CARD -> isPending ? "processing" : "requires_payment_method";
      case CREATE, UPDATE, CREATE_CUSTOMER, DETACH_CARD -> "that of a 200";
      case REFUND -> isPending ? "pending" : "failed";
      case CAPTURE, CANCEL, UNRECOGNIZED -> isPending ? "processing" : "requires_capture";
    };
  }

  private static void checkObject(MerchantOperation operation, Result result, ResponseBody body)
      throws ContractViolationException {
    OperationSpecification specification = operation.specification;
    requireEqual("currency", specification.currency(), body.currency);
    if (operation.payment == null || specification.type() == Operation.REFUND) {
      requireCondition(
          body.id.startsWith(operation.payment == null ? "pi_" : "re_"), "Unexpected id");
      requireCondition(
          body.id.startsWith(specification.checkoutId()), "Another PaymentIntent's id");
      requireEqual("amount", specification.amount(), body.amount);
    } else {
      requireEqual("id", operation.payment.getObjectId(), body.id);
      requireEqual(
          "amount_received",
          result == Result.APPROVED ? specification.amount() : 0,
          body.amountReceived);
    }
  }

  private static void checkAgainstEarlierResponse(Request request, Exchange.Builder exchange)
      throws ContractViolationException {
    Result result = exchange.getResult();
    if (isFinal(result) && request.operation.hasOutcome()) {
      requireCondition(
          request.operation.matchesFinalResponse(exchange),
          "Final response differs from the first one");
    }
    if (request.followsFinalResponse) {
      requireCondition(result != Result.PENDING, "Pending after a final response");
      requireCondition(
          result != Result.REJECTED || request.cause == Cause.CHANGED_REQUEST,
          "Rejected after a final response");
      requireCondition(
          !isFinal(result) || exchange.getReplayed(), "Replay without Idempotent-Replayed");
    }
  }

  private static void requireCondition(boolean condition, String message)
      throws ContractViolationException {
    if (!condition) {
      throw new ContractViolationException(message);
    }
  }

  private static <T> void requireEqual(String name, T expected, T actual)
      throws ContractViolationException {
    if (!expected.equals(actual)) {
      throw new ContractViolationException(name + " is '" + actual + "', expected " + expected);
    }
  }
}
