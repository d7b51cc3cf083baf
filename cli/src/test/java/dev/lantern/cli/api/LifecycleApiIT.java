package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.AUTHORIZATION;
import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static dev.lantern.cli.api.MerchantClient.sendConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Captures, cancellations, refunds, stored cards, lists and isolation. Each test has a merchant.
 */
final class LifecycleApiIT extends CustomerCases {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final AtomicInteger NEXT_MERCHANT_INDEX = new AtomicInteger();
  private static final String REFUNDS = "/v1/refunds";
  private static final String UNEXPECTED_STATE = "400 payment_intent_unexpected_state";
  private static final String CARD =
      "type=card&card[number]=5555555555554444&card[exp_month]=12&card[exp_year]=2049";

  private final OpenApiDocument openApi = new OpenApiDocument();
  private final MerchantClient merchant = createMerchant();

  LifecycleApiIT() throws IOException {}

  @Test
  void everyOperationWorksForItsOwnerAndForNoOtherMerchant() throws IOException {
    String key = createKey();
    String methodId = merchant.post("/v1/payment_methods", CARD).getId();
    String saleForm = SALE.replace("pm_card_visa", methodId);
    Response sale = merchant.post(PAYMENTS, saleForm, key);
    String hold = PAYMENTS + "/" + merchant.post(PAYMENTS, AUTHORIZATION).getId();
    Response refund = merchant.post(REFUNDS, "amount=1&charge=" + sale.getText("/latest_charge"));
    List<String> lists = List.of(PAYMENTS, REFUNDS, "/v1/balance_transactions", "/v1/events");
    List<String> objects =
        new ArrayList<>(
            List.of(
                "/v1/payment_methods/" + methodId,
                "/v1/charges/" + sale.getText("/latest_charge")));
    for (String list : lists) {
      merchant.get(list).listTexts("/id").forEach(id -> objects.add(list + "/" + id));
    }
    MerchantClient other = createMerchant();

    assertThat(objects).hasSize(15).contains(REFUNDS + "/" + refund.getId());
    for (String object : objects) {
      assertThat(object).endsWith(merchant.get(object).getId());
      assertThat(other.get(object).describeError()).isEqualTo("404 resource_missing id");
    }
    for (String action : List.of("/capture", "/cancel", "/confirm")) {
      assertThat(other.post(hold + action, "").describeError())
          .isEqualTo("404 resource_missing id");
    }
    assertThat(other.post(REFUNDS, "payment_intent=" + sale.getId()).describeError())
        .isEqualTo("400 resource_missing payment_intent");
    assertThat(other.get(REFUNDS + "?payment_intent=" + sale.getId()).describeError())
        .isEqualTo("400 resource_missing payment_intent");
    assertThat(other.get(PAYMENTS + "?starting_after=" + sale.getId()).describeError())
        .isEqualTo("400 resource_missing starting_after");
    assertThat(other.post(PAYMENTS, saleForm, key).describeError())
        .isEqualTo("400 resource_missing payment_method");
    assertThat(lists).allSatisfy(list -> assertThat(other.get(list).listTexts("/id")).isEmpty());
    assertThat(other.get(PAYMENTS + "?idempotency_key=" + key).listTexts("/id")).isEmpty();
    assertThat(other.get("/v1/balance").requireSuccess().getJson("/pending")).isEmpty();
    assertThat(other.post(PAYMENTS, SALE, key).getId()).isNotEqualTo(sale.getId());

    assertThat(sale.getText("/payment_method")).isEqualTo(methodId);
    assertThat(merchant.get(PAYMENTS + "?idempotency_key=" + key).listTexts("/id"))
        .containsExactly(sale.getId());
    merchant.post(hold + "/capture", "").requireSuccess();
    merchant.post(PAYMENTS + "/" + merchant.post(PAYMENTS, AUTHORIZATION).getId() + "/cancel", "");
    String chargePath = "/v1/charges/" + sale.getText("/latest_charge");
    for (String action : List.of("/refunds", "/refund")) {
      assertThat(other.post(chargePath + action, "").describeError())
          .isEqualTo("404 resource_missing id");
      merchant.post(chargePath + action, "amount=1").requireSuccess();
    }
    assertThat(other.get(chargePath + "/refunds").describeError())
        .isEqualTo("404 resource_missing id");
    assertThat(merchant.get(chargePath + "/refunds").listTexts("/id")).hasSize(3);
    String checkout = PAYMENTS + "/" + merchant.post(PAYMENTS, "amount=50&currency=usd").getId();
    merchant.post(checkout, "payment_method=pm_card_visa").requireSuccess();
    merchant.post(checkout + "/confirm", "").requireSuccess();
    merchant.get("/ready");
    merchant.get("/v1/account");
    merchant.get("/v1/payouts");
    checkCustomerRoutes(createMerchant(), createMerchant());
    WebhookEndpointChecks.checkRoutes(createMerchant(), createMerchant());
    checkRedactionRoutes(createMerchant(), other);
    merchant.get("/v1/disputes");
    // A dispute and a payout need a close, so DisputeIT and PayoutIT retrieve them.
    assertThat(openApi.listUncoveredOperations()).isSubsetOf("retrieveDispute", "retrievePayout");
  }

