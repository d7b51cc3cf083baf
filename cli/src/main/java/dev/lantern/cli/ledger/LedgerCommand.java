package dev.lantern.cli.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.CheckResult;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.ShardCheck;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.Timeline;
import dev.lantern.gateway.admin.ledger.LedgerExport;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern ledger}. */
@Command(name = "ledger", description = "Export, check and inspect the ledger.")
public final class LedgerCommand {
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final long PROGRESS_INTERVAL = 1_000_000;

  /** A full check reads every record on every replica. The client notices a silent gateway. */
  private static final Duration CHECK_TIMEOUT = Duration.ofDays(90);

  private long reportedPaymentCount;

  @Command(
      name = "export",
      description = "Print every payment, or those of a period, as JSON Lines.")
  void exportLedger(@Mixin ClusterOptions cluster, @Mixin PeriodOptions period) throws IOException {
    // System.out would hide a full disk or a closed pipe.
    OutputStream output =
        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      LedgerExport.writePayments(
          client, period.parseFromMs(), period.parseToMs(), output, this::reportProgress);
    }
    output.flush();
  }

  @Command(
      name = "check",
      description = {
        "Verify that the postings balance and that all replicas hold the same ledger.",
        "It reads the records that no earlier check has read, and compares every balance. An interrupted check resumes. With --from or --to, it reads that period's records again."
      })
  void checkLedger(
      @Mixin ClusterOptions cluster,
      @Mixin PeriodOptions period,
      @Option(names = "--full", description = "Read every record, in one pass.") boolean isFull,
      @Option(
              names = "--parallel-shards",
              paramLabel = "N",
              defaultValue = "1",
              description = "Shards to audit at once. More can delay payments. Default: 1.")
          int parallelShardCount,
      @Option(names = "--json", description = "Print the result, with balances, as JSON.")
          boolean isJson) {
    long toMs = period.parseToMs();
    long fromMs = Math.max(period.parseFromMs(), toMs > 0 ? 1 : 0);
    if ((isFull && fromMs > 0) || parallelShardCount < 1) {
      throw new OperationException(
          "--full excludes --from and --to, and --parallel-shards must be positive");
    }
    String query =
        new LedgerAdminApi.CheckOptions(isFull, fromMs, toMs, parallelShardCount).formatQuery();
    System.err.println("Auditing every in-sync replica of every shard");
    CheckResult result;
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      result =
          client
              .withRequestTimeout(CHECK_TIMEOUT)
              .post(LedgerAdminApi.CHECK_PATH + query, Map.of(), CheckResult.class);
    }
    if (isJson) {
      System.out.println(Json.MAPPER.writeValueAsString(result));
    } else {
      result.shards().forEach(LedgerCommand::printShard);
    }
    List<Integer> failedShards =
        result.shards().stream()
            .filter(shard -> !shard.violations().isEmpty())
            .map(ShardCheck::shard)
            .toList();
    if (!failedShards.isEmpty()) {
      throw new OperationException("The check failed for shards " + failedShards);
    }
    System.err.println(
        (toMs > 0 ? "The period's records are consistent" : "The postings balance")
            + (result.shards().stream().allMatch(ShardCheck::coversBothSites)
                ? ", and both sites hold the same ledger"
                : ", but the standby is not in sync and was not compared"));
  }

  @Command(name = "show", description = "Print one payment's timeline as JSON.")
  void showPayment(
      @Mixin ClusterOptions cluster,
      @Option(names = "--merchant", paramLabel = "ID", description = "Find by this merchant's key.")
          @Nullable String merchantId,
      @Parameters(
              paramLabel = "ID_OR_KEY",
              description = "An id or acquirer reference, or with --merchant an idempotency key.")
          String idOrKey) {
    String value = URLEncoder.encode(idOrKey, UTF_8);
    String query =
        merchantId == null
            ? "?id=" + value
            : "?merchant=" + URLEncoder.encode(merchantId, UTF_8) + "&key=" + value;
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      Timeline timeline = client.get(LedgerAdminApi.TIMELINE_PATH + query, Timeline.class);
      System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(timeline));
    }
  }

  private void reportProgress(long paymentCount) {
    if (paymentCount - reportedPaymentCount >= PROGRESS_INTERVAL) {
      reportedPaymentCount += PROGRESS_INTERVAL;
      System.err.printf("Exported %,d payments%n", reportedPaymentCount);
    }
  }

  private static void printShard(ShardCheck shard) {
    System.out.printf(
        "shard %d: %s, %,d records (%,d read) at journal index %d on %s%n",
        shard.shard(),
        shard.violations().isEmpty() ? "ok" : "FAILED",
        shard.recordCount(),
        Objects.requireNonNullElse(shard.readRecordCount(), shard.recordCount()),
        shard.journalIndex(),
        String.join(", ", shard.replicas()));
    shard.violations().forEach(violation -> System.out.println("  " + violation));
  }
}
