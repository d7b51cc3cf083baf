package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.RefundWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.validation.CommonParameters;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The endpoints of Refunds. */
final class RefundEndpoints {
  private static final String PAYMENT_INTENT = "payment_intent";
  private static final String CHARGE = "charge";
  private static final Set<String> KEYS =
      Set.of(PAYMENT_INTENT, CHARGE, "amount", "reason", "metadata");
  private static final List<String> REASONS =
      List.of("duplicate", "fraudulent", "requested_by_customer");

  private final SubmissionService submissions;
  private final OperationStore store;

  RefundEndpoints(SubmissionService submissions, OperationStore store) {
    this.submissions = submissions;
    this.store = store;
  }

  void addRoutes(Router router) {
    router.addOperationRoute("/v1/refunds", submissions.addKeyCheck(this::createRefund));
    router.addRoute("GET", "/v1/refunds", this::listRefunds);
    router.addRoute("GET", "/v1/refunds/{id}", this::retrieveRefund);
  }

  private void createRefund(ApiCall call) {
    String key = IdempotencyKeys.requireKey(call.getHead());
    Parameters parameters = call.getParameters().requireKnownKeys(KEYS);
    ObjectId paymentId = findPaymentId(parameters);
    if (paymentId == null) {
      throw ApiException.ofMissingParameter(PAYMENT_INTENT);
    }
    ObjectDetails details =
        ObjectDetails.newBuilder()
            .setReason(Objects.requireNonNullElse(parameters.findChoice("reason", REASONS), ""))
            .addAllMetadata(CommonParameters.parseMetadata(parameters))
            .build();
    submissions.submitWithAmount(
        new OperationRequest(call, key, ObjectType.REFUND, RefundWriter::writeRefund, paymentId),
        Operation.newBuilder()
            .setKind(OperationKind.REFUND)
            .setPaymentReference(store.parseReference(paymentId))
            .setDetails(details.toByteString()),
        "amount");
  }

  private void listRefunds(ApiCall call) {
    ListQuery query =
        new ListQuery(
            store,
            call,
            ObjectType.REFUND,
            Set.of(PAYMENT_INTENT, CHARGE),
            RefundWriter::writeRefund);
    ObjectId paymentId = findPaymentId(call.getParameters());
    if (paymentId == null) {
      query.respondWithListings(List.of(Listing.REFUNDS));
      return;
    }
    store.findWithFollowUps(
        call,
        paymentId,
        found ->
            query.respondWithOperations(
                found.getFollowUpsList().stream().filter(ObjectType.REFUND::existsFor).toList()));
  }

  private void retrieveRefund(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    store.findOriginal(
        call,
        ObjectId.fromPath(ObjectType.REFUND, call),
        view -> call.respondWithObject(json -> RefundWriter.writeRefund(json, view)));
  }

  private static @Nullable ObjectId findPaymentId(Parameters parameters) {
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
