package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static dev.lantern.cli.api.MerchantClient.sendConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two-step PaymentIntents. They run on the cluster of {@link LifecycleApiIT}. */
abstract class CheckoutCases {
  private static final String CHECKOUT = "amount=2000&currency=usd";
  private static final String GOOD_CARD = "payment_method=pm_card_visa";
  private static final String BAD_CARD = "payment_method=pm_card_visa_chargeDeclined";
  private static final String UNEXPECTED_STATE = "400 payment_intent_unexpected_state";

  private final TestCluster cluster;
  private final MerchantClient merchant;

  CheckoutCases(TestCluster cluster, MerchantClient merchant) {
    this.cluster = cluster;
    this.merchant = merchant;
  }

  @Test
  void aCheckoutKeepsItsIdThroughAnUpdateADeclineACaptureAndARefund() {
    String createKey = createKey();
    String createForm =
        CHECKOUT + "&capture_method=manual&description=Cart&metadata[a]=1&metadata[b]=2";
    Response created = merchant.post(PAYMENTS, createForm, createKey);
    String id = created.getId();
    String path = PAYMENTS + "/" + id;
    Response updated = merchant.post(path, "amount=3000&description=&metadata[a]=&metadata[c]=3");
    String declineKey = createKey();
    Response decline = merchant.post(path + "/confirm", BAD_CARD, declineKey);

    assertThat(created.getText("/client_secret")).matches(id + "_secret_[0-9a-f]{32}");
    assertThat(created.getText("/status")).isEqualTo("requires_payment_method");
    assertThat(updated.getJson("/metadata").toString()).isEqualTo("{\"b\":\"2\",\"c\":\"3\"}");
    assertThat(updated.getJson("/description").isNull()).isTrue();
    assertThat(decline.describeError()).isEqualTo("402 card_declined");
    assertThat(merchant.get(path).getJson("")).isEqualTo(decline.getJson("/error/payment_intent"));
    assertThat(merchant.post(path + "/confirm", "").describeError())
        .isEqualTo("400 parameter_missing payment_method");
    assertThat(merchant.post(path + "/capture", "").describeError()).isEqualTo(UNEXPECTED_STATE);

    String confirmKey = createKey();
    Response hold = merchant.post(path + "/confirm", GOOD_CARD, confirmKey);
    Response capture = merchant.post(path + "/capture", "amount_to_capture=2500");
    Response refund = merchant.post("/v1/refunds", "amount=500&payment_intent=" + id);

    assertThat(hold.getText("/amount_capturable")).isEqualTo("3000");
    for (Response response : List.of(updated, hold, capture)) {
      for (String field : List.of("/id", "/created", "/client_secret", "/capture_method")) {
        assertThat(response.getText(field)).isEqualTo(created.getText(field));
      }
    }
    assertThat(refund.getText("/payment_intent")).isEqualTo(id);
    assertThat(merchant.get("/v1/refunds?payment_intent=" + id).listTexts("/id"))
        .containsExactly(refund.getId());
    assertThat(merchant.get("/v1/charges/" + refund.getText("/charge")).getText("/payment_intent"))
        .isEqualTo(id);
    assertThat(
            merchant
                .get(PAYMENTS + "/" + refund.getText("/charge").replace("ch_", "pi_"))
                .getStatus())
        .isEqualTo(404);
    for (String query :
        List.of("", "?idempotency_key=" + createKey, "?idempotency_key=" + declineKey)) {
      assertThat(merchant.get(PAYMENTS + query).listTexts("/amount_received"))
          .containsExactly("2500");
    }
    assertThat(merchant.get("/v1/events?type=payment_intent.*").listTexts("/type"))
        .containsExactly(
            "payment_intent.succeeded",
            "payment_intent.amount_capturable_updated",
            "payment_intent.payment_failed",
            "payment_intent.created");
    assertThat(merchant.get("/v1/events?type=payment_intent.*").listTexts("/data/object/id"))
        .containsOnly(id);
    assertThat(merchant.post(PAYMENTS, createForm, createKey).http().body())
        .isEqualTo(created.http().body());
    assertThat(merchant.post(path + "/confirm", BAD_CARD, declineKey).http().body())
        .isEqualTo(decline.http().body());
    assertThat(merchant.post(path + "/confirm", GOOD_CARD, confirmKey).http().body())
        .isEqualTo(hold.http().body());
    assertThat(cluster.runCommand("ledger", "export").lines().filter(line -> line.contains(id)))
        .hasSize(2)
        .anyMatch(line -> line.contains(declineKey))
        .anyMatch(line -> line.contains(confirmKey));
  }

