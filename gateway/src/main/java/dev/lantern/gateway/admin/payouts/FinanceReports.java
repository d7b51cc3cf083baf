package dev.lantern.gateway.admin.payouts;

import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.gateway.admin.merchants.MerchantRoutes;
import dev.lantern.gateway.admin.settlement.SpreadsheetCells;
import dev.lantern.gateway.objects.BalanceTransaction;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.payout.ShardCaller;
import dev.lantern.payments.payout.StatementReader;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.BookSnapshot;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PayoutTotals;
import dev.lantern.payments.proto.ReadBalances;
import dev.lantern.payments.proto.ReadBooks;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/** Writes a merchant's statement and the trial balance as CSV, and every balance as JSON Lines. */
record FinanceReports(ShardCaller shards, MerchantDirectory directory, Runnable awaitDirectory) {
  private static final String CONTENT_TYPE = "text/csv; charset=utf-8";
  private static final int MERCHANTS_PER_READ = 500;
  private static final int MAX_OPEN_READ_COUNT = 8;
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  private static final Comparator<AccountKey> ACCOUNT_ORDER =
      Comparator.comparing(AccountKey::currency)
          .thenComparing(AccountKey::account)
          .thenComparing(AccountKey::acquirer);

  private record AccountKey(String currency, String account, String acquirer) {}

  private record BalanceLine(String merchantId, String currency, long available, long pending) {}

  void addRoutes(AdminServer server) {
    server.addStreamRoute(
        "GET", PayoutAdminApi.BALANCES_PATH, "application/jsonl", (_, body) -> writeBalances(body));
    server.addStreamRoute("GET", PayoutAdminApi.STATEMENT_PATH, CONTENT_TYPE, this::writeStatement);
    server.addStreamRoute(
        "GET", PayoutAdminApi.TRIAL_BALANCE_PATH, CONTENT_TYPE, this::writeTrialBalance);
  }

  /** Each read waits for a replication round, so several are open at a time. */
  private void writeBalances(OutputStream body) throws IOException {
    awaitDirectory.run();
    List<List<Merchant>> pages =
        directory.listMerchants(0, Integer.MAX_VALUE).stream()
            .gather(Gatherers.windowFixed(MERCHANTS_PER_READ))
            .toList();
    OutputStream output = new BufferedOutputStream(body);
    Iterator<Collection<BalanceLine>> results =
        pages.stream()
            .gather(Gatherers.mapConcurrent(MAX_OPEN_READ_COUNT, this::readBalances))
            .iterator();
    while (results.hasNext()) {
      for (BalanceLine line : results.next()) {
        output.write(Json.MAPPER.writeValueAsBytes(line));
        output.write('\n');
      }
    }
    output.flush();
  }

  private Collection<BalanceLine> readBalances(List<Merchant> merchants) {
    ReadBalances.Builder query = ReadBalances.newBuilder();
    merchants.forEach(merchant -> query.addMerchants(merchant.number()));
    Map<String, BalanceLine> lines = new TreeMap<>();
    for (PayoutTotals totals :
        shards.callAllShards(query.build(), PayoutTotals.getDefaultInstance())) {
      for (PayoutTotals.Total total : totals.getTotalsList()) {
        String id = MerchantIds.formatId(total.getMerchant());
        long pending = total.getIsPending() ? total.getAmount() : 0;
        lines.merge(
            id + total.getCurrency(),
            new BalanceLine(id, total.getCurrency(), total.getAmount() - pending, pending),
            (sum, part) ->
                new BalanceLine(
                    id,
                    sum.currency(),
                    sum.available() + part.available(),
                    sum.pending() + part.pending()));
      }
    }
    return lines.values();
  }

