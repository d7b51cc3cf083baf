package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.AUTHORIZATION;
import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Starts a cluster on the disks that each release wrote. The files hold sandbox keys only, and are
 * never regenerated once their release is published; see docs/contributing.md.
 */
final class StoredDataIT {
  private static final Path RELEASES = Path.of("src/test/releases");
  private static final String RELEASE_WITHOUT_BACKUP = "26e7077.tar.gz";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CHECKPOINT_WAIT = Duration.ofSeconds(11);
  private static final String RELEASE_PROPERTY = "lantern.release";
  private static final List<String> LIST_PATHS =
      List.of("/v1/customers", "/v1/disputes", "/v1/payouts", "/v1/balance_transactions?limit=100");
  private static final String EXPECTED_FILE = "expected.json";
  private static final int SHORT_ID_LENGTH = 15;
  private static final String CARD =
      "type=card&card[number]=4242424242424242&card[exp_month]=12&card[exp_year]=2045";

  private record Exchange(String path, String form, String key, int status, JsonNode body) {}

  /** Releases before 0.4.0 have no {@code lists}, which maps a path to its response. */
  private record Expected(
      List<Exchange> exchanges,
      String paymentMethodId,
      List<JsonNode> ledger,
      @Nullable Map<String, JsonNode> lists) {}

  /** While the data is written, frequent erasure passes seal its few records into segments. */
  @RegisterExtension
  private final TestCluster cluster =
      System.getProperty(RELEASE_PROPERTY) == null
          ? new TestCluster("--merchants=2", "--log-replicas=1")
          : new TestCluster("--merchants=2", "--log-replicas=1", "--erasure-seconds=56");

  private final OpenApiDocument openApi = new OpenApiDocument();
  private final List<Exchange> exchanges = new ArrayList<>();

