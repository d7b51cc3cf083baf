package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Customers, saved cards, SetupIntents and 3-D Secure, on the cluster of {@link LifecycleApiIT}.
 */
abstract class CustomerCases {
  private static final String CUSTOMERS = "/v1/customers";
  private static final String METHODS = "/v1/payment_methods";
  private static final String SETUPS = "/v1/setup_intents";
  private static final String CHARGE = "amount=900&currency=usd&confirm=true";
  private static final String SAVE = "&setup_future_usage=off_session";
  private static final String UNUSABLE = "400 payment_method_unexpected_state payment_method";
  private static final String VISA = "4242424242424242";
  private static final String THREE_D_SECURE =
      "&%1$s[version]=2.2.0&%1$s[electronic_commerce_indicator]=05&%1$s[transaction_id]=%2$s&%1$s[cryptogram]=%3$s"
          .formatted(
              "payment_method_options[card][three_d_secure]",
              "5f5d08f2-8c36-4f72-99d1-57b4fb70b7d5",
              "M6%2B990I6FLD8Y6rZz9d5QbfrMNY%3D");

  abstract MerchantClient getMerchant();

  abstract MerchantClient createMerchant() throws IOException;

  abstract TestCluster getCluster();

  /** Calls each route as its object's owner, and as {@code other}. */
  static void checkCustomerRoutes(MerchantClient owner, MerchantClient other) {
    String customer = owner.post(CUSTOMERS, "email=a@example.com").getId();
    String customerPath = CUSTOMERS + "/" + customer;
    String card = storeCard(owner, VISA);
    String cardPath = METHODS + "/" + card;
    String setupPath = SETUPS + "/" + owner.post(SETUPS, "customer=" + customer).getId();
    String canceledPath = SETUPS + "/" + owner.post(SETUPS, "").getId();
    String otherCustomer = "customer=" + other.post(CUSTOMERS, "").getId();

    assertThat(other.post(cardPath + "/attach", otherCustomer).getStatus()).isEqualTo(404);
    owner.post(cardPath + "/attach", "customer=" + customer).requireSuccess();
    for (String target : List.of(customerPath, customerPath + "/payment_methods", setupPath)) {
      assertThat(other.get(target).describeError()).isEqualTo("404 resource_missing id");
      owner.get(target).requireSuccess();
    }
    assertThat(other.get(METHODS + "?customer=" + customer).getStatus()).isEqualTo(400);
    assertThat(owner.get(METHODS + "?customer=" + customer).listTexts("/id")).containsExactly(card);
    assertThat(other.get(CUSTOMERS + "?email=a@example.com").listTexts("/id")).isEmpty();
    assertThat(other.get(SETUPS + "?customer=" + customer).listTexts("/id")).isEmpty();
    assertThat(other.post(PAYMENTS, formatPayment(customer, card)).describeError())
        .isEqualTo("400 resource_missing customer");
    owner.post(setupPath, "payment_method=" + card).requireSuccess();
    for (String path :
        List.of(
            customerPath,
            cardPath,
            setupPath,
            setupPath + "/confirm",
            canceledPath + "/cancel",
            cardPath + "/detach")) {
      assertThat(other.post(path, "").describeError()).isEqualTo("404 resource_missing id");
      owner.post(path, "").requireSuccess();
    }
    assertThat(delete(other, customerPath).getStatus()).isEqualTo(404);
    delete(owner, customerPath).requireSuccess();
  }

