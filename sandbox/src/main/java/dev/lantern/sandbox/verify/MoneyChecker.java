package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.PAYOUT_SENT_ONCE;
import static dev.lantern.sandbox.verify.Check.SETTLED_MONEY_ACCOUNTED;

import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import dev.lantern.sandbox.verify.proto.PostingRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Accounts for each merchant's settled money. Settlements and disputes come from the acquirers'
 * records, and payouts from the bank's files. The ledger supplies only whose payment a reference
 * is, its fee, the operator's own postings and the balance that must remain.
 */
final class MoneyChecker {
  private static final Pattern END_TO_END_ID = Pattern.compile("PO-(\\d+M(\\d{1,9})[A-Z]{3})");

  /** Where money came from or went. The signed amounts of an account sum to zero. */
  private enum Item {
    SETTLED,
    DISPUTES,
    FEES,
    ADJUSTMENTS,
    PAYOUTS,
    RETURNS,
    PAID_BY_OTHER_MEANS,
    BALANCE
  }

  private record Account(String merchantId, String currency) {}

  private final Findings findings;
  private final Map<Account, Map<Item, Long>> accounts = new ConcurrentHashMap<>();
  private final Map<String, Long> strayAmounts = new ConcurrentSkipListMap<>();

  MoneyChecker(Findings findings) {
    this.findings = findings;
  }

  /** An approval pays its merchant once. Any other settlement belongs to no merchant. */
  void addReference(List<AcquirerRecord> records, List<LedgerPayment> entries) {
    LedgerPayment approval =
        entries.stream()
            .filter(entry -> entry.getOutcome().equals("approved"))
            .findFirst()
            .orElse(null);
    boolean isPaid = false;
    for (AcquirerRecord record : records) {
      long amount =
          switch (record.getEvent()) {
            case "settled", "dispute_reversal" -> record.getAmount();
            case "refund_settled", "dispute" -> -record.getAmount();
            default -> 0;
          };
      boolean isDispute = record.getEvent().startsWith("dispute");
      if (amount == 0) {
        continue;
      }
      if (approval == null || (isPaid && !isDispute)) {
        strayAmounts.merge(record.getCurrency(), amount, Long::sum);
        continue;
      }
      Account account = new Account(approval.getMerchantId(), record.getCurrency());
      addAmount(account, isDispute ? Item.DISPUTES : Item.SETTLED, amount);
      if (!isDispute) {
        isPaid = true;
        addAmount(account, Item.FEES, -approval.getFee());
      }
    }
  }

  void finish(PayoutInputs inputs) throws IOException {
    Map<String, Long> unbookedAmounts = readTransfers(inputs.bankFiles());
    inputs.postings().readRecords(posting -> addPosting(posting, unbookedAmounts));
    unbookedAmounts.forEach((id, amount) ->
        findings.addViolation(
            PAYOUT_SENT_ONCE, "the bank has %s of %d, but not the ledger".formatted(id, amount)));
    inputs
        .balances()
        .readRecords(balance ->
            addAmount(
                new Account(balance.getMerchantId(), balance.getCurrency()),
                Item.BALANCE,
                -balance.getAvailable()));
    Map<String, Map<Item, Long>> totals = new TreeMap<>();
    accounts.forEach((account, items) -> {
      Map<Item, Long> total =
          totals.computeIfAbsent(account.currency(), _ -> new EnumMap<>(Item.class));
      items.forEach((item, amount) -> total.merge(item, amount, Long::sum));
      long difference = items.values().stream().mapToLong(Long::longValue).sum();
      if (difference != 0) {
        findings.addViolation(
            SETTLED_MONEY_ACCOUNTED,
            "%s in %s differs by %d: %s"
                .formatted(account.merchantId(), account.currency(), difference, items));
      }
    });
    findings.addCases(SETTLED_MONEY_ACCOUNTED, accounts.size());
    totals.forEach(
        (currency, items) -> findings.addNote(SETTLED_MONEY_ACCOUNTED, currency + ": " + items));
    if (!strayAmounts.isEmpty()) {
      findings.addNote(SETTLED_MONEY_ACCOUNTED, "settled for no merchant: " + strayAmounts);
    }
  }

  /** Returns the amount of each transfer, by the id of its payout. */
  private Map<String, Long> readTransfers(List<Path> files) throws IOException {
    Map<String, Long> amounts = new HashMap<>();
    for (Path path : files) {
      BankFile file = BankFile.readFile(path);
      findings.addCases(PAYOUT_SENT_ONCE, file.transfers().size());
      if (!file.hasCorrectTotals()) {
        findings.addViolation(PAYOUT_SENT_ONCE, path + " has a wrong NbOfTxs or CtrlSum");
      }
      for (BankFile.Transfer transfer : file.transfers()) {
        Matcher id = END_TO_END_ID.matcher(transfer.endToEndId());
        if (!id.matches() || transfer.amount() <= 0) {
          findings.addViolation(PAYOUT_SENT_ONCE, path + " has the invalid " + transfer);
          continue;
        }
        if (amounts.put("po_" + id.group(1), transfer.amount()) != null) {
          findings.addViolation(PAYOUT_SENT_ONCE, path + " repeats " + transfer.endToEndId());
        }
        String merchantId = "acct_%09d".formatted(Integer.parseInt(id.group(2)));
        addAmount(new Account(merchantId, transfer.currency()), Item.PAYOUTS, -transfer.amount());
      }
    }
    return amounts;
  }

  private void addPosting(PostingRecord posting, Map<String, Long> unbookedAmounts) {
    Account account = new Account(posting.getMerchantId(), posting.getCurrency());
    String type = posting.getType();
    // An adjustment with a source reverses a charge that the acquirer's records must lack too.
    if (type.equals("adjustment") && posting.getSource().isEmpty()) {
      addAmount(account, Item.ADJUSTMENTS, posting.getAmount());
    } else if (type.equals("payout_failure")) {
      addAmount(account, Item.RETURNS, posting.getAmount());
    } else if (type.equals("payout") && posting.getPaidByOtherMeans()) {
      addAmount(account, Item.PAID_BY_OTHER_MEANS, posting.getAmount());
    } else if (type.equals("payout")) {
      Long sentAmount = unbookedAmounts.remove(posting.getSource());
      if (sentAmount == null || sentAmount != -posting.getAmount()) {
        findings.addViolation(
            PAYOUT_SENT_ONCE,
            "the ledger has %s of %d, and the bank has %s"
                .formatted(posting.getSource(), -posting.getAmount(), sentAmount));
      }
    }
  }

  private void addAmount(Account account, Item item, long amount) {
    Map<Item, Long> items = accounts.computeIfAbsent(account, _ -> new EnumMap<>(Item.class));
    synchronized (items) {
      items.merge(item, amount, Math::addExact);
    }
  }
}
