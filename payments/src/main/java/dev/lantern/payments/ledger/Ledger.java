package dev.lantern.payments.ledger;

import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.account.MerchantAccounts;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.LedgerImage;
import dev.lantern.payments.proto.OpenBatch;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.SettledBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One shard's part of the double-entry ledger (S1). An approved operation's record is its journal
 * entry: its postings are a function of the record, so only their running sums are kept here.
 */
public final class Ledger implements SettlementPostings {
  private enum Account {
    RECEIVABLE,
    CASH,
    FEES,
    MERCHANT_PAYABLE
  }

  /** The accounts of one acquirer in one currency. */
  private static final class Book {
    private final long[] balances = new long[Account.values().length];

    @SuppressWarnings("EnumOrdinal")
    private void postTransfer(Account debit, Account credit, long amount) {
      balances[debit.ordinal()] = Math.addExact(balances[debit.ordinal()], amount);
      balances[credit.ordinal()] = Math.subtractExact(balances[credit.ordinal()], amount);
    }

    @SuppressWarnings("EnumOrdinal")
    private long getBalance(Account account) {
      return balances[account.ordinal()];
    }
  }

  private record BookKey(String acquirer, String currency) {}

  private record Batch(FundsSource source, int sourceId, Book book, BatchTotal.Builder total) {}

  private final MerchantAccounts accounts;
  private final Map<BookKey, Book> books = new LinkedHashMap<>();
  private final Map<FundsSource, Batch> openBatches = new LinkedHashMap<>();
  private final Map<FundsSource, Long> resubmittedAmounts = new HashMap<>();
  private final Map<String, Long> lastSettledBatchIds = new TreeMap<>();
  private final Predicate<FundsSource> isSettled = this::isSettled;
  private int highestMerchant;

  public Ledger(MerchantAccounts accounts, LedgerImage image) {
    this.accounts = accounts;
    this.highestMerchant = image.getHighestMerchant();
    for (AcquirerBalances stored : image.getBalancesList()) {
      long[] balances = {
        stored.getReceivable(), stored.getCash(), stored.getFees(), stored.getMerchantPayable()
      };
      Book book = getBook(stored.getAcquirer(), stored.getCurrency());
      System.arraycopy(balances, 0, book.balances, 0, balances.length);
    }
    for (OpenBatch stored : image.getOpenBatchesList()) {
      BatchTotal total = stored.getTotal();
      FundsSource source =
          new FundsSource(total.getCurrency(), stored.getAcquirer(), stored.getBatchId());
      getBatch(source).total().mergeFrom(total);
      resubmittedAmounts.put(source, stored.getResubmittedAmount());
    }
    for (SettledBatch stored : image.getLastSettledBatchesList()) {
      lastSettledBatchIds.put(stored.getAcquirer(), stored.getBatchId());
    }
  }

  /** Returns what the acquirer owes for an approved, settleable operation: negative for refunds. */
  public static long getSignedAmount(Operation operation) {
    return Operations.isRefund(operation.getKind())
        ? -operation.getAmount()
        : operation.getAmount();
  }

  /** Posts an approved, settleable operation. */
  public void postApproval(Operation operation) {
    Batch batch = getBatch(getSource(operation));
    long amount = getSignedAmount(operation);
    addToTotal(batch.total(), amount);
    if (operation.getKind() == OperationKind.STRAY_REFUND) {
      // The stray charge was paid out to us and belongs to no merchant.
      batch.book().postTransfer(Account.RECEIVABLE, Account.CASH, amount);
    } else {
      batch.book().postTransfer(Account.RECEIVABLE, Account.MERCHANT_PAYABLE, amount);
      accounts.addFunds(operation.getMerchant(), batch.sourceId(), amount, isSettled);
      highestMerchant = Math.max(highestMerchant, operation.getMerchant());
    }
  }

  @Override
  public List<BatchTotal> getBatchTotals(String acquirer, long batchId) {
    return openBatches.values().stream()
        .filter(batch -> batch.source().acquirer().equals(acquirer))
        .filter(batch -> batch.source().batchId() == batchId)
        .map(batch -> batch.total().build())
        .sorted(Comparator.comparing(BatchTotal::getCurrency))
        .toList();
  }

  @Override
  public void postSettlement(String acquirer, long batchId) {
    accounts.applyUpdates();
    lastSettledBatchIds.merge(acquirer, batchId, Math::max);
    for (Batch batch : new ArrayList<>(openBatches.values())) {
      if (isSettled(batch.source())) {
        long netAmount = batch.total().getChargeAmount() - batch.total().getRefundAmount();
        batch.book().postTransfer(Account.CASH, Account.RECEIVABLE, netAmount);
        openBatches.remove(batch.source());
        resubmittedAmounts.remove(batch.source());
      }
    }
  }

