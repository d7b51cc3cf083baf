package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.sandbox.cluster.ManagedProcess;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A site that has missed sealed segments and index files takes over from a destroyed one (R4). */
final class StaleTakeoverIT extends FaultTestBase {
  private static final Duration SEAL_TIMEOUT = Duration.ofMinutes(2);

  StaleTakeoverIT() {
    super("--shards=1");
  }

  @Override
  LoadProfile createLoadProfile() {
    return TestCluster.createLoadProfile().withRate(700).withLifecycleShare(0.2);
  }

  @Test
  void skipsTheTailAndKeepsEveryApproval() throws Exception {
    injectFaults("kill b");
    waitForTailFile(".segment.tail");
    waitForTailFile(".index.tail");
    Thread.sleep(FAULT_DURATION);

    injectFaults("kill a", "wipe a", "restart b");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);

    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
    StringBuilder logs = new StringBuilder();
    for (ManagedProcess node : cluster.getSandbox().findNodes("b")) {
      logs.append(Files.readString(cluster.getSandbox().getDirectory().getLogFile(node.name())));
    }
    assertThat(logs)
        .contains("Skipped a part of the tail: shard=1")
        .contains("Imported every index file: shard=1")
        .doesNotContain("Copying a snapshot");
  }

  private void waitForTailFile(String suffix) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(SEAL_TIMEOUT);
    while (!hasFile(suffix)) {
      assertThat(Instant.now()).as("no log replica has a file *" + suffix).isBefore(deadline);
      Thread.sleep(500);
    }
  }

  private boolean hasFile(String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
      return paths.anyMatch(path -> path.toString().endsWith(suffix));
    } catch (UncheckedIOException _) {
      // A running node has deleted a file during the walk.
      return false;
    }
  }
}
