package dev.lantern.payments.ledger;

import dev.lantern.common.security.Sha256;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.AcquirerBalances;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.LedgerImage;
import dev.lantern.payments.proto.OpenBatch;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RecordSums;
import java.nio.ByteBuffer;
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
  private final PostingSums sums;

  /** Otherwise only a checksum of the merchants' earlier postings is known. */
  private final boolean hasAllRecords;

  /** Postings minus balances, by account. Every value must end as 0. */
  private final Map<AccountKey, Long> accountDifferences = new LinkedHashMap<>();

  private final Map<MerchantKey, Long> merchantDifferences = new HashMap<>();

  /** The checksum of the merchants' balances, negated. */
  private long balanceChecksum;

  private int nextMerchant = 1;

  /**
   * Captures the balances to audit. The caller then adds the records of the same moment that {@code
   * earlier} does not cover.
   */
  public LedgerAudit(Ledger ledger, RecordSums earlier) {
    this.ledger = ledger;
    this.image = ledger.captureImage();
    this.sums = new PostingSums(image, earlier);
    this.hasAllRecords = earlier.getRecordCount() == 0;
    digest.update(image.toByteArray());
    for (AcquirerBalances book : image.getBalancesList()) {
      String acquirer = book.getAcquirer();
      String currency = book.getCurrency();
      addDifference(PostingSums.RECEIVABLE, acquirer, currency, -book.getReceivable());
      addDifference(PostingSums.CASH, acquirer, currency, -book.getCash() - book.getFees());
      addDifference(PostingSums.MERCHANT_PAYABLE, acquirer, currency, -book.getMerchantPayable());
      addDifference(PostingSums.MERCHANT_FEES, acquirer, currency, -book.getMerchantFees());
      addDifference(PostingSums.ADJUSTMENTS, acquirer, currency, -book.getAdjustments());
    }
    // A resubmitted record names the batch that did not settle it.
    for (OpenBatch batch : image.getOpenBatchesList()) {
      String currency = batch.getTotal().getCurrency();
      addDifference(
          PostingSums.RECEIVABLE, batch.getAcquirer(), currency, batch.getResubmittedAmount());
      addDifference(PostingSums.CASH, batch.getAcquirer(), currency, -batch.getResubmittedAmount());
    }
  }

  public void addPendingOperation(Operation intent) {
    digest.update(intent.toByteArray());
  }

  /** Without {@code hasFormat4} nothing is erased, and the digest must equal release 0.3.0's. */
  public void addRecord(byte[] record, boolean hasFormat4) {
    if (hasFormat4) {
      // Replicas rewrite their files without erased data at different times.
      ByteBuffer retained = ByteBuffer.allocate(record.length);
      Records.appendRetainedBytes(record, retained);
      digest.update(retained.flip());
    } else {
      digest.update(record);
    }
    Operation operation = Records.parseOperation(record);
    recordMerchantDifference(
        operation.getMerchant(), operation.getCurrency(), sums.addRecord(operation));
  }

  public RecordSums getSums() {
    return sums.toMessage();
  }

  /** Returns whether the records so far have the {@code expected} sums of an earlier moment. */
  public boolean matchesSums(RecordSums expected) {
    return new PostingSums(image, expected).toMessage().equals(getSums());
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

  /** Names each account whose balance is not the sum of its postings. Call it once. */
  public List<String> findViolations() {
    RecordSums postings = getSums();
    for (RecordSums.Account account : postings.getAccountsList()) {
      addDifference(
          account.getName(), account.getAcquirer(), account.getCurrency(), account.getAmount());
    }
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
    } else if (postings.getMerchantChecksum() + balanceChecksum != 0) {
      violations.add("a merchant balance differs from its postings; a full check names it");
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
    balanceChecksum += PostingSums.weighAmount(merchant, currency, amount);
    recordMerchantDifference(merchant, currency, amount);
  }

  private void recordMerchantDifference(int merchant, String currency, long amount) {
    if (!hasAllRecords || amount == 0) {
      return;
    }
    merchantDifferences.compute(
        new MerchantKey(merchant, currency),
        (key, previous) -> {
          long difference = (previous == null ? 0 : previous) + amount;
          return difference == 0 ? null : difference;
        });
  }
}
