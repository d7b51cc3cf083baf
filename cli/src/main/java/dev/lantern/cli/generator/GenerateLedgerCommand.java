package dev.lantern.cli.generator;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.FatalErrors;
import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lantern dev generate-ledger}. */
@Command(
    name = "generate-ledger",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Fill a new cluster with synthetic merchants and settled payments, after 'lantern init' and"
          + " before any node starts.",
      "On separate machines, run it with the same options for each store, and for the witness that"
          + " was initialized."
    })
public final class GenerateLedgerCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--payments",
      required = true,
      paramLabel = "N",
      description = "The ledger's size.")
  private long paymentCount;

  @Option(names = "--payments-per-day", paramLabel = "N", description = "Each day settles once.")
  private long paymentsPerDay = 10_000_000;

  @Option(names = "--merchants", paramLabel = "N", description = "Merchants to create.")
  private int merchantCount = 40_000;

  @Option(
      names = "--end-ms",
      paramLabel = "UNIX_MS",
      description = "The end of the last day. Required with --node. Default: now.")
  private @Nullable Long endTimeMs;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "A node on this machine; repeatable. Default: all nodes.")
  private @Nullable List<String> nodeNames;

  @Option(
      names = "--merchants-file",
      paramLabel = "FILE",
      description = "Receives the merchants' API keys, for 'lantern load'.")
  private @Nullable Path merchantsFile;

  @Override
  public Integer call() throws IOException {
    long startMs = System.currentTimeMillis();
    if (endTimeMs == null ? nodeNames != null : (endTimeMs > startMs || endTimeMs < startMs / 2)) {
      throw new OperationException(
          "--end-ms must be a past Unix time in milliseconds, and the same on every machine");
    }
    ClusterConfiguration configuration = cluster.readConfiguration();
    LedgerPlan plan =
        new LedgerPlan(
            paymentCount,
            paymentsPerDay,
            merchantCount,
            Objects.requireNonNullElse(endTimeMs, startMs));
    GeneratedNodes nodes =
        new GeneratedNodes(
            configuration,
            plan,
            nodeNames == null
                ? configuration.nodes()
                : nodeNames.stream().distinct().map(configuration::getNode).toList());
    nodes.requireUnused();
    // A disk error is thrown on a storage thread, and the shard would otherwise wait forever.
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.haltProcess(error));
    nodes.fillStores(dayCount -> System.err.printf("Day %d of %d%n", dayCount, plan.countDays()));
    nodes.bindWitnesses();
    if (merchantsFile != null) {
      new SyntheticMerchants(configuration, plan).writeKeyFile(merchantsFile.toAbsolutePath());
    }
    DurableFiles.replaceFile(
        LedgerPlan.getFile(cluster).toAbsolutePath(),
        Json.MAPPER.writeValueAsBytes(plan),
        "rw-r--r--");
    System.err.printf(
        "Generated a ledger of %,d payments in %.1f s%n",
        paymentCount, (System.currentTimeMillis() - startMs) / 1000.0);
    return 0;
  }
}
