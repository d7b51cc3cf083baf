package dev.lantern.payments.ledger;

import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.account.MerchantAccounts;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.ledger.Book.Account;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.LedgerImage;
import dev.lantern.payments.proto.OpenBatch;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.PayoutCut;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutTotals;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.SettledBatch;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One shard's part of the double-entry ledger (S1). An approved operation's record is its journal
 * entry: its postings are a function of the record, so only their running sums are kept here.
 */
public final class Ledger implements SettlementPostings {
  /**
   * @param isLate whether the batch had settled before this approval, which an operator adopted
   */
  private record Batch(
      FundsSource source, int sourceId, boolean isLate, Book book, OpenBatch.Builder image) {
    BatchTotal.Builder total() {
      return image.getTotalBuilder();
    }
  }

  private final ShardStorage storage;
  private final MerchantAccounts accounts;
  private final Books books;
  private final PayoutCuts cuts;
  private final Map<FundsSource, Batch> openBatches = new LinkedHashMap<>();
  private final Map<String, Long> lastSettledBatchIds = new TreeMap<>();
  private final UnaryOperator<FundsSource> merger = this::getMergedSource;
  private int highestMerchant;
  private long lastSettledAtMs;

  /** The time of the current command, or 0 before format 4. */
  private long timeMs;

  public Ledger(ShardStorage storage, MerchantAccounts accounts, LedgerImage image) {
    this.storage = storage;
    this.accounts = accounts;
    this.books = new Books(storage, image);
    this.cuts = new PayoutCuts(storage, image.getLastPayoutRunId());
    this.highestMerchant = image.getHighestMerchant();
    this.lastSettledAtMs = image.getLastSettledAtMs();
    for (SettledBatch stored : image.getLastSettledBatchesList()) {
      lastSettledBatchIds.put(stored.getAcquirer(), stored.getBatchId());
    }
    for (OpenBatch stored : image.getOpenBatchesList()) {
      String currency = stored.getTotal().getCurrency();
      getBatch(new FundsSource(currency, stored.getAcquirer(), stored.getBatchId()))
          .image()
          .mergeFrom(stored);
    }
  }

  public Books getBooks() {
    return books;
  }

  public PayoutCuts getCuts() {
    return cuts;
  }

  /** Precedes the postings of each command from format 4 on. */
  public void advanceTime(long journalTimeMs) {
    timeMs = journalTimeMs;
    books.advanceTime(journalTimeMs);
  }

  /** Posts an approved, settleable operation. */
  public void postApproval(Operation operation) {
    Batch batch = getBatch(getSource(operation));
    long amount = BalanceChanges.getGrossAmount(operation);
    addToTotal(batch.total(), amount);
    if (operation.getKind() == OperationKind.STRAY_REFUND) {
      // The stray charge was paid out to us and belongs to no merchant.
      batch.book().postTransfer(Account.RECEIVABLE, Account.CASH, amount);
      return;
    }
    long fee = BalanceChanges.computeFee(operation);
    batch.book().postTransfer(Account.RECEIVABLE, Account.MERCHANT_PAYABLE, amount);
    batch.book().postTransfer(Account.MERCHANT_PAYABLE, Account.MERCHANT_FEES, fee);
    int sourceId = batch.sourceId();
    if (batch.isLate()) {
      lastSettledAtMs = timeMs;
      sourceId = getUncoveredSourceId(batch.source());
    }
    addFunds(operation.getMerchant(), sourceId, amount - fee);
  }

  /** Posts an operation that has a {@link Posting}. Its funds are available at once. */
  public void postBalanceChange(Operation operation) {
    Posting posting = operation.getPosting();
    books
        .getBook(operation.getAcquirer(), operation.getCurrency())
        .postTransfer(
            posting.getType() == Posting.Type.ADJUSTMENT ? Account.ADJUSTMENTS : Account.CASH,
            Account.MERCHANT_PAYABLE,
            posting.getAmount());
    addFunds(
        operation.getMerchant(),
        accounts.getSourceId(cuts.getOpenSource(operation.getCurrency())),
        posting.getAmount());
  }

