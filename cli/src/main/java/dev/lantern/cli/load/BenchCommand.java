package dev.lantern.cli.load;

import picocli.CommandLine.Command;

/** {@code lantern bench}. */
@Command(
    name = "bench",
    description = "Run a benchmark on a new sandbox cluster.",
    subcommands = {
      ThroughputCommand.class,
      TakeoverCommand.class,
      IncidentCommand.class,
      LedgerBenchmarkCommand.class
    })
public final class BenchCommand {}
