package dev.lantern.cli.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;

import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.ExceptionList;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SearchRequest;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SettledBatchList;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Status;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lantern settlement}. */
@Command(
    name = "settlement",
    description = "Close batches, and inspect settlement and its exceptions.",
    subcommands = {
      SettlementCloseCommand.class,
      ExceptionCommand.Adopt.class,
      ExceptionCommand.VoidTransaction.class,
      ExceptionCommand.Resubmit.class,
      ExceptionCommand.MarkApproved.class,
      ExceptionCommand.MarkFailed.class,
      ExceptionCommand.Close.class
    })
public final class SettlementCommand {
  private static final String STATUS_ROW = "%-10s %6s  %-10s %9s %9s %7s %11s  %s%n";
  private static final Duration GAP_SEARCH_TIMEOUT = Duration.ofMinutes(10);

  /** The rows of a report. */
  enum Grouping {
    ACQUIRER,
    MERCHANT
  }

  /** The cluster, and optionally one of its acquirers. */
  static final class Scope {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--acquirer", paramLabel = "NAME", description = "Only this acquirer.")
    private @Nullable String acquirer;

    private AdminClient createClient() {
      return cluster.createAdminClient(Role.GATEWAY);
    }

    private QueryStringEncoder createQuery(String route) {
      return addParameter(new QueryStringEncoder(PATH + route), "acquirer", acquirer);
    }
  }

  @Command(name = "status", description = "Show each acquirer's backlog and unsettled batch.")
  void printStatus(
      @Mixin Scope scope, @Option(names = "--json", description = "Print JSON.") boolean isJson) {
    try (AdminClient client = scope.createClient()) {
      Status status = client.get(scope.createQuery("").toString(), Status.class);
      if (isJson) {
        printLine(status);
        return;
      }
      System.out.printf(
          STATUS_ROW,
          "ACQUIRER",
          "BATCH",
          "STAGE",
          "IN DOUBT",
          "DEFERRED",
          "VOIDS",
          "EXCEPTIONS",
          "NEXT CUTOFF");
      for (AcquirerStatus acquirer : status.acquirers()) {
        System.out.printf(
            STATUS_ROW,
            acquirer.acquirer(),
            acquirer.batch().id(),
            acquirer.batch().stage(),
            acquirer.inDoubtCount(),
            acquirer.deferredCount(),
            acquirer.voidCount(),
            acquirer.openExceptionCount(),
            acquirer.nextCutoff() + (acquirer.cutoffAtRisk() ? "  AT RISK" : ""));
      }
      if (status.recoveryHold()) {
        System.out.println("The cluster is in a recovery hold, so no batch closes.");
      }
    }
  }

  @Command(name = "batches", description = "Print settled batches as JSON Lines, newest first.")
  void listBatches(
      @Mixin Scope scope,
      @Option(
              names = "--limit",
              paramLabel = "N",
              description = "The number of batches for each acquirer (default: 10).")
          @Nullable Integer limit) {
    try (AdminClient client = scope.createClient()) {
      String path = addParameter(scope.createQuery("/batches"), "limit", limit).toString();
      client.get(path, SettledBatchList.class).batches().forEach(SettlementCommand::printLine);
    }
  }

  @Command(name = "exceptions", description = "Print the open exceptions as JSON Lines.")
  void listExceptions(
      @Mixin ClusterOptions cluster,
      @Option(names = "--all", description = "Include closed exceptions.") boolean withClosed) {
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      String cursor = null;
      do {
        QueryStringEncoder query = new QueryStringEncoder(PATH + "/exceptions");
        addParameter(query, "all", withClosed);
        addParameter(query, "cursor", cursor);
        ExceptionList page = client.get(query.toString(), ExceptionList.class);
        page.exceptions().forEach(SettlementCommand::printLine);
        cursor = page.nextCursor();
      } while (cursor != null);
    }
  }

  @Command(
      name = "reconcile",
      description =
          "Print, as JSON Lines, what acquirers hold and the ledger does not confirm. After a"
              + " restore that is the gap, closed batches included. It changes no payment.")
  void reportDifferences(
      @Mixin Scope scope,
      @Option(
              names = "--search",
              paramLabel = "ID",
              description = "Also search from a payment or refund id that only a merchant has.")
          @Nullable List<String> objectIds)
      throws IOException, InterruptedException {
    try (AdminClient client = scope.createClient()) {
      for (String id : objectIds == null ? List.<String>of() : objectIds) {
        client.post(PATH + "/search", new SearchRequest(id), SearchRequest.class);
      }
      new CloseClient(client, GAP_SEARCH_TIMEOUT, System.err::println)
          .awaitGapSearch(scope.createQuery("").toString());
    }
    printStream(scope, scope.createQuery("/reconciliation"));
  }

  @Command(name = "report", description = "Print a settled batch of each acquirer as CSV.")
  void printReport(
      @Mixin Scope scope,
      @Option(
              names = "--batch",
              paramLabel = "ID",
              description = "The batch (default: the latest).")
          @Nullable Long batchId,
      @Option(
              names = "--by",
              paramLabel = "GROUPING",
              defaultValue = "acquirer",
              description = "Totals for each acquirer (the default) or for each merchant.")
          Grouping grouping,
      @Option(
              names = "--merchant",
              paramLabel = "ID",
              description = "List this merchant's transactions in place of totals.")
          @Nullable String merchant)
      throws IOException {
    QueryStringEncoder query = scope.createQuery("/report");
    addParameter(query, "batch", batchId);
    addParameter(query, "by", grouping.name().toLowerCase(Locale.ROOT));
    printStream(scope, addParameter(query, "merchant", merchant));
  }

  static void printLine(Object value) {
    System.out.println(Json.MAPPER.writeValueAsString(value));
  }

  private static void printStream(Scope scope, QueryStringEncoder query) throws IOException {
    try (AdminClient client = scope.createClient();
        InputStream body = client.openStream("GET", query.toString(), null)) {
      body.transferTo(System.out);
      System.out.flush();
    }
  }

  private static QueryStringEncoder addParameter(
      QueryStringEncoder query, String name, @Nullable Object value) {
    if (value != null) {
      query.addParam(name, value.toString());
    }
    return query;
  }
}
