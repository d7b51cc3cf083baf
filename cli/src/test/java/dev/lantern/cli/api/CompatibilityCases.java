package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.AUTHORIZATION;
import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The requests of existing Stripe integrations. They run on the cluster of {@link LifecycleApiIT}.
 */
abstract class CompatibilityCases {
  private static final String VERSION_HEADER = "Stripe-Version";
  private static final String OLD_VERSION = "2022-08-01";
  private static final String EXPAND = "&expand%5B%5D=";
  private static final String EXPAND_TRANSACTION = EXPAND + "latest_charge.balance_transaction";

  private final TestCluster cluster;
  private final MerchantClient merchant;

  CompatibilityCases(TestCluster cluster, MerchantClient merchant) {
    this.cluster = cluster;
    this.merchant = merchant;
  }

  @Test
  void expandsTheChargeAndItsTransactionAndReplaysThemUnchangedAfterSettlement() {
    String key = createKey();
    Response sale = merchant.post(PAYMENTS, SALE + EXPAND_TRANSACTION, key);
    Response hold = merchant.post(PAYMENTS, AUTHORIZATION + EXPAND_TRANSACTION);
    String holdPath = PAYMENTS + "/" + hold.getId();
    Response capture =
        merchant.post(holdPath + "/capture", "amount_to_capture=1500" + EXPAND_TRANSACTION);

    assertThat(hold.getJson("/latest_charge/balance_transaction").isNull()).isTrue();
    for (Response response : new Response[] {sale, capture}) {
      String chargePath = "/v1/charges/" + response.getText("/latest_charge/id");
      assertThat(merchant.get(chargePath + "?" + EXPAND + "balance_transaction").getJson(""))
          .isEqualTo(response.getJson("/latest_charge"));
      assertThat(response.getJson("/latest_charge/balance_transaction"))
          .isEqualTo(
              merchant
                  .get(
                      "/v1/balance_transactions/"
                          + merchant.get(chargePath).getText("/balance_transaction"))
                  .getJson(""));
    }
    assertThat(merchant.get(holdPath + "?" + EXPAND_TRANSACTION).http().body())
        .isEqualTo(capture.http().body());

    cluster.runCommand("settlement", "close");

    Response list =
        merchant.get(PAYMENTS + "?" + EXPAND + "data.latest_charge.balance_transaction");
    assertThat(list.listTexts("/latest_charge/balance_transaction/net"))
        .containsExactly("1500", "2000");
    assertThat(list.listTexts("/latest_charge/balance_transaction/status"))
        .containsOnly("available");
    assertThat(merchant.post(PAYMENTS, SALE + EXPAND_TRANSACTION, key).http().body())
        .isEqualTo(sale.http().body());
  }

  @Test
  void anOldVersionGetsTheListOfChargesAndTheChargeOfAnError() {
    String key = createKey();
    Response sale =
        postWithOldVersion(
            PAYMENTS, SALE + EXPAND + "charges.data.balance_transaction", createKey());
    Response decline = postWithOldVersion(PAYMENTS, SALE + "_chargeDeclined", key);
    String holdPath = PAYMENTS + "/" + merchant.post(PAYMENTS, AUTHORIZATION).getId();
    Response capture = postWithOldVersion(holdPath + "/capture", "", createKey());

    assertThat(sale.getText("/charges/data/0/id")).isEqualTo(sale.getText("/latest_charge"));
    assertThat(sale.getText("/charges/data/0/balance_transaction/net")).isEqualTo("2000");
    assertThat(decline.getText("/error/charge"))
        .startsWith("ch_")
        .isEqualTo(decline.getText("/error/payment_intent/charges/data/0/id"))
        .isEqualTo(decline.getText("/error/payment_intent/last_payment_error/charge"));
    assertThat(merchant.post(PAYMENTS, SALE + "_chargeDeclined", key).http().body())
        .isEqualTo(decline.http().body());
    assertThat(capture.getText("/charges/data/0/amount_captured")).isEqualTo("2000");
    assertThat(getWithOldVersion(holdPath).http().body()).isEqualTo(capture.http().body());
    assertThat(
            getWithOldVersion("/v1/events?type=payment_intent.succeeded")
                .listTexts("/data/object/charges/data/0/captured"))
        .containsExactly("true", "true");
    HttpRequest.Builder currentRead =
        merchant.createRequest(PAYMENTS + "/" + sale.getId()).header(VERSION_HEADER, "2022-11-15");
    assertThat(merchant.sendUntilFinal(currentRead).requireSuccess().getJson("").has("charges"))
        .isFalse();
  }