  @Test
  void aCustomerIsUpdatedListedByItsCurrentEmailAndDeleted() {
    MerchantClient merchant = getMerchant();
    String key = createKey();
    String form = "email=old@example.com&name=Ada&phone=1&address[city]=Oslo&metadata[a]=1";
    Response created = merchant.post(CUSTOMERS, form, key);
    String path = CUSTOMERS + "/" + created.getId();
    String second = merchant.post(CUSTOMERS, "email=new@example.com").getId();

    Response updated = merchant.post(path, "email=new@example.com&phone=&metadata[b]=2");

    assertThat(updated.requireSuccess().getJson("/metadata"))
        .hasToString("{\"a\":\"1\",\"b\":\"2\"}");
    assertThat(Stream.of("/name", "/phone", "/address/city").map(updated::getText))
        .containsExactly("Ada", "", "Oslo");
    assertThat(merchant.get(path).http().body()).isEqualTo(updated.http().body());
    assertThat(merchant.post(CUSTOMERS, form, key).http().body()).isEqualTo(created.http().body());
    assertThat(merchant.post(path, "name=x", key).getText("/error/type"))
        .isEqualTo("idempotency_error");
    assertThat(merchant.post(path, "balance=5").describeError())
        .isEqualTo("400 parameter_unknown balance");
    assertThat(merchant.get(CUSTOMERS + "?email=old@example.com").listTexts("/id")).isEmpty();
    assertThat(merchant.get(CUSTOMERS + "?email=new@example.com").listTexts("/id"))
        .containsExactly(second, created.getId());
    assertThat(merchant.get(CUSTOMERS + "?starting_after=" + second).listTexts("/email"))
        .containsExactly("new@example.com");

    assertThat(delete(merchant, path).getText("/deleted")).isEqualTo("true");
    assertThat(merchant.get(path).getText("/deleted")).isEqualTo("true");
    assertThat(merchant.post(path, "name=x").getStatus()).isEqualTo(404);
    assertThat(merchant.get(CUSTOMERS).listTexts("/id")).containsExactly(second);
    assertThat(merchant.post(PAYMENTS, SALE + "&customer=" + created.getId()).describeError())
        .isEqualTo("400 resource_missing customer");
    assertThat(merchant.get("/v1/events?type=customer.*").listTexts("/type"))
        .containsExactly(
            "customer.deleted", "customer.updated", "customer.created", "customer.created");
  }

  @Test
  void concurrentUpdatesOfACustomerKeepEachOthersFields() {
    MerchantClient merchant = getMerchant();
    String path = CUSTOMERS + "/" + merchant.post(CUSTOMERS, "").getId();

    MerchantClient.sendConcurrently(8, index -> merchant.post(path, "metadata[k" + index + "]=v"))
        .forEach(Response::requireSuccess);

    assertThat(merchant.get(path).getJson("/metadata")).hasSize(8);
  }

  @Test
  void aPaymentSavesItsCardWhichRenewsUntilItIsDetached() {
    MerchantClient merchant = getMerchant();
    String customer = merchant.post(CUSTOMERS, "").getId();
    String cardsPath = CUSTOMERS + "/" + customer + "/payment_methods";
    Response declined =
        merchant.post(PAYMENTS, formatPayment(customer, "pm_card_visa_chargeDeclined") + SAVE);
    Response first =
        merchant.post(PAYMENTS, formatPayment(customer, "pm_card_visa") + SAVE + THREE_D_SECURE);
    String card = first.requireSuccess().getText("/payment_method");
    String renewalForm = formatPayment(customer, card) + "&off_session=true";
    String renewalKey = createKey();

    assertThat(declined.getStatus()).isEqualTo(402);
    assertThat(merchant.get(cardsPath).listTexts("/id")).containsExactly(card);
    Response renewal = merchant.post(PAYMENTS, renewalForm, renewalKey);
    Response checkout = merchant.post(PAYMENTS, formatPayment(customer, card));
    assertThat(describeCardUses(List.of(first, renewal, checkout)))
        .containsExactly(
            "first false true", "merchant_initiated true false", "customer_initiated true false");
    assertThat(measureHoldHours(merchant, renewalForm)).isEqualTo(114);
    assertThat(measureHoldHours(merchant, formatPayment(customer, card))).isEqualTo(168);
    Response charge = merchant.get("/v1/charges/" + first.getText("/latest_charge"));
    assertThat(charge.getText("/customer")).isEqualTo(customer);
    assertThat(charge.getText("/payment_method_details/card/three_d_secure/version"))
        .isEqualTo("2.2.0");
    String stranger = merchant.post(CUSTOMERS, "").getId();
    assertThat(merchant.post(PAYMENTS, formatPayment(stranger, card)).describeError())
        .isEqualTo(UNUSABLE);
    assertThat(merchant.post(PAYMENTS, formatPayment(customer, card + "0")).describeError())
        .isEqualTo("400 resource_missing payment_method");

    assertThat(merchant.post(METHODS + "/" + card + "/detach", "").getId()).isEqualTo(card);
    assertUnusable(customer, card);
    assertThat(merchant.get(cardsPath).listTexts("/id")).isEmpty();
    assertThat(merchant.post(PAYMENTS, renewalForm, renewalKey).http().body())
        .isEqualTo(renewal.http().body());
    assertThat(merchant.get("/v1/events?type=payment_method.*").listTexts("/data/object/customer"))
        .hasSize(2)
        .endsWith(customer);
  }

