package dev.lantern.payments.ledger;

import dev.lantern.common.security.Sha256;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.LedgerImage;
import dev.lantern.payments.proto.OpenBatch;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Posting;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Recomputes the postings of a shard's records, and compares them with the running balances. */
public final class LedgerAudit {
  private record AccountKey(String account, String acquirer, String currency) {}

  private record MerchantKey(int merchant, String currency) {}

  private final Ledger ledger;
  private final LedgerImage image;
  private final MessageDigest digest = Sha256.createDigest();
  private final Map<String, Long> lastSettledBatchIds = new HashMap<>();

  /** Postings minus balances, by account. Every value must end as 0. */
  private final Map<AccountKey, Long> accountDifferences = new LinkedHashMap<>();

  private final Map<MerchantKey, Long> merchantDifferences = new HashMap<>();
  private int nextMerchant = 1;

  /** Captures the balances to audit. The caller then adds the records of the same moment. */
  public LedgerAudit(Ledger ledger) {
    this.ledger = ledger;
    this.image = ledger.captureImage();
    image
        .getLastSettledBatchesList()
        .forEach(batch -> lastSettledBatchIds.put(batch.getAcquirer(), batch.getBatchId()));
    digest.update(image.toByteArray());
    for (AcquirerBalances book : image.getBalancesList()) {
      String acquirer = book.getAcquirer();
      String currency = book.getCurrency();
      addDifference("receivable", acquirer, currency, -book.getReceivable());
      addDifference("cash and fees", acquirer, currency, -book.getCash() - book.getFees());
      addDifference("merchant payable", acquirer, currency, -book.getMerchantPayable());
      addDifference("merchant fees", acquirer, currency, -book.getMerchantFees());
      addDifference("adjustments", acquirer, currency, -book.getAdjustments());
    }
    // A resubmitted record names the batch that did not settle it.
    for (OpenBatch batch : image.getOpenBatchesList()) {
      String currency = batch.getTotal().getCurrency();
      addDifference("receivable", batch.getAcquirer(), currency, batch.getResubmittedAmount());
      addDifference("cash and fees", batch.getAcquirer(), currency, -batch.getResubmittedAmount());
    }
  }

  public void addPendingOperation(Operation intent) {
    digest.update(intent.toByteArray());
  }

  public void addRecord(byte[] record) {
    digest.update(record);
    Operation operation = Records.parseOperation(record);
    if (!Operations.isPosted(operation) && !operation.hasPosting()) {
      return;
    }
    String acquirer = operation.getAcquirer();
    String currency = operation.getCurrency();
    long amount = BalanceChanges.getGrossAmount(operation);
    addDifference(getDebitedAccount(operation), acquirer, currency, amount);
    if (operation.getKind() == OperationKind.STRAY_REFUND) {
      addDifference("cash and fees", acquirer, currency, -amount);
    } else {
      long fee = BalanceChanges.computeFee(operation);
      addDifference("merchant fees", acquirer, currency, -fee);
      addDifference("merchant payable", acquirer, currency, fee - amount);
      addMerchantDifference(operation.getMerchant(), currency, amount - fee);
    }
  }

  private String getDebitedAccount(Operation operation) {
    if (operation.hasPosting()) {
      boolean isAdjustment = operation.getPosting().getType() == Posting.Type.ADJUSTMENT;
      return isAdjustment ? "adjustments" : "cash and fees";
    }
    long lastBatchId = lastSettledBatchIds.getOrDefault(operation.getAcquirer(), -1L);
    return operation.getBatchId() <= lastBatchId ? "cash and fees" : "receivable";
  }

  /** Offsets an approval that came after the audited moment, if its account is yet to be read. */
  public void excludeLaterApproval(Operation operation) {
    int merchant = operation.getMerchant();
    if (merchant >= nextMerchant && merchant <= image.getHighestMerchant()) {
      addMerchantDifference(
          merchant, operation.getCurrency(), BalanceChanges.computeNetAmount(operation));
    }
  }

  /** Reads up to {@code count} more merchants' balances, and returns whether all are read. */
  public boolean scanMerchants(int count) {
    int lastMerchant = Math.min(image.getHighestMerchant(), nextMerchant + count - 1);
    boolean hasBalance = false;
    for (; nextMerchant <= lastMerchant; nextMerchant++) {
      for (Balance.Amounts amounts : ledger.getBalance(nextMerchant).getAmountsList()) {
        hasBalance = true;
        addMerchantDifference(
            nextMerchant, amounts.getCurrency(), -amounts.getPending() - amounts.getAvailable());
      }
    }
    if (!hasBalance) {
      // Each recovery skips millions of merchant numbers.
      nextMerchant = ledger.findNextMerchant(nextMerchant);
    }
    return nextMerchant > image.getHighestMerchant();
  }

  /** Names each account whose balance is not the sum of its postings. */
  public List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    accountDifferences.forEach((key, difference) -> {
      if (difference != 0) {
        violations.add(
            "%s of acquirer=%s currency=%s: postings exceed the balance by %d"
                .formatted(key.account(), key.acquirer(), key.currency(), difference));
      }
    });
    if (!merchantDifferences.isEmpty()) {
      violations.add(
          "%d merchant balances differ from their postings, such as %s"
              .formatted(
                  merchantDifferences.size(), merchantDifferences.entrySet().iterator().next()));
    }
    return violations;
  }

  public List<AcquirerBalances> getBalances() {
    return image.getBalancesList();
  }

  public byte[] computeDigest() {
    return digest.digest();
  }

  private void addDifference(String account, String acquirer, String currency, long amount) {
    accountDifferences.merge(new AccountKey(account, acquirer, currency), amount, Math::addExact);
  }

  private void addMerchantDifference(int merchant, String currency, long amount) {
    merchantDifferences.compute(
        new MerchantKey(merchant, currency),
        (key, previous) -> {
          long difference = (previous == null ? 0 : previous) + amount;
          return difference == 0 ? null : difference;
        });
  }
}