  @Test
  void capturesOnceAndKeepsEveryReplayUnchanged() {
    String holdKey = createKey();
    String captureKey = createKey();
    Response hold = merchant.post(PAYMENTS, AUTHORIZATION, holdKey);
    String path = PAYMENTS + "/" + hold.getId();

    assertThat(merchant.post(REFUNDS, "payment_intent=" + hold.getId()).describeError())
        .isEqualTo(UNEXPECTED_STATE);
    assertThat(
            merchant.post(path + "/capture", "amount_to_capture=2001", captureKey).describeError())
        .isEqualTo("400 amount_too_large amount_to_capture");
    Response capture = merchant.post(path + "/capture", "amount_to_capture=1500", captureKey);
    assertThat(capture.requireSuccess().getText("/amount_received")).isEqualTo("1500");
    assertThat(merchant.get(path).http().body()).isEqualTo(capture.http().body());
    for (String action : List.of("/capture", "/cancel", "/confirm")) {
      Response refusal = merchant.post(path + action, "");
      assertThat(refusal.describeError()).isEqualTo(UNEXPECTED_STATE);
      assertThat(refusal.getJson("/error/payment_intent")).isEqualTo(capture.getJson(""));
    }
    assertThat(merchant.post(REFUNDS, "amount=1501&payment_intent=" + hold.getId()).describeError())
        .isEqualTo("400 amount_too_large amount");
    assertThat(merchant.post(REFUNDS, "payment_intent=" + hold.getId()).getText("/amount"))
        .isEqualTo("1500");
    assertThat(merchant.post(REFUNDS, "payment_intent=" + hold.getId()).describeError())
        .isEqualTo("400 charge_already_refunded");
    assertThat(merchant.post(PAYMENTS, AUTHORIZATION, holdKey).http().body())
        .isEqualTo(hold.http().body());
    assertThat(merchant.post(path + "/capture", "amount_to_capture=1500", captureKey).http().body())
        .isEqualTo(capture.http().body());
  }

  @Test
  void cancelsADeclinedPaymentAndStillReplaysItsDecline() {
    String key = createKey();
    Response decline = merchant.post(PAYMENTS, SALE + "_chargeDeclined", key);
    String path = PAYMENTS + "/" + decline.getText("/error/payment_intent/id");

    Response cancellation = merchant.post(path + "/cancel", "cancellation_reason=abandoned");

    assertThat(cancellation.requireSuccess().getText("/status")).isEqualTo("canceled");
    assertThat(cancellation.getText("/outcome")).isEqualTo("declined");
    assertThat(cancellation.getJson("/last_payment_error").isNull()).isTrue();
    assertThat(merchant.get(path).http().body()).isEqualTo(cancellation.http().body());
    assertThat(merchant.post(path + "/cancel", "").getJson("/error/payment_intent"))
        .isEqualTo(cancellation.getJson(""));
    assertThat(merchant.post(PAYMENTS, SALE + "_chargeDeclined", key).http().body())
        .isEqualTo(decline.http().body());
    assertThat(merchant.get("/v1/events?type=payment_intent.*").listTexts("/data/object/status"))
        .containsExactly("canceled", "requires_payment_method");
  }

  @Test
  void concurrentRefundsNeverExceedThePayment() {
    String id = merchant.post(PAYMENTS, SALE).getId();

    List<Response> responses =
        sendConcurrently(10, _ -> merchant.post(REFUNDS, "amount=600&payment_intent=" + id));

    assertThat(responses).filteredOn(response -> response.getStatus() == 200).hasSize(3);
    Response firstPage = merchant.get(REFUNDS + "?limit=2&payment_intent=" + id);
    assertThat(firstPage.getText("/has_more")).isEqualTo("true");
    assertThat(firstPage.listTexts("/id"))
        .isEqualTo(merchant.get(REFUNDS + "?limit=2").listTexts("/id"));
    assertThat(merchant.get("/v1/balance_transactions").listTexts("/net"))
        .containsExactly("-600", "-600", "-600", "2000");
  }

