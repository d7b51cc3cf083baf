package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import java.net.http.HttpRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Publishable and restricted keys. They run on the cluster of {@link LifecycleApiIT}. */
abstract class BrowserAccessCases {
  private static final String METHODS = "/v1/payment_methods";
  private static final String CHECKOUT = "amount=2000&currency=usd&metadata[margin]=secret";
  private static final String CARD =
      "type=card&card[number]=4242424242424242&card[exp_month]=12&card[exp_year]=2049&card[cvc]=123";

  private final TestCluster cluster;
  private final MerchantClient merchant;
  private final MerchantClient browser;

  BrowserAccessCases(TestCluster cluster, MerchantClient merchant) {
    this.cluster = cluster;
    this.merchant = merchant;
    this.browser = merchant.withApiKey(merchant.get("/v1/account").getText("/publishable_key"));
  }

  @Test
  void aBrowserConfirmsOnlyWithTheClientSecretAndSeesNoMerchantField() {
    Response checkout = merchant.post(PAYMENTS, CHECKOUT);
    String path = PAYMENTS + "/" + checkout.getId();
    String secret = "client_secret=" + checkout.getText("/client_secret");
    String otherSecret =
        "client_secret="
            + merchant
                .post(PAYMENTS, CHECKOUT)
                .getText("/client_secret")
                .replaceFirst("pi_[0-9A-Z]+", checkout.getId());
    String card = "&payment_method=pm_card_visa";

    assertThat(browser.get(path).describeError()).isEqualTo("400 parameter_missing client_secret");
    assertThat(browser.get(path + "?" + otherSecret).describeError())
        .isEqualTo("404 resource_missing id");
    assertThat(browser.post(path + "/confirm", otherSecret + card).describeError())
        .isEqualTo("404 resource_missing id");
    for (String key :
        List.of(
            "amount",
            "capture_method",
            "customer",
            "expand",
            "metadata",
            "off_session",
            "payment_method_options")) {
      assertThat(browser.post(path + "/confirm", secret + card + "&" + key + "=1").describeError())
          .isEqualTo("400 parameter_unknown " + key);
    }
    Response decline = browser.post(path + "/confirm", secret + card + "_chargeDeclined");
    Response approval = browser.post(path + "/confirm", secret + card);

    assertThat(decline.describeError()).isEqualTo("402 card_declined");
    assertThat(approval.getText("/status")).isEqualTo("succeeded");
    for (Response response :
        List.of(
            decline,
            approval,
            browser.get(path + "?" + secret),
            browser.post(path + "/confirm", secret + card))) {
      assertThat(response.http().body()).contains(checkout.getId()).doesNotContain("margin", "ch_");
      assertThat(response.getHeader("Access-Control-Allow-Origin")).isEqualTo("*");
    }
    assertThat(browser.post(path + "/confirm", otherSecret + card).http().body())
        .doesNotContain("succeeded");
    assertThat(merchant.get(path).getHeader("Access-Control-Allow-Origin")).isEmpty();
  }

  @Test
  void aPublishableKeyCanDoNothingElseAndCannotUseUpTheMerchantsKeys() {
    String key = createKey();
    String methodId = browser.post(METHODS, CARD, key).getId();
    String path = PAYMENTS + "/" + merchant.post(PAYMENTS, SALE, key).getId();

    assertThat(browser.post(METHODS, CARD, key).getId()).isEqualTo(methodId);
    for (String target :
        List.of(PAYMENTS, METHODS + "/" + methodId, "/v1/account", "/v1/balance", "/v1/events")) {
      assertThat(browser.get(target).describeError()).isEqualTo("403 secret_key_required");
    }
    for (String target :
        List.of(
            PAYMENTS,
            path,
            path + "/capture",
            path + "/cancel",
            "/v1/refunds",
            "/v1/webhook_endpoints")) {
      assertThat(browser.post(target, "").describeError()).isEqualTo("403 secret_key_required");
    }
    assertThat(browser.post(METHODS, "payment_method=" + methodId).describeError())
        .isEqualTo("400 parameter_unknown payment_method");
    assertThat(
            browser
                .withApiKey(browser.getApiKey().replaceFirst(".{32}$", "0".repeat(32)))
                .post(METHODS, CARD)
                .getStatus())
        .isEqualTo(401);
  }

  @Test
  void oneClientSecretTestsAtMostTenCards() {
    Response checkout = merchant.post(PAYMENTS, CHECKOUT);
    String path = PAYMENTS + "/" + checkout.getId() + "/confirm";
    String form =
        "payment_method=pm_card_visa_chargeDeclined&client_secret="
            + checkout.getText("/client_secret");

    List<Response> responses = MerchantClient.sendConcurrently(12, _ -> browser.post(path, form));

    assertThat(responses).filteredOn(response -> response.getStatus() == 402).hasSize(10);
    assertThat(responses)
        .map(Response::describeError)
        .contains("400 payment_intent_payment_attempt_expired");
    assertThat(merchant.post(path, "payment_method=pm_card_visa").getStatus()).isEqualTo(200);
  }

