package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.api.MerchantClient.Response;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.sandbox.cluster.Launcher;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Plants markers, has them erased, and searches the raw bytes of every file for them. */
class ErasureIT {

  private static final Duration DEADLINE = Duration.ofSeconds(56);
  private static final Duration LIFETIME = DEADLINE.dividedBy(4);
  private static final String JOBS = "/v1/privacy/redaction_jobs";
  private static final String CARD =
      "type=card&card[number]=4242424242424242&card[exp_month]=1&card[exp_year]=2040";

  /** Field 7 of an operation: its tag, its length, and a ciphertext's version and key id. */
  private static final Pattern CIPHERTEXT =
      Pattern.compile("\\x3a(?:([\\x22-\\x7f])|([\\x80-\\xff])([\\x01-\\x07]))(?=\\x01\\x00\\x01)");

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          "--shards=2",
          "--gateways-per-site=1",
          "--stores-per-site=1",
          "--edges=1",
          "--merchants=2",
          "--erasure-seconds=" + DEADLINE.toSeconds());

  private final List<String> erasedMarkers = new ArrayList<>();

  @Test
  void removesErasedDataFromEveryFileWithinTheDeadline() throws Exception {

    Process archiver = startArchiver();
    try {
      eraseAndSearch(new MerchantClient(cluster, new OpenApiDocument(), 0));
    } finally {
      archiver.destroyForcibly().waitFor();
    }
  }

  private void eraseAndSearch(MerchantClient merchant) throws Exception {
    MerchantClient browser =
        merchant.withApiKey(merchant.get("/v1/account").getText("/publishable_key"));
    String saleForm = SALE + "&description=" + plantMarker();
    String saleId = merchant.post(PAYMENTS, saleForm, "sale").getId();
    merchant
        .post(
            "/v1/refunds", "amount=100&payment_intent=" + saleId + "&metadata[a]=" + plantMarker())
        .requireSuccess();
    String checkoutId =
        merchant.post(PAYMENTS, "amount=700&currency=usd&description=" + plantMarker()).getId();
    merchant.post(PAYMENTS + "/" + checkoutId, "description=" + plantMarker()).requireSuccess();
    String customerId = merchant.post("/v1/customers", "name=" + createMarker()).getId();
    merchant
        .post(
            PAYMENTS,
            SALE
                + "&setup_future_usage=off_session&customer="
                + customerId
                + "&description="
                + plantMarker())
        .requireSuccess();
    Response setup = merchant.post("/v1/setup_intents", "customer=" + customerId).requireSuccess();
    List<String> redactedMarkers = List.copyOf(erasedMarkers);
    String tokenId =
        browser
            .post("/v1/payment_methods", CARD + "&billing_details[name]=" + plantMarker())
            .getId();
    assertThat(findMarkers(getDataDirectory(), List.of(erasedMarkers.getLast()))).isNotEmpty();
    String keptMarker = createMarker();
    String keptId = merchant.post(PAYMENTS, SALE + "&description=" + keptMarker).getId();
    Set<String> ciphertexts = readCiphertexts();

    // This customer stays, and so does one of its two cards.
    String subscriberId = merchant.post("/v1/customers", "name=Subscriber").getId();
    String attachedId =
        attachCard(merchant, subscriberId, browser.post("/v1/payment_methods", CARD).getId());
    Set<String> keptCiphertexts = readCiphertexts();
    keptCiphertexts.removeAll(ciphertexts);
    String detachedId =
        attachCard(merchant, subscriberId, merchant.post("/v1/payment_methods", CARD).getId());
    ciphertexts.addAll(readCiphertexts());
    erasedMarkers.addAll(ciphertexts);
    erasedMarkers.removeAll(keptCiphertexts);
    assertThat(erasedMarkers).hasSizeGreaterThanOrEqualTo(6 + 9);
    Path oldArchive = copyArchive();
    // The cards and the token can have expired by now.
    assertThat(findMarkers(oldArchive, redactedMarkers).keySet()).containsAll(redactedMarkers);

    // Site a misses the requests, and returns with files that have everything.
    cluster.injectFault("kill a");
    merchant.post("/v1/payment_methods/" + detachedId + "/detach", "").requireSuccess();
    redactObjects(
        merchant,
        "objects[payment_intents][]=%s&objects[payment_intents][]=%s&objects[customers][]=%s"
            .formatted(saleId, checkoutId, customerId));
    Instant deadline = Instant.now().plus(LIFETIME).plus(DEADLINE);
    cluster.injectFault("restart a");

    Response replay = merchant.post(PAYMENTS, saleForm, "sale");
    assertThat(replay.getId()).isEqualTo(saleId);
    assertThat(replay.getText("/status")).isEqualTo("succeeded");
    assertThatApiShowsNoMarker(merchant, browser, customerId, setup);

    Thread.sleep(Duration.between(Instant.now(), deadline));
    assertThatFilesHoldOnly(keptMarker, keptCiphertexts);
    assertThatCheckFindsOldCopies(oldArchive);

    String payment = "amount=900&currency=usd&confirm=true&payment_method=";
    assertThat(merchant.post(PAYMENTS, payment + tokenId).describeError())
        .isEqualTo("400 payment_method_unexpected_state payment_method");
    merchant
        .post(PAYMENTS, payment + attachedId + "&off_session=true&customer=" + subscriberId)
        .requireSuccess();
    assertThat(merchant.post("/v1/refunds", "payment_intent=" + keptId).getText("/status"))
        .isEqualTo("succeeded");
    cluster.runCommand("ledger", "check");
  }

  private void assertThatApiShowsNoMarker(
      MerchantClient merchant, MerchantClient browser, String customerId, Response setup) {
    for (String target :
        List.of(PAYMENTS + "?expand[]=data.latest_charge", "/v1/refunds", "/v1/events?limit=100")) {
      assertThat(merchant.get(target).requireSuccess().http().body()).doesNotContain(erasedMarkers);
    }
    assertThat(merchant.get("/v1/customers/" + customerId).getJson("/deleted").asBoolean())
        .isTrue();
    assertThat(
            browser
                .get("/v1/setup_intents/%1$s?client_secret=%1$s_secret_".formatted(setup.getId()))
                .getStatus())
        .isEqualTo(404);
  }

  private void assertThatFilesHoldOnly(String keptMarker, Set<String> keptCiphertexts)
      throws IOException {
    assertThat(findMarkers(getDataDirectory(), erasedMarkers)).isEmpty();
    assertThat(findMarkers(getArchive(), erasedMarkers)).isEmpty();
    for (Path directory : List.of(getDataDirectory(), getArchive())) {
      assertThat(findMarkers(directory, List.of(keptMarker))).isNotEmpty();
      assertThat(findMarkers(directory, keptCiphertexts)).isNotEmpty();
    }
    assertThat(cluster.runCommand("erasure", "check", "--archive=" + getArchive()))
        .contains(" 0 files overdue");
  }

  private void redactObjects(MerchantClient merchant, String objects) throws IOException {
    MerchantClient stranger = new MerchantClient(cluster, new OpenApiDocument(), 1);
    assertThat(stranger.post(JOBS, objects).describeError())
        .isEqualTo("400 resource_missing objects[customers]");
    assertThat(merchant.post(JOBS, "").describeError()).isEqualTo("400 parameter_missing objects");
    String canceledPath = JOBS + "/" + merchant.post(JOBS, objects).getId();
    assertThat(merchant.post(canceledPath + "/cancel", "").getText("/status"))
        .isEqualTo("canceled");
    assertThat(merchant.post(canceledPath + "/run", "").getStatus()).isEqualTo(400);

    String path = JOBS + "/" + merchant.post(JOBS, objects).getId();
    assertThat(stranger.post(path + "/run", "").getStatus()).isEqualTo(404);
    assertThat(merchant.get(path).getText("/status")).isEqualTo("ready");
    assertThat(merchant.post(path + "/run", "").getText("/status")).isEqualTo("succeeded");
    assertThat(merchant.post(path + "/run", "").getText("/status")).isEqualTo("succeeded");
  }

  private void assertThatCheckFindsOldCopies(Path oldArchive) {
    Launcher.Result result =
        cluster.getSandbox().runCommand("erasure", "check", "--archive=" + oldArchive);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output())
        .contains(oldArchive.resolve("shard-1").toString())
        .containsAnyOf("holds a journal command", "holds redacted details");
  }

  private Process startArchiver() throws IOException {
    List<String> arguments =
        List.of("backup", "run", getArchive().toString(), "--dir=" + cluster.getDirectory());
    return new ProcessBuilder(Launcher.createCommand(arguments))
        .redirectErrorStream(true)
        .redirectOutput(cluster.getSandbox().getDirectory().getLogFile("archiver").toFile())
        .start();
  }

  private Path copyArchive() {
    Path copy = cluster.getDirectory().resolve("old-archive");
    cluster.runCommand("backup", "run", "--once", copy.toString());
    return copy;
  }

  private static String attachCard(MerchantClient merchant, String customerId, String cardId) {
    return merchant
        .post("/v1/payment_methods/" + cardId + "/attach", "customer=" + customerId)
        .getId();
  }

  private String plantMarker() {
    erasedMarkers.add(createMarker());
    return erasedMarkers.getLast();
  }

  /** Random text has no repetition, so a compressed file holds it as it is. */
  private static String createMarker() {
    byte[] bytes = new byte[12];
    new SecureRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  /** Returns the authentication tag of each ciphertext in the journals. */
  private Set<String> readCiphertexts() throws IOException {
    Set<String> tags = new HashSet<>();
    for (Path file : listFiles(getDataDirectory())) {
      String content = file.getParent().endsWith("journal") ? readFile(file) : "";
      for (Matcher field = CIPHERTEXT.matcher(content); field.find(); ) {
        int length =
            field.group(1) == null
                ? (field.group(2).charAt(0) & 0x7f) | field.group(3).charAt(0) << 7
                : field.group(1).charAt(0);
        tags.add(content.substring(field.end() + length - 16, field.end() + length - 4));
      }
    }
    return tags;
  }

  /** Returns the files below {@code directory} that hold each marker. */
  private static Map<String, List<Path>> findMarkers(Path directory, Collection<String> markers)
      throws IOException {
    Map<String, List<Path>> filesByMarker = new TreeMap<>();
    for (Path file : listFiles(directory)) {
      String content = readFile(file);
      markers.stream()
          .filter(content::contains)
          .forEach(
              marker -> filesByMarker.computeIfAbsent(marker, _ -> new ArrayList<>()).add(file));
    }
    return filesByMarker;
  }

  /** Tolerates the files that the nodes delete meanwhile. */
  private static List<Path> listFiles(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? List.of(path)
        : Stream.of(children).flatMap(child -> listFiles(child.toPath()).stream()).toList();
  }

  private static String readFile(Path file) throws IOException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException _) {
      return "";
    }
  }

  private Path getDataDirectory() {
    return cluster.getDirectory().resolve("data");
  }

  private Path getArchive() {
    return cluster.getDirectory().resolve("archive");
  }
}
