package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.testkit.SimulatedWorld;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Statement descriptors, and the requests that release 0.3.0 does not understand. */
final class CompatibilityTest {
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String SALE =
      "amount=50&currency=usd&confirm=true&payment_method=pm_card_visa";
  private static final String ID = References.formatId("", References.createReference(1, 1));

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);

  @ParameterizedTest
  @CsvSource({
    "'', '', ''",
    "'', R123, Cafe ONeil* R123",
    "'', ORDER+12345678901234, Cafe ONeil* ORDER 1234",
    "Cr%C3%A8me+Br%C3%BBl%C3%A9e+Online, '', Creme Brulee Online",
    "NORD+SHOP+ONLINE, O+%231, NORD SHOP* O #1"
  })
  void sendsTheDescriptorToTheAcquirer(String descriptor, String suffix, String expectedText) {
    String form = "&statement_descriptor=" + descriptor + "&statement_descriptor_suffix=" + suffix;

    JsonNode payment = sendPost(PAYMENTS, SALE + form + "&expand[]=latest_charge");

    assertThat(gateway.getStatuses()).containsExactly(200);
    assertThat(gateway.submittedCard.getStatementDescriptor()).isEqualTo(expectedText);
    assertThat(payment.at("/latest_charge/calculated_statement_descriptor").asString(""))
        .isEqualTo(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "statement_descriptor, 12345",
    "statement_descriptor, ABCDEFGHIJKLMNOPQRSTUVW",
    "statement_descriptor_suffix, A*B",
    "statement_descriptor_suffix, A%0AB",
    "statement_descriptor_suffix, A%E5%BA%97",
    "application_fee_amount, 10",
    "on_behalf_of, acct_1",
    "transfer_data, x"
  })
  void refusesAParameterThatItCannotHonor(String key, String value) {
    assertThat(sendPost(PAYMENTS, SALE + "&" + key + "=" + value).at("/error/param").asString())
        .isEqualTo(key);
    assertThat(gateway.getStatuses()).containsExactly(400);
    assertThat(gateway.submissions).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"amount", "amount_to_capture"})
  void anExcessiveCaptureNamesTheParameterThatWasSent(String key) {
    long reference = References.createReference(1, 1);
    FindOperationResponse.Builder payment = FindOperationResponse.newBuilder();
    payment
        .getViewBuilder()
        .getOperationBuilder()
        .setKind(OperationKind.AUTHORIZATION)
        .setReference(reference)
        .setCurrency("usd");
    gateway.responsesByReference.put(reference, payment.build());
    gateway.followUpRejection = Rejection.AMOUNT_TOO_LARGE;

    JsonNode error = sendPost(PAYMENTS + "/pi_" + ID + "/capture", key + "=51").path("error");

    assertThat(error.path("code").asString()).isEqualTo("amount_too_large");
    assertThat(error.path("param").asString()).isEqualTo(key);
  }

  /** The retry could reach a gateway of that release, whose 400 would deny the operation. */
  @ParameterizedTest
  @CsvSource({
    PAYMENTS + "," + SALE + "&statement_descriptor=SHOP",
    PAYMENTS + "," + SALE + "&statement_descriptor_suffix=SHOP",
    PAYMENTS + "," + SALE + "&transfer_group=R1",
    PAYMENTS + "," + SALE + "&expand[]=latest_charge",
    PAYMENTS + "/pi_ID/capture, amount=50",
    PAYMENTS + "/pi_ID/capture, metadata[a]=b",
    "/v1/charges/ch_ID/refunds, ''",
    "/v1/charges/ch_ID/refund, ''",
    "/v1/refunds, charge=ch_ID&expand[]=charge",
    "/v1/payment_methods, payment_method=pm_ID"
  })
  void aNewKindOfRequestWaitsForTheEndOfAnUpgrade(String path, String form) {
    startUpgrade();

    JsonNode response = sendPost(path.replace("ID", ID), form.replace("ID", ID));

    assertThat(gateway.getStatuses()).containsExactly(503);
    assertThat(response.at("/error/message").asString()).contains("upgrade");
    assertThat(gateway.submissions).isEmpty();
  }

  @Test
  void aResponseDuringAnUpgradeIsOneThatTheLastReleaseReplays() {
    startUpgrade();
    gateway.apiVersion = "2020-08-27";

    JsonNode payment = sendPost(PAYMENTS, SALE);
    JsonNode method =
        sendPost(
            "/v1/payment_methods",
            "card[number]=4242424242424242&card[exp_month]=12&card[exp_year]=2049");

    assertThat(gateway.getStatuses()).containsExactly(200, 200);
    assertThat(payment.has("charges")).isFalse();
    assertThat(method.path("id").asString()).hasSameSizeAs("pm_" + ID);
  }

  private void startUpgrade() {
    gateway.api.updateView(
        ClusterView.newBuilder().setFormatVersion(FormatVersions.FORMAT_3).build());
  }

  private JsonNode sendPost(String path, String form) {
    gateway.sendPost(path, form);
    world.runFor(TimeUnit.SECONDS.toNanos(2));
    return Json.MAPPER.readTree(gateway.responses.getLast().getBody());
  }
}