  @Test
  void aConfirmationSavesTheCardForTheCustomerThatWasSetEarlier() {
    MerchantClient merchant = getMerchant();
    String customer = merchant.post(CUSTOMERS, "").getId();
    String card = storeCard(merchant, VISA);
    String form = "amount=900&currency=usd&customer=" + customer;
    String first = PAYMENTS + "/" + merchant.post(PAYMENTS, form + SAVE).getId();
    merchant.post(first + "/confirm", "payment_method=pm_card_visa_chargeDeclined");
    merchant.post(first + "/confirm", "payment_method=" + card).requireSuccess();
    Response second = merchant.post(PAYMENTS, form + "&payment_method=" + card);

    assertThat(merchant.get(METHODS + "?customer=" + customer).listTexts("/id"))
        .containsExactly(card);
    assertThat(second.getText("/customer")).isEqualTo(customer);
    merchant.post(METHODS + "/" + card + "/detach", "").requireSuccess();
    assertThat(merchant.post(PAYMENTS + "/" + second.getId() + "/confirm", "").describeError())
        .isEqualTo(UNUSABLE);
  }

  @Test
  void oneOfSeveralCustomersGetsACardThatTheyAttachAtOnce() {
    MerchantClient merchant = getMerchant();
    String card = storeCard(merchant, VISA);
    List<String> customers =
        Stream.generate(() -> merchant.post(CUSTOMERS, "").getId()).limit(6).toList();

    List<Response> responses =
        MerchantClient.sendConcurrently(
            customers.size(),
            index ->
                merchant.post(
                    METHODS + "/" + card + "/attach", "customer=" + customers.get(index)));

    assertThat(responses)
        .extracting(Response::describeError)
        .containsOnly("200", UNUSABLE)
        .containsOnlyOnce("200");
    String owner = merchant.get(METHODS + "/" + card).getText("/customer");
    delete(merchant, CUSTOMERS + "/" + owner).requireSuccess();
    assertThat(merchant.post(PAYMENTS, formatPayment("", card)).describeError())
        .isEqualTo(UNUSABLE);
    assertThat(merchant.post(PAYMENTS, formatPayment(owner, card)).describeError())
        .isEqualTo("400 resource_missing customer");
  }

