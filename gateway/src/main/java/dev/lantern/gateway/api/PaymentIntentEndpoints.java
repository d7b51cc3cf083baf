package dev.lantern.gateway.api;

import static dev.lantern.gateway.validation.Expansions.INTENT_PATHS;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.validation.CaptureParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;

/**
 * The endpoints of existing PaymentIntents. {@link NewPaymentEndpoint} creates them, and {@link
 * RevisionEndpoints} updates and confirms them.
 */
final class PaymentIntentEndpoints {
  private static final List<String> CANCELLATION_REASONS =
      List.of("abandoned", "duplicate", "fraudulent", "requested_by_customer");

  private final SubmissionService submissions;
  private final OperationStore store;
  private final PaymentWriter writer;
  private final ApiFormat format;

  PaymentIntentEndpoints(
      SubmissionService submissions, OperationStore store, ApiFormat format, boolean isLiveMode) {
    this.submissions = submissions;
    this.store = store;
    this.writer = new PaymentWriter(isLiveMode);
    this.format = format;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/payment_intents", this::listPayments);
    router.addRoute("GET", "/v1/payment_intents/{id}", this::retrievePayment);
    router.addOperationRoute(
        "/v1/payment_intents/{id}/capture", submissions.addKeyCheck(this::capturePayment));
    router.addOperationRoute(
        "/v1/payment_intents/{id}/cancel", submissions.addKeyCheck(this::cancelPayment));
  }

  private void listPayments(ApiCall call) {
    ListQuery query =
        new ListQuery(
            store,
            call,
            ObjectType.PAYMENT_INTENT,
            Set.of("expand", "idempotency_key"),
            createWriter(call, Expansions.parseItemExpansions(call.getParameters(), INTENT_PATHS)));
    if (!call.getParameters().getKeys().contains("idempotency_key")) {
      query.respondWithListings(List.of(Listing.PAYMENTS));
      return;
    }
    String key = call.getParameters().requireText("idempotency_key");
    listPaymentByKey(call, query, KeyEncodings.listEncodings(key).iterator());
  }

  /** Answers with the payment of the first of {@code keys} that has one. */
  private void listPaymentByKey(ApiCall call, ListQuery query, Iterator<ByteString> keys) {
    if (!keys.hasNext()) {
      query.respondWithOperations(List.of());
      return;
    }
    store.findByKey(
        call,
        keys.next(),
        found -> {
          Operation operation = found.getView().getOperation();
          if (found.hasView() && ObjectType.PAYMENT_INTENT.existsFor(operation)) {
            query.respondWithOperations(List.of(operation));
          } else {
            listPaymentByKey(call, query, keys);
          }
        });
  }

  private void retrievePayment(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of("expand", PaymentParameters.CLIENT_SECRET));
    BiConsumer<JsonGenerator, OperationView> viewWriter =
        createWriter(call, Expansions.parseExpansions(call.getParameters(), INTENT_PATHS));
    store.findCurrent(
        call,
        ObjectId.fromPath(ObjectType.PAYMENT_INTENT, call),
        view -> {
          RevisionEndpoints.verifyClientSecret(call, Optional.of(view));
          call.respondWithObject(json -> viewWriter.accept(json, view));
        });
  }

  private void capturePayment(ApiCall call) {
    CaptureParameters capture = CaptureParameters.parseCapture(call.getParameters());
    OperationRequest submission = createSubmission(call).withAmountKey(capture.amountKey());
    Operation.Builder operation =
        createFollowUp(call, OperationKind.CAPTURE, capture.details().toBuilder());
    format.requireFormat4(call.getParameters(), CaptureParameters.FORMAT_4_KEYS);
    if (!capture.dependsOnPayment()) {
      submissions.submitWithAmount(submission, operation);
      return;
    }
    store.findOriginalLazily(
        call,
        ObjectId.fromPath(ObjectType.PAYMENT_INTENT, call),
        payment ->
            submissions.runOrReplay(
                submission,
                () -> {
                  capture.checkAgainstPayment(
                      ObjectFields.parseDetails(payment.get().getOperation().getDetails()));
                  submissions.submitWithAmount(submission, operation);
                }));
  }

  private void cancelPayment(ApiCall call) {
    String reason =
        call.getParameters()
            .requireKnownKeys(Set.of("cancellation_reason", "expand"))
            .findChoice("cancellation_reason", CANCELLATION_REASONS);
    ObjectDetails.Builder details =
        ObjectDetails.newBuilder().setReason(Objects.requireNonNullElse(reason, ""));
    submissions.submitOperation(
        createSubmission(call), createFollowUp(call, OperationKind.CANCEL, details));
  }

  private OperationRequest createSubmission(ApiCall call) {
    return new OperationRequest(
        call,
        call.assignIdempotencyKey(),
        ObjectType.PAYMENT_INTENT,
        writer.getResultWriter(format.parseExpansions(call, INTENT_PATHS)),
        ObjectId.fromPath(ObjectType.PAYMENT_INTENT, call));
  }

  private Operation.Builder createFollowUp(
      ApiCall call, OperationKind kind, ObjectDetails.Builder details) {
    return Operation.newBuilder()
        .setKind(kind)
        .setDetails(details.setHasChargeList(format.hasChargeList(call)).build().toByteString())
        .setPaymentReference(
            store.parseReference(ObjectId.fromPath(ObjectType.PAYMENT_INTENT, call)));
  }

  private BiConsumer<JsonGenerator, OperationView> createWriter(
      ApiCall call, Expansions requestedExpansions) {
    Expansions expansions = requestedExpansions.addField(Expansions.CHARGES, call.includesLists());
    return (json, view) -> writer.writePaymentIntent(json, view, expansions);
  }
}