  @Test
  void acceptsACaptureAndARefundDuringAnOutageAndSendsThemAfterIt() throws IOException {
    String capturePath =
        PAYMENTS + "/" + merchant.post(PAYMENTS, AUTHORIZATION).getId() + "/capture";
    String refundForm = "payment_intent=" + merchant.post(PAYMENTS, SALE).getId();
    List<HttpRequest.Builder> requests =
        List.of(
            merchant.createPost(capturePath, "").header("Idempotency-Key", createKey()),
            merchant.createPost(REFUNDS, refundForm).header("Idempotency-Key", createKey()));
    CLUSTER.injectFault("acquirer all down");
    try {
      assertThat(requests)
          .allSatisfy(request -> assertThat(merchant.sendOnce(request).getStatus()).isEqualTo(202));
    } finally {
      CLUSTER.injectFault("acquirer all normal");
    }

    assertThat(requests)
        .map(request -> merchant.sendUntilFinal(request).getText("/status"))
        .containsOnly("succeeded");
    assertThat(merchant.get(REFUNDS).listTexts("/status")).containsExactly("succeeded");
    assertThat(merchant.get("/v1/balance_transactions").listTexts("/net"))
        .containsExactlyInAnyOrder("2000", "2000", "-2000");
  }

  @Test
  void exactlyOneOfAConcurrentCaptureAndCancellationWins() {
    for (Response hold : sendConcurrently(3, _ -> merchant.post(PAYMENTS, AUTHORIZATION))) {
      String path = PAYMENTS + "/" + hold.getId();

      List<Response> responses =
          sendConcurrently(
              4, index -> merchant.post(path + (index % 2 == 0 ? "/capture" : "/cancel"), ""));

      assertThat(responses)
          .filteredOn(response -> response.getStatus() == 200)
          .singleElement()
          .satisfies(winner ->
              assertThat(winner.http().body()).isEqualTo(merchant.get(path).http().body()));
    }
  }

  @Test
  void pagesThroughAllShardsInBothDirections() {
    List<Response> payments = sendConcurrently(25, _ -> merchant.post(PAYMENTS, SALE));
    Response fullList = merchant.get(PAYMENTS + "?limit=100");
    List<String> ids = fullList.listTexts("/id");
    List<String> times = fullList.listTexts("/created");

    assertThat(ids)
        .containsExactlyInAnyOrderElementsOf(payments.stream().map(Response::getId).toList());
    assertThat(times.reversed()).isSorted();
    assertPage("", ids.subList(0, 10), true);
    assertPage("starting_after=" + ids.get(9), ids.subList(10, 20), true);
    assertPage("starting_after=" + ids.get(14), ids.subList(15, 25), false);
    assertPage("ending_before=" + ids.get(24), ids.subList(14, 24), true);
    assertPage("ending_before=" + ids.get(3), ids.subList(0, 3), false);
    assertPage(
        "limit=25&created%5Bgte%5D=" + times.getLast() + "&created%5Blte%5D=" + times.getFirst(),
        ids,
        false);
    assertPage("created%5Bgt%5D=" + times.getFirst(), List.of(), false);
    assertPage("created%5Blt%5D=" + times.getLast(), List.of(), false);
    assertThat(merchant.get(PAYMENTS + "?limit=101").describeError()).isEqualTo("400 limit");
  }

  @Test
  void eventsKeepTheStateOfTheirTimeAndSettlementMakesTheBalanceAvailable() {
    String id = merchant.post(PAYMENTS, AUTHORIZATION).getId();
    merchant.post(PAYMENTS + "/" + id + "/capture", "").requireSuccess();
    merchant.post(REFUNDS, "amount=300&payment_intent=" + id).requireSuccess();

    assertThat(merchant.get("/v1/events?type=payment_intent.*").listTexts("/data/object/status"))
        .containsExactly("succeeded", "requires_capture");
    assertThat(
            merchant.get("/v1/events?types%5B%5D=refund.created").listTexts("/data/object/amount"))
        .containsExactly("300");
    assertThat(merchant.get("/v1/events?type=invoice.paid").listTexts("/id")).isEmpty();
    assertThat(merchant.get("/v1/balance").getText("/pending/0/amount")).isEqualTo("1700");
    CLUSTER.runCommand("settlement", "close");
    assertThat(merchant.get("/v1/balance").getText("/available/0/amount")).isEqualTo("1700");
    assertThat(merchant.get("/v1/balance_transactions").listTexts("/status"))
        .containsExactly("available", "available");
  }

