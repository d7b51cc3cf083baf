package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.ledger.LedgerKeys;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.FindPayout;
import dev.lantern.payments.proto.FoundPayout;
import dev.lantern.payments.proto.GetPayoutStatus;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutGroup;
import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutStatus;
import dev.lantern.payments.proto.PayoutTotals;
import dev.lantern.payments.proto.ReadBalances;
import dev.lantern.payments.proto.ReadBooks;
import dev.lantern.payments.proto.ReadOpeningBalance;
import dev.lantern.payments.proto.ReadPayoutTotals;
import dev.lantern.payments.proto.ReadRunPayouts;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.RunPayouts;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.proto.StoredPayout;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.Leadership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Serves one term's requests about payouts, balance transactions and the books. */
final class PayoutService {
  /** A page ends after the group that reaches this many payouts. */
  private static final int PAYOUTS_PER_PAGE = 200;

  private final AppliedState state;
  private final ShardLeader leader;
  private final Leadership leadership;
  private final Proposer proposer;
  private final MerchantReads reads;
  private final PayoutTransitions transitions;
  private final TransactionReader transactions;

  PayoutService(AppliedState state, ShardLeader leader, Proposer proposer, MerchantReads reads) {
    this.state = state;
    this.leader = leader;
    this.leadership = leader.getLeadership();
    this.proposer = proposer;
    this.reads = reads;
    this.transitions = new PayoutTransitions(state);
    this.transactions = new TransactionReader(state);
  }

  void registerHandlers() {
    leadership.registerHandler(PayoutCommand.getDefaultInstance(), this::handleCommand);
    leadership.registerConfirmedRead(
        GetPayoutStatus.getDefaultInstance(), _ -> createStatus().build());
    leadership.registerConfirmedRead(
        ReadBooks.getDefaultInstance(),
        query -> state.getLedger().getBooks().readSnapshot(query.getTimeMs()));
    leadership.registerHandler(
        ReadBalances.getDefaultInstance(),
        (query, responder) ->
            leadership.confirmLeadership(() ->
                leader.submitBulkRead(() ->
                    responder.accept(
                        state.getLedger().readTotals(query.getMerchantsList(), _ -> true)))));
    // The totals of a cut and the payouts of a closed run never change, so they need no round (R7).
    leadership.registerHandler(
        ReadPayoutTotals.getDefaultInstance(),
        (query, responder) -> leader.submitBulkRead(() -> responder.accept(readTotals(query))));
    leadership.registerHandler(
        ReadRunPayouts.getDefaultInstance(),
        (query, responder) -> leader.submitBulkRead(() -> responder.accept(readRunPayouts(query))));
    leadership.registerHandler(
        FindPayout.getDefaultInstance(),
        (query, responder) ->
            readConfirmed(
                query.getKey().getMerchant(), () -> responder.accept(findPayout(query.getKey()))));
    leadership.registerHandler(
        ReadOpeningBalance.getDefaultInstance(),
        (query, responder) ->
            readConfirmed(
                query.getMerchant(),
                () -> responder.accept(transactions.readOpeningBalance(query))));
    leadership.registerHandler(ReadTransactions.getDefaultInstance(), this::handleReadTransactions);
  }

  private void handleReadTransactions(ReadTransactions request, Consumer<Message> responder) {
    int merchant = request.getQuery().getMerchant();
    Runnable read = () -> responder.accept(transactions.readPage(request));
    if (request.getIsContinuation()) {
      reads.submitRead(merchant, read);
    } else {
      readConfirmed(merchant, read);
    }
  }

  private void readConfirmed(int merchant, Runnable read) {
    leadership.confirmLeadership(() -> reads.submitRead(merchant, read));
  }

  private void handleCommand(PayoutCommand command, Consumer<Message> responder) {
    if (!ClusterFormat.hasFormat4(leadership.getClusterView()) || leadership.isAtCapacity()) {
      return;
    }
    PayoutStatus status = createStatus().build();
    boolean isRunStep = command.hasCut() || command.hasPostPayouts() || command.hasCloseRunId();
    boolean isAllowed =
        command.hasReplayRecoveryId()
            ? command.getReplayRecoveryId() == status.getRecoveryId()
            : !status.getIsHeld() && status.getUnreviewedRecoveryId() == 0;
    if (isRunStep && !isAllowed) {
      responder.accept(status.toBuilder().setIsRefused(true).build());
      return;
    }
    // Reads the records that the command and its response need, which may have to be fetched.
    createResponse(command);
    proposer.proposeCommand(
        ShardCommand.newBuilder().setPayout(command),
        _ -> responder.accept(createResponse(command)));
  }