  @Test
  void savedCardsAreVerifiedUpdatedPagedAndRecognized() throws IOException {
    MerchantClient merchant = getMerchant();
    String defaultKey = "invoice_settings[default_payment_method]";
    Response created =
        merchant.post(CUSTOMERS, "payment_method=pm_card_visa&" + defaultKey + "=pm_card_visa");
    String customer = "customer=" + created.getId();
    String path = CUSTOMERS + "/" + created.getId();
    String first = created.getText("/invoice_settings/default_payment_method");
    Response second =
        merchant.post(METHODS + "/" + storeCard(merchant, VISA) + "/attach", customer);
    Response third = merchant.post(METHODS + "/pm_card_amex/attach", customer);
    MerchantClient other = createMerchant();

    assertThat(
            merchant
                .post(METHODS + "/pm_card_visa_chargeDeclined/attach", customer)
                .describeError())
        .isEqualTo("402 card_declined");
    Response list = merchant.get(path + "/payment_methods");
    assertThat(list.listTexts("/id")).containsExactly(third.getId(), second.getId(), first);
    assertThat(
            merchant
                .get(METHODS + "?limit=1&starting_after=" + third.getId() + "&" + customer)
                .listTexts("/id"))
        .containsExactly(second.getId());
    assertThat(list.listTexts("/card/fingerprint").get(2))
        .isEqualTo(second.getText("/card/fingerprint"))
        .isNotEqualTo(third.getText("/card/fingerprint"))
        .isNotEqualTo(
            other.get(METHODS + "/" + storeCard(other, VISA)).getText("/card/fingerprint"));
    merchant.post(METHODS + "/" + first, "card[exp_year]=2044&billing_details[name]=Ada");
    Response payment =
        merchant.post(
            PAYMENTS, formatPayment(created.getId(), first) + "&expand%5B%5D=payment_method");
    assertThat(payment.getText("/payment_method/card/exp_year")).isEqualTo("2044");
    assertThat(payment.getText("/payment_method/billing_details/name")).isEqualTo("Ada");
    merchant.post(METHODS + "/" + first + "/detach", "").requireSuccess();
    assertThat(merchant.get(path).getJson("/invoice_settings/default_payment_method").isNull())
        .isTrue();
    assertThat(merchant.post(path, defaultKey + "=" + first).describeError())
        .isEqualTo("400 " + defaultKey);
  }

  @Test
  void aSetupIntentSavesTheCardThatFollowsADeclinedOne() {
    MerchantClient merchant = getMerchant();
    String customer = merchant.post(CUSTOMERS, "").getId();
    Response created = merchant.post(SETUPS, "customer=" + customer);
    String confirmPath = SETUPS + "/" + created.getId() + "/confirm";
    String declinedForm = "payment_method=pm_card_visa_chargeDeclinedInsufficientFunds";
    String key = createKey();

    Response declined = merchant.post(confirmPath, declinedForm, key);
    Response succeeded = merchant.post(confirmPath, "payment_method=pm_card_visa" + THREE_D_SECURE);

    assertThat(created.getText("/status")).isEqualTo("requires_payment_method");
    assertThat(declined.getText("/error/setup_intent/last_setup_error/decline_code"))
        .isEqualTo("insufficient_funds");
    assertThat(merchant.post(confirmPath, declinedForm, key).http().body())
        .isEqualTo(declined.http().body());
    assertThat(succeeded.requireSuccess().getText("/status")).isEqualTo("succeeded");
    String card = succeeded.getText("/payment_method");
    Response renewal = merchant.post(PAYMENTS, formatPayment(customer, card) + "&off_session=true");
    assertThat(describeCardUses(List.of(renewal))).containsExactly("merchant_initiated true false");
    assertThat(merchant.post(confirmPath, "payment_method=pm_card_amex").describeError())
        .isEqualTo("400 setup_intent_unexpected_state");
    assertThat(merchant.get(METHODS + "?customer=" + customer).listTexts("/id"))
        .containsExactly(card);
    assertThat(merchant.get(SETUPS + "?customer=" + customer).listTexts("/status"))
        .containsExactly("succeeded");
    assertThat(merchant.get("/v1/events?type=setup_intent.*").listTexts("/type"))
        .containsExactly(
            "setup_intent.succeeded", "setup_intent.setup_failed", "setup_intent.created");
  }

  @Test
  void aBrowserConfirmsASetupIntentOnlyWithItsClientSecret() {
    MerchantClient merchant = getMerchant();
    MerchantClient browser =
        merchant.withApiKey(merchant.get("/v1/account").getText("/publishable_key"));
    String customer = merchant.post(CUSTOMERS, "").getId();
    Response setup = merchant.post(SETUPS, "customer=" + customer);
    String path = SETUPS + "/" + setup.getId() + "/confirm";
    String card =
        browser
            .post(
                METHODS, "card[exp_month]=1&card[exp_year]=2049&card[cvc]=123&card[number]=" + VISA)
            .getId();
    String form = "payment_method=" + card + "&client_secret=" + setup.getText("/client_secret");

    assertThat(browser.post(path, form + "0").describeError()).isEqualTo("404 resource_missing id");
    assertThat(browser.post(path, form).requireSuccess().http().body())
        .contains("succeeded")
        .doesNotContain(customer);
    assertThat(merchant.get(METHODS + "?customer=" + customer).listTexts("/id"))
        .containsExactly(card);
  }

