package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.card.Card;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.card.TestCards;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.validation.Amounts;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.gateway.validation.CommonParameters;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.security.GeneralSecurityException;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The endpoints that handle card numbers: new payments and stored payment methods. */
final class CardEndpoints {
  private static final String PAYMENT_METHOD = "payment_method";

  private final SubmissionService submissions;
  private final OperationStore store;
  private final CardCipher cipher;
  private final LongSupplier wallClockMillis;
  private final BooleanSupplier hasFormat2;
  private final boolean isLiveMode;
  private final PaymentWriter writer;

  CardEndpoints(
      SubmissionService submissions,
      OperationStore store,
      CardCipher cipher,
      LongSupplier wallClockMillis,
      BooleanSupplier hasFormat2,
      boolean isLiveMode) {
    this.submissions = submissions;
    this.store = store;
    this.cipher = cipher;
    this.wallClockMillis = wallClockMillis;
    this.hasFormat2 = hasFormat2;
    this.isLiveMode = isLiveMode;
    this.writer = new PaymentWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addOperationRoute("/v1/payment_intents", submissions.addKeyCheck(this::createPayment));
    router.addOperationRoute("/v1/payment_methods", this::createPaymentMethod);
    router.addRoute("GET", "/v1/payment_methods/{id}", this::retrievePaymentMethod);
  }

  private void createPayment(ApiCall call) {
    String key = IdempotencyKeys.requireKey(call.getHead());
    Parameters parameters = call.getParameters();
    boolean isExpanded = CommonParameters.isExpanded(parameters, PAYMENT_METHOD);
    OperationRequest submission =
        new OperationRequest(
            call, key, ObjectType.PAYMENT_INTENT, writer.getIntentWriter(isExpanded), null);
    submissions.runOrReplay(submission, () -> selectCard(submission, parameters));
  }

  private void selectCard(OperationRequest submission, Parameters parameters) {
    PaymentParameters payment =
        PaymentParameters.parsePayment(parameters, hasFormat2.getAsBoolean());
    Parameters methodData = parameters.findObject("payment_method_data");
    if (methodData != null) {
      if (parameters.findText(PAYMENT_METHOD) != null) {
        throw parameters.createError(
            PAYMENT_METHOD, "it cannot be combined with payment_method_data");
      }
      submitPayment(
          submission,
          payment,
          CardParameters.parsePaymentMethod(methodData, wallClockMillis.getAsLong()));
      return;
    }
    String methodId = parameters.requireText(PAYMENT_METHOD);
    Card testCard = isLiveMode ? null : TestCards.findCard(methodId);
    if (testCard != null) {
      submitPayment(
          submission, payment, new CardParameters(testCard, testCard.createSummary().build()));
      return;
    }
    // A restore can lose the payment method of a payment that the ledger has.
    store.findOriginalLazily(
        submission.call(),
        new ObjectId(ObjectType.PAYMENT_METHOD, methodId, PAYMENT_METHOD),
        method ->
            submissions.runOrReplay(
                submission,
                () ->
                    submitPayment(
                        submission, payment, loadStoredCard(method.get().getOperation()))));
  }

  private CardParameters loadStoredCard(Operation method) {
    if (method.getKind() != OperationKind.PAYMENT_METHOD) {
      throw ApiException.ofInvalidParameter(
          PAYMENT_METHOD,
          "it belongs to one PaymentIntent; POST /v1/payment_methods creates a reusable one");
    }
    PaymentMethodDetails details =
        ObjectFields.parseDetails(method.getDetails()).getPaymentMethod().toBuilder()
            .setStoredReference(method.getReference())
            .setStoredAtMs(method.getCreatedAtMs())
            .build();
    try {
      String number = cipher.decryptNumber(method.getEncryptedCard());
      return new CardParameters(
          new Card(number, details.getExpiryMonth(), details.getExpiryYear(), ""), details);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "Cannot decrypt " + ObjectType.PAYMENT_METHOD.formatId(method.getReference()), e);
    }
  }

  private void submitPayment(
      OperationRequest submission, PaymentParameters payment, CardParameters method) {
    Amounts.checkBrandLimit(payment.amount(), method.details().getBrand());
    Operation.Builder operation =
        createOperation(method, payment.details())
            .setKind(payment.isManualCapture() ? OperationKind.AUTHORIZATION : OperationKind.SALE)
            .setAmount(payment.currency().toMinorUnits(payment.amount()))
            .setCurrency(payment.currency().code());
    submissions.submitOperation(submission, operation, method.card().toAuthorizeCall());
  }

  private void createPaymentMethod(ApiCall call) {
    OperationRequest submission =
        new OperationRequest(
            call,
            IdempotencyKeys.getOrGenerateKey(call.getHead()),
            ObjectType.PAYMENT_METHOD,
            (json, view) -> writer.writePaymentMethod(json, view.getOperation()),
            null);
    submissions.runOrReplay(
        submission,
        () -> {
          CardParameters method =
              CardParameters.parsePaymentMethod(call.getParameters(), wallClockMillis.getAsLong());
          submissions.submitOperation(
              submission,
              createOperation(method, ObjectDetails.newBuilder())
                  .setKind(OperationKind.PAYMENT_METHOD));
        });
  }

  private void retrievePaymentMethod(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    store.findOriginal(
        call,
        ObjectId.fromPath(ObjectType.PAYMENT_METHOD, call),
        view ->
            call.respondWithObject(json -> writer.writePaymentMethod(json, view.getOperation())));
  }

  /** Returns the stored form of a card: the encrypted number and the summary, never the CVC. */
  private Operation.Builder createOperation(CardParameters method, ObjectDetails.Builder details) {
    ByteString encodedDetails = details.setPaymentMethod(method.details()).build().toByteString();
    return Operation.newBuilder()
        .setEncryptedCard(cipher.encryptNumber(method.card().number()))
        .setDetails(encodedDetails);
  }
}
