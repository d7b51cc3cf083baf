package dev.lantern.payments.payout;

import dev.lantern.payments.account.MerchantListings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Merges the shards' pages of one merchant's balance transactions. */
public final class TransactionPages {
  private TransactionPages() {}

  /**
   * Returns the transactions up to the position that every shard has reached, in the order of
   * {@code request}. The page can be empty although further transactions follow.
   */
  public static TransactionPage mergePages(ReadTransactions request, List<TransactionPage> pages) {
    Comparator<ListCursor> order = MerchantListings.getOrder(request.getQuery());
    Optional<ListCursor> resumeCursor =
        pages.stream()
            .filter(TransactionPage::hasResumeCursor)
            .map(TransactionPage::getResumeCursor)
            .min(order);
    TransactionPage.Builder merged = TransactionPage.newBuilder();
    resumeCursor.ifPresent(merged::setResumeCursor);
    pages.stream()
        .flatMap(page -> page.getViewsList().stream())
        .map(view -> Map.entry(getCursor(view), view))
        .filter(entry ->
            resumeCursor.isEmpty() || order.compare(entry.getKey(), resumeCursor.get()) <= 0)
        .sorted(Map.Entry.comparingByKey(order))
        .forEach(entry -> merged.addViews(entry.getValue()));
    return merged.build();
  }

  /** Returns the request for what follows {@code page}, which has a resume cursor. */
  public static ReadTransactions createNextRequest(ReadTransactions request, TransactionPage page) {
    ReadTransactions.Builder next = request.toBuilder().setIsContinuation(true);
    if (request.getQuery().getOldestFirst()) {
      next.getQueryBuilder().setNewerThan(page.getResumeCursor());
    } else {
      next.getQueryBuilder().setOlderThan(page.getResumeCursor());
    }
    return next.build();
  }

  public static ListCursor getCursor(OperationView view) {
    return Operations.getCursor(view.getOperation(), Listing.PAYMENT_SUCCEEDED);
  }
}
