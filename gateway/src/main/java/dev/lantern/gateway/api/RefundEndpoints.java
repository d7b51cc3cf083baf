package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ChargeWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.RefundWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CommonParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The endpoints of Refunds, including those below a Charge's path. */
final class RefundEndpoints {
  private static final String PAYMENT_INTENT = "payment_intent";
  private static final String CHARGE = "charge";
  private static final String EXPAND = "expand";
  private static final Set<String> KEYS =
      Set.of(PAYMENT_INTENT, CHARGE, EXPAND, "amount", "reason", "metadata");
  private static final Set<String> CHARGE_PATH_KEYS =
      Set.of(EXPAND, "amount", "reason", "metadata");
  private static final List<String> REASONS =
      List.of("duplicate", "fraudulent", "requested_by_customer");

  private final SubmissionService submissions;
  private final OperationStore store;
  private final ApiFormat format;
  private final ChargeWriter chargeWriter;

  RefundEndpoints(
      SubmissionService submissions, OperationStore store, ApiFormat format, boolean isLiveMode) {
    this.submissions = submissions;
    this.store = store;
    this.format = format;
    this.chargeWriter = new ChargeWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addOperationRoute("/v1/refunds", submissions.addKeyCheck(this::createRefund));
    router.addOperationRoute(
        "/v1/charges/{id}/refunds",
        submissions.addKeyCheck(call -> refundCharge(call, createResultWriter(call))));
    router.addOperationRoute(
        "/v1/charges/{id}/refund", submissions.addKeyCheck(this::refundAndReturnCharge));
    router.addRoute("GET", "/v1/refunds", this::listRefunds);
    router.addRoute("GET", "/v1/charges/{id}/refunds", this::listChargeRefunds);
    router.addRoute("GET", "/v1/refunds/{id}", this::retrieveRefund);
  }

  private void createRefund(ApiCall call) {
    ObjectId paymentId = findPaymentId(call.getParameters().requireKnownKeys(KEYS));
    if (paymentId == null) {
      throw ApiException.ofMissingParameter(PAYMENT_INTENT);
    }
    submitRefund(call, paymentId, createResultWriter(call));
  }

  private void refundCharge(ApiCall call, BiConsumer<JsonGenerator, OperationView> writer) {
    call.getParameters().requireKnownKeys(CHARGE_PATH_KEYS);
    format.requireFormat4("a Charge's refund path");
    submitRefund(call, ObjectId.fromPath(ObjectType.CHARGE, call), writer);
  }

  /** Stripe's oldest refund path. No Charge can tell that a refund is pending or has failed. */
  private void refundAndReturnCharge(ApiCall call) {
    Expansions.parseExpansions(call.getParameters(), List.of(Expansions.REFUNDS));
    refundCharge(
        call,
        (json, view) -> {
          if (isApproved(view)) {
            chargeWriter.writeRefundedCharge(json, view, true);
          } else {
            RefundWriter.writeRefund(json, view, Expansions.NONE, null);
          }
        });
  }

  private void submitRefund(
      ApiCall call, ObjectId paymentId, BiConsumer<JsonGenerator, OperationView> writer) {
    String key = call.assignIdempotencyKey();
    Parameters parameters = call.getParameters();
    ObjectDetails details =
        ObjectDetails.newBuilder()
            .setReason(Objects.requireNonNullElse(parameters.findChoice("reason", REASONS), ""))
            .addAllMetadata(CommonParameters.parseMetadata(parameters))
            .build();
    Operation.Builder refund =
        Operation.newBuilder()
            .setKind(OperationKind.REFUND)
            .setPaymentReference(store.parseReference(paymentId))
            .setNamesCharge(paymentId.type() == ObjectType.CHARGE && format.hasFormat4())
            .setDetails(details.toByteString());
    OperationRequest submission =
        new OperationRequest(call, key, ObjectType.REFUND, writer, paymentId);
    submissions.runOrReplay(
        submission,
        () -> {
          checkKey(call);
          submissions.submitWithAmount(submission, refund);
        });
  }