  @Test
  void oneSetupIntentTestsAtMostTenCards() {
    Response setup = merchant.post("/v1/setup_intents", "");
    String path = "/v1/setup_intents/" + setup.getId() + "/confirm";
    String form =
        "payment_method=pm_card_visa_chargeDeclined&client_secret="
            + setup.getText("/client_secret");

    List<Response> responses = MerchantClient.sendConcurrently(12, _ -> browser.post(path, form));

    assertThat(responses).filteredOn(response -> response.getStatus() == 402).hasSizeBetween(1, 10);
    assertThat(responses)
        .map(Response::describeError)
        .containsOnly("402 card_declined", "400 setup_intent_setup_attempt_expired");
    assertThat(merchant.post(path, "payment_method=pm_card_visa").getStatus()).isEqualTo(200);
  }

  @Test
  void aPreflightWithoutAKeyIsAnsweredThroughAnEdge() {
    Response preflight =
        browser.sendUntilFinal(
            HttpRequest.newBuilder(browser.createRequest(METHODS).build().uri())
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody()));

    assertThat(preflight.getStatus()).isEqualTo(200);
    assertThat(preflight.getHeader("Access-Control-Allow-Origin")).isEqualTo("*");
    assertThat(preflight.getHeader("Access-Control-Allow-Headers")).contains("Authorization");
  }

  @Test
  void theCvcOfAStoredCardReachesTheIssuerOnce() {
    // The simulated issuer reports its checks only for a card with an address.
    String card = CARD + "&billing_details[address][postal_code]=10115";
    String form =
        SALE.replace("pm_card_visa", browser.post(METHODS, card).getId())
            + "&expand[]=latest_charge";
    String check = "/latest_charge/payment_method_details/card/checks/cvc_check";

    assertThat(merchant.post(PAYMENTS, form).getText(check)).isEqualTo("pass");
    assertThat(merchant.post(PAYMENTS, form).getJson(check).isNull()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/payment_intents, amount=2000&currency=usd&confirm=true",
    "/v1/setup_intents, confirm=true",
    "/v1/customers, name=Ada"
  })
  void aCardWhoseCvcWasWrongIsNotSentWithoutIt(String path, String form) {
    String card =
        browser.post(METHODS, CARD.replace("4242424242424242", "4000000000000127")).getId();
    assertThat(merchant.post(path, form + "&payment_method=" + card).getText("/error/code"))
        .isEqualTo("incorrect_cvc");

    await()
        .until(
            () -> merchant.post(PAYMENTS, SALE.replace("pm_card_visa", card)).describeError(),
            "400 payment_method_unexpected_state payment_method"::equals);
  }

  @Test
  void aRestrictedKeyHasOnlyItsPermissionsAndCannotChangeThem() {
    String issued =
        cluster.runCommand(
            "merchant",
            "add-restricted-key",
            merchant.getMerchantId(),
            "--read=refunds",
            "--write=payment_intents,charges");
    MerchantClient plugin =
        merchant.withApiKey(Json.MAPPER.readTree(issued).get("api_key").asString());
    Response sale =
        await().until(() -> plugin.post(PAYMENTS, SALE), response -> response.getStatus() != 401);
    String refunds = "/v1/charges/" + sale.requireSuccess().getText("/latest_charge") + "/refunds";

    assertThat(plugin.getApiKey()).startsWith("rk_test_");
    assertThat(plugin.get(refunds).getStatus()).isEqualTo(200);
    assertThat(plugin.post(refunds, "").getStatus()).isEqualTo(403);
    assertThat(plugin.post("/v1/refunds", "payment_intent=" + sale.getId()).getStatus())
        .isEqualTo(403);
    assertThat(plugin.get("/v1/balance").getStatus()).isEqualTo(403);
    String path = PAYMENTS + "/" + sale.getId() + "?expand[]=";
    assertThat(plugin.get(path + "latest_charge").getStatus()).isEqualTo(200);
    assertThat(
            List.of(
                plugin.get(path + "latest_charge.balance_transaction"),
                plugin.get(PAYMENTS + "?expand[]=data.payment_method"),
                plugin.post(PAYMENTS, SALE + "&expand[]=payment_method")))
        .extracting(Response::getStatus)
        .containsOnly(403);
    assertThat(
            plugin
                .withApiKey(
                    plugin.getApiKey().replaceFirst("_test_.{16}", "_test_" + "f".repeat(16)))
                .get("/v1/balance")
                .getStatus())
        .isEqualTo(401);
  }
}