  @Test
  void refundsThroughTheChargePathsAndReplaysTheChargeOfThatTime() {
    String key = createKey();
    String path = "/v1/charges/" + merchant.post(PAYMENTS, SALE).getText("/latest_charge");
    String form = "amount=300" + EXPAND + "charge" + EXPAND + "balance_transaction";

    Response refund = merchant.post(path + "/refunds", form, key).requireSuccess();
    Response charge = merchant.post(path + "/refund", "").requireSuccess();

    assertThat(refund.getText("/charge/amount_refunded")).isEqualTo("300");
    assertThat(refund.getText("/balance_transaction/net")).isEqualTo("-300");
    assertThat(charge.getText("/refunded")).isEqualTo("true");
    assertThat(charge.getText("/refunds/data/0/amount")).isEqualTo("1700");
    assertThat(charge.getText("/refunds/has_more")).isEqualTo("true");
    assertThat(merchant.post(path + "/refunds", form, key).http().body())
        .isEqualTo(refund.http().body());
    assertThat(merchant.post(path + "/refund", "").describeError())
        .isEqualTo("400 charge_already_refunded");
    Response refunds = merchant.get(path + "/refunds");
    assertThat(refunds.listTexts("/amount")).containsExactly("1700", "300");
    assertThat(merchant.get(path + "?" + EXPAND + "refunds").getJson("/refunds"))
        .isEqualTo(refunds.getJson(""))
        .isEqualTo(getWithOldVersion(path).getJson("/refunds"));
    assertThat(
            merchant
                .get("/v1/refunds/" + refund.getId() + "?" + EXPAND + "charge")
                .getText("/charge/amount_refunded"))
        .isEqualTo("2000");
    assertThat(merchant.get("/v1/refunds?limit=0").listTexts("/amount")).containsExactly("1700");
  }

  @Test
  void chargeEventsHaveTheChargeOfTheirTime() {
    String holdId = merchant.post(PAYMENTS, AUTHORIZATION).getId();
    merchant.post(PAYMENTS + "/" + holdId + "/capture", "amount_to_capture=1500").requireSuccess();
    merchant.post(PAYMENTS, SALE + "_chargeDeclined");

    Response events = merchant.get("/v1/events?type=charge.*");

    assertThat(events.listTexts("/type"))
        .containsExactly("charge.failed", "charge.captured", "charge.succeeded");
    assertThat(events.listTexts("/data/object/amount_captured")).containsExactly("0", "1500", "0");
    for (int index = 0; index < 3; index++) {
      String item = "/data/" + index;
      assertThat(merchant.get("/v1/events/" + events.getText(item + "/id")).getJson(""))
          .isEqualTo(events.getJson(item));
      assertThat(
              merchant
                  .get("/v1/events?limit=1&type=" + events.getText(item + "/type"))
                  .listTexts("/id"))
          .containsExactly(events.getText(item + "/id"));
    }
  }

