package dev.lantern.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.Launcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts for a test on separate machines, with one directory for each machine. */
class HostScriptsIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void loadsAClusterThroughATakeoverAndChecksIt() {
    Path home = Path.of(Launcher.createCommand(List.of()).getFirst()).getParent().getParent();
    // No other test listens on these addresses.
    String host = "127.200.0." + ThreadLocalRandom.current().nextInt(1, 255);

    String output =
        Launcher.runProgram(
                List.of(
                    "env",
                    "LISTEN_HOST=" + host,
                    "../benchmarks/hosts/rehearse",
                    directory.toString(),
                    home.toString()),
                Duration.ofMinutes(8))
            .requireSuccess();

    assertThat(output)
        .containsPattern("PASS +An approval survives the loss of either site")
        .containsPattern("PASS +An approval appears in settlement exactly once")
        .containsPattern("b-store-1( +[0-9.]+){6}");
    assertThat(
            Json.MAPPER
                .readTree(directory.resolve("output/first.report.json"))
                .get("takeovers")
                .asInt())
        .isPositive();
    assertThat(
            Json.MAPPER
                .readTree(directory.resolve("output/first.incidents.json"))
                .get("longest_added_wait_ms")
                .asInt())
        .as("the requests that were held during the takeover")
        .isGreaterThan(1_000);
  }
}
