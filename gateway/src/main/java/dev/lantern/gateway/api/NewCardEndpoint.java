package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.merchants.Merchant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** {@code POST /v1/payment_methods}, which stores a card that belongs to no customer yet. */
final class NewCardEndpoint {
  private final SubmissionService submissions;
  private final CustomerServices services;
  private final KeptCvcs cvcs;
  private final PaymentMethodWriter writer;

  NewCardEndpoint(SubmissionService submissions, CustomerServices services, KeptCvcs cvcs) {
    this.cvcs = cvcs;
    this.submissions = submissions;
    this.services = services;
    this.writer = new PaymentMethodWriter(services.isLiveMode());
  }

  void addRoutes(Router router) {
    router.addOperationRoute("/v1/payment_methods", this::createPaymentMethod);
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
      long nowMillis = services.scheduler().getWallClockMillis();
      storeCard(submission, CardParameters.parsePaymentMethod(parameters, nowMillis));
      return;
    }
    parameters.requireKnownKeys(Set.of(StoredCards.ID_PARAMETER));
    services.format().requireFormat4("the copy of a payment method");
    ObjectId id = new ObjectId(ObjectType.PAYMENT_METHOD, originalId, StoredCards.ID_PARAMETER);
    services
        .calls()
        .continueRequest(
            submission,
            readOriginal(submission.call().getMerchant(), id),
            original -> storeCard(submission, original.method()));
  }

  /** Includes a kept CVC, so that the copy's first payment carries it too. */
  private CompletableFuture<CardResolver.UsableCard> readOriginal(Merchant merchant, ObjectId id) {
    return services
        .resolver()
        .resolveCard(merchant, id, 0, /* isConfirmed= */ true)
        .thenCompose(card ->
            cvcs.mayHaveCvc(card.method().details())
                ? cvcs.findCvc(merchant, card.method().details()).thenApply(card::withCvc)
                : CompletableFuture.completedFuture(card));
  }

  private void storeCard(OperationRequest submission, CardParameters method) {
    if (!services.format().hasFormat4()) {
      submitCard(submission, method);
      return;
    }
    Merchant merchant = submission.call().getMerchant();
    services
        .calls()
        .continueRequest(
            submission,
            cvcs.keepCvc(merchant, services.cards().addIdentity(merchant, method)),
            stored -> submitCard(submission, stored));
  }

  private void submitCard(OperationRequest submission, CardParameters method) {
    submissions.submitOperation(
        submission, services.cards().createHolder(submission.call(), method));
  }
}
