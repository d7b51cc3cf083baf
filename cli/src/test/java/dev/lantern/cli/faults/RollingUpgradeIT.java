package dev.lantern.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.Json;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.sandbox.cluster.ClusterManifest.ProcessEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import tools.jackson.databind.JsonNode;

/** Upgrades a cluster of an earlier release node by node, under load. bin/test-upgrade runs it. */
@Isolated
@EnabledIfSystemProperty(named = RollingUpgradeIT.OLD_LAUNCHER_PROPERTY, matches = ".+")
class RollingUpgradeIT extends FaultTestBase {
  static final String OLD_LAUNCHER_PROPERTY = "lantern.oldLauncher";

  private static final String LAUNCHER_PROPERTY = "lantern.launcher";
  private static final String NEW_LAUNCHER = System.getProperty(LAUNCHER_PROPERTY);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Leaves both releases among the witnesses, the log replicas and each site's roles. */
  private static final List<String> FIRST_NODES =
      List.of(
          "witness-1",
          "log-replica-1",
          "a-store-1",
          "b-store-1",
          "b-store-2",
          "a-gateway-1",
          "b-gateway-1");

  private static final String LAUNCHER_SCRIPT =
      """
      #!/bin/sh
      launcher='%s'
      case $1 in init | edge | gateway | store | witness | log-replica) launcher='%s' ;; esac
      for argument; do
        # The new sandbox writes this key, which an old release refuses.
        case $argument in
          --dir=*) sed -i /compares_totals/d "${argument#--dir=}/lantern.yaml" ;;
          */lantern.yaml) sed -i /compares_totals/d "$argument" ;;
        esac
        if [ -e "$0.${argument#--node=}" ]; then launcher='%1$s'; fi
      done
      exec "$launcher" "$@"
      """;

  /** Unix times: the start of the fault, and when site b was seen to serve. */
  record Takeover(long startedAtMs, long endedAtMs) {}

  @TempDir private static Path directory;

  private final Map<String, Long> gatewayUpgradeTimesMsBySite = new HashMap<>();

  /** Release 0.1.0 cannot read a configuration with edges. */
  RollingUpgradeIT() {
    super(
        System.getProperty(OLD_LAUNCHER_PROPERTY).contains("lantern-0.1.0")
            ? "--edges=0"
            : "--edges=2");
  }

  /** Nodes run the old release until they have a marker file. Stand-ins and commands are new. */
  @BeforeAll
  static void installLauncher() throws IOException {
    Path launcher = directory.resolve("lantern");
    Files.writeString(
        launcher,
        LAUNCHER_SCRIPT.formatted(NEW_LAUNCHER, System.getProperty(OLD_LAUNCHER_PROPERTY)));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    System.setProperty(LAUNCHER_PROPERTY, launcher.toString());
  }

  @AfterAll
  static void restoreLauncher() {
    System.setProperty(LAUNCHER_PROPERTY, NEW_LAUNCHER);
  }

  @Test
  void keepsEveryPromiseAcrossAnUpgradeWithATakeover() throws Exception {
    upgradeNodes(FIRST_NODES);
    long killedAtMs = cluster.injectFault("kill a").startedAtMs();
    getScenario().waitUntilServingFrom("b");
    Takeover takeover = new Takeover(killedAtMs, System.currentTimeMillis());
    assertThat(repairCluster("restart a")).isEqualTo(2);
    cluster.runCommand("settlement", "close");
    cluster.runCommand("ledger", "check");

    List<String> otherNodes =
        new ArrayList<>(cluster.getManifest().nodes().stream().map(ProcessEntry::name).toList());
    otherNodes.removeAll(FIRST_NODES);
    otherNodes.remove("a-store-3");
    for (String node : otherNodes) {
      upgradeNodes(List.of(node));
      if (node.contains("gateway")) {
        gatewayUpgradeTimesMsBySite.put(node.substring(0, 1), System.currentTimeMillis());
      }
    }
    assertThat(getStatus().get("upgrade_waiting_for").toString()).isEqualTo("[\"a-store-3\"]");
    cluster.runCommand("ledger", "check", "--full");
    upgradeNodes(List.of("a-store-3"));
    await()
        .atMost(TIMEOUT)
        .until(() -> getStatus().get("format_version").asInt() == FormatVersions.CURRENT);

    checkOldReleaseIsRefused("a-store-1");
    checkOldReleaseIsRefused("b-gateway-1");
    Thread.sleep(FaultAssertions.FAULT_DURATION);
    verifyRun(takeover);
  }

  void verifyRun(Takeover takeover) throws IOException, InterruptedException {
    verifyPromises();
    cluster.runCommand("ledger", "check", "--full");
  }

  /** Returns whether a gateway of {@code site} still ran the old release at {@code timeMs}. */
  final boolean hadOldGateway(String site, long timeMs) {
    return timeMs < gatewayUpgradeTimesMsBySite.getOrDefault(site, Long.MIN_VALUE);
  }

  private void checkOldReleaseIsRefused(String node) throws IOException {
    injectFaults("stop " + node);
    Files.delete(getMarkerFile(node));
    // Release 0.1.0 shows the name of the directory's marker, and later ones its format.
    assertThatThrownBy(() -> injectFaults("restart " + node))
        .hasMessageFindingMatch(
            "(by-a-newer-release-in-format-|is in format )" + FormatVersions.CURRENT);

    injectFaults("wipe " + node, "restart " + node);
    await().atMost(TIMEOUT).until(() -> getStatus().toString().contains("runs an older release"));
    upgradeNodes(List.of(node));
  }

  private void upgradeNodes(List<String> nodes) throws IOException {
    for (String node : nodes) {
      Files.createFile(getMarkerFile(node));
      injectFaults("stop " + node, "restart " + node);
      cluster.runCommand("status", "--wait-healthy", "120");
    }
  }

  private JsonNode getStatus() {
    return Json.MAPPER.readTree(cluster.runCommand("status", "--json"));
  }

  private static Path getMarkerFile(String node) {
    return directory.resolve("lantern." + node);
  }
}
