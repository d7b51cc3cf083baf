package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.proto.OperationKind;
import java.security.SecureRandom;
import java.util.Set;
import java.util.function.LongSupplier;

/** The endpoints of PaymentMethods. */
final class PaymentMethodEndpoints {
  private final SubmissionService submissions;
  private final OperationStore store;
  private final StoredCards cards;
  private final ApiFormat format;
  private final LongSupplier wallClockMillis;
  private final PaymentWriter writer;
  private final SecureRandom random = new SecureRandom();

  PaymentMethodEndpoints(
      SubmissionService submissions,
      OperationStore store,
      StoredCards cards,
      ApiFormat format,
      LongSupplier wallClockMillis,
      boolean isLiveMode) {
    this.submissions = submissions;
    this.store = store;
    this.cards = cards;
    this.format = format;
    this.wallClockMillis = wallClockMillis;
    this.writer = new PaymentWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addOperationRoute("/v1/payment_methods", this::createPaymentMethod);
    router.addRoute("GET", "/v1/payment_methods/{id}", this::retrievePaymentMethod);
  }

  private void createPaymentMethod(ApiCall call) {
    OperationRequest submission =
        new OperationRequest(
            call,
            call.assignIdempotencyKey(),
            ObjectType.PAYMENT_METHOD,
            (json, view) -> writer.writePaymentMethod(json, view.getOperation()),
            null);
    submissions.runOrReplay(submission, () -> selectCard(submission, call.getParameters()));
  }

  /** A copy of a stored card is how a merchant replaces an id that has no secret. */
  private void selectCard(OperationRequest submission, Parameters parameters) {
    String originalId = parameters.findText(StoredCards.ID_PARAMETER);
    if (originalId == null) {
      storeCard(
          submission, CardParameters.parsePaymentMethod(parameters, wallClockMillis.getAsLong()));
      return;
    }
    parameters.requireKnownKeys(Set.of(StoredCards.ID_PARAMETER));
    format.requireFormat4("the copy of a payment method");
    cards.loadCard(submission, originalId, original -> storeCard(submission, original));
  }

  private void storeCard(OperationRequest submission, CardParameters method) {
    PaymentMethodDetails details =
        method.details().toBuilder()
            .clearStoredReference()
            .clearStoredAtMs()
            .setIdSecret(format.hasFormat4() ? PaymentMethodIds.generateSecret(random) : "")
            .build();
    submissions.submitOperation(
        submission,
        cards
            .createOperation(new CardParameters(method.card(), details), ObjectDetails.newBuilder())
            .setKind(OperationKind.PAYMENT_METHOD));
  }

  private void retrievePaymentMethod(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    ObjectId id = ObjectId.fromPath(ObjectType.PAYMENT_METHOD, call);
    store.findOriginal(
        call,
        id,
        view -> {
          StoredCards.verifyId(call, id, view);
          call.respondWithObject(json -> writer.writePaymentMethod(json, view.getOperation()));
        });
  }
}
