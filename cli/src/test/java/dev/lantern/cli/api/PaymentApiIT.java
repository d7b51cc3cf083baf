package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The creation of payments, as a merchant sees it on the wire. */
final class PaymentApiIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final OpenApiDocument OPEN_API = new OpenApiDocument();
  private static final String CARD_SALE =
      """
      amount=2000&currency=usd&confirm=true&payment_method_data[type]=card\
      &payment_method_data[card][number]=4242424242424242&payment_method_data[card][exp_month]=12\
      &payment_method_data[card][exp_year]=2049&payment_method_data[card][cvc]=123\
      """;

  private final MerchantClient merchant = new MerchantClient(CLUSTER, OPEN_API, 0);

  PaymentApiIT() throws IOException {}

  @Test
  void replaysTheSameBytesOnEveryGatewayAndProtocol() {
    String key = createKey();
    Response first = merchant.post(PAYMENTS, CARD_SALE + "&metadata[b]=2&metadata[a]=1", key);

    assertThat(first.requireSuccess().getText("/status")).isEqualTo("succeeded");
    assertThat(first.getText("/outcome")).isEqualTo("approved");
    assertThat(first.getHeader("Server-Timing")).matches("acquirer;dur=\\d{3,}\\.\\d");
    assertThat(first.getHeader("Idempotent-Replayed")).isEmpty();
    assertThat(first.getHeader("Idempotency-Key")).isEqualTo(key);
    assertThat(first.getHeader("Lantern-Site") + first.getHeader("Lantern-Epoch")).isEqualTo("a1");
    merchant.post("/v1/refunds", "payment_intent=" + first.getId()).requireSuccess();
    String reordered = "metadata%5Ba%5D=1&metadata[b]=2&" + CARD_SALE.replace("=123", "=999");
    for (String url : getGatewayUrls("a")) {
      for (HttpClient.Version version : HttpClient.Version.values()) {
        Response replay =
            merchant.sendUntilFinal(
                merchant
                    .createPost(url + PAYMENTS, reordered)
                    .header("Idempotency-Key", key)
                    .version(version));
        assertThat(replay.http().version()).isEqualTo(version);
        assertThat(replay.http().body()).isEqualTo(first.http().body());
        assertThat(replay.getHeader("Idempotent-Replayed")).isEqualTo("true");
        assertThat(replay.getHeader("Server-Timing")).isEmpty();
      }
    }
    for (String url : getGatewayUrls("b")) {
      assertThat(postOnce(url + PAYMENTS, reordered, key).describeError())
          .isEqualTo("503 site_not_active");
    }
  }

  @Test
  void acceptsJsonWithEveryOptionalParameter() {
    String json =
        """
        {"amount": 1990, "currency": "kwd", "confirm": true, "capture_method": "automatic_async",
         "payment_method_data": {"type": "card", "metadata": {"k": "v"},
           "card": {"number": "3782 822463 10005", "exp_month": 1, "exp_year": 49, "cvc": "1234"},
           "billing_details": {"name": "Zoë", "address": {"postal_code": "01234"}}},
         "description": "\\"<b>\\n😀", "metadata": {"0": "zero"}, "receipt_email": "a@example.com",
         "shipping": {"name": "N", "address": {"line1": "1 Main St"}},
         "expand": ["payment_method"],
         "payment_method_options": {"card": {"request_three_d_secure": "automatic", "moto": false,
           "require_cvc_recollection": false, "request_overcapture": "if_available"}},
         "payment_method_types": ["card"], "allowed_payment_method_types": ["link", "card"],
         "automatic_payment_methods": {"enabled": true, "allow_redirects": "never"},
         "confirmation_method": "manual", "error_on_requires_action": true, "off_session": false,
         "return_url": "https://example.com/return"}
        """;
    OPEN_API.checkSchema("PaymentIntentRequest", json);

    Response response =
        merchant.sendUntilFinal(
            merchant
                .createPost(PAYMENTS, json)
                .setHeader("Content-Type", "application/json")
                .header("Idempotency-Key", createKey()));

    assertThat(response.requireSuccess().getText("/description")).isEqualTo("\"<b>\n😀");
    assertThat(response.getText("/metadata/0")).isEqualTo("zero");
    assertThat(response.getText("/shipping/address/line1")).isEqualTo("1 Main St");
    assertThat(response.getText("/payment_method/card/brand")).isEqualTo("amex");
    assertThat(response.getText("/payment_method/card/last4")).isEqualTo("0005");
    assertThat(response.getText("/payment_method/billing_details/name")).isEqualTo("Zoë");
    assertThat(
            merchant
                .get("/v1/charges/" + response.getText("/latest_charge"))
                .getText("/payment_method_details/card/checks/address_postal_code_check"))
        .isEqualTo("pass");
    assertThat(
            merchant
                .get(PAYMENTS + "/" + response.getId() + "?expand%5B%5D=payment_method")
                .http()
                .body())
        .isEqualTo(response.http().body());
  }

  @Test
  void storesTheLargestMetadata() {
    String value = "%E2%82%AC".repeat(500);
    String metadata =
        IntStream.range(0, 50)
            .mapToObj(index -> "&metadata[%040d]=%s".formatted(index, value))
            .collect(Collectors.joining());

    assertThat(merchant.post(PAYMENTS, SALE + metadata).requireSuccess().getJson("/metadata"))
        .hasSize(50)
        .allSatisfy(entry -> assertThat(entry.asString()).isEqualTo("€".repeat(500)));
    assertThat(merchant.post(PAYMENTS, SALE + metadata + "&metadata[x]=1").describeError())
        .isEqualTo("400 metadata");
  }

  @ParameterizedTest
  @CsvSource({
    "pm_card_visa_chargeDeclined, card_declined, generic_decline, 05, try_again_later",
    "pm_card_visa_chargeDeclinedInsufficientFunds, card_declined, insufficient_funds, 51, try_again_later",
    "pm_card_visa_chargeDeclinedLostCard, card_declined, lost_card, 41, do_not_try_again",
    "pm_card_visa_chargeDeclinedStolenCard, card_declined, stolen_card, 43, do_not_try_again",
    "pm_card_chargeDeclinedExpiredCard, expired_card, expired_card, 54, confirm_card_data",
    "pm_card_chargeDeclinedIncorrectCvc, incorrect_cvc, incorrect_cvc, N7, confirm_card_data",
    "pm_card_chargeDeclinedProcessingError, processing_error, processing_error, 06, try_again_later"
  })
  void declinesTestCardsAndReplaysTheDecline(
      String token, String code, String declineCode, String networkCode, String advice) {
    String key = createKey();
    Response decline = merchant.post(PAYMENTS, SALE.replace("pm_card_visa", token), key);
    Response replay = merchant.post(PAYMENTS, SALE.replace("pm_card_visa", token), key);

    assertThat(decline.describeError()).isEqualTo("402 " + code);
    assertThat(decline.getText("/error/decline_code")).isEqualTo(declineCode);
    assertThat(decline.getText("/error/network_decline_code")).isEqualTo(networkCode);
    assertThat(decline.getText("/error/payment_intent/last_payment_error/advice_code"))
        .isEqualTo(advice);
    assertThat(decline.getText("/error/payment_intent/outcome")).isEqualTo("declined");
    assertThat(replay.getStatus()).isEqualTo(402);
    assertThat(replay.http().body()).isEqualTo(decline.http().body());
  }

  @Test
  void namesTheInvalidParameterAndLeavesTheKeyUnused() {
    String key = createKey();
    String cases =
        """
        amount=2000&      |                    | 400 parameter_missing amount
        =2000             | =19.99             | 400 parameter_invalid_integer amount
        =2000             | =49                | 400 amount_too_small amount
        =2000             | =-2000             | 400 amount_too_small amount
        =2000             | =1000000000000     | 400 amount_too_large amount
        2000&currency=usd | 10000000000&currency=mga | 400 amount_too_large amount
        2000&currency=usd | 17499&currency=huf | 400 amount_too_small amount
        2000&currency=usd | 2050&currency=isk  | 400 amount
        =usd              | =iqd               | 400 currency
        =usd              | =lyd               | 400 currency
        =true             | =true&off_session=true | 400 off_session
        =true             | =true&off_session=recurring | 400 off_session
        =true             | =true&statement_descriptor_suffix=* | 400 statement_descriptor_suffix
        2000&currency=usd | 2001&currency=kwd  | 400 amount
        =usd              | =xxx               | 400 currency
        =true             | =false             | 400 payment_method_data
        =true             | =true&colour=red   | 400 parameter_unknown colour
        =true             | =true&metadata=x   | 400 metadata
        =true             | =true&expand[]=x   | 400 expand
        =true             | =true&amount=1     | 400 amount
        =true             | =true&payment_method=pm_card_visa | 400 payment_method
        [type]=card       | [type]=ideal       | 400 payment_method_data[type]
        4242&             | 4243&              | 402 incorrect_number payment_method_data[card][number]
        month]=12         | month]=13          | 402 invalid_expiry_month payment_method_data[card][exp_month]
        =2049             | =2020              | 402 invalid_expiry_year payment_method_data[card][exp_year]
        cvc]=123          | cvc]=12            | 402 invalid_cvc payment_method_data[card][cvc]
        """;
    for (String line : cases.lines().toList()) {
      String[] columns = line.split(" *\\| *", -1);
      Response response = merchant.post(PAYMENTS, CARD_SALE.replace(columns[0], columns[1]), key);
      assertThat(response.describeError()).as(line).isEqualTo(columns[2]);
      assertThat(response.http().body()).doesNotContain("42424242");
    }

    assertThat(
            merchant
                .post(PAYMENTS, CARD_SALE, key)
                .requireSuccess()
                .getHeader("Idempotent-Replayed"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "[card][request_three_d_secure], any, 400",
    "[card][request_three_d_secure], challenge, 400",
    "[card][require_cvc_recollection], true, 400",
    "[card][moto], true, 400",
    "[card][setup_future_usage], always, 400",
    "[card][request_overcapture], always, 400",
    "[card][request_3d_secure], any, 400 parameter_unknown",
    "[card][network], visa, 400 parameter_unknown",
    "[cards], x, 400 parameter_unknown"
  })
  void refusesAnOptionThatWouldHaveNoEffect(String option, String value, String expectedError) {
    String name = "payment_method_options" + option;

    assertThat(merchant.post(PAYMENTS, SALE + "&" + name + "=" + value).describeError())
        .isEqualTo(expectedError + " " + name);
  }

  @Test
  void replaysAPaymentWhoseRetryNoLongerValidates() {
    String key = createKey();
    Response first = merchant.post(PAYMENTS, CARD_SALE, key).requireSuccess();

    // The fingerprint omits the CVC, so this is the same request, like one whose card has expired.
    assertThat(merchant.post(PAYMENTS, CARD_SALE.replace("cvc]=123", "cvc]=x"), key).http().body())
        .isEqualTo(first.http().body());
  }

  @Test
  void comparesKeysExactlyAndRefusesAChangedRequest() {
    String key = "Key " + createKey() + "x".repeat(215);
    String id = merchant.post(PAYMENTS, SALE, key).getId();

    assertThat(merchant.post(PAYMENTS, SALE.replace("2000", "2001"), key).getText("/error/type"))
        .isEqualTo("idempotency_error");
    assertThat(merchant.post("/v1/refunds", "payment_intent=" + id, key).getText("/error/type"))
        .isEqualTo("idempotency_error");
    assertThat(merchant.post(PAYMENTS, SALE, key.replace("Key", "key")).getId()).isNotEqualTo(id);
    assertThat(merchant.post(PAYMENTS, SALE, key + "x").describeError())
        .isEqualTo("400 Idempotency-Key");
    assertThat(merchant.sendUntilFinal(merchant.createPost(PAYMENTS, SALE)).describeError())
        .isEqualTo("400 parameter_missing Idempotency-Key");
  }

  @Test
  void answersPendingWhileTheFirstRequestIsOpen() {
    String key = createKey();
    List<Response> responses =
        MerchantClient.sendConcurrently(8, _ -> postOnce(PAYMENTS, SALE, key));

    assertThat(responses)
        .extracting(response -> response.getText("/id"))
        .containsOnly(merchant.post(PAYMENTS, SALE, key).getId());
    assertThat(responses)
        .filteredOn(response -> !response.getHeader("Server-Timing").isEmpty())
        .hasSize(1);
    assertThat(responses)
        .filteredOn(response -> response.getStatus() == 202)
        .isNotEmpty()
        .allSatisfy(pending -> assertThat(pending.getText("/outcome")).isEqualTo("pending"));
  }

  @Test
  void authenticatesWithBearerOrBasicCredentials() {
    String basic = Base64.getEncoder().encodeToString((merchant.getApiKey() + ":").getBytes(UTF_8));

    assertThat(getBalanceStatus("Basic " + basic)).isEqualTo(200);
    assertThat(getBalanceStatus("bearer " + merchant.getApiKey())).isEqualTo(200);
    assertThat(
            List.of(
                "Bearer " + merchant.getApiKey() + "x", "Basic !", "Bearer", merchant.getApiKey()))
        .allSatisfy(header -> assertThat(getBalanceStatus(header)).isEqualTo(401));
    assertThat(merchant.get("/v1/subscriptions").getStatus()).isEqualTo(404);
  }

  @Test
  void onlyTheActiveSiteIsReady() throws IOException, InterruptedException {
    for (String url : getGatewayUrls("a")) {
      merchant.get(url + "/ready").requireSuccess();
    }
    for (String url : getGatewayUrls("b")) {
      assertThat(
              merchant
                  .sendOnce(
                      merchant.createRequest(url + "/ready").version(HttpClient.Version.HTTP_1_1))
                  .getStatus())
          .isEqualTo(503);
    }
  }

  private int getBalanceStatus(String authorization) {
    return merchant
        .sendUntilFinal(
            merchant.createRequest("/v1/balance").setHeader("Authorization", authorization))
        .getStatus();
  }

  /** Returns the first response. Only a connection that a standby gateway closed is retried. */
  private Response postOnce(String url, String form, String key) {
    HttpRequest.Builder request = merchant.createPost(url, form).header("Idempotency-Key", key);
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> merchant.sendOnce(request), _ -> true);
  }

  private static List<String> getGatewayUrls(String site) {
    return Objects.requireNonNull(CLUSTER.getManifest().sites().get(site)).gatewayUrls();
  }
}