  @Test
  void concurrentConfirmationsChargeOnceAndConcurrentUpdatesAllApply() {
    String path = PAYMENTS + "/" + merchant.post(PAYMENTS, CHECKOUT).getId();
    sendConcurrently(
        8, index -> merchant.post(path, "metadata[key" + index + "]=1").requireSuccess());

    List<Response> responses =
        sendConcurrently(12, _ -> merchant.post(path + "/confirm", GOOD_CARD));

    assertThat(responses)
        .map(Response::describeError)
        .containsOnlyOnce("200")
        .containsOnly("200", UNEXPECTED_STATE);
    assertThat(responses)
        .map(response ->
            response.getText("/status") + response.getText("/error/payment_intent/status"))
        .containsOnly("succeeded");
    assertThat(merchant.get(path).getJson("/metadata")).hasSize(8);
    assertThat(merchant.get("/v1/balance_transactions").listTexts("/net")).containsExactly("2000");
  }

  @Test
  void aConfirmationWithoutAKeyUsesTheCardThatAnUpdateHasSet() {
    String methodId =
        merchant
            .post(
                "/v1/payment_methods",
                "type=card&card[number]=5555555555554444&card[exp_month]=12&card[exp_year]=2049")
            .getId();
    String path =
        PAYMENTS + "/" + merchant.sendUntilFinal(merchant.createPost(PAYMENTS, CHECKOUT)).getId();

    assertThat(merchant.post(path, "payment_method=" + methodId + "x").describeError())
        .isEqualTo("400 resource_missing payment_method");
    Response updated = merchant.post(path, "expand[]=payment_method&payment_method=" + methodId);
    assertThat(updated.getText("/status")).isEqualTo("requires_confirmation");
    assertThat(updated.getText("/payment_method/id")).isEqualTo(methodId);
    assertThat(merchant.post(path + "/confirm", "amount=50").describeError())
        .isEqualTo("400 parameter_unknown amount");
    assertThat(
            merchant
                .sendUntilFinal(merchant.createPost(path + "/confirm", ""))
                .getText("/payment_method"))
        .isEqualTo(methodId);
    assertThat(merchant.post(path, "amount=50").describeError()).isEqualTo(UNEXPECTED_STATE);
  }

  @Test
  void aCanceledCheckoutTakesNoFurtherRequest() {
    String path = PAYMENTS + "/" + merchant.post(PAYMENTS, CHECKOUT + "&" + GOOD_CARD).getId();

    Response canceled = merchant.post(path + "/cancel", "cancellation_reason=abandoned");

    assertThat(canceled.getText("/status")).isEqualTo("canceled");
    assertThat(merchant.get(path).http().body()).isEqualTo(canceled.http().body());
    assertThat(merchant.get("/v1/events?limit=1").getJson("/data/0/data/object"))
        .isEqualTo(canceled.getJson(""));
    for (String action : List.of("", "/confirm", "/capture", "/cancel")) {
      Response refusal = merchant.post(path + action, "");
      assertThat(refusal.describeError()).isEqualTo(UNEXPECTED_STATE);
      assertThat(refusal.getText("/error/payment_intent/status")).isEqualTo("canceled");
    }
  }

  @Test
  void aDeclinedOneStepPaymentTakesAnotherCardAndKeepsItsFailedCharge() {
    String key = createKey();
    Response decline = merchant.post(PAYMENTS, CHECKOUT + "&confirm=true&" + BAD_CARD, key);
    String id = decline.getText("/error/payment_intent/id");
    String chargeId = decline.getText("/error/payment_intent/latest_charge");
    String confirmPath = PAYMENTS + "/" + id + "/confirm";

    assertThat(merchant.post(confirmPath, GOOD_CARD, key).getText("/error/type"))
        .isEqualTo("idempotency_error");
    assertThat(merchant.post(confirmPath, GOOD_CARD).getId()).isEqualTo(id);
    assertThat(merchant.get("/v1/charges/" + chargeId).getText("/status")).isEqualTo("failed");
    assertThat(merchant.post("/v1/refunds", "charge=" + chargeId).describeError())
        .isEqualTo(UNEXPECTED_STATE);
    assertThat(merchant.post("/v1/refunds", "payment_intent=" + id).getText("/amount"))
        .isEqualTo("2000");
    String laterId = merchant.post(PAYMENTS, SALE).getId();
    assertThat(merchant.get(PAYMENTS + "?ending_before=" + id).listTexts("/id"))
        .containsExactly(laterId);
  }
}
