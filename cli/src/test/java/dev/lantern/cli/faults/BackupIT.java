package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.api.MerchantClient;
import dev.lantern.cli.api.OpenApiDocument;
import dev.lantern.cli.api.SavedCardPair;
import dev.lantern.common.Json;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.store.backup.ShardArchive;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Every disk of both sites and the third location is lost under load. */
final class BackupIT extends FaultTestBase {
  private Process archiver;

  @AfterEach
  void killArchiver() {
    if (archiver != null && archiver.isAlive()) {
      archiver.destroyForcibly().onExit().join();
    }
  }

  @Test
  void restoresEveryPaymentFromArchiveThatFollowedTakeover() throws Exception {
    SavedCardPair cards =
        SavedCardPair.saveCards(new MerchantClient(cluster, new OpenApiDocument(), 0));
    startArchiver();
    waitUntilArchived();
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(() ->
            assertThat(cluster.runCommand("status"))
                .containsPattern("Archive +was complete \\d s"));
    assertThat(runBackup("run", "--once").errorOutput()).contains("in use by another process");
    killArchiver();
    Thread.sleep(FAULT_DURATION);
    runBackup("run", "--once", "--snapshot-hours=0").requireSuccess();
    startArchiver();
    injectFaults("kill a");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);
    // So that this archive has no gap.
    stopPayments();
    waitUntilArchived();

    destroyAndRestore();

