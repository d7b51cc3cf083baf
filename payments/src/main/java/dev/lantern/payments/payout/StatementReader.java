package dev.lantern.payments.payout;

import dev.lantern.common.OperationException;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.OpeningBalance;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadOpeningBalance;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads one merchant's balance transactions of a period, and its balances at the start. */
public final class StatementReader {
  private StatementReader() {}

  /**
   * Passes the transactions from {@code fromMs} up to but excluding {@code toMs} to {@code
   * visitor}, oldest first. Returns the balances at {@code fromMs} by currency, pending funds
   * included. They are the current balances less every later transaction, so this reads up to the
   * present.
   */
  public static SortedMap<String, Long> readStatement(
      ShardCaller shards, int merchant, long fromMs, long toMs, Consumer<OperationView> visitor) {
    List<OpeningBalance> balances =
        shards.callAllShards(
            ReadOpeningBalance.newBuilder().setMerchant(merchant).setTimeMs(fromMs).build(),
            OpeningBalance.getDefaultInstance());
    long expiredTimeMs =
        balances.stream().mapToLong(OpeningBalance::getExpiredTimeMs).max().orElseThrow();
    if (fromMs < expiredTimeMs) {
      throw new OperationException(
          "A statement cannot start before %s, because the retention of earlier transactions has ended"
              .formatted(Instant.ofEpochMilli(expiredTimeMs)));
    }
    SortedMap<String, Long> amounts = new TreeMap<>();
    long endMs = toMs;
    for (OpeningBalance balance : balances) {
      balance.getAmountsMap().forEach((code, amount) -> amounts.merge(code, amount, Long::sum));
      endMs = Math.max(endMs, balance.getTimeMs());
    }
    ReadTransactions request =
        ReadTransactions.newBuilder()
            .setIsContinuation(true)
            .setQuery(
                ListOperations.newBuilder()
                    .setMerchant(merchant)
                    .addAllListings(BalanceChanges.LISTINGS)
                    .setOldestFirst(true)
                    .setLimit(Integer.MAX_VALUE)
                    .setNewerThan(ListCursor.newBuilder().setTimeMs(fromMs))
                    .setOlderThan(ListCursor.newBuilder().setTimeMs(endMs)))
            .build();
    while (true) {
      TransactionPage page =
          TransactionPages.mergePages(
              request, shards.callAllShards(request, TransactionPage.getDefaultInstance()));
      for (OperationView view : page.getViewsList()) {
        Operation operation = view.getOperation();
        long timeMs = Operations.getDecidedAtMs(operation);
        if (timeMs < balances.get(References.getShard(operation.getReference()) - 1).getTimeMs()) {
          amounts.merge(
              operation.getCurrency(), -BalanceChanges.computeNetAmount(operation), Long::sum);
        }
        if (timeMs < toMs) {
          visitor.accept(view);
        }
      }
      if (!page.hasResumeCursor()) {
        return amounts;
      }
      request = TransactionPages.createNextRequest(request, page);
    }
  }
}
