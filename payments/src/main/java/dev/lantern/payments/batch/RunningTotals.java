package dev.lantern.payments.batch;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Accumulates counts and amounts of charges and refunds for each currency. */
public final class RunningTotals {
  private final Map<String, BatchTotal.Builder> totalsByCurrency = new TreeMap<>();

  public void addTransaction(AcquirerTransaction transaction) {
    addTransaction(transaction, 1);
  }

  /** Adds {@code transaction} {@code count} times. A negative {@code count} subtracts it. */
  public void addTransaction(AcquirerTransaction transaction, int count) {
    BatchTotal.Builder total = getTotal(transaction.getCurrency());
    if (Transactions.isRefund(transaction)) {
      addRefunds(total, count, count * transaction.getAmount());
    } else {
      addCharges(total, count, count * transaction.getAmount());
    }
  }

  public void addTotals(List<BatchTotal> totals) {
    addTotals(totals, 1);
  }

  public void subtractTotals(List<BatchTotal> totals) {
    addTotals(totals, -1);
  }

  private void addTotals(List<BatchTotal> totals, int sign) {
    for (BatchTotal addend : totals) {
      BatchTotal.Builder total = getTotal(addend.getCurrency());
      addCharges(total, sign * addend.getChargeCount(), sign * addend.getChargeAmount());
      addRefunds(total, sign * addend.getRefundCount(), sign * addend.getRefundAmount());
    }
  }

  /** Returns the totals in the order of their currencies. */
  public List<BatchTotal> toList() {
    return totalsByCurrency.values().stream().map(BatchTotal.Builder::build).toList();
  }

  /** Returns the number of charges and refunds in {@code totals}. */
  public static long countTransactions(List<BatchTotal> totals) {
    return totals.stream()
        .mapToLong(total -> total.getChargeCount() + total.getRefundCount())
        .sum();
  }

  private BatchTotal.Builder getTotal(String currency) {
    return totalsByCurrency.computeIfAbsent(
        currency, key -> BatchTotal.newBuilder().setCurrency(key));
  }

  private static void addCharges(BatchTotal.Builder total, long count, long amount) {
    total.setChargeCount(total.getChargeCount() + count);
    total.setChargeAmount(Math.addExact(total.getChargeAmount(), amount));
  }

  private static void addRefunds(BatchTotal.Builder total, long count, long amount) {
    total.setRefundCount(total.getRefundCount() + count);
    total.setRefundAmount(Math.addExact(total.getRefundAmount(), amount));
  }
}
