package dev.lantern.payments.shard;

import dev.lantern.payments.ledger.LedgerKeys;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Adjustment;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Payout;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutCut;
import dev.lantern.payments.proto.PayoutGroup;
import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutOrders;
import dev.lantern.payments.proto.PayoutReturn;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.StoredPayout;
import java.util.HashSet;
import java.util.Set;

/** Applies the steps of payout runs, adjustments and returns on every replica (S9). */
record PayoutTransitions(AppliedState state) {
  void applyCommand(PayoutCommand command) {
    switch (command.getKindCase()) {
      case CUT -> addCut(command.getCut());
      case POST_PAYOUTS -> postPayouts(command.getPostPayouts());
      case CLOSE_RUN_ID -> state.getLedger().getCuts().closeRun(command.getCloseRunId());
      case PUBLISHED_RUN_ID ->
          state.getLedger().getCuts().markPublished(command.getPublishedRunId());
      case REVIEWED_RECOVERY_ID ->
          LedgerKeys.writeNumber(
              state.getStorage(),
              LedgerKeys.REVIEWED_RECOVERY.createKey(0),
              command.getReviewedRecoveryId());
      case ADJUSTMENT -> postAdjustment(command.getAdjustment());
      case PAYOUT_RETURN -> postReturn(command.getPayoutReturn());
      case KIND_NOT_SET ->
          throw new IllegalStateException(
              "shard=" + state.getShard() + " has a payout command of a newer format");
    }
  }

  /** Returns the references of a payout and its failure, each 0 if there is none. */
  StoredPayout readPayout(PayoutKey key) {
    byte[] value = state.getStorage().findEntry(createTableKey(key));
    return value == null
        ? StoredPayout.getDefaultInstance()
        : Records.parseValue(StoredPayout.getDefaultInstance(), value);
  }

  /** Returns the references of the PAYOUT_FAILURE postings of {@code merchant}. Reads no record. */
  Set<Long> readFailureReferences(int merchant) {
    Set<Long> references = new HashSet<>();
    for (String currency : LedgerKeys.PAYOUT.listNames(state.getStorage())) {
      state
          .getStorage()
          .scanEntries(
              LedgerKeys.PAYOUT.createKey(currency, merchant, 0),
              LedgerKeys.PAYOUT.createKey(currency, merchant, Long.MAX_VALUE),
              false,
              (_, value) -> {
                StoredPayout payout = Records.parseValue(StoredPayout.getDefaultInstance(), value);
                if (payout.getFailureReference() != 0) {
                  references.add(payout.getFailureReference());
                }
                return true;
              });
    }
    return references;
  }

  /** Returns the reference of the operation that has the key of {@code adjustment}, or 0. */
  long readAdjustmentReference(Adjustment adjustment) {
    return LedgerKeys.readNumber(state.getStorage(), createTableKey(adjustment));
  }

  static byte[] createTableKey(PayoutKey key) {
    return LedgerKeys.PAYOUT.createKey(key.getCurrency(), key.getMerchant(), key.getRunId());
  }

  private static byte[] createTableKey(Adjustment adjustment) {
    return LedgerKeys.ADJUSTMENT.createKey(adjustment.getKey(), adjustment.getMerchant(), 0);
  }

  private void addCut(PayoutRun run) {
    if (run.getId() == state.getLedger().getCuts().getLastRunId() + 1) {
      // An external run books what the operator has paid, which is the whole available balance.
      if (run.getId() == 1
          && !run.getIsExternal()
          && state.getLedger().getBooks().hasEarlierPostings()) {
        state.getSettlement().withholdEarlierFunds();
      }
      state.getLedger().addCut(run);
      state.incrementJournalTime();
    }
  }

  private void postPayouts(PayoutOrders orders) {
    PayoutCut cut = state.getLedger().getCuts().getLastCut();
    int runId = orders.getRunId();
    if (runId != cut.getRun().getId() || cut.getIsClosed()) {
      return;
    }
    PayoutGroup.Builder group = PayoutGroup.newBuilder();
    for (PayoutOrder order : orders.getOrdersList()) {
      PayoutKey key = PayoutKeys.createKey(runId, order);
      if (readPayout(key).getReference() != 0) {
        continue;
      }
      Payout.Builder payout =
          Payout.newBuilder().setRunId(runId).setArrivalAtMs(cut.getRun().getExecutionAtMs());
      if (order.hasDestination()) {
        payout.setDestination(order.getDestination());
      }
      long reference =
          createPosting(
              order.getMerchant(),
              order.getCurrency(),
              Posting.newBuilder()
                  .setType(Posting.Type.PAYOUT)
                  .setAmount(-order.getAmount())
                  .setSourceId(PayoutKeys.formatId(key))
                  .setPayout(payout));
      putPayout(key, StoredPayout.newBuilder().setReference(reference));
      group.addReferences(reference);
    }
    if (group.getReferencesCount() > 0) {
      long firstSequence = References.getSequence(group.getReferences(0));
      state
          .getStorage()
          .putEntry(
              LedgerKeys.PAYOUT_GROUP.createKey("", runId, firstSequence),
              group.build().toByteArray());
    }
  }

  private void postAdjustment(Adjustment adjustment) {
    if (readAdjustmentReference(adjustment) == 0) {
      long reference =
          createPosting(
              adjustment.getMerchant(),
              adjustment.getCurrency(),
              Posting.newBuilder()
                  .setType(Posting.Type.ADJUSTMENT)
                  .setAmount(adjustment.getAmount())
                  .setReason(adjustment.getReason()));
      LedgerKeys.writeNumber(state.getStorage(), createTableKey(adjustment), reference);
    }
  }

  private void postReturn(PayoutReturn payoutReturn) {
    StoredPayout stored = readPayout(payoutReturn.getKey());
    if (stored.getReference() == 0 || stored.getFailureReference() != 0) {
      return;
    }
    Operation payout = state.getOperations().getOperation(stored.getReference());
    Posting.Builder failure =
        payout.getPosting().toBuilder()
            .setType(Posting.Type.PAYOUT_FAILURE)
            .setAmount(payout.getAmount())
            .setReason(payoutReturn.getReason());
    failure
        .getPayoutBuilder()
        .setOriginalReference(payout.getReference())
        .setCreatedAtMs(payout.getCreatedAtMs());
    long reference = createPosting(payout.getMerchant(), payout.getCurrency(), failure);
    putPayout(payoutReturn.getKey(), stored.toBuilder().setFailureReference(reference));
  }

  long createPosting(int merchant, String currency, Posting.Builder posting) {
    Operation.Builder request =
        Operation.newBuilder()
            .setKind(OperationKind.POSTING)
            .setMerchant(merchant)
            .setCurrency(currency)
            .setAmount(Math.abs(posting.getAmount()))
            .setPosting(posting);
    return state.getTransitions().createIntent(request, 0).getReference();
  }

  private void putPayout(PayoutKey key, StoredPayout.Builder payout) {
    state.getStorage().putEntry(createTableKey(key), payout.build().toByteArray());
  }
}