  static List<Path> listReleases() throws IOException {
    try (Stream<Path> files = Files.list(RELEASES)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void servesDataOfRelease(Path release) throws IOException {
    cluster.injectFault("kill all");
    cluster.injectFault("wipe all");
    runTar("-xzf", release.toAbsolutePath().toString());
    cluster.injectFault("restart all");
    cluster
        .getSandbox()
        .waitForHealth("the cluster is healthy", TIMEOUT, health -> health.isHealthy());
    Expected expected =
        Json.MAPPER.readValue(cluster.getDirectory().resolve(EXPECTED_FILE), Expected.class);
    MerchantClient merchant = new MerchantClient(cluster, openApi, 0);

    for (Exchange exchange : expected.exchanges()) {
      Response replay = merchant.post(exchange.path(), exchange.form(), exchange.key());
      assertThat(replay.getStatus()).isEqualTo(exchange.status());
      assertThat(replay.getJson("")).isEqualTo(exchange.body());
      assertThat(replay.getHeader("Idempotent-Replayed")).as("%s", exchange).isEqualTo("true");
    }
    assertThat(exportLedger()).containsExactlyInAnyOrderElementsOf(expected.ledger());
    if (expected.lists() != null) {
      assertThat(readLists(merchant)).isEqualTo(expected.lists());
    }
    checkStoredCard(merchant, expected.paymentMethodId());
    cluster.runCommand("ledger", "check");
    if (!release.endsWith(RELEASE_WITHOUT_BACKUP)) {
      cluster.runCommand("backup", "verify", cluster.getDirectory().resolve("archive").toString());
    }
  }

  @Test
  @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
  void writeDataOfThisRelease() throws IOException, InterruptedException {
    MerchantClient merchant = new MerchantClient(cluster, openApi, 0);
    String paymentMethodId = recordPost(merchant, "/v1/payment_methods", CARD).getId();
    cluster.runCommand("payout", "set-plan", "default", "--percent=1.5", "--fixed=usd=0.10");
    Path billing = cluster.getDirectory().resolve("billing.csv");
    Files.writeString(billing, "merchant,iban\nacct_000000001,DE89370400440532013000\n");
    cluster.runCommand("merchant", "import-billing", billing.toString());
    recordPost(merchant, PAYMENTS, SALE.replace("visa", "createDispute")).requireSuccess();
    recordLifecycle(merchant);
    closeBatches();
    waitForDispute(merchant, "needs_response");
    closeBatches();
    waitForDispute(merchant, "lost");
    // The earlier operations reach shard storage, and most later ones exist only in the journal.
    Thread.sleep(CHECKPOINT_WAIT);
    recordLifecycle(merchant);
    closeBatches();
    cluster.runCommand("payout", "run");
    assertThat(merchant.get("/v1/payouts").listTexts("/id")).isNotEmpty();
    cluster.runCommand(
        "backup", "run", "--once", cluster.getDirectory().resolve("archive").toString());
    Json.MAPPER.writeValue(
        cluster.getDirectory().resolve(EXPECTED_FILE),
        new Expected(exchanges, paymentMethodId, exportLedger(), readLists(merchant)));
    cluster.injectFault("kill all");

    Path release =
        Files.createDirectories(RELEASES).resolve(System.getProperty(RELEASE_PROPERTY) + ".tar.gz");
    runTar(
        "-czf",
        release.toAbsolutePath().toString(),
        "--numeric-owner",
        // RocksDB's informational files name the directory in which they were written.
        "--exclude=LOG*",
        "--exclude=OPTIONS-*",
        // Each run of the test has its own certificate authority.
        "--exclude=cluster-authority-*",
        "data",
        "archive",
        "secrets/hmac.key",
        "secrets/card-keys",
        cluster.getSandbox().getDirectory().getMerchantsFile().getFileName().toString(),
        EXPECTED_FILE);
  }

  /** The card pays, and survives the upgrade step that retires the ids without a secret. */
  private void checkStoredCard(MerchantClient merchant, String id) {
    String key = MerchantClient.createKey();
    String form = SALE.replace("pm_card_visa", id);
    Response payment = merchant.post(PAYMENTS, form, key).requireSuccess();
    if (id.length() > SHORT_ID_LENGTH) {
      return;
    }
    String newId = merchant.post("/v1/payment_methods", "payment_method=" + id).getId();

    cluster.runCommand("merchant", "configure", "--all", "--refuse-short-card-ids", "true");

    await()
        .atMost(TIMEOUT)
        .until(() -> merchant.get("/v1/payment_methods/" + id).getStatus() == 404);
    // The other gateways can be a poll behind the one that has answered.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> merchant.post(PAYMENTS, form).describeError(),
            "400 resource_missing payment_method"::equals);
    assertThat(merchant.post(PAYMENTS, form, key).http().body()).isEqualTo(payment.http().body());
    assertThat(
            merchant.post(PAYMENTS, SALE.replace("pm_card_visa", newId)).getText("/payment_method"))
        .isEqualTo(newId)
        .hasSizeGreaterThan(SHORT_ID_LENGTH);
  }

  private void recordLifecycle(MerchantClient merchant) {
    String sale = recordPost(merchant, PAYMENTS, SALE).getId();
    assertThat(recordPost(merchant, PAYMENTS, SALE + "_chargeDeclined").getStatus()).isEqualTo(402);
    recordPost(merchant, "/v1/refunds", "amount=500&payment_intent=" + sale).requireSuccess();
    for (String action : List.of("/capture", "/cancel")) {
      String authorization = recordPost(merchant, PAYMENTS, AUTHORIZATION).getId();
      recordPost(merchant, PAYMENTS + "/" + authorization + action, "").requireSuccess();
    }
    String customer = recordPost(merchant, "/v1/customers", "name=Subscriber").getId();
    String charge = "amount=700&currency=usd&customer=" + customer;
    String checkout =
        recordPost(merchant, PAYMENTS, charge + "&setup_future_usage=off_session").getId();
    String confirmPath = PAYMENTS + "/" + checkout + "/confirm";
    assertThat(
            recordPost(merchant, confirmPath, "payment_method=pm_card_visa_chargeDeclined")
                .getStatus())
        .isEqualTo(402);
    String card = recordPost(merchant, "/v1/payment_methods", CARD).getId();
    recordPost(merchant, confirmPath, "payment_method=" + card).requireSuccess();
    recordPost(merchant, PAYMENTS, charge + "&confirm=true&off_session=true&payment_method=" + card)
        .requireSuccess();
  }

  private void closeBatches() {
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.getSandbox().runCommand("settlement", "close").exitCode() == 0);
  }

  private static void waitForDispute(MerchantClient merchant, String status) {
    await()
        .atMost(TIMEOUT.multipliedBy(2))
        .until(() -> merchant.get("/v1/disputes").listTexts("/status"), List.of(status)::equals);
  }

  private static Map<String, JsonNode> readLists(MerchantClient merchant) {
    return LIST_PATHS.stream()
        .collect(
            Collectors.toMap(
                path -> path, path -> merchant.get(path).requireSuccess().getJson("")));
  }

  private Response recordPost(MerchantClient merchant, String path, String form) {
    String key = MerchantClient.createKey();
    Response response = merchant.post(path, form, key);
    exchanges.add(new Exchange(path, form, key, response.getStatus(), response.getJson("")));
    return response;
  }

  private List<JsonNode> exportLedger() {
    return cluster.runCommand("ledger", "export").lines().map(Json.MAPPER::readTree).toList();
  }

  private void runTar(String... arguments) {
    List<String> command =
        new ArrayList<>(List.of("tar", "--no-same-owner", "-C", cluster.getDirectory().toString()));
    command.addAll(List.of(arguments));
    Launcher.runProgram(command, TIMEOUT).requireSuccess();
  }
}
