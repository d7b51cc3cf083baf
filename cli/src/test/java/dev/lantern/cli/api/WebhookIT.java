package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static dev.lantern.cli.api.MerchantClient.createKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.stripe.Stripe;
import com.stripe.exception.SignatureVerificationException;
import com.stripe.model.Charge;
import com.stripe.model.Event;
import com.stripe.model.HasId;
import com.stripe.net.Webhook;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Webhooks to this test's own server, which checks each with the official SDK. */
final class WebhookIT {
  private static final String ENDPOINTS = "/v1/webhook_endpoints";
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final OpenApiDocument openApi = new OpenApiDocument();
  private final Map<String, Set<String>> eventTypesByObject = new ConcurrentHashMap<>();
  private final List<Throwable> serverFailures = new CopyOnWriteArrayList<>();
  private final HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
  private final ServerSocket silentServer = new ServerSocket(0, 1, LOOPBACK);
  private volatile String secret = "";
  private volatile int responseStatus = 200;

  WebhookIT() throws IOException {
    server.createContext("/hook", this::receiveEvent);
    server.start();
  }

  @AfterEach
  void stopServers() throws IOException {
    server.stop(0);
    silentServer.close();
  }

  @Test
  void signedEventsSurviveRejectionAndSiteLossBesideADeadEndpoint() throws Exception {
    MerchantClient merchant = new MerchantClient(cluster, openApi, 0);
    String silentForm = createForm(silentServer.getLocalPort()) + "&api_version=2020-08-27";
    assertThat(merchant.post(ENDPOINTS, silentForm).getText("/api_version"))
        .isEqualTo("2020-08-27");
    secret =
        merchant
            .sendUntilFinal(
                merchant
                    .createPost(ENDPOINTS, createForm(server.getAddress().getPort()))
                    .header("Idempotency-Key", createKey())
                    .header("Stripe-Version", Stripe.API_VERSION))
            .getText("/secret");
    Map<String, String> expected = new HashMap<>();
    Response sale = merchant.post(PAYMENTS, SALE);
    expectSale(expected, sale.getId());
    String holdId = merchant.post(PAYMENTS, MerchantClient.AUTHORIZATION).getId();
    Response decline = merchant.post(PAYMENTS, SALE + "_chargeDeclined");
    expected.put(decline.getText("/error/payment_intent/id"), "payment_intent.payment_failed");
    expected.put(decline.getText("/error/payment_intent/latest_charge") + " 0", "charge.failed");
    expected.put(holdId, "payment_intent.amount_capturable_updated");
    expected.put(getChargeKey(holdId), "charge.succeeded");
    waitForEvents(expected);

    responseStatus = 500;
    MerchantClient.sendConcurrently(20, _ -> merchant.post(PAYMENTS, SALE))
        .forEach(payment -> expectSale(expected, payment.getId()));
    cluster.injectFault("acquirer all reject-recovery");
    cluster.injectFault("acquirer all drop-responses");
    expectSale(expected, postPending(merchant, PAYMENTS, SALE).getText("/id"));
    List<Response> followUps =
        MerchantClient.sendConcurrently(
            2,
            index ->
                index == 0
                    ? postPending(merchant, PAYMENTS + "/" + holdId + "/capture", "")
                    : postPending(
                        merchant, "/v1/refunds", "amount=300&payment_intent=" + sale.getId()));
    for (Response capture : List.of(followUps.getFirst(), merchant.get(PAYMENTS + "/" + holdId))) {
      assertThat(capture.getText("/status") + " " + capture.getText("/outcome"))
          .isEqualTo("processing pending");
    }
    expected.put(holdId, "payment_intent.amount_capturable_updated payment_intent.succeeded");
    expected.put(getChargeKey(holdId), "charge.captured charge.succeeded");
    expected.put(
        followUps.getLast().getText("/id"), "charge.refund.updated refund.created refund.updated");
    expected.put(sale.getText("/latest_charge") + " 300", "charge.refunded");
    cluster.injectFault("kill a");
    cluster.injectFault("acquirer all normal");
    responseStatus = 200;

    waitForEvents(expected);
  }

  private static void expectSale(Map<String, String> expected, String paymentId) {
    expected.put(paymentId, "payment_intent.succeeded");
    expected.put(getChargeKey(paymentId), "charge.succeeded");
  }

  /** Returns the key of the events of a payment's Charge before any refund. */
  private static String getChargeKey(String paymentId) {
    return paymentId.replace("pi_", "ch_") + " 0";
  }

  private static Response postPending(MerchantClient merchant, String path, String form) {
    Response response =
        assertDoesNotThrow(() ->
            merchant.sendOnce(
                merchant
                    .createPost(path, form)
                    .header("Idempotency-Key", createKey())
                    .header("Prefer", "wait=0")));
    assertThat(response.getStatus()).isEqualTo(202);
    return response;
  }

  private void waitForEvents(Map<String, String> expected) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> describeEvents().equals(expected) || !serverFailures.isEmpty());
    assertThat(serverFailures).isEmpty();
    assertThat(describeEvents()).isEqualTo(expected);
  }

  private Map<String, String> describeEvents() {
    Map<String, String> descriptions = new HashMap<>();
    eventTypesByObject.forEach((id, types) -> descriptions.put(id, String.join(" ", types)));
    return descriptions;
  }

  private static String createForm(int port) {
    return "url=http://%s:%d/hook&enabled_events[]=*".formatted(LOOPBACK.getHostAddress(), port);
  }

  private void receiveEvent(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Event event =
          Webhook.constructEvent(
              body, exchange.getRequestHeaders().getFirst("Stripe-Signature"), secret);
      openApi.checkSchema("Event", body);
      HasId object = (HasId) event.getDataObjectDeserializer().getObject().orElseThrow();
      String key =
          object instanceof Charge charge
              ? charge.getId() + " " + charge.getAmountRefunded()
              : object.getId();
      int status = responseStatus;
      if (status == 200) {
        eventTypesByObject
            .computeIfAbsent(key, _ -> new ConcurrentSkipListSet<>())
            .add(event.getType());
      }
      exchange.sendResponseHeaders(status, -1);
    } catch (SignatureVerificationException | RuntimeException | AssertionError e) {
      serverFailures.add(e);
    }
  }
}
