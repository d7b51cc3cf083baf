package dev.lantern.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.SeaweedFs;
import dev.lantern.common.Json;
import dev.lantern.common.config.ColdStorageSettings;
import dev.lantern.common.config.ColdStorageSettings.Target;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.replication.witness.SegmentSummary;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Under load, site a evicts every segment to an S3 server, and site b to its default directory. */
final class ColdStorageIT extends FaultTestBase {
  private static final List<String> STORES = List.of("a-store-1", "b-store-1");

  ColdStorageIT() {
    super(
        "--shards=1",
        "--stores-per-site=1",
        "--replicas-per-site=1",
        "--gateways-per-site=1",
        "--ledger-size=100000");
  }

  @BeforeAll
  static void requireServer() {
    SeaweedFs.assumeInstalled();
  }

  @Test
  void servesEvictedPaymentsThroughDamageATakeoverARebuildAndARestore() throws Exception {
    damageSegment("a-store-1");
    cluster.runCommand("ledger", "export");
    assertThat(readLog("a-store-1")).contains("A segment is damaged").doesNotContain("snapshot");

    try (SeaweedFs server = new SeaweedFs(cluster.getDirectory().resolve("seaweedfs"))) {
      Path file = cluster.getSandbox().getDirectory().getConfigurationFile();
      ColdStorageSettings settings =
          new ColdStorageSettings(0, new Target(null, server.getBucket()), null);
      ConfigurationFile.write(file, ConfigurationFile.read(file).withColdStorage(settings));
      repairCluster("kill b-store-1", "restart b-store-1");
      injectFaults("kill a-store-1", "restart a-store-1");
      waitUntilEvicted();
      runBackup("run", "--once");

      // Site b leads, or takes over. Its store is then rebuilt from site a's bucket.
      replayOldKeys();
      injectFaults("kill b");
      getScenario().waitUntilServingFrom("a");
      replayOldKeys();
      repairCluster("wipe b-store-1", "restart b");
      waitUntilEvicted();

      server.deleteObjects("site-a/");
      replayOldKeys();
      assertThat(readLog("a-store-1")).contains("A cold object is lost");
      waitUntilEvicted();
      verifyPromises();

      runBackup("run", "--once", "--snapshot-hours=0");
      server.deleteObjects("site-a/");
      restoreCluster();
      replayOldKeys();
      cluster.runCommand("ledger", "check");
    }
  }

  private void restoreCluster() throws IOException {
    injectFaults("kill all", "wipe all");
    runBackup("restore", "--node=a-store-1");
    assertThat(listSegments("a-store-1")).hasSize(1);
    cluster.runCommand(
        "cluster", "rebuild-witnesses", "--witness=witness-1", "--epoch=100", "--active-site=a");
    long startCount = countStarts();
    injectFaults("restart a", "restart b");
    await().atMost(Duration.ofMinutes(1)).until(() -> countStarts() > startCount);
    injectFaults("restart third");
    cluster.getSandbox().waitForHealth("site a serves", Duration.ofMinutes(1), it -> it.serving());
    cluster.runCommand("cluster", "release-hold", "--reason=test");
    waitForSegments(segments -> segments.missingCount() == 0 && segments.evictedCount() > 0);
  }

  private long countStarts() throws IOException {
    return readLog("a-store-1").lines().filter(line -> line.contains("Started: role")).count();
  }

  /** The command fails unless each key gets its stored outcome. */
  private void replayOldKeys() {
    cluster.logProgress(
        cluster.runCommand(
            "dev", "replay-keys", "--url=" + cluster.getManifest().url(), "--count=40"));
  }

  /** The generated payments fill six segments. A void can pin a later one. */
  private void waitUntilEvicted() throws IOException {
    waitForSegments(segments -> segments.missingCount() == 0 && segments.evictedCount() >= 6);
    assertThat(cluster.runCommand("status")).contains("more segments in cold storage");
    assertThat(listSegments("a-store-1"))
        .noneMatch(file -> file.getFileName().toString().startsWith("0-"));
  }

  private void waitForSegments(Predicate<SegmentSummary> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () ->
                Json.MAPPER.readValue(cluster.runCommand("status", "--json"), ClusterStatus.class),
            status ->
                status.nodes().stream()
                    .filter(node -> STORES.contains(node.name()))
                    .allMatch(node -> node.segments() != null && condition.test(node.segments())));
  }

  private void damageSegment(String store) throws IOException {
    Path segment = listSegments(store).getFirst();
    byte[] content = Files.readAllBytes(segment);
    // The generator links one file into every replica, so those of the others are replaced.
    for (String other : STORES.stream().filter(name -> !name.equals(store)).toList()) {
      Path link = listSegments(other).getFirst();
      Files.delete(link);
      Files.write(link, content);
    }
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(content.length / 2);
      file.writeLong(1);
    }
  }

  private List<Path> listSegments(String store) throws IOException {
    Path shards = cluster.getSandbox().getDirectory().getDataDirectory(store).resolve("shards");
    try (Stream<Path> files = Files.walk(shards.resolve("shard-1"))) {
      return files.filter(file -> file.toString().endsWith(".segment")).sorted().toList();
    }
  }

  private String readLog(String node) throws IOException {
    return Files.readString(cluster.getSandbox().getDirectory().getLogFile(node));
  }

  private void runBackup(String subcommand, String... options) {
    String archive = cluster.getDirectory().resolve("archive").toString();
    cluster.runCommand(
        Stream.concat(Stream.of("backup", subcommand, archive), Stream.of(options))
            .toArray(String[]::new));
  }
}