  @Test
  void aCaptureAddsToTheMetadataFromThenOn() {
    String key = createKey();
    String descriptor = "&statement_descriptor=SHOP&statement_descriptor_suffix=R1";
    String form = AUTHORIZATION + descriptor + "&transfer_group=R1&metadata[a]=1&metadata[b]=1";
    Response hold = merchant.post(PAYMENTS, form, key);
    String path = PAYMENTS + "/" + hold.getId();
    String furtherKeys =
        IntStream.range(0, 49).mapToObj("metadata[%d]=x"::formatted).collect(joining("&"));
    assertThat(merchant.post(path + "/capture", furtherKeys).describeError())
        .isEqualTo("400 metadata");
    assertThat(merchant.post(path + "/capture", "statement_descriptor_suffix=R2").describeError())
        .isEqualTo("400 statement_descriptor_suffix");
    assertThat(merchant.post(path + "/capture", "amount=1&amount_to_capture=2").describeError())
        .isEqualTo("400 amount");
    assertThat(merchant.post(path + "/capture", "application_fee_amount=1").describeError())
        .isEqualTo("400 parameter_unknown application_fee_amount");

    Response capture =
        merchant.post(path + "/capture", "amount=1500&metadata[b]=2&metadata[c]=2" + descriptor);
    Response refund =
        merchant.post("/v1/refunds", "payment_intent=" + hold.getId() + EXPAND + "charge");

    assertThat(capture.requireSuccess().getText("/amount_received")).isEqualTo("1500");
    assertThat(capture.getJson("/metadata"))
        .hasToString("{\"a\":\"1\",\"b\":\"2\",\"c\":\"2\"}")
        .isEqualTo(merchant.get(path).getJson("/metadata"))
        .isEqualTo(refund.getJson("/charge/metadata"));
    assertThat(merchant.get("/v1/events?type=charge.refunded").getJson("/data/0/data/object"))
        .isEqualTo(refund.getJson("/charge"));
    assertThat(refund.getText("/charge/calculated_statement_descriptor")).isEqualTo("SHOP* R1");
    assertThat(merchant.post(PAYMENTS, form, key).http().body()).isEqualTo(hold.http().body());
  }

  @Test
  void onlyARefundOfTheRemainderNeedsNoKeyUntilAnOperatorSetsTheOption() {
    String refundForm = "payment_intent=" + merchant.post(PAYMENTS, SALE).getId();
    assertThat(postWithoutKey("/v1/refunds", refundForm + "&amount=1").describeError())
        .isEqualTo("400 parameter_missing Idempotency-Key");
    assertThat(postWithoutKey("/v1/refunds", refundForm).getText("/amount")).isEqualTo("2000");
    assertThat(postWithoutKey("/v1/refunds", refundForm).describeError())
        .isEqualTo("400 charge_already_refunded");

    cluster.runCommand(
        "merchant", "configure", merchant.getMerchantId(), "--accept-keyless-requests", "true");

    Response sale = postUntilAccepted(PAYMENTS, SALE);
    assertThat(merchant.post(PAYMENTS, SALE, sale.getHeader("Idempotency-Key")).http().body())
        .isEqualTo(sale.http().body());
    Response refund = postUntilAccepted("/v1/refunds", "amount=1&payment_intent=" + sale.getId());
    assertThat(refund.getText("/amount")).isEqualTo("1");
  }

  /** Each gateway learns of a merchant's change by itself. */
  private Response postUntilAccepted(String path, String form) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> postWithoutKey(path, form), response -> response.getStatus() == 200);
  }

  private Response postWithoutKey(String path, String form) {
    return merchant.sendUntilFinal(merchant.createPost(path, form));
  }

  private Response postWithOldVersion(String path, String form, String key) {
    return merchant.sendUntilFinal(
        merchant
            .createPost(path, form)
            .header("Idempotency-Key", key)
            .header(VERSION_HEADER, OLD_VERSION));
  }

  private Response getWithOldVersion(String target) {
    return merchant
        .sendUntilFinal(merchant.createRequest(target).header(VERSION_HEADER, OLD_VERSION))
        .requireSuccess();
  }
}