  private void writeStatement(AdminRequest request, OutputStream body) throws IOException {
    Merchant merchant =
        MerchantRoutes.requireMerchant(directory, request.getQueryParameter("merchant"));
    long fromMs = parseTimeMs(request, "from_ms");
    long toMs = parseTimeMs(request, "to_ms");
    CSVPrinter printer = createPrinter(body);
    printer.printRecord(
        "id",
        "type",
        "reporting_category",
        "source",
        "created_at",
        "available_at",
        "status",
        "currency",
        "amount",
        "fee",
        "net",
        "idempotency_key",
        "description",
        "balance");
    Map<String, Long> changes = new HashMap<>();
    SortedMap<String, Long> openingBalances;
    try {
      openingBalances =
          StatementReader.readStatement(
              shards,
              merchant.number(),
              fromMs,
              toMs,
              view -> printTransaction(printer, view, changes));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    changes.keySet().forEach(currency -> openingBalances.putIfAbsent(currency, 0L));
    for (Map.Entry<String, Long> opening : openingBalances.entrySet()) {
      String currency = opening.getKey();
      long closingAmount = opening.getValue() + changes.getOrDefault(currency, 0L);
      printBalance(printer, "opening_balance", fromMs, currency, opening.getValue());
      printBalance(printer, "closing_balance", toMs, currency, closingAmount);
    }
    printer.flush();
  }

  private static void printTransaction(
      CSVPrinter printer, OperationView view, Map<String, Long> changes) {
    BalanceTransaction transaction = BalanceTransaction.fromView(view);
    String currency = transaction.currency();
    long netAmount = transaction.amount() - transaction.fee();
    changes.merge(currency, netAmount, Math::addExact);
    try {
      printer.printRecord(
          transaction.id(),
          transaction.type(),
          transaction.category(),
          transaction.sourceId(),
          formatTime(transaction.createdAtMs()),
          formatTime(transaction.availableAtMs()),
          transaction.status(),
          currency,
          SpreadsheetCells.formatAmount(transaction.amount(), currency),
          SpreadsheetCells.formatAmount(transaction.fee(), currency),
          SpreadsheetCells.formatAmount(netAmount, currency),
          SpreadsheetCells.formatText(
              KeyEncodings.decodeKey(view.getOperation().getIdempotencyKey())),
          SpreadsheetCells.formatText(transaction.description()),
          "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A balance has a column of its own, so that the sums of the other columns stay right. */
  private static void printBalance(
      CSVPrinter printer, String type, long timeMs, String currency, long amount)
      throws IOException {
    String text = SpreadsheetCells.formatAmount(amount, currency);
    printer.printRecord(
        "", type, "", "", formatTime(timeMs), "", "", currency, "", "", "", "", "", text);
  }

  private void writeTrialBalance(AdminRequest request, OutputStream body) throws IOException {
    Map<AccountKey, Long> openingBalances = readAccounts(parseTimeMs(request, "from_ms"));
    Map<AccountKey, Long> closingBalances = readAccounts(parseTimeMs(request, "to_ms"));
    CSVPrinter printer = createPrinter(body);
    printer.printRecord("currency", "account", "acquirer", "opening", "change", "closing");
    for (Map.Entry<AccountKey, Long> closing : closingBalances.entrySet()) {
      AccountKey key = closing.getKey();
      long opening = openingBalances.getOrDefault(key, 0L);
      if (opening != 0 || closing.getValue() != 0) {
        printer.printRecord(
            key.currency(),
            key.account(),
            key.acquirer(),
            SpreadsheetCells.formatAmount(opening, key.currency()),
            SpreadsheetCells.formatAmount(closing.getValue() - opening, key.currency()),
            SpreadsheetCells.formatAmount(closing.getValue(), key.currency()));
      }
    }
    printer.flush();
  }

  /** Returns the balance of every account at {@code timeMs}. Debits are positive. */
  private Map<AccountKey, Long> readAccounts(long timeMs) {
    ConfigurationChecks.require(
        timeMs % HOUR_MS == 0,
        "A trial balance starts and ends at a whole hour of UTC, got " + formatTime(timeMs));
    Map<AccountKey, Long> balances = new TreeMap<>(ACCOUNT_ORDER);
    for (BookSnapshot snapshot :
        shards.callAllShards(
            ReadBooks.newBuilder().setTimeMs(timeMs).build(), BookSnapshot.getDefaultInstance())) {
      ConfigurationChecks.require(
          snapshot.getHistoryStartMs() == 0,
          "The earlier release kept no balances by time. The first trial balance is that of "
              + formatTime(snapshot.getHistoryStartMs()));
      for (AcquirerBalances book : snapshot.getBalancesList()) {
        String acquirer = book.getAcquirer();
        String currency = book.getCurrency();
        String cashAccount = acquirer.isEmpty() ? "payouts" : "cash";
        balances.merge(new AccountKey(currency, cashAccount, acquirer), book.getCash(), Long::sum);
        balances.merge(
            new AccountKey(currency, "receivable", acquirer), book.getReceivable(), Long::sum);
        balances.merge(
            new AccountKey(currency, "acquirer_fees", acquirer), book.getFees(), Long::sum);
        balances.merge(
            new AccountKey(currency, "merchant_payable", ""), book.getMerchantPayable(), Long::sum);
        balances.merge(
            new AccountKey(currency, "merchant_fees", ""), book.getMerchantFees(), Long::sum);
        balances.merge(
            new AccountKey(currency, "adjustments", ""), book.getAdjustments(), Long::sum);
      }
    }
    return balances;
  }

  private static CSVPrinter createPrinter(OutputStream body) throws IOException {
    return new CSVPrinter(
        new BufferedWriter(new OutputStreamWriter(body, StandardCharsets.UTF_8)), FORMAT);
  }

  /** The API counts whole seconds. */
  private static String formatTime(long timeMs) {
    return Instant.ofEpochSecond(TimeUnit.MILLISECONDS.toSeconds(timeMs)).toString();
  }

  private static long parseTimeMs(AdminRequest request, String name) {
    String value = request.getQueryParameter(name);
    ConfigurationChecks.require(
        value.matches("\\d{1,15}"), name + " must be a Unix time in milliseconds");
    return Long.parseLong(value);
  }
}
