package dev.lantern.gateway.api;

import dev.lantern.gateway.card.Card;
import dev.lantern.gateway.card.TestCards;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.validation.Amounts;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.gateway.validation.StatementDescriptors;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.util.List;
import java.util.function.LongSupplier;

/** {@code POST /v1/payment_intents}, which creates and confirms a PaymentIntent. */
final class NewPaymentEndpoint {
  private static final List<String> FORMAT_4_KEYS =
      List.of(StatementDescriptors.DESCRIPTOR, "transfer_group");

  private final SubmissionService submissions;
  private final StoredCards cards;
  private final ApiFormat format;
  private final LongSupplier wallClockMillis;
  private final boolean isLiveMode;
  private final PaymentWriter writer;

  NewPaymentEndpoint(
      SubmissionService submissions,
      StoredCards cards,
      ApiFormat format,
      LongSupplier wallClockMillis,
      boolean isLiveMode) {
    this.submissions = submissions;
    this.cards = cards;
    this.format = format;
    this.wallClockMillis = wallClockMillis;
    this.isLiveMode = isLiveMode;
    this.writer = new PaymentWriter(isLiveMode);
  }

  void addRoutes(Router router) {
    router.addOperationRoute("/v1/payment_intents", submissions.addKeyCheck(this::createPayment));
  }

  private void createPayment(ApiCall call) {
    String key = call.assignIdempotencyKey();
    Parameters parameters = call.getParameters();
    Expansions expansions = format.parseExpansions(call, Expansions.INTENT_PATHS);
    OperationRequest submission =
        new OperationRequest(
            call, key, ObjectType.PAYMENT_INTENT, writer.getResultWriter(expansions), null);
    submissions.runOrReplay(submission, () -> selectCard(submission, parameters));
  }

  private void selectCard(OperationRequest submission, Parameters parameters) {
    submission.call().requireKeyOrOption();
    PaymentParameters payment = PaymentParameters.parsePayment(parameters);
    addFormat4Details(submission.call(), parameters, payment.details());
    Parameters methodData = parameters.findObject("payment_method_data");
    if (methodData != null) {
      if (parameters.findText(StoredCards.ID_PARAMETER) != null) {
        throw parameters.createError(
            StoredCards.ID_PARAMETER, "it cannot be combined with payment_method_data");
      }
      submitPayment(
          submission,
          payment,
          CardParameters.parsePaymentMethod(methodData, wallClockMillis.getAsLong()));
      return;
    }
    String methodId = parameters.requireText(StoredCards.ID_PARAMETER);
    Card testCard = isLiveMode ? null : TestCards.findCard(methodId);
    if (testCard == null) {
      cards.loadCard(submission, methodId, method -> submitPayment(submission, payment, method));
    } else {
      submitPayment(
          submission, payment, new CardParameters(testCard, testCard.createSummary().build()));
    }
  }

  private void addFormat4Details(
      ApiCall call, Parameters parameters, ObjectDetails.Builder details) {
    format.requireFormat4(parameters, FORMAT_4_KEYS);
    // Release 0.3.0 accepts an empty suffix.
    if (parameters.findText(StatementDescriptors.SUFFIX) != null) {
      format.requireFormat4(StatementDescriptors.SUFFIX);
    }
    StatementDescriptors.parseDescriptors(
        parameters, call.getMerchant().details().getName(), details);
    details.setHasChargeList(format.hasChargeList(call));
  }

  private void submitPayment(
      OperationRequest submission, PaymentParameters payment, CardParameters method) {
    Amounts.checkBrandLimit(payment.amount(), method.details().getBrand());
    Operation.Builder operation =
        cards
            .createOperation(method, payment.details())
            .setKind(payment.isManualCapture() ? OperationKind.AUTHORIZATION : OperationKind.SALE)
            .setAmount(payment.currency().toMinorUnits(payment.amount()))
            .setCurrency(payment.currency().code());
    submissions.submitOperation(
        submission,
        operation,
        method.card().toAuthorizeCall(payment.details().getCalculatedStatementDescriptor()));
  }
}