    cluster.runCommand("cluster", "release-hold", "--reason=test");
    getScenario().waitUntilHealthy();
    cards.assertUnchanged(new MerchantClient(cluster, new OpenApiDocument(), 0));
    // Restored journals start at their snapshots, so this store must copy another one's files.
    repairCluster("kill b-store-1", "wipe b-store-1", "restart b-store-1");
    assertThat(cluster.getSandbox().getDirectory().getLogFile("b-store-1"))
        .content()
        .contains("Copying a snapshot", "Installed a snapshot");
    Thread.sleep(FAULT_DURATION);
    verifyPromises();
    cluster.runCommand("ledger", "check");
    waitUntilArchived();
    assertThat(runBackup("verify").requireSuccess()).contains("epoch 100");
  }

  @Test
  void showsTheWholeGapAfterRestoreAndSettlesWhatTheOperatorAdopts() throws Exception {
    runBackup("run", "--once").requireSuccess();
    assertThat(cluster.runCommand("status")).contains("was complete");
    assertThat(Files.getPosixFilePermissions(getArchive()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(runBackup("restore", "--node=a-store-1").errorOutput()).contains("in use");
    cluster.runCommand("settlement", "close");
    stopPayments();
    // The lost ledger stands in for the merchants' own records.
    Map<String, JsonNode> lostApprovals = readApprovals();
    Set<String> approvedIds = Set.copyOf(lostApprovals.keySet());

    destroyAndRestore();

    int paymentCount = readJsonLines("ledger", "export").size();
    assertThat(cluster.getSandbox().runCommand("settlement", "close").errorOutput())
        .contains("hold");
    List<JsonNode> gap = readJsonLines("settlement", "reconcile");
    waitUntilResolved();
    assertThat(readJsonLines("ledger", "export")).hasSize(paymentCount).isNotEmpty();
    lostApprovals.keySet().removeAll(readApprovals().keySet());
    assertThat(gap)
        .allMatch(line -> line.get("verdict").asString().equals("unknown_reference"))
        .extracting(line -> line.get("object_id").asString())
        .containsExactlyInAnyOrderElementsOf(lostApprovals.keySet());
    assertThat(findReferences("reversal")).isEmpty();
    assertThat(findReferences("refund")).isEmpty();

    JsonNode settledLine =
        gap.stream().filter(line -> line.hasNonNull("batch_id")).findFirst().orElseThrow();
    JsonNode openLine =
        gap.stream().filter(line -> !line.hasNonNull("batch_id")).findFirst().orElseThrow();
    cluster.runCommand(
        "settlement",
        "void",
        settledLine.get("exception_id").asString(),
        openLine.get("exception_id").asString());
    List<JsonNode> adoptedLines =
        gap.stream().filter(line -> !List.of(settledLine, openLine).contains(line)).toList();
    adoptTransactions(adoptedLines, lostApprovals);
    cluster.runCommand("cluster", "release-hold", "--reason=test");
    assertRetryReportsSuccess(
        lostApprovals.get(adoptedLines.getFirst().get("object_id").asString()));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> readJsonLines("settlement", "exceptions").isEmpty());
    Set<String> expectedIds = new HashSet<>(approvedIds);
    expectedIds.addAll(readApprovals().keySet());
    cluster.runCommand("settlement", "close");

    expectedIds.remove(openLine.get("object_id").asString());
    assertThat(findReferences("settled").stream().map(reference -> "pi_" + reference))
        .containsAll(expectedIds)
        .doesNotContain(openLine.get("object_id").asString())
        .doesNotHaveDuplicates();
    assertThat(findReferences("refund")).hasSize(1);
    assertThat(readJsonLines("settlement", "exceptions")).isEmpty();
    cluster.runCommand("ledger", "check", "--full");
  }

  private void adoptTransactions(List<JsonNode> lines, Map<String, JsonNode> paymentsById)
      throws IOException {
    List<String> adoptions = new ArrayList<>();
    for (JsonNode line : lines) {
      JsonNode payment = paymentsById.get(line.get("object_id").asString());
      adoptions.add(
          Json.MAPPER.writeValueAsString(
              Map.of(
                  "id",
                  line.get("exception_id"),
                  "merchant",
                  payment.get("merchant_id"),
                  "sale",
                  payment.get("capture_method").asString().equals("automatic"),
                  "idempotency_key",
                  payment.get("idempotency_key"))));
    }
    Path file = Files.write(cluster.getDirectory().resolve("adoptions.jsonl"), adoptions);
    cluster.runCommand("settlement", "adopt", "--file=" + file);
  }

  /** The second retry names a payment method that does not exist, like one lost in the gap. */
  private void assertRetryReportsSuccess(JsonNode payment) throws IOException {
    int merchantIndex =
        Files.readAllLines(cluster.getSandbox().getDirectory().getMerchantsFile()).stream()
            .map(line -> line.contains(payment.get("merchant_id").asString()))
            .toList()
            .indexOf(true);
    MerchantClient merchant = new MerchantClient(cluster, new OpenApiDocument(), merchantIndex);
    String key = payment.get("idempotency_key").asString();
    for (String paymentMethod : List.of("pm_card_visa", "pm_lost")) {
      String form = MerchantClient.SALE.replace("pm_card_visa", paymentMethod);
      assertThat(merchant.post(MerchantClient.PAYMENTS, form, key).describeError())
          .isEqualTo("400 request_already_succeeded");
    }
  }

  /** The hold stops new payments. */
  private void stopPayments() {
    cluster.runCommand("cluster", "set-hold", "--reason=test");
    waitUntilResolved();
  }

  private void waitUntilResolved() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !cluster.runCommand("ledger", "export").contains("\"pending\""));
  }

  private Map<String, JsonNode> readApprovals() {
    return readJsonLines("ledger", "export").stream()
        .filter(payment -> payment.get("outcome").asString().equals("approved"))
        .collect(Collectors.toMap(payment -> payment.get("id").asString(), payment -> payment));
  }

  private List<String> findReferences(String event) {
    return readJsonLines("dev", "acquirer-log").stream()
        .filter(record -> record.get("event").asString().equals(event))
        .map(record -> record.get("reference").asString())
        .toList();
  }

  /** Follows docs/backup.md. */
  private void destroyAndRestore() throws IOException {
    injectFaults("kill all", "wipe all");
    Stream.of("a-store-1", "a-store-2", "a-store-3")
        .parallel()
        .forEach(store -> runBackup("restore", "--node=" + store).requireSuccess());
    assertThat(runBackup("restore", "--node=a-store-1").errorOutput()).contains("holds data");
    cluster.runCommand(
        "cluster", "rebuild-witnesses", "--witness=witness-1", "--epoch=100", "--active-site=a");
    injectFaults("restart a", "restart b");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Stream.of("a-store-1", "a-store-2", "a-store-3").allMatch(this::isListening));
    injectFaults("restart third");
    getScenario().waitUntilServingFrom("a");
    assertThat(readJsonLines("status", "--json").getFirst().get("recovery_hold").asBoolean())
        .isTrue();
  }

  private boolean isListening(String node) {
    ClusterConfiguration configuration =
        ConfigurationFile.read(cluster.getSandbox().getDirectory().getConfigurationFile());
    try (Socket socket = new Socket()) {
      socket.connect(configuration.getNode(node).admin().advertised().toSocketAddress());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void startArchiver() throws IOException {
    List<String> arguments =
        List.of("backup", "run", getArchive().toString(), "--dir=" + cluster.getDirectory());
    archiver =
        new ProcessBuilder(Launcher.createCommand(arguments))
            .redirectError(
                ProcessBuilder.Redirect.appendTo(
                    cluster.getSandbox().getDirectory().getLogFile("archiver").toFile()))
            .start();
  }

  private void waitUntilArchived() {
    // A response that was in flight can be older than its marker.
    Instant start = Instant.now().plusSeconds(2);
    for (int shard = 0; shard <= cluster.getSandbox().getSettings().shardCount(); shard++) {
      ShardArchive archive = new ShardArchive(getArchive(), shard);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> archive.findLastSyncTime().filter(start::isBefore).isPresent());
    }
  }

  private Launcher.Result runBackup(String subcommand, String... options) {
    return cluster
        .getSandbox()
        .runCommand(
            Stream.concat(
                    Stream.of("backup", subcommand, getArchive().toString()), Stream.of(options))
                .toArray(String[]::new));
  }

  private List<JsonNode> readJsonLines(String... arguments) {
    return Json.MAPPER
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(cluster.runCommand(arguments))
        .readAll();
  }

  private Path getArchive() {
    return cluster.getDirectory().resolve("archive");
  }
}
