package dev.lantern.cli.load;

import dev.lantern.sandbox.bench.BenchmarkResult;
import dev.lantern.sandbox.bench.BenchmarkRun;
import dev.lantern.sandbox.bench.LedgerBenchmark;
import dev.lantern.sandbox.load.Ingress;
import dev.lantern.sandbox.load.LoadProfile;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code lantern bench ledger}. */
@Command(
    name = "ledger",
    description =
        "With --ledger-size payments, measure latency, old keys, a check, an export, and a store's"
            + " start and rebuild.")
final class LedgerBenchmarkCommand extends BenchmarkCommand {
  private static final long DEFAULT_LEDGER_SIZE = 10_000_000;

  LedgerBenchmarkCommand() {
    super(
        new LoadProfile()
            .withIngress(Ingress.SITE_A)
            .withRate(PEAK_RATE)
            .withWarmUp(Duration.ofSeconds(40))
            .withDuration(Duration.ofSeconds(30)),
        /* hasDirectLinks= */ true);
  }

  @Override
  void prepareOptions() {
    changeDefault("--ledger-size", DEFAULT_LEDGER_SIZE);
  }

  @Override
  BenchmarkResult runBenchmark(BenchmarkRun run) throws IOException, InterruptedException {
    return LedgerBenchmark.run(run);
  }
}
