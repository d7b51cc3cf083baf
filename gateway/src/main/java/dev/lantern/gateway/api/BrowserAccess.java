package dev.lantern.gateway.api;

import dev.lantern.common.Json;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.References;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a publishable key may do. Anyone can have one, so everything that is not listed is refused.
 */
final class BrowserAccess {
  private static final String CLIENT_SECRET = PaymentParameters.CLIENT_SECRET;
  private static final Set<String> CARD_KEYS =
      Set.of("allow_redisplay", "billing_details", "card", "metadata", "type");
  private static final Set<String> CONFIRMATION_KEYS =
      Set.of(
          CLIENT_SECRET,
          "payment_method",
          "payment_method_data",
          "receipt_email",
          "return_url",
          "shipping");

  private final Router merchantRouter;
  private final Router router = new Router();
  private final SubmissionService submissions;
  private final ApiFormat format;
  private final BrowserThrottle throttle;

  BrowserAccess(
      Scheduler scheduler, Router merchantRouter, SubmissionService submissions, ApiFormat format) {
    this.merchantRouter = merchantRouter;
    this.submissions = submissions;
    this.format = format;
    this.throttle = new BrowserThrottle(scheduler::getMonotonicNanos);
    addRoute("POST", "/v1/payment_methods", CARD_KEYS);
    addRoute("GET", "/v1/payment_intents/{id}", Set.of(CLIENT_SECRET));
    addRoute("POST", "/v1/payment_intents/{id}/confirm", CONFIRMATION_KEYS);
    addRoute("GET", "/v1/setup_intents/{id}", Set.of(CLIENT_SECRET));
    addRoute("POST", "/v1/setup_intents/{id}/confirm", CONFIRMATION_KEYS);
  }

  Router.Match findRoute(MerchantRequest.Head head) {
    try {
      return router.findRoute(head.method(), head.getPath());
    } catch (ApiException _) {
      throw new ApiException(
              ApiError.ofStatus(
                  403,
                  "A publishable key cannot make this request. Use a secret key on your server."))
          .withCode("secret_key_required");
    }
  }

  /** Returns the responder of an admitted request, or answers {@code responder} with 429. */
  @Nullable Consumer<MerchantResponse> tryAdmit(
      Merchant merchant, Router.Match route, int sizeBytes, Consumer<MerchantResponse> responder) {
    boolean isAttempt = route.isOperation() && !route.pathId().isEmpty();
    boolean storesCard = route.isOperation() && !isAttempt;
    Consumer<BrowserThrottle.Result> onResult =
        storesCard && !throttle.tryAdmitCard(merchant.number(), sizeBytes)
            ? null
            : throttle.tryAdmit(merchant.number(), isAttempt);
    if (onResult == null) {
      responder.accept(
          new ApiException(
                  ApiError.ofStatus(
                      429,
                      "This shop has had too many requests or declined cards. Try again later."))
              .withCode("rate_limit")
              .getError()
              .createResponse());
      return null;
    }
    return response -> {
      JsonNode body = Json.MAPPER.readTree(response.getBody());
      onResult.accept(classifyResponse(response, body));
      BrowserRedaction.redactObjects(body);
      responder.accept(response.withBody(Json.MAPPER.writeValueAsBytes(body)));
    };
  }

  /** Replaces the key by its hash, so that a browser cannot use up or probe the merchant's keys. */
  static MerchantRequest isolateKey(MerchantRequest request) {
    MerchantRequest.Head head = request.getHead();
    if (!(head.idempotencyKey() instanceof String key) || !IdempotencyKeys.isValid(key)) {
      return request;
    }
    String isolatedKey = "browser-" + HexFormat.of().formatHex(ApiKeys.hashKey(key).toByteArray());
    MerchantRequest copy =
        new MerchantRequest(
            new MerchantRequest.Head(
                head.method(),
                head.target(),
                head.authorization(),
                isolatedKey,
                head.contentType(),
                head.stripeVersion(),
                head.preference(),
                head.callId()),
            request.getBody(),
            request.getConnectionKey(),
            request::isAbandoned);
    copy.setEarliestArrivalNanos(request.getEarliestArrivalNanos());
    return copy;
  }

  private void addRoute(String method, String pathTemplate, Set<String> allowedKeys) {
    Consumer<ApiCall> endpoint =
        call -> {
          format.requireFormat4("a publishable key");
          checkParameters(call.getParameters(), allowedKeys);
          merchantRouter.findRoute(method, call.getHead().getPath()).endpoint().accept(call);
        };
    if (method.equals("POST")) {
      router.addOperationRoute(pathTemplate, submissions.addKeyCheck(endpoint));
    } else {
      router.addRoute(method, pathTemplate, endpoint);
    }
  }

  /** The endpoint verifies the value of {@code client_secret}. */
  private static void checkParameters(Parameters parameters, Set<String> allowedKeys) {
    parameters.requireKnownKeys(allowedKeys);
    if (allowedKeys.contains(CLIENT_SECRET)) {
      parameters.requireText(CLIENT_SECRET);
    }
    // An id without a secret can be derived from another shopper's.
    if (parameters.findText(StoredCards.ID_PARAMETER) instanceof String id
        && References.parseId("pm_", id).isPresent()) {
      throw new OperationStore.ObjectId(ObjectType.PAYMENT_METHOD, id, StoredCards.ID_PARAMETER)
          .createMissingError();
    }
  }

  /** A replay tests no card, and a void is the result of a fault. */
  private static BrowserThrottle.Result classifyResponse(MerchantResponse response, JsonNode body) {
    String declineCode = body.at("/error/decline_code").asString("");
    if (response.hasHeader(MerchantResponse.IDEMPOTENT_REPLAYED)
        || declineCode.equals("authorization_voided")) {
      return BrowserThrottle.Result.OTHER;
    }
    if (response.getStatus() == 200) {
      return BrowserThrottle.Result.APPROVED;
    }
    return declineCode.isEmpty() ? BrowserThrottle.Result.OTHER : BrowserThrottle.Result.DECLINED;
  }
}
