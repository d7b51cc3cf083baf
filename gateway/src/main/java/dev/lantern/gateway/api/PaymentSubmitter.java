package dev.lantern.gateway.api;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CheckoutDetails;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.validation.Amounts;
import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.gateway.validation.StatementDescriptors;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.merchants.AcceptorChanges;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.operation.AuthorizationLifetimes;
import dev.lantern.payments.proto.FeeTerms;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Revision;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Submits the content of a PaymentIntent, as its root or as a {@code revision}. Call its methods in
 * {@link SubmissionService#runOrReplay}.
 */
record PaymentSubmitter(
    SubmissionService submissions,
    StoredCards cards,
    CardSelector cardSelector,
    KeptCvcs cvcs,
    ApiFormat format,
    MerchantDirectory merchants) {
  /** Charges the card of the request, or else the one that an earlier request has set. */
  void submitAttempt(
      OperationRequest submission, PaymentParameters payment, @Nullable Revision revision) {
    ObjectDetails.Builder details = completeDetails(submission.call(), payment);
    String methodId = details.getCheckout().getPaymentMethodId();
    if (details.hasCheckout()) {
      details.getCheckoutBuilder().clearPaymentMethodId().clearIsManualCapture();
    }
    cardSelector.selectCard(
        submission,
        submission.call().getParameters(),
        methodId,
        details,
        card -> {
          Amounts.checkBrandLimit(payment.amount(), card.method().details().getBrand());
          if (cvcs.mayHaveCvc(card.method().details())) {
            cvcs.addCvc(
                submission,
                card,
                completeCard -> submitCard(submission, payment, revision, completeCard));
          } else {
            submitCard(submission, payment, revision, card);
          }
        });
  }

  private void submitCard(
      OperationRequest submission,
      PaymentParameters payment,
      @Nullable Revision revision,
      SelectedCard card) {
    Operation.Builder operation =
        cards
            .createOperation(card.method(), payment.details())
            .setKind(payment.isManualCapture() ? OperationKind.AUTHORIZATION : OperationKind.SALE);
    AuthorizeCall authorization = card.toAuthorizeCall(payment.details());
    if (payment.isManualCapture() && format.hasFormat4()) {
      operation.setLifetimeMs(AuthorizationLifetimes.selectLifetimeMs(authorization));
    }
    if (format.hasFormat4()) {
      operation.setAccountRevision(
          AcceptorChanges.getAccountRevision(
              merchants.getAcceptor(submission.call().getMerchant().number())));
    }
    if (merchants.findFeeTerms(submission.call().getMerchant(), payment.currency().code())
        instanceof FeeTerms terms) {
      operation.setFeeTerms(terms);
    }
    submissions.submitOperation(
        submission,
        completeOperation(operation, payment, revision),
        authorization,
        card.sendCondition());
  }

  /** Stores {@code payment} for a later confirmation. */
  void submitUnconfirmed(
      OperationRequest submission, PaymentParameters payment, @Nullable Revision revision) {
    Parameters parameters = submission.call().getParameters();
    CardUsageParameters.refuseAttemptParameters(parameters);
    if (parameters.findObject("payment_method_data") != null) {
      throw parameters.createError(
          "payment_method_data", "send it with the confirmation, because its CVC cannot be stored");
    }
    ObjectDetails.Builder details = completeDetails(submission.call(), payment);
    CheckoutDetails.Builder checkout =
        details.getCheckoutBuilder().setIsManualCapture(payment.isManualCapture());
    if (parameters.containsKey(StoredCards.ID_PARAMETER)) {
      checkout.setPaymentMethodId(
          Objects.requireNonNullElse(parameters.findText(StoredCards.ID_PARAMETER), ""));
    }
    cardSelector.verifyCustomer(
        submission,
        details,
        () ->
            cardSelector.describeCard(
                submission,
                checkout.getPaymentMethodId(),
                details,
                () -> {
                  Operation.Builder operation =
                      Operation.newBuilder()
                          .setKind(
                              revision == null
                                  ? OperationKind.CHECKOUT
                                  : OperationKind.CHECKOUT_UPDATE)
                          .setDetails(details.build().toByteString());
                  submissions.submitOperation(
                      submission, completeOperation(operation, payment, revision));
                }));
  }

  private ObjectDetails.Builder completeDetails(ApiCall call, PaymentParameters payment) {
    StatementDescriptors.parseDescriptors(
        call.getParameters(), call.getMerchant().details().getName(), payment.details());
    return payment.details().setHasChargeList(format.hasChargeList(call));
  }

  private static Operation.Builder completeOperation(
      Operation.Builder operation, PaymentParameters payment, @Nullable Revision revision) {
    if (revision != null) {
      operation.setRevision(revision);
    }
    return operation
        .setAmount(payment.currency().toMinorUnits(payment.amount()))
        .setCurrency(payment.currency().code());
  }
}
