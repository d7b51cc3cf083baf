package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.sendConcurrently;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.stripe.Stripe;
import com.stripe.model.BalanceTransaction;
import com.stripe.model.Dispute;
import com.stripe.model.Event;
import com.stripe.net.ApiResource;
import com.sun.net.httpserver.HttpServer;
import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.acquirer.AcquirerLog;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** The dispute test cards at all six simulators, through a takeover, read with the official SDK. */
final class DisputeIT {
  /** Enough for both protocols and both capture kinds to get some. */
  private static final int PAYMENT_COUNT = 60;

  private static final long AMOUNT = 2_000;
  private static final String FORM =
      "amount=2000&currency=usd&confirm=true&payment_method=pm_card_createDispute";
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final OpenApiDocument openApi = new OpenApiDocument();
  private final HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
  private final Map<String, String> bodiesByEventId = new ConcurrentHashMap<>();

  DisputeIT() throws IOException {
    server.createContext(
        "/hook",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            bodiesByEventId.put(Json.MAPPER.readTree(body).get("id").asString(), body);
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void withdrawsAndReinstatesOnceThroughATakeover() throws IOException {
    MerchantClient merchant = new MerchantClient(cluster, openApi, 0);
    merchant
        .post(
            "/v1/webhook_endpoints",
            "url=http://%s:%d/hook&enabled_events[]=charge.dispute.*&api_version=%s"
                .formatted(
                    LOOPBACK.getHostAddress(), server.getAddress().getPort(), Stripe.API_VERSION))
        .requireSuccess();
    List<String> paymentIds =
        sendConcurrently(
                PAYMENT_COUNT,
                index ->
                    merchant.post(PAYMENTS, FORM + (index % 2 == 0 ? "" : "ProductNotReceived")))
            .stream()
            .map(Response::getId)
            .toList();
    merchant.post(PAYMENTS, SALE).requireSuccess();

    cluster.runCommand("settlement", "close");
    waitForStatuses(merchant, Map.of("needs_response", 60L));
    assertThat(readAvailableAmount(merchant)).isEqualTo(AMOUNT);
    assertThat(merchant.post("/v1/refunds", "payment_intent=" + paymentIds.get(1)).describeError())
        .isEqualTo("400 charge_disputed");

    cluster.injectFault("kill a");
    cluster.runCommand("settlement", "close");
    waitForStatuses(merchant, Map.of("lost", 30L, "won", 30L));

    assertThat(readAvailableAmount(merchant))
        .isEqualTo(31 * AMOUNT)
        .isEqualTo(sumAcquirerRecords());
    checkWonDispute(merchant, paymentIds.get(1));
    checkPaging(merchant);
    checkEvents(merchant);
    merchant.post("/v1/refunds", "payment_intent=" + paymentIds.get(1)).requireSuccess();
    assertThat(merchant.post("/v1/refunds", "payment_intent=" + paymentIds.get(0)).describeError())
        .isEqualTo("400 charge_disputed");
    cluster.runCommand("ledger", "check");
  }

  private void checkWonDispute(MerchantClient merchant, String paymentId) throws IOException {
    String id =
        merchant.get("/v1/disputes?payment_intent=" + paymentId).listTexts("/id").getFirst();
    Response response = merchant.get("/v1/disputes/" + id + "?expand[]=charge");
    Dispute dispute = ApiResource.GSON.fromJson(response.http().body(), Dispute.class);

    assertThat(dispute.getStatus() + " " + dispute.getReason())
        .isEqualTo("won product_not_received");
    assertThat(dispute.getIsChargeRefundable()).isTrue();
    assertThat(dispute.getChargeObject().getDisputed()).isTrue();
    assertThat(dispute.getBalanceTransactions())
        .extracting(BalanceTransaction::getNet)
        .containsExactly(-AMOUNT, AMOUNT);
    for (JsonNode transaction : response.getJson("/balance_transactions")) {
      assertThat(
              merchant
                  .get("/v1/balance_transactions/" + transaction.get("id").asString())
                  .getJson(""))
          .isEqualTo(transaction);
    }
    assertThat(new MerchantClient(cluster, openApi, 1).get("/v1/disputes/" + id).getStatus())
        .isEqualTo(404);
  }

  private static void checkPaging(MerchantClient merchant) {
    List<String> ids = merchant.get("/v1/disputes?limit=100").listTexts("/id");
    assertThat(merchant.get("/v1/disputes?limit=5&starting_after=" + ids.get(9)).listTexts("/id"))
        .isEqualTo(ids.subList(10, 15));
  }

  private void checkEvents(MerchantClient merchant) {
    await().atMost(Duration.ofMinutes(1)).until(() -> bodiesByEventId.size() >= 210);
    bodiesByEventId.values().forEach(body -> openApi.checkSchema("Event", body));
    List<Event> events =
        bodiesByEventId.values().stream()
            .map(body -> ApiResource.GSON.fromJson(body, Event.class))
            .toList();

    assertThat(events)
        .allMatch(event ->
            event.getDataObjectDeserializer().getObject().orElseThrow() instanceof Dispute);
    assertThat(events.stream().collect(groupingBy(Event::getType, counting())))
        .isEqualTo(
            Map.of(
                "charge.dispute.created",
                60L,
                "charge.dispute.funds_withdrawn",
                60L,
                "charge.dispute.closed",
                60L,
                "charge.dispute.funds_reinstated",
                30L));
    assertThat(
            merchant
                .get("/v1/events?limit=100&type=charge.dispute.funds_reinstated")
                .listTexts("/id"))
        .hasSize(30)
        .isSubsetOf(bodiesByEventId.keySet());
  }

  private static void waitForStatuses(MerchantClient merchant, Map<String, Long> expectedCounts) {
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() ->
            assertThat(
                    merchant.get("/v1/disputes?limit=100").listTexts("/status").stream()
                        .collect(groupingBy(status -> status, counting())))
                .isEqualTo(expectedCounts));
  }

  private static long readAvailableAmount(MerchantClient merchant) {
    return merchant.get("/v1/balance").getJson("/available/0/amount").asLong();
  }

  private long sumAcquirerRecords() {
    long[] sum = {0};
    AcquirerLog.readEvents(
        cluster.getDirectory().resolve(AcquirerLog.DIRECTORY_NAME),
        event ->
            sum[0] +=
                switch (event.type()) {
                  case SETTLED, DISPUTE_REVERSAL -> event.amount();
                  case DISPUTE -> -event.amount();
                  default -> 0;
                });
    return sum[0];
  }
}
