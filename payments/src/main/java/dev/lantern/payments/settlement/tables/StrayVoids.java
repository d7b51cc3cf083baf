package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.batch.VerdictRules;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.Verdict;
import java.util.Set;

/** Queues the voids of transactions that the ledger did not adopt (S4). */
public record StrayVoids(SettlementTables tables) {
  public void recordStrayApproval(
      Operation operation, long transactionId, String transactionText, long amount) {
    // A capture's transaction is its authorization, which the ledger holds.
    if (operation.getKind() != OperationKind.CAPTURE
        && transactionId != 0
        && !new WithheldVoids(tables).isWithheld(operation)) {
      AcquirerTransaction stray =
          Transactions.toTransaction(operation).toBuilder()
              .setTransactionId(transactionId)
              .setTransactionText(transactionText)
              .setAmount(amount)
              .build();
      voidStray(tables.createVoidEntry(operation.getAcquirer(), operation.getReference()), stray);
    }
  }

  /** Queues a void of {@code transaction}, which the oldest unsettled batch then waits for. */
  public void voidUnrecordedTransaction(String acquirer, AcquirerTransaction transaction) {
    VoidEntry.Builder entry = tables.createVoidEntry(acquirer, transaction.getReference());
    queueVoid(entry.setBatchId(tables.getBatches(acquirer).getOldestBatchId()), transaction);
  }

  /** Checks again in journal order, so that no approval of the ledger can be voided (P2, S4). */
  public void voidStrays(CheckTransactions command) {
    String acquirer = command.getAcquirer();
    Set<Long> skippedReferences =
        command.getSkipsQueuedReferences()
            ? tables.getVoids().findQueuedReferences(acquirer)
            : Set.of();
    for (AcquirerTransaction transaction : command.getTransactionsList()) {
      long reference = transaction.getReference();
      Verdict verdict =
          new TransactionChecker(tables)
              .checkTransaction(acquirer, transaction, tables.getShardState().hasFormat2());
      VoidEntry.Builder entry = tables.createVoidEntry(acquirer, reference);
      boolean isStray = VerdictRules.isStray(verdict);
      // Only a gateway of the previous format proposes this, and its replicas act on it.
      if (verdict == Verdict.UNKNOWN_REFERENCE && !tables.getShardState().hasFormat2()) {
        new LostReferences(tables).reserveReference(acquirer, reference);
        entry.setBatchId(tables.getBatches(acquirer).getOldestBatchId());
        isStray = true;
      }
      // An entry without a transaction id would void everything under the reference.
      if (isStray
          && !transaction.getIsSettled()
          && transaction.getTransactionId() != 0
          && !skippedReferences.contains(reference)) {
        voidStray(entry, transaction);
      }
    }
  }

  private VoidEntry queueVoid(VoidEntry.Builder builder, AcquirerTransaction transaction) {
    VoidEntry entry =
        builder
            .setTransactionId(transaction.getTransactionId())
            .setTransactionText(
                tables.getShardState().hasFormat4() ? transaction.getTransactionText() : "")
            .setKind(getVoidKind(transaction))
            .setStrayAmount(transaction.getAmount())
            .build();
    tables.getVoids().addEntry(entry);
    return entry;
  }

  /** The stray hold of a sale cannot settle, but a close still waits for its void (S7). */
  private TransactionKind getVoidKind(AcquirerTransaction stray) {
    return tables.getShardState().findOperation(stray.getReference()) instanceof Operation operation
            && operation.getIsCapturedSeparately()
        ? TransactionKind.TRANSACTION_KIND_SALE
        : stray.getKind();
  }

  private void voidStray(VoidEntry.Builder entry, AcquirerTransaction stray) {
    VoidEntry strayEntry = queueVoid(entry, stray);
    tables
        .getExceptions()
        .recordException(
            SettlementException.newBuilder()
                .setKey(createStrayKey(strayEntry))
                .setBatchId(strayEntry.getBatchId())
                .setTransaction(stray)
                .build());
  }

  public static ExceptionKey createStrayKey(VoidEntry entry) {
    return Transactions.createKey(
        entry.getAcquirer(), ExceptionKind.STRAY_AUTHORIZATION, entry.getTransactionId());
  }
}
