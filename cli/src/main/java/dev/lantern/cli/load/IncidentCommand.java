package dev.lantern.cli.load;

import dev.lantern.common.config.WitnessLayout;
import dev.lantern.sandbox.bench.BenchmarkResult;
import dev.lantern.sandbox.bench.BenchmarkRun;
import dev.lantern.sandbox.bench.Incident;
import dev.lantern.sandbox.bench.IncidentBenchmark;
import dev.lantern.sandbox.bench.IncidentOptions;
import dev.lantern.sandbox.load.LoadProfile;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lantern bench incident}. */
@Command(
    name = "incident",
    description = {
      "Run one incident under pooled load, and count the failed checkouts.",
      "Here --duration is the length of the incident; the load runs before and after it too."
    })
final class IncidentCommand extends BenchmarkCommand {
  /** Refusals for 30 s break a promise, and the checker does not tell merchants apart. */
  private static final long HEAVY_MERCHANT_SECONDS = 20;

  /** The edges then run out of connections before the generator does. */
  private static final double CONNECTION_HEADROOM = 1.5;

  /** A backlog, its retries or a heavy merchant multiply the rate of requests. */
  private static final long PEAK_RATE_FACTOR = 4;

  @Parameters(
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES}.",
      showDefaultValue = Visibility.NEVER)
  private Incident incident = Incident.KILL_ACTIVE;

  @Mixin private IncidentOptions options = new IncidentOptions();

  IncidentCommand() {
    super(
        new LoadProfile()
            .withClient(LoadProfile.Client.POOLED)
            .withRate(PEAK_RATE)
            .withWarmUp(Duration.ofSeconds(40))
            .withDuration(Duration.ofSeconds(30))
            .withHealthChecks(Duration.ofMillis(250))
            .withConnectionHeadroom(CONNECTION_HEADROOM),
        /* hasDirectLinks= */ true);
  }

  @Override
  void prepareOptions() {
    options.validate(incident);
    if (incident == Incident.STALE_STANDBY) {
      changeDefault("--direct-links", false);
    }
    if (incident == Incident.KILL_THIRD) {
      changeDefault("--witness-layout", WitnessLayout.SPREAD);
    }
    if (incident == Incident.HEAVY_MERCHANT) {
      changeDefault("--duration", HEAVY_MERCHANT_SECONDS);
    }
  }

  @Override
  long estimatePeakRate(int paymentRate) {
    return PEAK_RATE_FACTOR * paymentRate;
  }

  @Override
  BenchmarkResult runBenchmark(BenchmarkRun run) throws IOException, InterruptedException {
    return new IncidentBenchmark(incident, options, run).run();
  }
}