  @Test
  void refundsHaveEventsWithTheChargeOfTheirTimeAndPagesCanEndAmongThem() {
    Response hold = merchant.post(PAYMENTS, AUTHORIZATION);
    merchant.post(PAYMENTS + "/" + hold.getId() + "/capture", "amount_to_capture=1500").getId();
    merchant.post(REFUNDS, "amount=300&payment_intent=" + hold.getId()).requireSuccess();
    merchant.post(REFUNDS, "payment_intent=" + hold.getId()).requireSuccess();
    Response charge = merchant.get("/v1/charges/" + hold.getText("/latest_charge"));
    Response chargeEvents = merchant.get("/v1/events?type=charge.refunded");

    assertThat(chargeEvents.listTexts("/data/object/amount_refunded"))
        .containsExactly("1500", "300");
    assertThat(chargeEvents.listTexts("/data/object/refunded")).containsExactly("true", "false");
    assertThat(chargeEvents.getJson("/data/0/data/object")).isEqualTo(charge.getJson(""));
    assertThat(
            merchant
                .get("/v1/balance_transactions/" + charge.getText("/balance_transaction"))
                .getText("/amount"))
        .isEqualTo("1500");
    Response events = merchant.get("/v1/events?limit=100");
    List<String> ids = events.listTexts("/id");
    assertThat(ids).hasSize(12).doesNotHaveDuplicates();
    assertThat(events.listTexts("/type"))
        .startsWith("charge.refund.updated", "charge.refunded", "refund.updated", "refund.created")
        .endsWith(
            "charge.captured",
            "payment_intent.succeeded",
            "charge.succeeded",
            "payment_intent.amount_capturable_updated");
    for (int index = 0; index < ids.size(); index++) {
      List<String> older = ids.subList(index + 1, Math.min(index + 3, ids.size()));
      List<String> newer = ids.subList(Math.max(0, index - 2), index);
      assertPage(
          "/v1/events", "limit=2&starting_after=" + ids.get(index), older, index + 3 < ids.size());
      assertPage("/v1/events", "limit=2&ending_before=" + ids.get(index), newer, index > 2);
    }
    assertThat(merchant.get("/v1/events/" + ids.getLast() + "4").getStatus()).isEqualTo(404);
  }

  @Test
  void amountsSettleWithTheValueThatTheyHaveAtStripe() {
    List<String> currencies = List.of("idr", "isk", "mga", "ugx");
    sendConcurrently(
        currencies.size(),
        index -> {
          String currency = currencies.get(index);
          Response hold =
              merchant.post(
                  PAYMENTS,
                  AUTHORIZATION.replace("2000&currency=usd", "1000000000&currency=" + currency));
          Response capture =
              merchant.post(PAYMENTS + "/" + hold.getId() + "/capture", "amount_to_capture=500000");
          Response refund = merchant.post(REFUNDS, "amount=100000&payment_intent=" + hold.getId());
          assertThat(hold.getText("/amount_capturable")).isEqualTo("1000000000");
          assertThat(capture.getText("/amount_received")).isEqualTo("500000");
          assertThat(refund.getText("/amount")).isEqualTo("100000");
          assertThat(merchant.post(REFUNDS, "amount=50&payment_intent=" + hold.getId()).getStatus())
              .isEqualTo(List.of("isk", "ugx").contains(currency) ? 400 : 200);
          return refund;
        });
    CLUSTER.runCommand("settlement", "close");

    assertThat(merchant.get("/v1/balance").getJson("/available").findValuesAsString("amount"))
        .containsExactly("399950", "400000", "399950", "400000");
    assertThat(
            CLUSTER
                .runCommand("dev", "acquirer-log")
                .lines()
                .map(Json.MAPPER::readTree)
                .filter(record -> record.path("event").asString().equals("settled"))
                .filter(record -> currencies.contains(record.path("currency").asString()))
                .map(record -> record.path("amount") + " " + record.path("currency").asString()))
        .containsExactlyInAnyOrder("500000 idr", "5000 isk", "50000000 mga", "5000 ugx");
    assertThat(
            merchant
                .post(PAYMENTS, SALE.replace("2000", "1000000000").replace("visa", "amex"))
                .describeError())
        .isEqualTo("400 amount_too_large amount");
  }

