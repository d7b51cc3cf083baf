package dev.lantern.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.stripe.Stripe;
import com.stripe.StripeClient;
import com.stripe.exception.SignatureVerificationException;
import com.stripe.model.BalanceTransaction;
import com.stripe.model.Event;
import com.stripe.model.Payout;
import com.stripe.net.Webhook;
import com.stripe.param.BalanceTransactionListParams;
import com.stripe.param.PayoutListParams;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Fees and payouts on a real cluster, read with Stripe's SDK, across a takeover during a run. */
final class PayoutIT {
  private static final String MERCHANT = "acct_000000001";
  private static final String IBAN = "DE89370400440532013000";

  /** The background load uses other currencies. */
  private static final String SALE = "amount=1000&currency=chf&confirm=true&payment_method=";

  private static final int SALE_COUNT = 25;

  /** A run for this many merchants lasts over a second, so the site is lost while it posts. */
  @RegisterExtension final TestCluster cluster = new TestCluster("--merchants=10000");

  private final OpenApiDocument openApi = new OpenApiDocument();
  private final Set<String> eventTypes = ConcurrentHashMap.newKeySet();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private volatile String secret = "";

  PayoutIT() throws IOException {
    server.createContext("/hook", this::receiveEvent);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void paysEachBalanceOnceAcrossATakeover() throws Exception {
    cluster.runCommand("payout", "set-plan", "default", "--percent=1.5", "--fixed=usd=0.10");
    cluster.runCommand("payout", "set-plan", "plus", "--percent=2.9", "--fixed=chf=0.30");
    Path csv = cluster.getDirectory().resolve("billing.csv");
    Files.writeString(csv, "Merchant;Fee plan;IBAN\n" + MERCHANT + ";Plus;" + IBAN + "\n");
    cluster.runCommand("merchant", "import-billing", csv.toString());
    Scenario scenario = cluster.startScenario(TestCluster.createLoadProfile());
    MerchantClient merchant = new MerchantClient(cluster, openApi, 0);
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/hook";
    secret =
        merchant
            .post(
                "/v1/webhook_endpoints",
                "enabled_events[]=payout.*&api_version=" + Stripe.API_VERSION + "&url=" + url)
            .getText("/secret");
    String saleId = merchant.post(MerchantClient.PAYMENTS, SALE + "pm_card_visa", "=1+1").getId();
    MerchantClient.sendConcurrently(
        SALE_COUNT - 1, _ -> merchant.post(MerchantClient.PAYMENTS, SALE + "pm_card_visa"));
    merchant.post(MerchantClient.PAYMENTS, SALE + "pm_card_createDispute").requireSuccess();
    merchant.post("/v1/refunds", "amount=400&payment_intent=" + saleId).requireSuccess();
    cluster.runCommand(
        "payout", "adjust", MERCHANT, "--amount=-1.25", "--currency=CHF", "--reason=x", "--key=1");
    cluster.runCommand("settlement", "close");

    CompletableFuture<String> run =
        CompletableFuture.supplyAsync(() -> cluster.runCommand("payout", "run"));
    await()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofMinutes(1))
        .until(() -> !merchant.get("/v1/payouts").listTexts("/id").isEmpty());
    scenario.injectFault("kill a");
    assertThat(run).isNotDone();
    assertThat(run.join()).contains("payouts-000001.xml");

    StripeClient stripe = createStripeClient();
    Payout payout = stripe.v1().payouts().retrieve("po_000001M1CHF");
    assertThat(payout.getAmount()).isEqualTo(SALE_COUNT * 941 - 59 - 400 - 125);
    checkTransactions(stripe, payout);
    cluster.runCommand("payout", "return", "PO-000001M1CHF", "--reason=AC04");
    assertThat(merchant.get("/v1/payouts/" + payout.getId()).getText("/failure_code"))
        .isEqualTo("account_closed");
    merchant.get("/v1/balance_transactions?payout=" + payout.getId()).requireSuccess();
    merchant.get("/v1/events?type=payout.*").requireSuccess();
    assertThat(
            new MerchantClient(cluster, openApi, 1)
                .get("/v1/payouts/" + payout.getId())
                .describeError())
        .isEqualTo("404 resource_missing id");
    cluster.runCommand("merchant", "import-billing", csv.toString());
    cluster.runCommand("payout", "run");
    assertThat(merchant.get("/v1/payouts/po_000002M1CHF").getStatus()).isEqualTo(404);
    assertThat(cluster.runCommand("merchant", "billing", MERCHANT)).contains(payout.getId());
    cluster.runCommand("merchant", "billing", MERCHANT, "--iban=CH9300762011623852957");
    cluster.runCommand("payout", "run");
    List<String> payouts = new ArrayList<>();
    for (Payout listed :
        stripe
            .v1()
            .payouts()
            .list(PayoutListParams.builder().setLimit(1L).build())
            .autoPagingIterable()) {
      if (listed.getCurrency().equals("chf")) {
        payouts.add(listed.getStatus() + " " + listed.getAmount());
      }
    }
    assertThat(payouts)
        .containsExactly("paid " + payout.getAmount(), "failed " + payout.getAmount());
    await()
        .until(() -> eventTypes.equals(Set.of("payout.created", "payout.paid", "payout.failed")));

    Scenario.Outcome outcome = scenario.finish();
    outcome.requirePassed();
    assertThat(List.of(Check.SETTLED_MONEY_ACCOUNTED, Check.PAYOUT_SENT_ONCE))
        .allMatch(check -> outcome.verification().getResult(check).caseCount() > 100);
    List<CSVRecord> accounts = readReport("trial-balance");
    assertThat(accounts).anyMatch(row -> row.get("account").equals("merchant_fees"));
    Stream<BigDecimal> balances = accounts.stream().map(row -> new BigDecimal(row.get("closing")));
    assertThat(balances.reduce(BigDecimal.ZERO, BigDecimal::add)).isZero();
    cluster.runCommand("ledger", "check");
  }

