package dev.lantern.gateway.api;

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

/** {@code POST /v1/payment_intents}, which creates and confirms a PaymentIntent. */
final class NewPaymentEndpoint {
  private static final List<String> FORMAT_4_KEYS =
      List.of(StatementDescriptors.DESCRIPTOR, "transfer_group");

  private final SubmissionService submissions;
  private final StoredCards cards;
  private final CardSelector cardSelector;
  private final ApiFormat format;
  private final PaymentWriter writer;

  NewPaymentEndpoint(
      SubmissionService submissions,
      StoredCards cards,
      CardSelector cardSelector,
      ApiFormat format,
      boolean isLiveMode) {
    this.submissions = submissions;
    this.cards = cards;
    this.format = format;
    this.cardSelector = cardSelector;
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
    cardSelector.selectCard(
        submission,
        parameters,
        "",
        payment.details(),
        card -> submitPayment(submission, payment, card));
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
      OperationRequest submission, PaymentParameters payment, SelectedCard card) {
    CardParameters method = card.method();
    Amounts.checkBrandLimit(payment.amount(), method.details().getBrand());
    Operation.Builder operation =
        cards
            .createOperation(method, payment.details())
            .setKind(payment.isManualCapture() ? OperationKind.AUTHORIZATION : OperationKind.SALE)
            .setAmount(payment.currency().toMinorUnits(payment.amount()))
            .setCurrency(payment.currency().code());
    submissions.submitOperation(
        submission, operation, card.toAuthorizeCall(payment.details()), card.sendCondition());
  }
}
