package dev.lantern.gateway.admin.settlement;

import static dev.lantern.gateway.admin.settlement.SpreadsheetCells.formatAmount;
import static dev.lantern.gateway.admin.settlement.SpreadsheetCells.formatText;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.admin.AdminException;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.TransactionView;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.CurrencyAmount;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.SettledBatch;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/** Writes settled batches as CSV, with amounts in major units. */
final class SettlementReport {
  /** Quoting does not stop another separator, which {@link SpreadsheetCells} handles. */
  private static final CSVFormat FORMAT =
      CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

  private static final List<String> BATCH_COLUMNS = List.of("acquirer", "batch_id", "settled_at");
  private static final List<String> TOTAL_COLUMNS =
      List.of("currency", "charge_count", "charge_amount", "refund_count", "refund_amount");

  private interface LineVisitor {
    void visitLine(AcquirerTransaction line, BatchPage.Owner owner) throws IOException;
  }

  private final SettlementReader reader;
  private final List<SettledBatch> batches;
  private final CSVPrinter printer;

  SettlementReport(SettlementReader reader, List<SettledBatch> batches, OutputStream body)
      throws IOException {
    this.reader = reader;
    this.batches = batches;
    this.printer = new CSVPrinter(new BufferedWriter(new OutputStreamWriter(body, UTF_8)), FORMAT);
  }

  /** Writes what each acquirer reported and pays out, beside the ledger's net amount. */
  void writeAcquirerTotals() throws IOException {
    printRow(BATCH_COLUMNS, TOTAL_COLUMNS, List.of("fees", "payout", "ledger_net_amount"));
    for (SettledBatch batch : batches) {
      RunningTotals totals = new RunningTotals();
      totals.addTotals(batch.getReportedTotalsList());
      // A currency that only the ledger has still gets a row.
      totals.addTotals(
          batch.getLedgerTotalsList().stream()
              .map(total -> BatchTotal.newBuilder().setCurrency(total.getCurrency()).build())
              .toList());
      for (BatchTotal total : totals.toList()) {
        String currency = total.getCurrency();
        long fees =
            batch.getFeesList().stream()
                .filter(fee -> fee.getCurrency().equals(currency))
                .mapToLong(CurrencyAmount::getAmount)
                .sum();
        long ledgerNetAmount =
            batch.getLedgerTotalsList().stream()
                .filter(ledgerTotal -> ledgerTotal.getCurrency().equals(currency))
                .mapToLong(SettlementReport::getNetAmount)
                .sum();
        printRow(
            formatBatch(batch),
            formatTotal(total),
            List.of(
                formatAmount(fees, currency),
                formatAmount(getNetAmount(total) - fees, currency),
                formatAmount(ledgerNetAmount, currency)));
      }
    }
    printer.flush();
  }

  /** Writes the ledger's totals for each merchant. Refunds of stray charges belong to none. */
  void writeMerchantTotals() throws IOException {
    printRow(BATCH_COLUMNS, List.of("merchant_id"), TOTAL_COLUMNS, List.of("net_amount"));
    printer.flush();
    for (SettledBatch batch : batches) {
      Map<Integer, RunningTotals> totalsByMerchant = new TreeMap<>();
      scanBatch(
          batch,
          (line, owner) ->
              totalsByMerchant
                  .computeIfAbsent(owner.getMerchant(), merchant -> new RunningTotals())
                  .addTransaction(line));
      totalsByMerchant.remove(0);
      for (Map.Entry<Integer, RunningTotals> entry : totalsByMerchant.entrySet()) {
        for (BatchTotal total : entry.getValue().toList()) {
          printRow(
              formatBatch(batch),
              List.of(MerchantIds.formatId(entry.getKey())),
              formatTotal(total),
              List.of(formatAmount(getNetAmount(total), total.getCurrency())));
        }
      }
    }
    printer.flush();
  }

  /** Writes each charge and refund of {@code merchant}. A refund has a negative amount. */
  void writeTransactions(int merchant) throws IOException {
    printRow(
        BATCH_COLUMNS,
        List.of("id", "kind", "created_at", "idempotency_key", "currency", "amount"));
    printer.flush();
    for (SettledBatch batch : batches) {
      scanBatch(
          batch,
          (line, owner) -> {
            if (owner.getMerchant() == merchant) {
              printRow(formatBatch(batch), formatLine(line, owner));
            }
          });
    }
    printer.flush();
  }

  private void scanBatch(SettledBatch batch, LineVisitor visitor) throws IOException {
    ReadBatchPage.Builder request =
        ReadBatchPage.newBuilder()
            .setAcquirer(batch.getAcquirer())
            .setBatchId(batch.getBatchId())
            .setWithOwners(true)
            .setAllowsPartialPage(true);
    for (int shard = 1; shard <= reader.getShardCount(); shard++) {
      do {
        BatchPage page = reader.callShard(shard, request.build(), BatchPage.getDefaultInstance());
        if (page.getIsExpired()) {
          throw new AdminException(
              HttpURLConnection.HTTP_GONE,
              "The payments of acquirer=%s batch_id=%d are older than erasure.retention"
                  .formatted(batch.getAcquirer(), batch.getBatchId()));
        }
        for (int i = 0; i < page.getItemsCount(); i++) {
          visitor.visitLine(page.getItems(i), page.getOwners(i));
        }
        request.setCursor(page.getNextCursor());
      } while (request.getCursor() != 0);
    }
  }

  private void printRow(List<?>... cellGroups) throws IOException {
    List<Object> cells = new ArrayList<>();
    for (List<?> group : cellGroups) {
      cells.addAll(group);
    }
    printer.printRecord(cells);
  }

  private static List<?> formatBatch(SettledBatch batch) {
    return List.of(
        formatText(batch.getAcquirer()),
        batch.getBatchId(),
        SettlementViews.formatTime(batch.getSettledAtMs()));
  }

  private static List<?> formatTotal(BatchTotal total) {
    return List.of(
        total.getCurrency(),
        total.getChargeCount(),
        formatAmount(total.getChargeAmount(), total.getCurrency()),
        total.getRefundCount(),
        formatAmount(total.getRefundAmount(), total.getCurrency()));
  }

  private static List<?> formatLine(AcquirerTransaction line, BatchPage.Owner owner) {
    boolean isRefund = Transactions.isRefund(line);
    TransactionView view = SettlementViews.toView(line);
    return List.of(
        formatObjectId(line, owner),
        view.kind(),
        SettlementViews.formatTime(owner.getCreatedAtMs()),
        formatText(KeyEncodings.decodeKey(owner.getIdempotencyKey())),
        line.getCurrency(),
        formatAmount(isRefund ? -line.getAmount() : line.getAmount(), line.getCurrency()));
  }

  private static String formatObjectId(AcquirerTransaction line, BatchPage.Owner owner) {
    if (owner.getRootReference() != 0) {
      return References.formatId("pi_", owner.getRootReference());
    }
    return SettlementViews.formatObjectId(line, owner.getRefundReference());
  }

  private static long getNetAmount(BatchTotal total) {
    return total.getChargeAmount() - total.getRefundAmount();
  }
}
