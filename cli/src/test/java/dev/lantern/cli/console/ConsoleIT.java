package dev.lantern.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.common.config.Endpoint;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.Timeline;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.TimelineEntry;
import dev.lantern.sandbox.scenario.Scenario;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The console's payment search, and its panels through a takeover that leaves stray charges. */
final class ConsoleIT extends ConsoleTestBase {
  private static final String LATIN_1_KEY = "<img src=x> & caf\u00e9+1";
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String SALE = "confirm=true&payment_method=pm_card_visa&";

  /** Holds the response to the next search until {@code releaseSearch} is called. */
  private static final String DELAY_SEARCH_SCRIPT =
      """
      const fetchNow = window.fetch;
      const release = new Promise((resolve) => { window.releaseSearch = resolve; });
      window.fetch = async (url, options) => {
        if (!url.includes('timeline')) return fetchNow(url, options);
        window.fetch = fetchNow;
        const response = await fetchNow(url);
        await release;
        return response;
      };\
      """;

  private static final String ERROR_TEXT_SCRIPT =
      "return [...document.querySelectorAll('.error')].map((e) => e.innerText).join('')";

  private static final String COUNT_CLIPPED_SCRIPT =
      """
      return [document.documentElement, ...document.querySelectorAll('section > div')]
        .filter((element) => element.scrollWidth > element.clientWidth).length\
      """;

  @Test
  void showsPaymentsAndEveryPanelThroughATakeover() throws Exception {
    checkAuthentication();
    checkHeadlines();
    String paymentId = checkSearch();
    Scenario scenario = cluster.startScenario(TestCluster.createLoadProfile());
    browser.waitForPanel("throughput", "succeeded [1-9]");
    browser.waitForPanel("latency", "p50 [1-9]");
    browser.waitForPanel("merchants", "Requests a second acct_\\d+ [1-9]");
    assertThat(cluster.runCommand("status"))
        .containsPattern("HEAVIEST MERCHANTS +REQUESTS/S\nacct_\\d+ +[1-9]");
    checkSlowAcquirer();

    cluster.injectFault("acquirer e age-limit-off");
    cluster.injectFault("cut-acquirers a --deliver-on-heal");
    scenario.waitUntilServingFrom("b");
    cluster.injectFault("kill a");
    checkClusterPanels();
    createStrayCharges(scenario);

    browser.waitForPanel("payment", paymentId, "capture approved 15.00 USD – 1, settled");
    assertThat(showPayment(paymentId).settled()).isTrue();
    browser.waitForPanel("open-batches", "a [2-9] open");
    browser.waitForPanel(
        "settled-batches", "a \\d \\S+ \\S+ UTC [1-9].* Net .*\\d\\.\\d\\d USD.* Fees \\d");
    checkStrayCharge();
  }

  private void checkAuthentication() throws Exception {
    Endpoint address = ConsoleBrowser.getAdminAddress(cluster, "witness-1");
    for (String path :
        List.of("", "/main.js", "/settings.js", "/status", "/metrics", "/v1/settlement")) {
      URI uri = URI.create("https://" + address + "/console" + path);
      assertThat(sendRequest(HttpRequest.newBuilder(uri)).statusCode()).as(path).isEqualTo(401);
    }
  }

  private void checkHeadlines() throws Exception {
    String id = postForm(PAYMENTS, "sale", SALE + "amount=700&currency=usd").get("id").asString();
    browser.submitText("id", id);
    browser.waitForPanel("payment", id + " 7.00 USD succeeded");
    String refundId = postForm("/v1/refunds", "full", "payment_intent=" + id).get("id").asString();
    browser.waitForPanel("payment", id + " 7.00 USD refunded 7.00 USD");
    assertThat(showPayment(refundId).id()).isEqualTo(id);
    browser.submitText("id", refundId.replace("re_", "pi_"));
    browser.waitForPanel("payment", "no such payment.* kind=refund");

    String heldId =
        postForm(PAYMENTS, "hold", SALE + "amount=800&currency=usd&capture_method=manual")
            .get("id")
            .asString();
    postForm(PAYMENTS + "/" + heldId + "/cancel", "cancel", "");
    browser.submitText("id", heldId);
    browser.waitForPanel("payment", heldId + " 8.00 USD canceled");
  }