  /** Fixes what {@code run} covers. The caller gives every later posting a later time. */
  public void addCut(PayoutRun run) {
    accounts.applyUpdates();
    cuts.closeRun(cuts.getLastRunId());
    cuts.putCut(
        PayoutCut.newBuilder()
            .setRun(run)
            .setTimeMs(timeMs)
            .putAllLastSettledBatchIds(lastSettledBatchIds)
            .setFirstUncoveredAtMs(
                openBatches.values().stream()
                    .mapToLong(batch -> batch.image().getFirstPostedAtMs())
                    .reduce(cuts.findFirstWithheldAtMs(timeMs), Math::min))
            .setLastCoveredAtMs(lastSettledAtMs == 0 ? timeMs : lastSettledAtMs)
            .build());
  }

  /** Returns what the last cut covers of the funds of the ascending {@code merchants}. */
  public PayoutTotals readCoveredTotals(List<Integer> merchants) {
    return readTotals(merchants, cuts::coversSource);
  }

  /** Returns those funds of the ascending {@code merchants} whose source passes {@code filter}. */
  public PayoutTotals readTotals(List<Integer> merchants, Predicate<FundsSource> filter) {
    PayoutTotals.Builder totals = PayoutTotals.newBuilder();
    accounts.scanFunds(
        merchants,
        (merchant, source, amount) -> {
          if (amount != 0 && filter.test(source)) {
            totals.addTotals(
                PayoutTotals.Total.newBuilder()
                    .setMerchant(merchant)
                    .setCurrency(source.currency())
                    .setIsPending(!source.isAvailable() && !isSettled(source))
                    .setAmount(amount));
          }
        });
    return totals.build();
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
    if (timeMs != 0 && batchId > lastSettledBatchIds.getOrDefault(acquirer, -1L)) {
      lastSettledAtMs = timeMs;
      LedgerKeys.writeNumber(
          storage, LedgerKeys.SETTLEMENT_TIME.createKey(acquirer, batchId, 0), timeMs);
    }
    lastSettledBatchIds.merge(acquirer, batchId, Math::max);
    for (Batch batch : new ArrayList<>(openBatches.values())) {
      if (isSettled(batch.source())) {
        long netAmount = batch.total().getChargeAmount() - batch.total().getRefundAmount();
        batch.book().postTransfer(Account.CASH, Account.RECEIVABLE, netAmount);
        openBatches.remove(batch.source());
      }
    }
  }

  @Override
  public void postResubmission(
      Operation owner, long signedAmount, long previousBatchId, FundsSource target) {
    Batch batch = getBatch(target);
    OpenBatch.Builder image = batch.image();
    addToTotal(batch.total(), signedAmount);
    image
        .setResubmittedAmount(Math.addExact(image.getResubmittedAmount(), signedAmount))
        .setFirstPostedAtMs(Math.min(image.getFirstPostedAtMs(), owner.getCreatedAtMs()));
    // The previous batch moves the amount to cash, although the acquirer did not pay it.
    batch.book().postTransfer(Account.RECEIVABLE, Account.CASH, signedAmount);
    long netAmount = signedAmount - BalanceChanges.computeFee(owner);
    if (owner.getMerchant() != 0) {
      moveFunds(owner, netAmount, previousBatchId, target);
    }
  }

  @Override
  public boolean withholdFunds(Operation approval, long batchId) {
    return !isWithheld(approval)
        && moveFunds(
            approval,
            BalanceChanges.computeNetAmount(approval),
            batchId,
            getSource(approval, PayoutCuts.WITHHELD_BATCH_ID));
  }

  @Override
  public boolean releaseFunds(Operation approval) {
    if (!isWithheld(approval)) {
      return false;
    }
    moveFunds(
        approval,
        BalanceChanges.computeNetAmount(approval),
        PayoutCuts.WITHHELD_BATCH_ID,
        cuts.getOpenSource(approval.getCurrency()));
    lastSettledAtMs = timeMs;
    return true;
  }

  public boolean isWithheld(Operation approval) {
    return cuts.getFundsBatchId(approval, 0) == PayoutCuts.WITHHELD_BATCH_ID;
  }

  @Override
  public void postFee(String acquirer, String currency, long amount) {
    books.getBook(acquirer, currency).postTransfer(Account.ACQUIRER_FEES, Account.CASH, amount);
  }

