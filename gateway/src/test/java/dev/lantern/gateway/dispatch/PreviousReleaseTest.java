package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.parameters.RequestDecoder;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.testkit.SimulatedWorld;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Payments that release 0.1.0 accepted, and that are now refused or read in other units. */
final class PreviousReleaseTest {
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String CARD = "&confirm=true&payment_method=pm_card_visa";
  private static final long REFERENCE = References.createReference(1, 1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);

  PreviousReleaseTest() {
    gateway.startServing(1);
  }

  @Test
  void replaysAStoredRequestThatIsNowRefused() {
    String form = "amount=5000&currency=usd&off_session=true" + CARD;
    sendRequest("POST", PAYMENTS, form);
    storePayment(form, "usd");
    sendRequest("POST", PAYMENTS, form);

    assertThat(gateway.getStatuses()).containsExactly(400, 200);
    assertThat(gateway.submissions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "amount=5001&currency=ugx",
    "amount=5000&currency=iqd",
    "amount=5000&currency=huf",
    "amount=5000&currency=usd&payment_method_options[card][request_three_d_secure]=any"
  })
  void replaysAStoredRequestWithAValueThatIsNowInvalid(String form) {
    storePayment(form + CARD, "usd");

    JsonNode payment = sendRequest("POST", PAYMENTS, form + CARD);

    assertThat(gateway.getStatuses()).containsExactly(200);
    assertThat(payment.path("description").asString()).isEqualTo("stored");
    assertThat(gateway.submissions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"isk, 500000", "ugx, 500000", "mga, 50", "iqd, 5000"})
  void keepsTheUnitsOfAStoredPaymentAndShowsItsValueInTheBalance(
      String currency, long expectedBalanceAmount) {
    storePayment("", currency);
    String id = References.formatId("", REFERENCE);

    assertThat(sendRequest("GET", PAYMENTS + "/pi_" + id, "").path("amount").asLong())
        .isEqualTo(5000);
    assertThat(sendRequest("GET", "/v1/charges/ch_" + id, "").path("amount").asLong())
        .isEqualTo(5000);
    assertThat(sendRequest("GET", "/v1/balance_transactions/txn_" + id, "").path("net").asLong())
        .isEqualTo(expectedBalanceAmount);
    sendRequest("POST", "/v1/refunds", "amount=1234&payment_intent=pi_" + id);
    assertThat(gateway.submissions).map(Operation::getAmount).containsExactly(1234L);
  }

  /** An adopted payment has no details, and so lacks the mark of converted amounts. */
  @ParameterizedTest
  @CsvSource({"isk, 500000, 1000, 10", "ugx, 500000, 1000, 10", "mga, 50, 10, 1000"})
  void countsAnAdoptedPaymentInTheCurrentUnits(
      String currency, long expectedAmount, long refundAmount, long expectedMinorUnits) {
    storePayment("", currency);
    FindOperationResponse.Builder found = gateway.findResponse.toBuilder();
    found.getViewBuilder().getOperationBuilder().clearDetails().clearFingerprint();
    gateway.findResponse = found.build();
    String id = References.formatId("pi_", REFERENCE);

    assertThat(sendRequest("GET", PAYMENTS + "/" + id, "").path("amount").asLong())
        .isEqualTo(expectedAmount);
    sendRequest("POST", "/v1/refunds", "amount=" + refundAmount + "&payment_intent=" + id);
    assertThat(gateway.submissions).map(Operation::getAmount).containsExactly(expectedMinorUnits);
  }

  @Test
  void aDeclinedCaptureHasAnEventWithItsErrorOnlyInTheCurrentFormat() {
    storePayment("", "usd");
    Operation.Builder payment =
        gateway.findResponse.getView().getOperation().toBuilder()
            .setKind(OperationKind.AUTHORIZATION);
    Operation.Builder capture =
        Operation.newBuilder()
            .setKind(OperationKind.CAPTURE)
            .setReference(REFERENCE)
            .setOutcome(Outcome.DECLINED);
    FindOperationResponse.Builder found = FindOperationResponse.newBuilder();
    found.getViewBuilder().setOperation(capture).setPayment(payment);
    String path = "/v1/events/" + References.formatId("evt_", REFERENCE);
    gateway.findResponse = found.build();
    sendRequest("GET", path, "");
    capture.getDecisionBuilder().setPaymentState(PaymentState.getDefaultInstance());
    found.getViewBuilder().setOperation(capture);
    gateway.findResponse = found.build();
    JsonNode event = sendRequest("GET", path, "");

    assertThat(gateway.getStatuses()).containsExactly(404, 200);
    assertThat(event.path("type").asString()).isEqualTo("payment_intent.payment_failed");
    assertThat(event.at("/data/object/status").asString()).isEqualTo("requires_capture");
    assertThat(event.at("/data/object/last_payment_error/code").asString())
        .isEqualTo("card_declined");
  }

  /** Makes the shard answer with a sale of 5,000 minor units that {@code form} created. */
  private void storePayment(String form, String currency) {
    MerchantRequest request =
        new MerchantRequest(
            new MerchantRequest.Head("POST", PAYMENTS, null, "key", null, null),
            form.getBytes(StandardCharsets.UTF_8));
    Operation payment =
        Operation.newBuilder()
            .setReference(REFERENCE)
            .setAmount(5000)
            .setCurrency(currency)
            .setOutcome(Outcome.APPROVED)
            .setDetails(ObjectDetails.newBuilder().setDescription("stored").build().toByteString())
            .setFingerprint(
                new RequestFingerprinter(new SecretKeySpec(new byte[32], "HmacSHA256"))
                    .computeFingerprint(
                        MerchantIds.formatId(1),
                        "key",
                        PAYMENTS,
                        RequestDecoder.decodeParameters(request)))
            .build();
    gateway.findResponse =
        FindOperationResponse.newBuilder().setView(Operations.createView(payment)).build();
  }

  private JsonNode sendRequest(String method, String path, String form) {
    gateway.sendRequest(method, path, form);
    world.runFor(TimeUnit.SECONDS.toNanos(2));
    return Json.MAPPER.readTree(gateway.responses.getLast().getBody());
  }
}