  @Test
  void aStoredCardIsFoundOnlyByItsWholeId() {
    String id = merchant.post("/v1/payment_methods", CARD).getId();
    String otherId = merchant.post("/v1/payment_methods", CARD).getId();
    String paymentId = merchant.post(PAYMENTS, SALE.replace("pm_card_visa", id)).getId();
    int secretIndex = paymentId.length();

    assertThat(id).matches("pm_[0-9A-Z]{12}[0-9a-z]{25}");
    for (String derivedId :
        List.of(
            id.substring(0, secretIndex),
            id.substring(0, id.length() - 1),
            id + "0",
            id.substring(0, secretIndex) + otherId.substring(secretIndex),
            paymentId.replace("pi_", "pm_"))) {
      assertThat(merchant.get("/v1/payment_methods/" + derivedId).describeError())
          .isEqualTo("404 resource_missing id");
      assertThat(merchant.post(PAYMENTS, SALE.replace("pm_card_visa", derivedId)).describeError())
          .isEqualTo("400 resource_missing payment_method");
      assertThat(
              merchant.post("/v1/payment_methods", "payment_method=" + derivedId).describeError())
          .isEqualTo("400 resource_missing payment_method");
    }
  }

  @Test
  void anIdOfTheWrongKindOrShardFindsNothing() {
    Response sale = merchant.post(PAYMENTS, SALE);
    String suffix = sale.getId().substring("pi_".length());

    for (String path :
        List.of(
            REFUNDS + "/re_" + suffix,
            PAYMENTS + "/re_" + suffix,
            PAYMENTS + "/pi_0",
            PAYMENTS + "/pi_00000000ZZZZ")) {
      assertThat(merchant.get(path).describeError()).as(path).isEqualTo("404 resource_missing id");
    }
    assertThat(
            merchant
                .post(PAYMENTS, SALE.replace("pm_card_visa", sale.getText("/payment_method")))
                .describeError())
        .isEqualTo("400 payment_method");
  }

  @Nested
  final class BrowserAccess extends BrowserAccessCases {
    BrowserAccess() {
      super(CLUSTER, merchant);
    }
  }

  @Nested
  final class Checkouts extends CheckoutCases {
    Checkouts() {
      super(CLUSTER, merchant);
    }
  }

  @Nested
  final class Compatibility extends CompatibilityCases {
    Compatibility() {
      super(CLUSTER, merchant);
    }
  }

  @Override
  MerchantClient getMerchant() {
    return merchant;
  }

  @Override
  TestCluster getCluster() {
    return CLUSTER;
  }

  @Override
  MerchantClient createMerchant() throws IOException {
    return new MerchantClient(CLUSTER, openApi, NEXT_MERCHANT_INDEX.getAndIncrement());
  }

  private void assertPage(String query, List<String> expectedIds, boolean expectedHasMore) {
    assertPage(PAYMENTS, query, expectedIds, expectedHasMore);
  }

  private void assertPage(
      String path, String query, List<String> expectedIds, boolean expectedHasMore) {
    Response page = merchant.get(path + "?" + query);
    assertThat(page.listTexts("/id")).as(query).isEqualTo(expectedIds);
    assertThat(page.getJson("/has_more").asBoolean()).as(query).isEqualTo(expectedHasMore);
  }

  private static void checkRedactionRoutes(MerchantClient owner, MerchantClient other) {
    String jobs = "/v1/privacy/redaction_jobs";
    String paymentId = owner.post(PAYMENTS, SALE + "&description=Personal").getId();
    String form = "objects[payment_intents][]=" + paymentId;
    String canceledJob = jobs + "/" + owner.post(jobs, form).requireSuccess().getId();
    String job = jobs + "/" + owner.post(jobs, form).requireSuccess().getId();

    assertThat(other.post(jobs, form).describeError()).contains("resource_missing");
    assertThat(
            List.of(other.get(job), other.post(job + "/run", ""), other.post(job + "/cancel", "")))
        .allSatisfy(
            response -> assertThat(response.describeError()).startsWith("404 resource_missing"));
    assertThat(owner.post(canceledJob + "/cancel", "").getText("/status")).isEqualTo("canceled");
    assertThat(owner.get(PAYMENTS + "/" + paymentId).getText("/description")).isEqualTo("Personal");
    owner.post(job + "/run", "").requireSuccess();
    assertThat(owner.get(job).getText("/status")).isEqualTo("succeeded");
    assertThat(owner.get(PAYMENTS + "/" + paymentId).getText("/description"))
        .isNotEqualTo("Personal");
  }
}