  /** Returns whether {@code operation} is approved and in a batch that has settled. */
  public boolean hasSettled(Operation operation) {
    return Operations.isPosted(operation) && isSettled(getSource(operation));
  }

  /** Returns when the funds of the settled {@code approval} became available, or 0 if unknown. */
  public long readSettlementTimeMs(Operation approval) {
    return cuts.readSettlementTimeMs(
        approval, cuts.getFundsBatchId(approval, approval.getBatchId()));
  }

  /**
   * Returns the currencies whose volume has reached {@code maxAmount}. The volume is what acquirers
   * have owed for merchants plus the unsettled refunds, which bounds each account and each batch's
   * charges.
   */
  public Set<String> findFullCurrencies(long maxAmount) {
    Map<String, Long> volumes = new HashMap<>();
    for (AcquirerBalances book : books.listBalances()) {
      if (!book.getAcquirer().isEmpty()) {
        volumes.merge(
            book.getCurrency(), -book.getMerchantPayable() - book.getMerchantFees(), Long::sum);
      }
    }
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
    LedgerImage.Builder image =
        LedgerImage.newBuilder()
            .setHighestMerchant(highestMerchant)
            .setLastPayoutRunId(cuts.getLastRunId())
            .setLastSettledAtMs(lastSettledAtMs);
    books.captureImage(image);
    openBatches.values().forEach(batch -> image.addOpenBatches(batch.image().build()));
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
    return getSource(operation, operation.getBatchId());
  }

  private static FundsSource getSource(Operation operation, long batchId) {
    return new FundsSource(operation.getCurrency(), operation.getAcquirer(), batchId);
  }

  /**
   * Moves the funds of {@code approval}, which are in {@code defaultBatchId} unless they have moved
   * before. Returns false, and moves nothing, if a payout run has covered them.
   */
  private boolean moveFunds(
      Operation approval, long netAmount, long defaultBatchId, FundsSource target) {
    long batchId = cuts.getFundsBatchId(approval, defaultBatchId);
    if (cuts.coversFunds(cuts.getLastCut(), approval, batchId)
        && Operations.getDecidedAtMs(approval) <= cuts.getLastCut().getTimeMs()) {
      return false;
    }
    FundsSource previous =
        batchId == PayoutCuts.RELEASED_BATCH_ID
            ? cuts.getOpenSource(approval.getCurrency())
            : getSource(approval, batchId);
    addFunds(approval.getMerchant(), getUncoveredSourceId(previous), -netAmount);
    addFunds(approval.getMerchant(), accounts.getSourceId(target), netAmount);
    if (target.isAvailable()) {
      cuts.recordRelease(approval, timeMs);
    } else if (timeMs != 0) {
      cuts.putFundsBatchId(approval, target.batchId());
    }
    return true;
  }

  private boolean isSettled(FundsSource source) {
    Long lastBatchId = lastSettledBatchIds.get(source.acquirer());
    return lastBatchId != null && source.batchId() <= lastBatchId;
  }

  private void addFunds(int merchant, int sourceId, long amount) {
    accounts.addFunds(merchant, sourceId, amount, merger);
    highestMerchant = Math.max(highestMerchant, merchant);
  }

  private FundsSource getMergedSource(FundsSource source) {
    return source.isAvailable() || isSettled(source) ? cuts.getMergedSource(source) : source;
  }

  /** A covered total never changes, so a late change of its batch belongs to the next run. */
  private int getUncoveredSourceId(FundsSource source) {
    return accounts.getSourceId(
        cuts.coversSource(source) ? cuts.getOpenSource(source.currency()) : source);
  }

  private Batch getBatch(FundsSource source) {
    Batch batch = openBatches.get(source);
    if (batch == null) {
      OpenBatch.Builder image =
          OpenBatch.newBuilder()
              .setAcquirer(source.acquirer())
              .setBatchId(source.batchId())
              .setFirstPostedAtMs(timeMs);
      image.getTotalBuilder().setCurrency(source.currency());
      Book book = books.getBook(source.acquirer(), source.currency());
      batch = new Batch(source, accounts.getSourceId(source), isSettled(source), book, image);
      openBatches.put(source, batch);
    }
    return batch;
  }
}