  /** A refund of all that remains needs no key, because it leaves nothing for a repetition. */
  private void checkKey(ApiCall call) {
    if (call.getParameters().findText("amount") != null) {
      call.requireKeyOrOption();
    } else if (call.getHead().idempotencyKey() == null) {
      format.requireFormat4("a refund without an Idempotency-Key");
    }
  }

  /** Only an approved refund records its Charge's totals, which a replay must repeat. */
  private BiConsumer<JsonGenerator, OperationView> createResultWriter(ApiCall call) {
    Expansions expansions = format.parseExpansions(call, Expansions.REFUND_PATHS);
    return (json, view) ->
        RefundWriter.writeRefund(
            json,
            view,
            expansions,
            expansions.containsField(CHARGE) && isApproved(view)
                ? chargeJson -> chargeWriter.writeRefundedCharge(chargeJson, view, false)
                : null);
  }

  private static boolean isApproved(OperationView refund) {
    return refund.getOperation().getOutcome() == Outcome.APPROVED;
  }

  private void listRefunds(ApiCall call) {
    ListQuery query = createListQuery(call, Set.of(PAYMENT_INTENT, CHARGE, EXPAND));
    ObjectId paymentId = findPaymentId(call.getParameters());
    if (paymentId == null) {
      query.respondWithListings(List.of(Listing.REFUNDS));
    } else {
      listPaymentRefunds(call, query, paymentId);
    }
  }

  private void listChargeRefunds(ApiCall call) {
    listPaymentRefunds(
        call, createListQuery(call, Set.of(EXPAND)), ObjectId.fromPath(ObjectType.CHARGE, call));
  }

  private ListQuery createListQuery(ApiCall call, Set<String> filterKeys) {
    Expansions expansions =
        Expansions.parseItemExpansions(
            call.getParameters(), List.of(Expansions.BALANCE_TRANSACTION));
    return new ListQuery(
        store,
        call,
        ObjectType.REFUND,
        filterKeys,
        (json, view) -> RefundWriter.writeRefund(json, view, expansions, null));
  }

  private void listPaymentRefunds(ApiCall call, ListQuery query, ObjectId paymentId) {
    store.findWithFollowUps(
        call,
        paymentId,
        found ->
            query.respondWithOperations(
                found.getFollowUpsList().stream().filter(ObjectType.REFUND::existsFor).toList()));
  }

  private void retrieveRefund(ApiCall call) {
    Parameters parameters = call.getParameters().requireKnownKeys(Set.of(EXPAND));
    Expansions expansions = Expansions.parseExpansions(parameters, Expansions.REFUND_PATHS);
    store.findOriginal(
        call,
        ObjectId.fromPath(ObjectType.REFUND, call),
        refund -> {
          if (expansions.containsField(CHARGE)) {
            respondWithRefundAndCharge(call, refund, expansions);
          } else {
            call.respondWithObject(
                json -> RefundWriter.writeRefund(json, refund, expansions, null));
          }
        });
  }

  private void respondWithRefundAndCharge(
      ApiCall call, OperationView refund, Expansions expansions) {
    String chargeId = ObjectType.CHARGE.formatId(refund.getOperation().getPaymentReference());
    store.findCurrent(
        call,
        new ObjectId(ObjectType.CHARGE, chargeId, null),
        payment -> {
          Consumer<JsonGenerator> currentChargeWriter =
              json -> chargeWriter.writeCharge(json, payment, Expansions.NONE, null);
          call.respondWithObject(
              json -> RefundWriter.writeRefund(json, refund, expansions, currentChargeWriter));
        });
  }

  static @Nullable ObjectId findPaymentId(Parameters parameters) {
    String intentId = parameters.findText(PAYMENT_INTENT);
    String chargeId = parameters.findText(CHARGE);
    if (intentId != null && chargeId != null) {
      throw parameters.createError(CHARGE, "it cannot be combined with " + PAYMENT_INTENT);
    }
    if (chargeId != null) {
      return new ObjectId(ObjectType.CHARGE, chargeId, CHARGE);
    }
    return intentId == null
        ? null
        : new ObjectId(ObjectType.PAYMENT_INTENT, intentId, PAYMENT_INTENT);
  }
}
