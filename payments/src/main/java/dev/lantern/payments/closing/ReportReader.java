package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.ListSettledCall;
import dev.lantern.payments.acquirer.proto.ListTransactionsCall;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Streams one of an acquirer's paged reports. It holds at most two pages: the one that is being
 * handled, and the next, which it fetches meanwhile.
 */
final class ReportReader {
  /** Decoding and checking a page holds loops that also serve payments. */
  private static final int PAGE_SIZE = 2_000;

  /** Takes a cursor and the receiver of its page. */
  private final BiConsumer<Long, Consumer<AcquirerResult>> pageFetcher;

  private ReportReader(BiConsumer<Long, Consumer<AcquirerResult>> pageFetcher) {
    this.pageFetcher = pageFetcher;
  }

  private ReportReader(AcquirerSession session, LongFunction<AcquirerCall.Builder> callFactory) {
    this((cursor, onPage) ->
        session.callAcquirer(callFactory.apply(cursor), Set.of(AcquirerResult.Status.OK), onPage));
  }

  /** Returns a reader without lines, for a batch id that the acquirer never closed. */
  static ReportReader ofSkippedBatch() {
    return new ReportReader((_, onPage) -> onPage.accept(AcquirerResult.getDefaultInstance()));
  }

  /** Returns a reader of the approvals that no closed batch holds. */
  static ReportReader ofOpenTransactions(AcquirerSession session) {
    var list = ListTransactionsCall.newBuilder().setLimit(PAGE_SIZE);
    return new ReportReader(
        session, cursor -> AcquirerCall.newBuilder().setListTransactions(list.setCursor(cursor)));
  }

  /** Returns a reader of a closed batch's final report, which waits until the report exists. */
  static ReportReader ofSettledBatch(AcquirerSession session, long batchId) {
    var list = ListSettledCall.newBuilder().setBatchId(batchId).setLimit(PAGE_SIZE);
    return new ReportReader(
        session, cursor -> AcquirerCall.newBuilder().setListSettled(list.setCursor(cursor)));
  }

  /** Passes each page to {@code pageHandler}, with a task to run when it has been handled. */
  void readPages(BiConsumer<List<AcquirerTransaction>, Runnable> pageHandler, Runnable onEnd) {
    fetchPage(0, page -> handlePage(page, pageHandler, onEnd));
  }

  private void handlePage(
      AcquirerResult page,
      BiConsumer<List<AcquirerTransaction>, Runnable> pageHandler,
      Runnable onEnd) {
    if (!page.getHasMore()) {
      pageHandler.accept(page.getTransactionsList(), onEnd);
      return;
    }
    AcquirerResult[] nextPage = {page};
    List<Consumer<Runnable>> steps =
        List.of(
            onDone ->
                fetchPage(
                    page.getNextCursor(),
                    result -> {
                      nextPage[0] = result;
                      onDone.run();
                    }),
            onDone -> pageHandler.accept(page.getTransactionsList(), onDone));
    ConcurrentSteps.runAll(
        steps, Consumer::accept, () -> handlePage(nextPage[0], pageHandler, onEnd));
  }

  private void fetchPage(long cursor, Consumer<AcquirerResult> onPage) {
    pageFetcher.accept(cursor, onPage);
  }
}
