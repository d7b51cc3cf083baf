package dev.lantern.cli.faults;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a cluster of its own that is already under load. */
@Execution(ExecutionMode.CONCURRENT)
abstract class FaultTestBase {
  @RegisterExtension final TestCluster cluster;
  private @Nullable Scenario scenario;

  FaultTestBase(String... options) {
    cluster =
        new TestCluster(
            Stream.concat(Stream.of("--machine-faults=true"), Stream.of(options))
                .toArray(String[]::new));
  }

  @BeforeEach
  final void startLoad() throws IOException, InterruptedException {
    scenario = cluster.startScenario(createLoadProfile());
  }

  LoadProfile createLoadProfile() {
    return TestCluster.createLoadProfile();
  }

  final Scenario getScenario() {
    return Objects.requireNonNull(scenario);
  }

  final void injectFaults(String... faults) throws IOException {
    for (String fault : faults) {
      cluster.injectFault(fault);
    }
  }

  /** Injects {@code fault}, and returns after {@link FaultAssertions#FAULT_DURATION}. */
  final FaultRecord holdFault(String fault) throws IOException, InterruptedException {
    FaultRecord record = cluster.injectFault(fault);
    Thread.sleep(FaultAssertions.FAULT_DURATION);
    return record;
  }

  /** Applies {@code repairs}, waits for full redundancy, and returns the epoch. */
  final long repairCluster(String... repairs) throws IOException {
    injectFaults(repairs);
    return getScenario().waitUntilHealthy().epoch();
  }

  /** Settles, and requires that every answer was right and every promise held. */
  final Outcome verifyPromises() throws IOException, InterruptedException {
    Outcome outcome = getScenario().finish();
    cluster.logProgress(outcome.load().format() + outcome.verification().format());
    outcome.requirePassed();
    return outcome;
  }
}
