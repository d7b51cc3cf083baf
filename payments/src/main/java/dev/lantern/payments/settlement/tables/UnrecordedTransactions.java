package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * An index of a shard's open UNRECORDED_TRANSACTION exceptions, whichever format stored them. It is
 * not replicated state, so only a leader may use it, before a proposal.
 */
public final class UnrecordedTransactions {
  private record Entry(
      TransactionKind kind, String currency, long amount, String acquirer, long transactionId) {}

  private final ShardState shard;
  private final Map<Long, List<SettlementException>> exceptionsByReference = new HashMap<>();

  /** The undecided transactions whose idempotency keys the ledger lacks. */
  private final NavigableSet<Entry> keylessEntries =
      new TreeSet<>(
          Comparator.comparing(Entry::kind)
              .thenComparing(Entry::currency)
              .thenComparingLong(Entry::amount)
              .thenComparing(Entry::acquirer)
              .thenComparingLong(Entry::transactionId));

  UnrecordedTransactions(ShardState shard) {
    this.shard = shard;
  }

  void addException(SettlementException exception) {
    long reference = exception.getTransaction().getReference();
    exceptionsByReference.computeIfAbsent(reference, _ -> new ArrayList<>(1)).add(exception);
    Operation operation = shard.findOperation(reference);
    if (exception.getRemedy() == Remedy.NO_REMEDY
        && operation != null
        && operation.getKind() == OperationKind.TOMBSTONE) {
      keylessEntries.add(createEntry(exception));
    }
  }

  void removeException(SettlementException exception) {
    ExceptionKey key = exception.getKey();
    exceptionsByReference.computeIfPresent(
        exception.getTransaction().getReference(),
        (_, exceptions) -> {
          exceptions.removeIf(other -> other.getKey().equals(key));
          return exceptions.isEmpty() ? null : exceptions;
        });
    keylessEntries.remove(createEntry(exception));
  }

  public boolean isEmpty() {
    return exceptionsByReference.isEmpty();
  }

  public List<SettlementException> findExceptions(long reference) {
    return exceptionsByReference.getOrDefault(reference, List.of());
  }

  /** Returns whether an undecided capture, of any approval, has {@code paymentReference}. */
  public boolean hasCapture(long paymentReference) {
    return findExceptions(paymentReference).stream()
        .anyMatch(exception ->
            exception.getTransaction().getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE);
  }

  /**
   * Returns whether {@code payment} can be the retry of an undecided transaction. A key selects the
   * shard, so no other shard has one. A capture's line can have less than the authorized amount.
   *
   * @param hasSeparateCaptures whether a sale can be listed as an authorization or a capture (S7)
   */
  public boolean mayBeRepeatedBy(Operation payment, boolean hasSeparateCaptures) {
    String currency = payment.getCurrency();
    long amount = payment.getAmount();
    return hasEntry(Transactions.getKind(payment.getKind()), currency, amount, amount)
        || (hasSeparateCaptures
            && (hasEntry(TransactionKind.TRANSACTION_KIND_AUTHORIZATION, currency, amount, amount)
                || hasEntry(TransactionKind.TRANSACTION_KIND_CAPTURE, currency, amount, amount)))
        || (payment.getKind() == OperationKind.AUTHORIZATION
            && hasEntry(TransactionKind.TRANSACTION_KIND_CAPTURE, currency, 0, amount));
  }

  /** Returns whether {@code acquirer} has an undecided refund of the amount of {@code charge}. */
  public boolean hasRefundOf(String acquirer, AcquirerTransaction charge) {
    Entry first =
        new Entry(
            TransactionKind.TRANSACTION_KIND_REFUND,
            charge.getCurrency(),
            charge.getAmount(),
            acquirer,
            Long.MIN_VALUE);
    Entry last = new Entry(first.kind, first.currency, first.amount, acquirer, Long.MAX_VALUE);
    return !keylessEntries.subSet(first, true, last, true).isEmpty();
  }

  /**
   * Returns the undecided refunds of {@code acquirer} that name a currency but {@code currency}.
   */
  public LongStream findRefundAmountsInOtherCurrencies(String acquirer, String currency) {
    TransactionKind kind = TransactionKind.TRANSACTION_KIND_REFUND;
    return keylessEntries.tailSet(new Entry(kind, "", Long.MAX_VALUE, "", 0)).stream()
        .takeWhile(entry -> entry.kind == kind)
        .filter(
            entry -> entry.acquirer.equals(acquirer) && !entry.currency.equalsIgnoreCase(currency))
        .mapToLong(Entry::amount);
  }

  private boolean hasEntry(TransactionKind kind, String currency, long minAmount, long maxAmount) {
    return !keylessEntries.isEmpty()
        && keylessEntries.ceiling(new Entry(kind, currency, minAmount, "", Long.MIN_VALUE))
            instanceof Entry entry
        && entry.kind == kind
        && entry.currency.equals(currency)
        && entry.amount <= maxAmount;
  }

  private static Entry createEntry(SettlementException exception) {
    AcquirerTransaction line = exception.getTransaction();
    ExceptionKey key = exception.getKey();
    return new Entry(
        line.getKind(), line.getCurrency(), line.getAmount(), key.getAcquirer(), key.getSubject());
  }
}
