package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentIntentIds;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CheckoutDetails;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Revision;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The update and the confirmation of an unpaid PaymentIntent. Each reads the latest revision
 * without a replication round and submits the next one, which the shard refuses if the read was
 * stale (P10).
 */
final class RevisionEndpoints {
  /** Concurrent requests take turns, and each turn has one winner. Beyond this they get 503. */
  private static final int MAX_READ_COUNT = 16;

  /** Bounds the cards that the holder of one client_secret can test. */
  private static final int MAX_BROWSER_ATTEMPT_COUNT = 10;

  private final SubmissionService submissions;
  private final OperationStore store;
  private final PaymentSubmitter payments;
  private final ApiFormat format;
  private final PaymentWriter writer;

  RevisionEndpoints(
      SubmissionService submissions,
      OperationStore store,
      PaymentSubmitter payments,
      ApiFormat format,
      boolean isLiveMode) {
    this.submissions = submissions;
    this.store = store;
    this.payments = payments;
    this.format = format;
    this.writer = new PaymentWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addOperationRoute(
        "/v1/payment_intents/{id}",
        submissions.addKeyCheck(call -> startRevision(call, /* isConfirmation= */ false)));
    router.addOperationRoute(
        "/v1/payment_intents/{id}/confirm",
        submissions.addKeyCheck(call -> startRevision(call, /* isConfirmation= */ true)));
  }

  private void startRevision(ApiCall call, boolean isConfirmation) {
    format.requireFormat4("the update or confirmation of a PaymentIntent");
    Parameters parameters = call.getParameters();
    for (String key :
        isConfirmation ? List.of("amount", "confirm", "currency") : List.of("confirm")) {
      if (parameters.containsKey(key)) {
        throw ApiException.ofUnknownParameter(key);
      }
    }
    OperationRequest request =
        new OperationRequest(
            call,
            call.assignIdempotencyKey(),
            ObjectType.PAYMENT_INTENT,
            writer.getResultWriter(format.parseExpansions(call, Expansions.INTENT_PATHS)),
            ObjectId.fromPath(ObjectType.PAYMENT_INTENT, call));
    readLatestRevision(request, isConfirmation, 1);
  }

  private void readLatestRevision(OperationRequest request, boolean isConfirmation, int readCount) {
    OperationRequest submission =
        request.withStaleHandler(
            readCount < MAX_READ_COUNT
                ? () -> readLatestRevision(request, isConfirmation, readCount + 1)
                : null);
    ObjectId id = Objects.requireNonNull(request.target());
    store.findLatestRevision(
        request.call(),
        id,
        latest ->
            submissions.runOrReplay(
                submission,
                () -> {
                  verifyClientSecret(request.call(), latest);
                  if (latest.isPresent()
                      && Revisions.isUnpaid(latest.get().getOperation())
                      && latest.get().getState().getCancelReference() == 0) {
                    submitRevision(submission, latest.get().getOperation(), isConfirmation);
                  } else {
                    submissions.submitOperation(
                        submission, Revisions.createProbe(store.parseReference(id)));
                  }
                }));
  }

  /** If {@code call} has a client_secret, a wrong one gets the same error as an unknown id. */
  static void verifyClientSecret(ApiCall call, Optional<OperationView> latest) {
    if (call.getParameters().findText(PaymentParameters.CLIENT_SECRET)
            instanceof String clientSecret
        && latest
            .filter(view -> PaymentIntentIds.matchesClientSecret(view.getOperation(), clientSecret))
            .isEmpty()) {
      throw ObjectId.fromPath(ObjectType.PAYMENT_INTENT, call).createMissingError();
    }
  }

  private void submitRevision(
      OperationRequest submission, Operation latest, boolean isConfirmation) {
    Parameters parameters = submission.call().getParameters();
    ObjectDetails latestDetails = ObjectFields.parseDetails(latest.getDetails());
    PaymentParameters payment = PaymentParameters.parseRevision(parameters, latest, latestDetails);
    boolean isFromBrowser = parameters.containsKey(PaymentParameters.CLIENT_SECRET);
    if (parameters.containsKey("shipping")) {
      recordShippingAuthor(isFromBrowser, latestDetails, payment.details());
    }
    Revision revision = Revisions.createNextRevision(latest);
    if (isConfirmation) {
      if (isFromBrowser) {
        countBrowserAttempt(payment.details().getCheckoutBuilder());
      }
      payments.submitAttempt(submission, payment, revision);
    } else {
      payments.submitUnconfirmed(submission, payment, revision);
    }
  }

  /** The merchant may have priced or screened the address that it set, so a shopper keeps it. */
  private static void recordShippingAuthor(
      boolean isFromBrowser, ObjectDetails latest, ObjectDetails.Builder next) {
    if (!isFromBrowser
        || !latest.hasShipping()
        || latest.getCheckout().getIsShippingFromBrowser()) {
      next.getCheckoutBuilder().setIsShippingFromBrowser(isFromBrowser);
    } else if (!next.hasShipping() || !next.getShipping().equals(latest.getShipping())) {
      throw ApiException.ofInvalidParameter(
          "shipping", "it was set with a secret key, so only a secret key can change it");
    }
  }

  private static void countBrowserAttempt(CheckoutDetails.Builder checkout) {
    if (checkout.getBrowserAttemptCount() >= MAX_BROWSER_ATTEMPT_COUNT) {
      throw ApiException.ofInvalidRequest(
              "This payment has been tried too often. Start the checkout again.")
          .withCode("payment_intent_payment_attempt_expired");
    }
    checkout.setBrowserAttemptCount(checkout.getBrowserAttemptCount() + 1);
  }
}
