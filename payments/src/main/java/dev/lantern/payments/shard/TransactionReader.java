package dev.lantern.payments.shard;

import dev.lantern.payments.account.MerchantListings;
import dev.lantern.payments.ledger.PayoutCuts;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.OpeningBalance;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PayoutCut;
import dev.lantern.payments.proto.PayoutKey;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.ReadOpeningBalance;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Reads one merchant's balance transactions in one shard. */
record TransactionReader(AppliedState state) {
  /** Bounds the time for which one request occupies the loop. */
  private static final int MAX_SCANNED_COUNT = 128;

  /** Sets whether the operation of {@code view} has settled, and when. */
  void addSettlement(OperationView.Builder view) {
    Operation posted = getPostedOperation(view.getOperation());
    if (state.getLedger().hasSettled(posted)
        && !state.getSettlement().isMissingFromReports(posted)
        && !state.getLedger().isWithheld(posted)) {
      view.setIsSettled(true).setSettledAtMs(state.getLedger().readSettlementTimeMs(posted));
    }
  }

  /** Returns what a balance transaction or a payout shows of {@code operation}. */
  OperationView createView(Operation operation) {
    OperationView.Builder view =
        OperationView.newBuilder()
            .setOperation(operation.toBuilder().clearDetails().clearEncryptedCard());
    addSettlement(view);
    if (operation.getPosting().getType() == Posting.Type.PAYOUT) {
      PayoutKey key = PayoutKeys.parseId(operation.getPosting().getSourceId()).orElseThrow();
      long failureReference = new PayoutTransitions(state).readPayout(key).getFailureReference();
      if (failureReference != 0) {
        view.setLatestChange(state.getOperations().getOperation(failureReference));
      }
    }
    return view.build();
  }

  TransactionPage readPage(ReadTransactions request) {
    ListOperations query = request.getQuery().toBuilder().setLimit(MAX_SCANNED_COUNT).build();
    List<ListCursor> entries;
    Predicate<Operation> isInPayout;
    if (request.getRunId() == 0) {
      entries = state.getListings().findEntries(query).getEntriesList();
      isInPayout = _ -> true;
    } else {
      PayoutCuts cuts = state.getLedger().getCuts();
      PayoutCut cut = cuts.getCut(request.getRunId());
      PayoutCut previousCut = cuts.getCut(request.getPreviousRunId());
      entries = findPayoutEntries(query, previousCut, cut);
      isInPayout = operation -> isInPayout(getPostedOperation(operation), previousCut, cut);
    }
    LongPredicate isCandidate = createReferenceFilter(request);
    TransactionPage.Builder page = TransactionPage.newBuilder();
    for (int index = 0; index < entries.size(); index++) {
      if (index == MAX_SCANNED_COUNT || page.getViewsCount() > request.getQuery().getLimit()) {
        return page.setResumeCursor(entries.get(index - 1)).build();
      }
      long reference = entries.get(index).getReference();
      // Retention can have deleted the record.
      if (isCandidate.test(reference)
          && state.findOperation(reference) instanceof Operation operation
          && isInPayout.test(operation)) {
        OperationView view = createView(operation);
        if (matchesFilters(request, view)) {
          page.addViews(view);
        }
      }
    }
    return page.build();
  }

  /**
   * Later transactions can still get the current journal time, so the balance excludes that time.
   */
  OpeningBalance readOpeningBalance(ReadOpeningBalance request) {
    long timeMs = Math.max(request.getTimeMs(), state.getJournalTimeMs());
    Map<String, Long> amounts = new TreeMap<>();
    for (Balance.Amounts balance :
        state.getLedger().getBalance(request.getMerchant()).getAmountsList()) {
      amounts.put(balance.getCurrency(), balance.getPending() + balance.getAvailable());
    }
    ListOperations query =
        ListOperations.newBuilder()
            .setMerchant(request.getMerchant())
            .addAllListings(BalanceChanges.LISTINGS)
            .setNewerThan(ListCursor.newBuilder().setTimeMs(timeMs))
            .setLimit(Integer.MAX_VALUE - 1)
            .build();
    for (ListCursor entry : state.getListings().findEntries(query).getEntriesList()) {
      Operation operation = state.getOperations().getOperation(entry.getReference());
      amounts.merge(
          operation.getCurrency(), -BalanceChanges.computeNetAmount(operation), Long::sum);
    }
    return OpeningBalance.newBuilder()
        .setTimeMs(timeMs)
        .putAllAmounts(amounts)
        .setExpiredTimeMs(state.getExpiry().getExpiredTimeMs())
        .build();
  }

