package dev.lantern.gateway.api;

import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentIntentIds;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.gateway.validation.StatementDescriptors;
import java.security.SecureRandom;
import java.util.List;

/** {@code POST /v1/payment_intents}, which creates a PaymentIntent and may confirm it. */
final class NewPaymentEndpoint {
  private static final List<String> FORMAT_4_KEYS =
      List.of(StatementDescriptors.DESCRIPTOR, "transfer_group");

  private final SubmissionService submissions;
  private final PaymentSubmitter payments;
  private final ApiFormat format;
  private final PaymentWriter writer;
  private final SecureRandom random = new SecureRandom();

  NewPaymentEndpoint(
      SubmissionService submissions,
      PaymentSubmitter payments,
      ApiFormat format,
      boolean isLiveMode) {
    this.submissions = submissions;
    this.payments = payments;
    this.format = format;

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
    submissions.runOrReplay(submission, () -> submitRequest(submission, parameters));
  }

  private void submitRequest(OperationRequest submission, Parameters parameters) {
    boolean isConfirmed = parameters.getFlag("confirm");
    if (isConfirmed) {
      submission.call().requireKeyOrOption();
    }
    PaymentParameters payment = PaymentParameters.parsePayment(parameters);
    format.requireFormat4(parameters, FORMAT_4_KEYS);
    // Release 0.3.0 accepts an empty suffix.
    if (parameters.findText(StatementDescriptors.SUFFIX) != null) {
      format.requireFormat4(StatementDescriptors.SUFFIX);
    }
    if (isConfirmed) {
      payments.submitAttempt(submission, payment, null);
    } else {
      format.requireFormat4("a PaymentIntent without confirm=true");
      payment.details().getCheckoutBuilder().setSecret(PaymentIntentIds.generateSecret(random));
      payments.submitUnconfirmed(submission, payment, null);
    }
  }
}
