package dev.lantern.cli.payout;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.AdjustmentRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.BillingRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.BillingSettings;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Plan;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.PostingView;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.ReturnRequest;
import dev.lantern.payments.proto.RunRecord;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern payout}. */
@Command(
    name = "payout",
    description = "Charge fees, pay the merchants and print reports for finance.",
    subcommands = {RunCommands.Run.class, RunCommands.Schedule.class})
public final class PayoutCommands {
  /** A statement is silent while it reads the time after its end. */
  private static final Duration REPORT_TIMEOUT = Duration.ofHours(1);

  /** The dates of a report. */
  static final class PeriodOptions {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "DATE",
        description = "The first date, such as 2027-01-01.")
    private LocalDate firstDate = LocalDate.EPOCH;

    @Option(
        names = "--through",
        required = true,
        paramLabel = "DATE",
        description = "The last date, which is included.")
    private LocalDate lastDate = LocalDate.EPOCH;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Of the dates. Default: UTC.")
    private ZoneId zone = ZoneOffset.UTC;

    private String formatQuery() {
      if (lastDate.isBefore(firstDate)) {
        throw new OperationException("--through=" + lastDate + " precedes --from=" + firstDate);
      }
      return "?from_ms=" + getStartMs(firstDate) + "&to_ms=" + getStartMs(lastDate.plusDays(1));
    }

    private long getStartMs(LocalDate date) {
      return Math.max(0, date.atStartOfDay(zone).toInstant().toEpochMilli());
    }
  }

  @Command(name = "settings", description = "Print the fee plans and the accounts that pay.")
  void printSettings(@Mixin ClusterOptions cluster) {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      printLine(client.get(PayoutAdminApi.BILLING_PATH, BillingSettings.class));
    }
  }

  @Command(name = "set-plan", description = "Create or replace a fee plan, for later payments.")
  void setPlan(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "NAME", description = "'default' applies to merchants without one.")
          String name,
      @Option(
              names = "--percent",
              required = true,
              paramLabel = "N",
              description = "Of each captured amount, such as 2.9.")
          String percent,
      @Option(
              names = "--fixed",
              paramLabel = "CURRENCY=AMOUNT",
              description = "Added for each payment, such as usd=0.30. Repeatable.")
          @Nullable Map<String, String> fixedAmounts) {
    Plan plan = new Plan(name, percent, Objects.requireNonNullElse(fixedAmounts, Map.of()));
    changeSettings(cluster, new BillingRequest(UUID.randomUUID().toString(), plan, null, null));
  }

  @Command(name = "set-account", description = "Set your bank account from which payouts are made.")
  void setAccount(@Mixin ClusterOptions cluster, @Mixin BankOptions bank) {
    changeSettings(
        cluster, new BillingRequest(UUID.randomUUID().toString(), null, bank.parseAccount(), null));
  }

  @Command(name = "adjust", description = "Credit or debit a merchant's balance. Safe to repeat.")
  void adjustBalance(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "MERCHANT", description = "Its id.") String merchant,
      @Option(
              names = "--amount",
              required = true,
              paramLabel = "AMOUNT",
              description = "Such as 12.50, or -12.50 for a debit.")
          String amount,
      @Option(names = "--currency", required = true, paramLabel = "CODE", description = "ISO 4217.")
          String currency,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = "Shown to the merchant.")
          String reason,
      @Option(
              names = "--key",
              required = true,
              paramLabel = "KEY",
              description = "Such as a ticket number. A repeat with this key posts nothing.")
          String key) {
    AdjustmentRequest request = new AdjustmentRequest(merchant, key, currency, amount, reason);
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      printLine(client.post(PayoutAdminApi.ADJUSTMENTS_PATH, request, PostingView.class));
    }
  }

  @Command(name = "return", description = "Book back payouts that failed. Safe to repeat.")
  void returnPayouts(
      @Mixin ClusterOptions cluster,
      @Parameters(
              arity = "1..*",
              paramLabel = "ID",
              description = "A payout's id, or the EndToEndId that the bank reports.")
          List<String> ids,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "CODE",
              description = "The bank's reason, such as AC04 or R02.")
          String reason) {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      for (String id : ids) {
        printLine(
            client.post(
                PayoutAdminApi.RETURNS_PATH, new ReturnRequest(id, reason), PostingView.class));
      }
    }
  }

  @Command(name = "export", description = "Print the bank file of a finished run again.")
  void exportRun(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "RUN", description = "The run's number.") int runId)
      throws IOException {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      RunRecord record = new AdminPayoutCluster(client).readRun(runId);
      if (!CreditTransferWriter.hasTransfers(record)) {
        throw new OperationException("Run " + runId + " has no transfer for the bank");
      }
      CreditTransferWriter.writeMessage(record, openStandardOutput());
    }
  }

  @Command(name = "statement", description = "Print a merchant's transactions and balances as CSV.")
  void printStatement(
      @Mixin ClusterOptions cluster,
      @Parameters(paramLabel = "MERCHANT", description = "Its id.") String merchant,
      @Mixin PeriodOptions period)
      throws IOException {
    String parameter = "&merchant=" + URLEncoder.encode(merchant, StandardCharsets.UTF_8);
    printReport(cluster, PayoutAdminApi.STATEMENT_PATH + period.formatQuery() + parameter);
  }

  @Command(name = "trial-balance", description = "Print every account of the ledger as CSV.")
  void printTrialBalance(@Mixin ClusterOptions cluster, @Mixin PeriodOptions period)
      throws IOException {
    printReport(cluster, PayoutAdminApi.TRIAL_BALANCE_PATH + period.formatQuery());
  }

  @Command(name = "balances", description = "Print every merchant's balances as JSON Lines.")
  void printBalances(@Mixin ClusterOptions cluster) throws IOException {
    printReport(cluster, PayoutAdminApi.BALANCES_PATH);
  }

  @Command(
      name = "postings",
      description = "Print the adjustments, payouts, returns and disputes as JSON Lines.")
  void printPostings(
      @Mixin ClusterOptions cluster, @ArgGroup(exclusive = false) @Nullable PeriodOptions period)
      throws IOException {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      PostingExport.writePostings(
          client,
          period == null ? "" : period.formatQuery(),
          new BufferedOutputStream(openStandardOutput()));
    }
  }

  static void printLine(Object value) {
    System.out.println(Json.MAPPER.writeValueAsString(value));
  }

  private static void changeSettings(ClusterOptions cluster, BillingRequest request) {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      client.post(PayoutAdminApi.BILLING_PATH, request, Object.class);
      printLine(client.get(PayoutAdminApi.BILLING_PATH, BillingSettings.class));
    }
  }

  private static void printReport(ClusterOptions cluster, String path) throws IOException {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY);
        InputStream body =
            client.withRequestTimeout(REPORT_TIMEOUT).openStream("GET", path, null)) {
      body.transferTo(openStandardOutput());
    }
  }

  /** System.out would hide a full disk or a closed pipe. */
  private static OutputStream openStandardOutput() {
    return new FileOutputStream(FileDescriptor.out);
  }
}
