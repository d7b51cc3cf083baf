package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
import java.util.List;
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
    if (archiver != null) {
      archiver.destroyForcibly().onExit().join();
    }
  }

  @Test
  void restoresEveryPaymentFromArchiveThatFollowedTakeover() throws Exception {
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
    // The hold stops new payments, so that this archive has no gap.
    cluster.runCommand("cluster", "set-hold", "--reason=test");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !cluster.runCommand("ledger", "export").contains("\"pending\""));
    waitUntilArchived();

    destroyAndRestore();

    cluster.runCommand("cluster", "release-hold", "--reason=test");
    getScenario().waitUntilWhole();
    Thread.sleep(FAULT_DURATION);
    verifyPromises();
    cluster.runCommand("ledger", "check");
    waitUntilArchived();
    assertThat(runBackup("verify").requireSuccess()).contains("epoch 100");
  }

  @Test
  void refusesPaymentsAndVoidsNoLostApprovalAfterRestoreWithGap() throws Exception {
    runBackup("run", "--once").requireSuccess();
    assertThat(cluster.runCommand("status")).contains("was complete");
    assertThat(Files.getPosixFilePermissions(getArchive()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(runBackup("restore", "--node=a-store-1").errorOutput()).contains("in use");
    Thread.sleep(FAULT_DURATION);

    destroyAndRestore();

    List<JsonNode> ledger = readJsonLines("ledger", "export");
    assertThat(cluster.getSandbox().runCommand("settlement", "close").errorOutput())
        .contains("hold");
    Thread.sleep(FAULT_DURATION);
    assertThat(cluster.runCommand("settlement", "reconcile")).contains("unknown_reference");
    assertThat(readJsonLines("ledger", "export")).hasSameSizeAs(ledger).isNotEmpty();
    Set<String> knownIds =
        ledger.stream().map(payment -> payment.get("id").asString()).collect(Collectors.toSet());
    assertThat(readJsonLines("dev", "acquirer-log"))
        .filteredOn(record -> !knownIds.contains("pi_" + record.path("reference").asString("")))
        .extracting(record -> record.get("event").asString())
        .containsOnly("authorization");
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