  private PayoutStatus createResponse(PayoutCommand command) {
    PayoutStatus.Builder status = createStatus();
    long reference = 0;
    if (command.hasAdjustment()) {
      reference = transitions.readAdjustmentReference(command.getAdjustment());
    } else if (command.hasPayoutReturn()) {
      StoredPayout payout = transitions.readPayout(command.getPayoutReturn().getKey());
      reference =
          payout.getFailureReference() == 0 ? payout.getReference() : payout.getFailureReference();
    }
    if (reference != 0) {
      status.setOperation(state.getOperations().getOperation(reference));
    }
    return status.build();
  }

  private PayoutStatus.Builder createStatus() {
    ClusterView view = leadership.getClusterView();
    long reviewedId =
        LedgerKeys.readNumber(state.getStorage(), LedgerKeys.REVIEWED_RECOVERY.createKey(0));
    // Rebuilt witnesses can have forgotten a recovery that the shard has recorded.
    long recoveryId = view.getRecoveryId() == 0 ? state.getRecoveryId() : view.getRecoveryId();
    return PayoutStatus.newBuilder()
        .setLastCut(state.getLedger().getCuts().getLastCut())
        .setRecoveryId(view.getRecoveryId())
        .setIsHeld(view.getRecoveryHold())
        .setUnreviewedRecoveryId(recoveryId == reviewedId ? 0 : recoveryId)
        .setHasEarlierPostings(state.getLedger().getBooks().hasEarlierPostings());
  }

  private PayoutTotals readTotals(ReadPayoutTotals query) {
    return query.getRunId() == state.getLedger().getCuts().getLastRunId()
        ? state.getLedger().readCoveredTotals(query.getMerchantsList())
        : PayoutTotals.newBuilder().setIsSuperseded(true).build();
  }

  private RunPayouts readRunPayouts(ReadRunPayouts query) {
    int runId = query.getRunId();
    RunPayouts.Builder page =
        RunPayouts.newBuilder().setCut(state.getLedger().getCuts().getCut(runId));
    List<Long> references = new ArrayList<>();
    state
        .getStorage()
        .scanEntries(
            LedgerKeys.PAYOUT_GROUP.createKey("", runId, query.getFirstSequence()),
            LedgerKeys.PAYOUT_GROUP.createKey("", runId, Long.MAX_VALUE),
            false,
            (key, value) -> {
              if (references.size() >= PAYOUTS_PER_PAGE) {
                page.setNextSequence(LedgerKeys.getSecondNumber(key));
                return false;
              }
              return references.addAll(
                  Records.parseValue(PayoutGroup.getDefaultInstance(), value).getReferencesList());
            });
    for (long reference : references) {
      Operation payout = state.getOperations().getOperation(reference);
      PayoutOrder.Builder order =
          PayoutOrder.newBuilder()
              .setMerchant(payout.getMerchant())
              .setCurrency(payout.getCurrency())
              .setAmount(payout.getAmount());
      if (payout.getPosting().getPayout().hasDestination()) {
        order.setDestination(payout.getPosting().getPayout().getDestination());
      }
      page.addOrders(order);
    }
    return page.build();
  }

  private FoundPayout findPayout(PayoutKey key) {
    FoundPayout.Builder found = FoundPayout.newBuilder();
    long reference = transitions.readPayout(key).getReference();
    if (reference != 0) {
      found.setView(transactions.createView(state.getOperations().getOperation(reference)));
      state
          .getStorage()
          .scanEntries(
              PayoutTransitions.createTableKey(key.toBuilder().clearRunId().build()),
              PayoutTransitions.createTableKey(key),
              true,
              (previousKey, _) -> {
                found.setPreviousRunId((int) LedgerKeys.getSecondNumber(previousKey));
                return false;
              });
    }
    return found.build();
  }
}
