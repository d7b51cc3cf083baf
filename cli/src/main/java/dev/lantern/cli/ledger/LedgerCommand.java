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
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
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

  /** A check reads every record on every replica. */
  private static final Duration CHECK_TIMEOUT = Duration.ofHours(24);

  private long reportedPaymentCount;

  @Command(
      name = "export",
      description = "Print every payment, or those of a period, as JSON Lines.")
  void exportLedger(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--from",
              paramLabel = "TIME",
              description = "Only payments created at or after this UTC date or ISO 8601 time.")
          @Nullable String from,
      @Option(
              names = "--to",
              paramLabel = "TIME",
              description = "Only payments created before this UTC date or ISO 8601 time.")
          @Nullable String to)
      throws IOException {
    long fromMs = parseTimeMs("--from", from);
    long toMs = parseTimeMs("--to", to);
    if (to != null && toMs <= fromMs) {
      throw new OperationException("--to=" + to + " must be later than --from=" + from);
    }
    // System.out would hide a full disk or a closed pipe.
    OutputStream output =
        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      LedgerExport.writePayments(client, fromMs, toMs, output, this::reportProgress);
    }
    output.flush();
  }

  @Command(
      name = "check",
      description = "Verify that the postings balance and that all replicas hold the same ledger.")
  void checkLedger(
      @Mixin ClusterOptions cluster,
      @Option(names = "--json", description = "Print the result, with balances, as JSON.")
          boolean isJson) {
    System.err.println("Auditing every in-sync replica of every shard");
    CheckResult result;
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      result =
          client
              .withRequestTimeout(CHECK_TIMEOUT)
              .post(LedgerAdminApi.CHECK_PATH, Map.of(), CheckResult.class);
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
        result.shards().stream().allMatch(ShardCheck::coversBothSites)
            ? "The postings balance, and both sites hold the same ledger"
            : "The postings balance, but the standby is not in sync and was not compared");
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

  /** Returns 0 for an absent option, and at least 1 otherwise. */
  private static long parseTimeMs(String option, @Nullable String text) {
    if (text == null) {
      return 0;
    }
    try {
      return Math.max(
          1,
          OffsetDateTime.parse(text.contains("T") ? text : text + "T00:00Z")
              .toInstant()
              .toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new OperationException(
          option
              + "="
              + text
              + " must be a date such as 2027-01-31, or a time such as 2027-01-31T18:00Z");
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
        "shard %d: %s, %,d records at journal index %d on %s%n",
        shard.shard(),
        shard.violations().isEmpty() ? "ok" : "FAILED",
        shard.recordCount(),
        shard.journalIndex(),
        String.join(", ", shard.replicas()));
    shard.violations().forEach(violation -> System.out.println("  " + violation));
  }
}
