package dev.lantern.cli.load;

import dev.lantern.sandbox.bench.BenchmarkResult;
import dev.lantern.sandbox.bench.BenchmarkRun;
import dev.lantern.sandbox.bench.ThroughputBenchmark;
import dev.lantern.sandbox.load.Ingress;
import dev.lantern.sandbox.load.LoadProfile;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code lantern bench throughput}. */
@Command(
    name = "throughput",
    description = "Offer a fixed rate; measure added latency, and CPU and disk for each payment.")
final class ThroughputCommand extends BenchmarkCommand {
  ThroughputCommand() {
    super(
        new LoadProfile()
            .withIngress(Ingress.SITE_A)
            .withRate(PEAK_RATE)
            .withWarmUp(Duration.ofSeconds(40))
            .withDuration(Duration.ofSeconds(60)),
        /* hasDirectLinks= */ true);
  }

  @Override
  BenchmarkResult runBenchmark(BenchmarkRun run) throws IOException, InterruptedException {
    return ThroughputBenchmark.run(run);
  }
}