  @Override
  public void postResubmission(
      int merchant, long signedAmount, long previousBatchId, FundsSource target) {
    Batch batch = getBatch(target);
    addToTotal(batch.total(), signedAmount);
    resubmittedAmounts.merge(target, signedAmount, Math::addExact);
    // The previous batch moves the amount to cash, although the acquirer did not pay it.
    batch.book().postTransfer(Account.RECEIVABLE, Account.CASH, signedAmount);
    if (merchant != 0) {
      int previousSourceId =
          accounts.getSourceId(
              new FundsSource(target.currency(), target.acquirer(), previousBatchId));
      accounts.addFunds(merchant, previousSourceId, -signedAmount, isSettled);
      accounts.addFunds(merchant, batch.sourceId(), signedAmount, isSettled);
    }
  }

  @Override
  public void postFee(String acquirer, String currency, long amount) {
    getBook(acquirer, currency).postTransfer(Account.FEES, Account.CASH, amount);
  }

  /** Returns whether {@code operation} is approved and in a batch that has settled. */
  public boolean hasSettled(Operation operation) {
    return Operations.isPosted(operation) && isSettled(getSource(operation));
  }

  /**
   * Returns the currencies whose volume has reached {@code maxAmount}. The volume is what merchants
   * are owed plus the unsettled refunds, which bounds each account and each batch's charges.
   */
  public Set<String> findFullCurrencies(long maxAmount) {
    Map<String, Long> volumes = new HashMap<>();
    books.forEach((key, book) ->
        volumes.merge(key.currency(), -book.getBalance(Account.MERCHANT_PAYABLE), Long::sum));
    openBatches.forEach((source, batch) ->
        volumes.merge(source.currency(), batch.total().getRefundAmount(), Long::sum));
    volumes.values().removeIf(volume -> volume < maxAmount);
    return volumes.keySet();
  }

  /** Returns this shard's part of the merchant's balance. */
  public Balance getBalance(int merchant) {
    BalanceSum sum = new BalanceSum();
    accounts
        .readAccount(merchant)
        .forEachSource((source, amount) -> {
          boolean isAvailable = source.isAvailable() || isSettled(source);
          sum.addAmounts(source.currency(), isAvailable ? 0 : amount, isAvailable ? amount : 0);
        });
    return sum.toBalance();
  }

  int findNextMerchant(int firstMerchant) {
    return accounts.findNextMerchant(firstMerchant);
  }

  public LedgerImage captureImage() {
    LedgerImage.Builder image = LedgerImage.newBuilder().setHighestMerchant(highestMerchant);
    books.forEach((key, book) ->
        image
            .addBalancesBuilder()
            .setAcquirer(key.acquirer())
            .setCurrency(key.currency())
            .setReceivable(book.getBalance(Account.RECEIVABLE))
            .setCash(book.getBalance(Account.CASH))
            .setFees(book.getBalance(Account.FEES))
            .setMerchantPayable(book.getBalance(Account.MERCHANT_PAYABLE)));
    openBatches.forEach((source, batch) ->
        image
            .addOpenBatchesBuilder()
            .setAcquirer(source.acquirer())
            .setBatchId(source.batchId())
            .setTotal(batch.total())
            .setResubmittedAmount(resubmittedAmounts.getOrDefault(source, 0L)));
    lastSettledBatchIds.forEach((acquirer, batchId) ->
        image.addLastSettledBatchesBuilder().setAcquirer(acquirer).setBatchId(batchId));
    return image.build();
  }

  private static void addToTotal(BatchTotal.Builder total, long signedAmount) {
    if (signedAmount < 0) {
      total.setRefundCount(total.getRefundCount() + 1);
      total.setRefundAmount(Math.subtractExact(total.getRefundAmount(), signedAmount));
    } else {
      total.setChargeCount(total.getChargeCount() + 1);
      total.setChargeAmount(Math.addExact(total.getChargeAmount(), signedAmount));
    }
  }

  private static FundsSource getSource(Operation operation) {
    return new FundsSource(
        operation.getCurrency(), operation.getAcquirer(), operation.getBatchId());
  }

  private boolean isSettled(FundsSource source) {
    Long lastBatchId = lastSettledBatchIds.get(source.acquirer());
    return lastBatchId != null && source.batchId() <= lastBatchId;
  }

  private Batch getBatch(FundsSource source) {
    Batch batch = openBatches.get(source);
    if (batch == null) {
      Book book = getBook(source.acquirer(), source.currency());
      batch =
          new Batch(
              source,
              accounts.getSourceId(source),
              book,
              BatchTotal.newBuilder().setCurrency(source.currency()));
      openBatches.put(source, batch);
    }
    return batch;
  }

  private Book getBook(String acquirer, String currency) {
    return books.computeIfAbsent(new BookKey(acquirer, currency), unused -> new Book());
  }
}