  /** Returns the id of a captured payment, which stays on the page. */
  private String checkSearch() throws Exception {
    String id =
        postForm(PAYMENTS, LATIN_1_KEY, SALE + "amount=1999&currency=usd&capture_method=manual")
            .get("id")
            .asString();
    String declinedId =
        postForm(
                PAYMENTS,
                "declined",
                "amount=1999&currency=jpy&confirm=true&payment_method=pm_card_visa_chargeDeclinedInsufficientFunds")
            .at("/error/payment_intent/id")
            .asString();
    browser.submitText("id", "none");
    browser.waitForPanel("payment", "'none' is not a payment id");
    browser.submitText("id", declinedId);
    String merchantId = Objects.requireNonNull(showPayment(id).merchantId());
    browser.waitForPanel(
        "payment",
        merchantId,
        "JPY declined: insufficient funds",
        "sale intent",
        "sale declined 1,999 JPY insufficient funds");

    browser.runScript(DELAY_SEARCH_SCRIPT);
    browser.submitText("id", declinedId);
    browser.typeText("merchant", merchantId);
    browser.submitText("key", LATIN_1_KEY);
    browser.waitForPanel("payment", id, "key " + Pattern.quote(LATIN_1_KEY), "19.99 USD");
    browser.runScript("window.releaseSearch()");
    await()
        .during(Duration.ofMillis(500))
        .atMost(Duration.ofSeconds(1))
        .until(() -> !browser.getPanelText("payment").contains(declinedId));
    assertThat(browser.runScript("return document.images.length")).isEqualTo(0L);

    postForm(PAYMENTS + "/" + id + "/capture", "capture", "amount_to_capture=1500");
    browser.waitForPanel(
        "payment", "19.99 USD partly captured 15.00 USD", "capture approved 15.00 USD – 1 ");
    String acquirer = showPayment(id).acquirer();
    cluster.injectFault("acquirer " + acquirer + " down");
    browser.waitForPanel("summary", "Unreachable acquirers");
    postForm("/v1/refunds", "refund", "amount=250&payment_intent=" + id);
    browser.waitForPanel("payment", "refund pending 2.50 USD", "refund queued 2.50 USD");
    browser.waitForPanel("backlog", " " + acquirer + " \\d+ \\S+ 1 \\d");
    assertThat(cluster.runCommand("settlement", "status"))
        .containsPattern("(?m)^" + acquirer + " +\\d+ +\\w+ +\\d+ +1 ");
    cluster.injectFault("acquirer " + acquirer + " normal");
    browser.waitForPanel(
        "payment",
        "partly refunded 2.50 USD",
        "refund queued 2.50 USD",
        "refund approved 2.50 USD queued for \\d+ s");
    assertThat(browser.getPanelText("payment")).containsOnlyOnce("approved 2.50 USD");
    assertThat(showPayment(id).settled()).isFalse();
    return id;
  }

  private void checkSlowAcquirer() throws IOException {
    cluster.injectFault("acquirer a slow --min-ms 2400 --max-ms 2800");
    browser.waitForPanel("acquirers", "a is degraded [\\d.]+% \\d,\\d{3} ms [\\d.]+%");
    browser.waitForPanel("summary", "Acquirer a is degraded: weight [\\d.]+%");
    browser.saveScreenshot("slow-acquirer");
    cluster.injectFault("acquirer a normal");
  }

  private void checkClusterPanels() {
    browser.waitForPanel("summary", "Epoch 2: site b is active", "The standby cannot take over");
    browser.waitForPanel("sites", "a-store-1 sends no reports", "b-gateway-1 lease of epoch 2");
    browser.waitForPanel("links", "b store 0 of 6 0 of 9 6 of 6");
    browser.waitForPanel("history", "Epoch 2: a → b site a reaches 0 acquirers");
    browser.waitForPanel("shards", "1 serving \\d+ b-store-\\d [1-9]");
    browser.waitForPanel("exceptions", "None");
    browser.waitForPanel("backlog", "Voids repeating a \\d");
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> browser.runScript(ERROR_TEXT_SCRIPT), ""::equals);
  }

  /** Site a's held requests reach acquirer e after their batch, and it settles them. */
  private void createStrayCharges(Scenario scenario) throws Exception {
    cluster.runCommand("settlement", "close");
    cluster.injectFault("heal");
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() ->
            cluster.runCommand("settlement", "reconcile", "--acquirer=e").contains("\"stray\""));
    cluster.injectFault("acquirer e cutoff");
    scenario.finish().load().requireCorrect();
  }

  private void checkStrayCharge() throws IOException {
    JsonNode exception =
        Json.MAPPER.readTree(
            cluster.runCommand("settlement", "exceptions").lines().findFirst().orElseThrow());
    String reference = exception.at("/transaction/reference").asString();
    Timeline timeline = showPayment(reference);
    assertThat(timeline.entries())
        .map(entry -> entry.operation() + " " + entry.step())
        .containsSubsequence("sale voided", "stray_charge exception", "stray_refund approved");
    TimelineEntry refund = timeline.entries().getLast();
    assertThat(showPayment(refund.reference())).isEqualTo(timeline);

    browser.openConsole("witness-2", "id=" + reference);
    browser.waitForPanel(
        "payment", "in doubt for \\d+ s", "stray charge exception \\S+ \\w+ refunded");
    browser.waitForPanel(
        "exceptions",
        "stray charge [\\d,.]+ [A-Z]{3} refunded "
            + reference
            + " "
            + exception.get("id").asString());
    browser.waitForPanel("exceptions", "[1-9]\\d* open exception|Showing \\d+ of \\d+");
    browser.waitForPanel("summary", "[1-9]\\d* open exception");
    browser.waitForPanel("settled-batches", "Acquirer's net", "latest batches, \\d+ in all");
    assertThat(browser.runScript(COUNT_CLIPPED_SCRIPT)).isEqualTo(0L);
    browser.setViewport(1440, 2400);
    browser.saveScreenshot("desktop");

    browser.setViewport(390, 700);
    browser.openConsole("witness-2", "id=" + reference);
    browser.waitForPanel("payment", "stray refund");
    browser.waitForPanel("exceptions", reference);
    assertThat(browser.runScript(COUNT_CLIPPED_SCRIPT)).isEqualTo(0L);
    assertThat(browser.runScript("return Math.round(payment.getBoundingClientRect().top)"))
        .asInstanceOf(InstanceOfAssertFactories.LONG)
        .isBetween(0L, 350L);
    browser.saveScreenshot("phone");
  }

  private Timeline showPayment(String id) {
    return Json.MAPPER.readValue(cluster.runCommand("ledger", "show", id), Timeline.class);
  }

  private JsonNode postForm(String path, String key, String form) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(cluster.getManifest().url() + path))
            .header("Authorization", "Bearer " + cluster.getApiKey(0))
            .header("Idempotency-Key", key)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(BodyPublishers.ofString(form));
    return Json.MAPPER.readTree(sendRequest(request).body());
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return cluster.createHttpClient().send(request.build(), BodyHandlers.ofString());
  }
}
