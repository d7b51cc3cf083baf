package dev.lantern.gateway.api;

import dev.lantern.common.JsonDocuments;
import dev.lantern.gateway.admission.AdmissionRequest.Permit;
import dev.lantern.gateway.parameters.ParameterTree;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.proto.Operation;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/** One authenticated and admitted request, as an endpoint sees it. It is answered exactly once. */
public final class ApiCall {
  static final int MAX_API_VERSION_LENGTH = 64;

  /** The version of a request that names none. */
  private static final String DEFAULT_API_VERSION = "2026-12-16.endive";

  private static final Logger LOGGER = LoggerFactory.getLogger(ApiCall.class);

  private final Merchant merchant;
  private final String pathId;
  private final long earliestArrivalNanos;
  private final Permit permit;
  private final Consumer<MerchantResponse> responder;
  private MerchantRequest.@Nullable Head head;
  private @Nullable ParameterTree parameterTree;
  private @Nullable String generatedKey;
  private int callTag;
  private boolean isAnswered;

  ApiCall(
      Merchant merchant,
      MerchantRequest.Head head,
      long earliestArrivalNanos,
      String pathId,
      Permit permit,
      Consumer<MerchantResponse> responder) {
    this.merchant = merchant;
    this.head = head;
    this.earliestArrivalNanos = earliestArrivalNanos;
    this.pathId = pathId;
    this.callTag =
        head.callId() instanceof UUID callId ? (int) callId.getLeastSignificantBits() | 1 : 0;
    this.permit = permit;
    this.responder = responder;
  }

  public Merchant getMerchant() {
    return merchant;
  }

  public MerchantRequest.Head getHead() {
    return requireRetained(head);
  }

  /** Returns the path segment that matched {@code {id}} in the route. */
  public String getPathId() {
    return pathId;
  }

  /**
   * Returns the request's Stripe-Version, without the beta features that can follow a semicolon.
   * Typed SDKs decode an event's object only if its {@code api_version} is their own.
   */
  String getApiVersion() {
    String header = Objects.requireNonNullElse(getHead().stripeVersion(), "");
    String version = header.split(";", 2)[0].strip();
    if (version.length() > MAX_API_VERSION_LENGTH) {
      throw ApiException.ofInvalidParameter(
          "Stripe-Version", "it must be at most " + MAX_API_VERSION_LENGTH + " characters long");
    }
    return version.isEmpty() ? DEFAULT_API_VERSION : version;
  }

  /** Returns whether the request's version includes a payment's Charges and a Charge's Refunds. */
  boolean includesLists() {
    return getHead().stripeVersion() instanceof String version && Expansions.includesLists(version);
  }

  /**
   * Returns the key of the call's operation. A request without one gets a generated key, which the
   * response carries so that the merchant can repeat the request safely.
   */
  String assignIdempotencyKey() {
    String key = IdempotencyKeys.getOrGenerateKey(getHead());
    generatedKey = getHead().idempotencyKey() == null ? key : null;
    return key;
  }

  /**
   * Refuses a request without a key, unless the merchant accepts that a repetition moves money
   * again. Call it in {@link SubmissionService#runOrReplay}: an edge's earlier attempt can have
   * reached a gateway that had another copy of the option.
   */
  void requireKeyOrOption() {
    if (!merchant.details().getOptions().getAcceptsKeylessRequests()) {
      IdempotencyKeys.requireKey(getHead());
    }
  }

  public Parameters getParameters() {
    return new Parameters(getParameterTree());
  }

  /** Answers 200 with the JSON value that {@code writer} writes. */
  public void respondWithObject(Consumer<JsonGenerator> writer) {
    respond(new MerchantResponse(200, JsonDocuments.renderDocument(writer)));
  }

  /** Answers with a retryable error, for a shard that did not respond in time. */
  public void respondUnavailable() {
    respond(RefusalReason.SHARD_TIMEOUT.createResponse());
  }

  public void respond(MerchantResponse response) {
    if (isAnswered) {
      throw new IllegalStateException("The request already has a response");
    }
    isAnswered = true;
    permit.release();
    if (generatedKey != null) {
      response.addHeader(MerchantResponse.IDEMPOTENCY_KEY, generatedKey);
    }
    responder.accept(response);
  }

  /**
   * Wraps a callback so that an exception in it answers this call. Unhandled, it would stop the
   * process, and one merchant's request could stop every gateway in turn.
   */
  public <T> Consumer<T> guardCallback(Consumer<T> callback) {
    return value -> {
      try {
        callback.accept(value);
      } catch (RuntimeException e) {
        respondWithFailure(e);
      }
    };
  }

  long getEarliestArrivalNanos() {
    return earliestArrivalNanos;
  }

  int getCallTag() {
    return callTag;
  }

  /** Gives a call that came through no edge a tag of its own. */
  void ensureCallTag(RandomGenerator random) {
    if (callTag == 0) {
      callTag = random.nextInt() | 1;
    }
  }

  /** Returns whether an earlier attempt of the same merchant call created {@code operation}. */
  boolean isCreatorOf(Operation operation) {
    return callTag != 0 && callTag == operation.getCallTag();
  }

  Permit getPermit() {
    return permit;
  }

  /** Answers with the error that an endpoint or one of its callbacks has thrown. */
  void respondWithFailure(RuntimeException failure) {
    if (failure instanceof ApiException refusal) {
      respond(refusal.getError().createResponse());
      return;
    }
    LOGGER.error("A request of merchant={} failed", merchant.id(), failure);
    if (!isAnswered) {
      respond(ApiError.INTERNAL.createResponse());
    }
  }

  ParameterTree getParameterTree() {
    return requireRetained(parameterTree);
  }

  void setParameterTree(ParameterTree parameterTree) {
    this.parameterTree = parameterTree;
  }

  /** Drops the API key and the card before a wait for an acquirer. */
  void releaseRequest() {
    head = null;
    parameterTree = null;
  }

  private static <T> T requireRetained(@Nullable T part) {
    return Objects.requireNonNull(part, "The request is released once an operation is submitted");
  }
}
