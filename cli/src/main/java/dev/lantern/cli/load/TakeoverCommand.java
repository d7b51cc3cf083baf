package dev.lantern.cli.load;

import dev.lantern.sandbox.bench.BenchmarkResult;
import dev.lantern.sandbox.bench.BenchmarkRun;
import dev.lantern.sandbox.bench.TakeoverBenchmark;
import dev.lantern.sandbox.load.LoadProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code lantern bench takeover}. */
@Command(
    name = "takeover",
    description = "Fail the active site at peak, at --storm-start; measure the gap and resolution.")
final class TakeoverCommand extends BenchmarkCommand {
  private static final List<String> FAULTS =
      List.of("kill", "pause", "cut-database", "cut-witness", "cut-acquirers", "cut-ingress");

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      converter = FaultConverter.class,
      description = "kill, pause, cut-database, cut-witness, cut-acquirers or cut-ingress.")
  private String fault = "cut-database";

  @Option(
      names = "--acquirer-latency-ms",
      paramLabel = "MS",
      description = "A fixed latency for every acquirer; 0 keeps their distributions.")
  private int acquirerLatencyMs;

  @Option(names = "--timeline", paramLabel = "FILE", description = "Draw the timeline as SVG.")
  private @Nullable Path timelineFile;

  TakeoverCommand() {
    super(
        new LoadProfile()
            .withClient(LoadProfile.Client.POOLED)
            .withRate(PEAK_RATE)
            .withWarmUp(Duration.ofSeconds(40))
            .withDuration(Duration.ofSeconds(50))
            .withRetryStorm(3 * PEAK_RATE, Duration.ofSeconds(10), Duration.ofSeconds(30))
            .withProbeRate(10),
        /* hasDirectLinks= */ false);
  }

  @Override
  BenchmarkResult runBenchmark(BenchmarkRun run) throws IOException, InterruptedException {
    return new TakeoverBenchmark(fault, acquirerLatencyMs, timelineFile).run(run);
  }

  static final class FaultConverter implements ITypeConverter<String> {
    @Override
    public String convert(String name) {
      if (!FAULTS.contains(name)) {
        throw new TypeConversionException("expected one of " + FAULTS + ", got '" + name + "'");
      }
      return name;
    }
  }
}