  /** The payout's transactions sum to zero, and the statement has the same times and amounts. */
  private void checkTransactions(StripeClient stripe, Payout payout) throws Exception {
    List<String> listed = new ArrayList<>();
    long netAmount = 0;
    BalanceTransactionListParams query =
        BalanceTransactionListParams.builder().setPayout(payout.getId()).setLimit(7L).build();
    for (BalanceTransaction item :
        stripe.v1().balanceTransactions().list(query).autoPagingIterable()) {
      assertThat(item.getAvailableOn()).isLessThanOrEqualTo(Instant.now().getEpochSecond());
      netAmount += item.getNet();
      listed.add(
          String.join(
              " ",
              item.getId(),
              Instant.ofEpochSecond(item.getCreated()).toString(),
              BigDecimal.valueOf(item.getAmount(), 2).toString(),
              BigDecimal.valueOf(item.getFee(), 2).toString()));
    }
    assertThat(netAmount).isZero();
    assertThat(listed).hasSize(SALE_COUNT + 5);
    List<CSVRecord> statement = readReport("statement", MERCHANT);
    assertThat(statement).anyMatch(row -> row.get("idempotency_key").equals("'=1+1"));
    assertThat(statement)
        .filteredOn(row -> row.get("currency").equals("chf") && !row.get("id").isEmpty())
        .map(row ->
            String.join(
                " ", row.get("id"), row.get("created_at"), row.get("amount"), row.get("fee")))
        .isEqualTo(listed.reversed());
  }

  private List<CSVRecord> readReport(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("payout"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--from=2020-01-01", "--through=2099-12-31"));
    String text = cluster.runCommand(command.toArray(String[]::new));
    return CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get()).getRecords();
  }

  private StripeClient createStripeClient() throws IOException {
    SSLContext tls =
        TlsContexts.createJdkClientContext(Path.of(cluster.getManifest().caCertificate()));
    // The SDK has no setting for a trust store, and no other test uses HttpsURLConnection.
    HttpsURLConnection.setDefaultSSLSocketFactory(tls.getSocketFactory());
    return StripeClient.builder()
        .setApiKey(cluster.getApiKey(0))
        .setApiBase(cluster.getManifest().url())
        .build();
  }

  private void receiveEvent(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      Event event =
          Webhook.constructEvent(
              body, exchange.getRequestHeaders().getFirst("Stripe-Signature"), secret);
      if (event.getDataObjectDeserializer().getObject().orElseThrow() instanceof Payout) {
        eventTypes.add(event.getType());
      }
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
    } catch (SignatureVerificationException e) {
      throw new IOException(e);
    }
  }
}