  /** A request for returns reads no record of a payout, whose segment can be in cold storage. */
  private LongPredicate createReferenceFilter(ReadTransactions request) {
    if (!request.getPostingTypesList().equals(List.of(Posting.Type.PAYOUT_FAILURE))) {
      return _ -> true;
    }
    int merchant = request.getQuery().getMerchant();
    return new PayoutTransitions(state).readFailureReferences(merchant)::contains;
  }

  /** Lists each kind of entry only within the times in which the payout can have any. */
  private List<ListCursor> findPayoutEntries(
      ListOperations query, PayoutCut previousCut, PayoutCut cut) {
    List<ListCursor> entries = new ArrayList<>();
    for (Listing listing : query.getListingsList()) {
      ListOperations.Builder bounded = query.toBuilder().clearListings().addListings(listing);
      switch (listing) {
        case POSTINGS -> restrictTimes(bounded, previousCut.getTimeMs(), cut.getTimeMs());
        case PAYOUT_EVENTS -> {
          long nextTimeMs =
              state.getLedger().getCuts().getCut(cut.getRun().getId() + 1).getTimeMs();
          restrictTimes(
              bounded,
              previousCut.getTimeMs(),
              nextTimeMs == 0 ? state.getJournalTimeMs() : nextTimeMs);
        }
        default ->
            restrictTimes(bounded, previousCut.getFirstUncoveredAtMs(), cut.getLastCoveredAtMs());
      }
      entries.addAll(state.getListings().findEntries(bounded.build()).getEntriesList());
    }
    entries.sort(MerchantListings.getOrder(query));
    return entries;
  }

  private static void restrictTimes(ListOperations.Builder query, long firstMs, long lastMs) {
    if (query.getNewerThan().getTimeMs() < firstMs) {
      query.setNewerThan(ListCursor.newBuilder().setTimeMs(firstMs));
    }
    if (!query.hasOlderThan() || query.getOlderThan().getTimeMs() > lastMs) {
      query.setOlderThan(ListCursor.newBuilder().setTimeMs(lastMs + 1));
    }
  }

  /** The previous payout has settled what its cut covered, so neither of them belongs here. */
  private boolean isInPayout(Operation posted, PayoutCut previousCut, PayoutCut cut) {
    if (posted.getPosting().getType() == Posting.Type.PAYOUT) {
      return posted.getPosting().getPayout().getRunId() == cut.getRun().getId();
    }
    PayoutCuts cuts = state.getLedger().getCuts();
    return cuts.coversOperation(cut, posted) && !cuts.coversOperation(previousCut, posted);
  }

  private static boolean matchesFilters(ReadTransactions request, OperationView view) {
    Operation operation = view.getOperation();
    return (request.getCurrency().isEmpty()
            || request.getCurrency().equals(operation.getCurrency()))
        && (request.getPostingTypesCount() == 0
            || request.getPostingTypesList().contains(operation.getPosting().getType()))
        && (!request.hasIsFailedPayout() || request.getIsFailedPayout() == view.hasLatestChange());
  }

  /** A deferred capture or refund is posted by the attempt that decided it. */
  private Operation getPostedOperation(Operation operation) {
    long reference = Attempts.getAttemptReference(operation);
    return reference == operation.getReference()
        ? operation
        : state.getOperations().getOperation(reference);
  }
}
