package dev.lantern.gateway.validation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.parameters.TestParameters;
import dev.lantern.gateway.proto.FutureUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How revisions combine a top-level parameter with the card option of the same name. */
final class PaymentParametersTest {
  @ParameterizedTest
  @CsvSource({
    "CARD[capture_method]=manual capture_method=automatic, true",
    "CARD[capture_method]=manual amount=6000 capture_method=automatic_async, true",
    "CARD[capture_method]=manual CARD[moto]=false capture_method=, true",
    "CARD[capture_method]=manual CARD[capture_method]=, false",
    "CARD[capture_method]=manual CARD=, false",
    "CARD[capture_method]=manual payment_method_options=, false",
    "CARD[capture_method]=manual capture_method=manual CARD[capture_method]=, true",
    "capture_method=manual CARD[capture_method]=, true",
    "capture_method=manual capture_method=automatic, false",
    "capture_method=manual capture_method=, false"
  })
  void changesOnlyTheNamedCaptureMethod(String requests, boolean expectedIsManual) {
    assertThat(applyRequests(requests).isManualCapture()).isEqualTo(expectedIsManual);
  }

  @ParameterizedTest
  @CsvSource({
    "CARD[setup_future_usage]=none setup_future_usage=off_session, NO_FUTURE_USAGE",
    "CARD[setup_future_usage]=on_session setup_future_usage=, ON_SESSION",
    "CARD[setup_future_usage]=none setup_future_usage=off_session CARD=, OFF_SESSION",
    "CARD[setup_future_usage]=on_session CARD[setup_future_usage]=, NO_FUTURE_USAGE",
    "setup_future_usage=off_session CARD[capture_method]=manual, OFF_SESSION"
  })
  void changesOnlyTheNamedFutureUsage(String requests, FutureUsage expectedUsage) {
    assertThat(applyRequests(requests).details().getCardUsage().getFutureUsage())
        .isEqualTo(expectedUsage);
  }

  @Test
  void refusesAnAmbiguousChangeAfterARedaction() {
    PaymentParameters redacted = applyRequests("CARD[capture_method]=manual");
    redacted.details().clearOverriddenParameters().setIsRedacted(true);

    assertThatThrownBy(() -> applyRevision(redacted, "capture_method=automatic"))
        .hasMessageContaining("payment_method_options[card][capture_method]");
    assertThat(applyRevision(redacted, "capture_method=automatic&CARD=").isManualCapture())
        .isFalse();
  }

  /** Applies a creation and its updates, whose forms are separated by spaces. */
  private static PaymentParameters applyRequests(String requests) {
    String[] forms = requests.split(" ", -1);
    PaymentParameters payment =
        PaymentParameters.parsePayment(decodeForm("amount=5000&currency=usd&" + forms[0]));
    for (int index = 1; index < forms.length; index++) {
      payment = applyRevision(payment, forms[index]);
    }
    return payment;
  }

  private static PaymentParameters applyRevision(PaymentParameters payment, String form) {
    ObjectDetails.Builder details = payment.details().clone();
    details.getCheckoutBuilder().setIsManualCapture(payment.isManualCapture());
    Operation latest =
        Operation.newBuilder()
            .setKind(OperationKind.CHECKOUT)
            .setAmount(payment.amount())
            .setCurrency("usd")
            .build();
    return PaymentParameters.parseRevision(decodeForm(form), latest, details.build());
  }

  private static Parameters decodeForm(String form) {
    return TestParameters.decodeForm(form.replace("CARD", "payment_method_options[card]"));
  }
}