  @Test
  void refusesAnAuthenticationResultThatCannotBePassedOn() {
    String name = "payment_method_options[card][three_d_secure]";
    Map.of(
            THREE_D_SECURE + "&" + name + "[exemption_indicator]=low_risk",
            "400 " + name + "[exemption_indicator]",
            THREE_D_SECURE.replace("M6%2B", "M6!"),
            "400 " + name + "[cryptogram]",
            "&" + name + "[version]=2.2.0",
            "400 parameter_missing " + name + "[cryptogram]")
        .forEach((form, expectedError) ->
            assertThat(getMerchant().post(PAYMENTS, SALE + form).describeError())
                .isEqualTo(expectedError));
  }

  @Test
  void aCreationThatLosesItsCardToAnotherLeavesNoCustomer() {
    MerchantClient merchant = getMerchant();
    String form = "email=race@example.com&payment_method=" + storeCard(merchant, VISA);
    String keyPrefix = MerchantClient.createKey();

    for (int repetition = 0; repetition < 2; repetition++) {
      List<Response> responses =
          MerchantClient.sendConcurrently(
              8, index -> merchant.post(CUSTOMERS, form, keyPrefix + index));

      assertThat(responses)
          .filteredOn(response -> response.getStatus() == 200)
          .map(Response::getId)
          .hasSize(1)
          .isEqualTo(merchant.get(CUSTOMERS + "?email=race@example.com").listTexts("/id"));
    }
  }

  private void assertUnusable(String customer, String card) {
    MerchantClient merchant = getMerchant();
    assertThat(
            List.of(
                merchant.post(PAYMENTS, formatPayment(customer, card)),
                merchant.post(PAYMENTS, formatPayment("", card)),
                merchant.post(METHODS + "/" + card + "/attach", "customer=" + customer),
                merchant.post(METHODS, "payment_method=" + card),
                merchant.post(SETUPS, "confirm=true&payment_method=" + card)))
        .extracting(Response::describeError)
        .containsOnly(UNUSABLE);
  }

  /** Returns what the acquirers received: the usage, a first use's id, and a 3-D Secure result. */
  private List<String> describeCardUses(List<Response> payments) {
    List<JsonNode> records =
        getCluster().runCommand("dev", "acquirer-log").lines().map(Json.MAPPER::readTree).toList();
    return payments.stream()
        .flatMap(payment ->
            records.stream()
                .filter(line -> payment.getId().equals("pi_" + line.path("reference").asString("")))
                .filter(line -> line.path("event").asString().equals("authorization")))
        .map(line ->
            "%s %s %s"
                .formatted(
                    line.path("card_usage").asString(""),
                    line.path("has_network_transaction_id").asBoolean(false),
                    line.path("three_d_secure").asBoolean(false)))
        .toList();
  }

  private static String storeCard(MerchantClient merchant, String number) {
    return merchant
        .post(METHODS, "card[exp_month]=12&card[exp_year]=2049&card[number]=" + number)
        .getId();
  }

  private static String formatPayment(String customer, String card) {
    return CHARGE + "&customer=" + customer + "&payment_method=" + card;
  }

  private static Response delete(MerchantClient merchant, String path) {
    return merchant.sendUntilFinal(merchant.createRequest(path).DELETE());
  }

  private static long measureHoldHours(MerchantClient merchant, String form) {
    Response hold = merchant.post(PAYMENTS, form + "&capture_method=manual&expand[]=latest_charge");
    long expirySeconds =
        hold.getJson("/latest_charge/payment_method_details/card/capture_before").asLong();
    return (expirySeconds - hold.getJson("/latest_charge/created").asLong()) / 3_600;
  }
}
