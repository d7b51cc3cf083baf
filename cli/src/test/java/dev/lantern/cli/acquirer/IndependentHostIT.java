package dev.lantern.cli.acquirer;

import static dev.lantern.cli.acquirer.HostFixture.MERCHANT_IDS;
import static dev.lantern.cli.acquirer.HostFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.acquirer.host.HostLedger.Transaction;
import dev.lantern.cli.acquirer.host.IndependentHost;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.cluster.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Connects a host that shares no code with Lantern as docs/acquirers.md tells an operator to, and
 * judges a takeover and a close from the host's own books. Each payment has its own amount.
 */
final class IndependentHostIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final int CLIENT_COUNT = 12;

  /** The index of a merchant that has no id at the host. */
  private static final int STRANGER = 2;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster("--shards=2", "--merchants=3", "--gateways-per-site=1");

  private final AtomicLong lastAmount = new AtomicLong(10_000);
  private final Map<Long, String> outcomesByAmount = new ConcurrentHashMap<>();
  private HttpClient client;

  @BeforeEach
  void createClient() {
    client = cluster.createHttpClient();
  }

  @Test
  void settlesExactlyWhatMerchantsWereToldThroughATakeover(@TempDir Path directory)
      throws Exception {
    try (HostFixture fixture = new HostFixture(directory)) {
      IndependentHost host = fixture.host;
      connectHost(fixture, directory);
      long refundAmount = sendFollowUpsAndFaults(directory);
      checkSignOff(host);
      runTakeover(host);
      sendPayment(STRANGER, lastAmount.incrementAndGet(), "");
      long strangersAmount = lastAmount.get();
      checkFailingStatus();

      cluster.runCommand("settlement", "close");

      List<Long> expectedAmounts = new ArrayList<>(List.of(-refundAmount));
      outcomesByAmount.remove(strangersAmount);
      outcomesByAmount.forEach((amount, outcome) -> {
        if (outcome.equals("approved")) {
          expectedAmounts.add(amount);
        }
      });
      List<Transaction> live =
          host.getLedger().getTransactions().stream().filter(it -> !it.isReversed()).toList();
      assertThat(live).noneMatch(it -> it.batchId().isEmpty());
      assertThat(live)
          .map(it -> it.kind() == 'R' ? -it.amount() : it.amount())
          .containsExactlyInAnyOrderElementsOf(expectedAmounts);
      assertThat(live)
          .filteredOn(it -> it.kind() != 'R')
          .map(it -> List.of(18, 25, 41, 42, 43).stream().map(it.request()::get).toList())
          .containsOnly(
              List.of(
                  "5411",
                  "59",
                  "WEB00001",
                  MERCHANT_IDS.get(0),
                  "%-25s%-13sUS".formatted("CORNER SHOP", "Boston")),
              List.of(
                  "0742",
                  "08",
                  "T0000002",
                  "%-15s".formatted(MERCHANT_IDS.get(1)),
                  "%-38s  ".formatted("VET")));
      assertThat(host.getViolations()).isEmpty();
      assertThat(cluster.runCommand("ledger", "export"))
          .contains("\"" + live.getLast().id() + "\"");
      cluster.runCommand("ledger", "check");
    }
  }

  private void connectHost(HostFixture fixture, Path directory) throws IOException {
    String entry =
        ConfigurationFile.formatAcquirers(List.of(fixture.createProfile(fixture.credentials)));
    Files.writeString(
        cluster.getSandbox().getDirectory().getConfigurationFile(),
        entry.substring(entry.indexOf('\n') + 1),
        StandardOpenOption.APPEND);
    assertThat(
            cluster.runCommand("acquirer", "test", NAME, "--merchant-id", MERCHANT_IDS.getFirst()))
        .contains("reversal  ok", "capture   ok");
    for (String fault : List.of("kill a", "kill b", "restart a", "restart b")) {
      cluster.injectFault(fault);
    }
    cluster.getSandbox().waitForHealth("the cluster is healthy", TIMEOUT, ClusterHealth::isHealthy);
    Path profiles =
        Files.writeString(
            directory.resolve("profiles.csv"),
            """
            Merchant;Acquirer;MID;TID;MCC;Descriptor;City;Country;Entry mode
            %s;bank;%s;;5411;CORNER SHOP;Boston;us;
            %s;bank;%s;T0000002;742;VET;;;MOTO
            """
                .formatted(
                    MerchantIds.formatId(1),
                    MERCHANT_IDS.get(0),
                    MerchantIds.formatId(2),
                    MERCHANT_IDS.get(1)));
    cluster.runCommand("merchant", "import-profiles", profiles.toString());
    Polling.waitUntil(
        "the witnesses know the acquirer",
        TIMEOUT,
        () -> cluster.runCommand("acquirer", "list").contains(NAME));
    cluster.runCommand("acquirer", "set", NAME, "--weight", "10", "--reason", "test");
    List.of(
            "a --merchants " + MerchantIds.formatId(STRANGER + 1),
            "b --maintenance on",
            "c --weight 0",
            "d --currencies except:usd",
            "e --currencies eur,gbp",
            "f --brands amex")
        .parallelStream()
        .forEach(change ->
            cluster.runCommand(("acquirer set " + change + " --reason test").split(" ", -1)));
  }

  /** Each of these makes Lantern name a transaction by the host's opaque id. */
  private long sendFollowUpsAndFaults(Path directory) throws IOException {
    String captured = obtainApproval(0, "&capture_method=manual");
    // The host does not know this id, so the capture and the refund need the payment's own.
    importMerchantId(directory, "LATER");
    assertThat(post(0, PAYMENTS + "/" + captured + "/capture", "").path("status").asString())
        .isEqualTo("succeeded");
    long refundAmount = 500;
    assertThat(
            post(0, "/v1/refunds", "payment_intent=" + captured + "&amount=" + refundAmount)
                .path("status")
                .asString())
        .isEqualTo("succeeded");
    importMerchantId(directory, MERCHANT_IDS.getFirst());
    Launcher.Result refusal = runImport(directory, "X".repeat(16));
    assertThat(refusal.errorOutput()).contains("acquirer bank: field 42", "Nothing was imported");
    String canceled = obtainApproval(1, "&capture_method=manual");
    outcomesByAmount.remove(lastAmount.get());
    assertThat(post(1, PAYMENTS + "/" + canceled + "/cancel", "").path("status").asString())
        .isEqualTo("canceled");
    List.of(
            IndependentHost.DUPLICATED_AMOUNT,
            IndependentHost.UNANSWERED_AMOUNT,
            IndependentHost.FORGED_AMOUNT)
        .parallelStream()
        .forEach(amount ->
            assertThat(sendPayment(0, amount, "").path("outcome").asString())
                .isEqualTo("approved"));
    return refundAmount;
  }

  private void importMerchantId(Path directory, String merchantId) throws IOException {
    assertThat(runImport(directory, merchantId).exitCode()).isZero();
    Polling.waitUntil(
        "the gateway has the id",
        TIMEOUT,
        () -> cluster.runCommand("merchant", "show", MerchantIds.formatId(1)).contains(merchantId));
  }

  private Launcher.Result runImport(Path directory, String merchantId) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("id.csv"),
            "merchant,acquirer,merchant_id\n%s,bank,%s\n"
                .formatted(MerchantIds.formatId(1), merchantId));
    return cluster.getSandbox().runCommand("merchant", "import-profiles", file.toString());
  }

  private void checkSignOff(IndependentHost host) {
    host.closeService();
    waitForStatus("UNREACHABLE: " + NAME);
    host.openService();
    obtainApproval(0, "");
  }

  private void runTakeover(IndependentHost host) throws Exception {
    ClusterHealth before =
        cluster
            .getSandbox()
            .waitForHealth("the cluster is healthy", TIMEOUT, ClusterHealth::isHealthy);
    String activeSite = before.isServingFrom("a") ? "a" : "b";
    runTraffic(
        lastAmount::incrementAndGet,
        () -> {
          waitForPayments();
          host.changeKeys();
          Polling.waitUntil("a key has changed", TIMEOUT, () -> host.getKeyChangeCount() > 0);
          waitForPayments();
          try {
            cluster.injectFault("kill " + activeSite);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          waitForPayments();
        });
    cluster
        .getSandbox()
        .waitForHealth(
            "the other site serves",
            TIMEOUT,
            health -> health.isServingFrom(activeSite.equals("a") ? "b" : "a"));
  }

  private void checkFailingStatus() throws Exception {
    runTraffic(
        () -> IndependentHost.REJECTED_AMOUNT,
        () -> waitForStatus("Acquirer " + NAME + " +FAILING"));
    assertThat(cluster.runCommand("status")).containsPattern("Acquirer b +in maintenance");
  }

  private void runTraffic(LongSupplier amounts, Runnable steps) throws Exception {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    List<Future<?>> clients = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < CLIENT_COUNT; index++) {
        int merchant = index % MERCHANT_IDS.size();
        clients.add(
            executor.submit(() -> {
              while (isRunning.get()) {
                sendPayment(merchant, amounts.getAsLong(), "");
              }
            }));
      }
      try {
        steps.run();
      } finally {
        isRunning.set(false);
      }
    }
    for (Future<?> finished : clients) {
      finished.get();
    }
  }

  private void waitForPayments() {
    long expectedCount = countApprovals() + 5L * CLIENT_COUNT;
    Polling.waitUntil(
        "more payments are approved", TIMEOUT, () -> countApprovals() >= expectedCount);
  }

  private long countApprovals() {
    return outcomesByAmount.values().stream().filter("approved"::equals).count();
  }

  private void waitForStatus(String pattern) {
    Polling.waitUntil(
        "the status has " + pattern,
        TIMEOUT,
        () ->
            cluster.getSandbox().runCommand("status").output().matches("(?s).*" + pattern + ".*"));
  }

  private String obtainApproval(int merchant, String parameters) {
    JsonNode payment = sendPayment(merchant, lastAmount.incrementAndGet(), parameters);
    assertThat(payment.path("outcome").asString()).as(payment.toString()).isEqualTo("approved");
    return payment.path("id").asString();
  }

  private JsonNode sendPayment(int merchant, long amount, String parameters) {
    JsonNode body =
        post(
            merchant,
            PAYMENTS,
            "currency=usd&confirm=true&payment_method=pm_card_visa&amount=" + amount + parameters);
    JsonNode payment = body.has("error") ? body.at("/error/payment_intent") : body;
    assertThat(payment.path("outcome").asString())
        .as(body.toString())
        .isIn("approved", "declined", "failed");
    outcomesByAmount.put(amount, payment.path("outcome").asString());
    return payment;
  }

  /** Repeats a request under one key until it has a final answer. */
  private JsonNode post(int merchant, String path, String form) {
    List<String> bodies = new ArrayList<>();
    String key = UUID.randomUUID().toString();
    Polling.waitUntil(
        "a final answer to " + path,
        TIMEOUT,
        () -> {
          try {
            HttpResponse<String> response =
                client.send(
                    HttpRequest.newBuilder(URI.create(cluster.getManifest().url() + path))
                        .header("Authorization", "Bearer " + cluster.getApiKey(merchant))
                        .header("Idempotency-Key", key)
                        .header("Content-Type", "application/x-www-form-urlencoded")
                        .POST(HttpRequest.BodyPublishers.ofString(form))
                        .timeout(TIMEOUT)
                        .build(),
                    HttpResponse.BodyHandlers.ofString());
            bodies.add(response.body());
            return !Set.of(202, 429, 503).contains(response.statusCode());
          } catch (IOException retryable) {
            return false;
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
    return Json.MAPPER.readTree(bodies.getLast());
  }
}
