package dev.lantern.payments.ledger;

import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.LedgerImage;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.RecordSums;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** The postings of a growing set of records, in a size that does not depend on their number. */
final class PostingSums {
  static final String RECEIVABLE = "receivable";
  static final String CASH = "cash and fees";
  static final String MERCHANT_PAYABLE = "merchant payable";
  static final String MERCHANT_FEES = "merchant fees";
  static final String ADJUSTMENTS = "adjustments";

  private record AccountKey(String name, String acquirer, String currency, long batchId) {}

  private static final Comparator<AccountKey> KEY_ORDER =
      Comparator.comparing(AccountKey::name)
          .thenComparing(AccountKey::acquirer)
          .thenComparing(AccountKey::currency)
          .thenComparingLong(AccountKey::batchId);

  private final Map<String, Long> lastSettledBatchIds = new HashMap<>();
  private final Map<AccountKey, Long> amounts = new HashMap<>();
  private long recordCount;
  private long merchantChecksum;

  /** Starts from {@code earlier}, with the batches that have settled as of {@code image}. */
  PostingSums(LedgerImage image, RecordSums earlier) {
    image
        .getLastSettledBatchesList()
        .forEach(batch -> lastSettledBatchIds.put(batch.getAcquirer(), batch.getBatchId()));
    recordCount = earlier.getRecordCount();
    merchantChecksum = earlier.getMerchantChecksum();
    for (RecordSums.Account account : earlier.getAccountsList()) {
      addAmount(
          new AccountKey(
              account.getName(),
              account.getAcquirer(),
              account.getCurrency(),
              account.getBatchId()),
          account.getAmount());
    }
  }

  /**
   * Returns the term of a merchant's {@code amount} in the checksum. The factor is odd, so one
   * wrong balance always changes the checksum. It is part of the storage format.
   */
  static long weighAmount(int merchant, String currency, long amount) {
    long hash = (long) merchant << Integer.SIZE | Integer.toUnsignedLong(currency.hashCode());
    for (int round = 0; round < 3; round++) {
      hash = (hash ^ hash >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L;
    }
    return ((hash ^ hash >>> Integer.SIZE) | 1) * amount;
  }

  /** Returns what the final {@code operation} has added to its merchant's balance. */
  long addRecord(Operation operation) {
    recordCount++;
    if (!Operations.isPosted(operation) && !operation.hasPosting()) {
      return 0;
    }
    long amount = BalanceChanges.getGrossAmount(operation);
    if (operation.hasPosting()) {
      boolean isAdjustment = operation.getPosting().getType() == Posting.Type.ADJUSTMENT;
      addAmount(isAdjustment ? ADJUSTMENTS : CASH, operation, amount);
    } else {
      addAmount(
          new AccountKey(
              RECEIVABLE, operation.getAcquirer(), operation.getCurrency(), operation.getBatchId()),
          amount);
    }
    if (operation.getKind() == OperationKind.STRAY_REFUND) {
      addAmount(CASH, operation, -amount);
      return 0;
    }
    long fee = BalanceChanges.computeFee(operation);
    addAmount(MERCHANT_FEES, operation, -fee);
    addAmount(MERCHANT_PAYABLE, operation, fee - amount);
    merchantChecksum += weighAmount(operation.getMerchant(), operation.getCurrency(), amount - fee);
    return amount - fee;
  }

  /** Equal sets of records give equal messages. */
  RecordSums toMessage() {
    RecordSums.Builder sums =
        RecordSums.newBuilder().setRecordCount(recordCount).setMerchantChecksum(merchantChecksum);
    amounts.entrySet().stream()
        .filter(entry -> entry.getValue() != 0)
        .sorted(Map.Entry.comparingByKey(KEY_ORDER))
        .forEach(entry ->
            sums.addAccountsBuilder()
                .setName(entry.getKey().name())
                .setAcquirer(entry.getKey().acquirer())
                .setCurrency(entry.getKey().currency())
                .setBatchId(entry.getKey().batchId())
                .setAmount(entry.getValue()));
    return sums.build();
  }

  private void addAmount(String name, Operation operation, long amount) {
    addAmount(new AccountKey(name, operation.getAcquirer(), operation.getCurrency(), 0), amount);
  }

  private void addAmount(AccountKey key, long amount) {
    boolean isSettled =
        key.name().equals(RECEIVABLE)
            && key.batchId() <= lastSettledBatchIds.getOrDefault(key.acquirer(), -1L);
    amounts.merge(
        isSettled ? new AccountKey(CASH, key.acquirer(), key.currency(), 0) : key,
        amount,
        Math::addExact);
  }
}
