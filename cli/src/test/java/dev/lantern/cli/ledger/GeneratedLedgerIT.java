package dev.lantern.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.Json;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.CheckResult;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.ShardCheck;
import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.scenario.Scenario;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster whose stores have generated their ledgers separately, as on separate machines. */
final class GeneratedLedgerIT {
  private static final int DAY_PAYMENT_COUNT = 40_000;
  private static final int PAYMENT_COUNT = 3 * DAY_PAYMENT_COUNT;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster("--shards=2", "--stores-per-site=1", "--ledger-size=1");

  @Test
  void servesChecksAndExportsAcrossATakeover() throws Exception {
    assertThatThrownBy(() -> cluster.runCommand("dev", "generate-ledger", "--payments=1"))
        .hasMessageContaining("holds data");
    Instant end = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    regenerateLedger(end);
    String[] secondDay = {
      "--from=" + end.minus(Duration.ofDays(2)), "--to=" + end.minus(Duration.ofDays(1))
    };

    assertThat(countReadRecords()).isEqualTo(DAY_PAYMENT_COUNT);
    assertThat(countReadRecords()).isZero();
    assertThat(countReadRecords(secondDay)).isEqualTo(DAY_PAYMENT_COUNT);
    assertThat(countReadRecords("--full", "--parallel-shards=2")).isEqualTo(PAYMENT_COUNT);
    assertThat(cluster.runCommand("ledger", "export", secondDay[0], secondDay[1]).lines())
        .hasSize(DAY_PAYMENT_COUNT);

    Scenario scenario = cluster.startScenario(TestCluster.createLoadProfile());
    scenario.injectFault("kill a");
    scenario.waitUntilServingFrom("b");
    scenario.finish().requirePassed();

    cluster.runCommand("dev", "replay-keys", "--url=" + cluster.getManifest().url(), "--count=50");
    assertThat(countReadRecords()).isBetween(1L, (long) DAY_PAYMENT_COUNT);
  }

  private void regenerateLedger(Instant end) throws IOException {
    SandboxCluster sandbox = cluster.getSandbox();
    sandbox.stop();
    DurableFiles.deleteRecursively(sandbox.getDirectory().getDataDirectory(""));
    cluster.runCommand("init", "--witness=witness-1");
    for (String node : List.of("a-store-1", "b-store-1", "witness-1")) {
      cluster.runCommand(
          "dev",
          "generate-ledger",
          "--node=" + node,
          "--end-ms=" + end.toEpochMilli(),
          "--payments=" + PAYMENT_COUNT,
          "--payments-per-day=" + DAY_PAYMENT_COUNT,
          "--merchants=" + sandbox.getSettings().merchantCount());
    }
    sandbox.start(cluster::logProgress);
    sandbox.waitForHealth(
        "every replica is in sync", Duration.ofMinutes(1), ClusterHealth::isHealthy);
  }

  private long countReadRecords(String... options) {
    String[] command =
        Stream.concat(Stream.of("ledger", "check", "--json"), Stream.of(options))
            .toArray(String[]::new);
    return Json.MAPPER.readValue(cluster.runCommand(command), CheckResult.class).shards().stream()
        .map(ShardCheck::readRecordCount)
        .mapToLong(Objects::requireNonNull)
        .sum();
  }
}
