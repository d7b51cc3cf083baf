package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.ListSettledCall;
import dev.lantern.payments.acquirer.proto.ListTransactionsCall;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Streams one of an acquirer's paged reports. It holds at most two pages: the one that is being
 * handled, and the next, which it fetches meanwhile.
 */
final class ReportReader {
  /** Decoding and checking a page holds loops that also serve payments. */
  static final int PAGE_SIZE = 2_000;

  /** One for each report. It takes a cursor and the receiver of its page. */
  private final List<BiConsumer<Long, Consumer<AcquirerResult>>> pageFetchers;

  private final List<Long> batchIds;

  private ReportReader(
      List<Long> batchIds, List<BiConsumer<Long, Consumer<AcquirerResult>>> pageFetchers) {
    this.batchIds = batchIds;
    this.pageFetchers = pageFetchers;
  }

  /** Returns a reader without lines, for a batch id that the acquirer never closed. */
  static ReportReader ofSkippedBatch() {
    return new ReportReader(List.of(), List.of());
  }

  /** Returns a reader of the approvals that no closed batch holds. */
  static ReportReader ofOpenTransactions(AcquirerSession session) {
    return new ReportReader(
        List.of(),
        List.of((cursor, onPage) ->
            session.callAcquirer(createListCall(cursor), Set.of(Status.OK), onPage)));
  }

  /** Returns the call for the page of open transactions at {@code cursor}. */
  static AcquirerCall.Builder createListCall(long cursor) {
    return AcquirerCall.newBuilder()
        .setListTransactions(
            ListTransactionsCall.newBuilder().setLimit(PAGE_SIZE).setCursor(cursor));
  }

  /**
   * Returns a reader of a closed batch's final report, which waits until the report exists.
   *
   * @param skippedIds earlier ids whose reports are included, if the acquirer has closed them
   */
  static ReportReader ofSettledBatch(AcquirerSession session, long batchId, List<Long> skippedIds) {
    List<BiConsumer<Long, Consumer<AcquirerResult>>> fetchers = new ArrayList<>();
    fetchers.add(createFetcher(session, batchId, Set.of(Status.OK)));
    for (long skippedId : skippedIds) {
      fetchers.add(createFetcher(session, skippedId, Set.of(Status.OK, Status.NOT_FOUND)));
    }
    return new ReportReader(
        Stream.concat(Stream.of(batchId), skippedIds.stream()).toList(), fetchers);
  }

  private static BiConsumer<Long, Consumer<AcquirerResult>> createFetcher(
      AcquirerSession session, long batchId, Set<Status> expectedStatuses) {
    var list = ListSettledCall.newBuilder().setBatchId(batchId).setLimit(PAGE_SIZE);
    return (cursor, onPage) ->
        session.callAcquirer(
            AcquirerCall.newBuilder().setListSettled(list.setCursor(cursor)),
            expectedStatuses,
            onPage);
  }

  /** Returns a reader of the same report, whose every wait for a page {@code watchdog} times. */
  ReportReader withWatchdog(StallWatchdog watchdog) {
    List<BiConsumer<Long, Consumer<AcquirerResult>>> fetchers = new ArrayList<>();
    for (var fetcher : pageFetchers) {
      fetchers.add((cursor, onPage) -> {
        watchdog.beginWait();
        fetcher.accept(cursor, page -> watchdog.endWait(() -> onPage.accept(page)));
      });
    }
    return new ReportReader(batchIds, fetchers);
  }

  /** Returns the ids of the batches whose final reports are read. */
  List<Long> getBatchIds() {
    return batchIds;
  }

  /** Passes each page to {@code pageHandler}, with a task to run when it has been handled. */
  void readPages(BiConsumer<List<AcquirerTransaction>, Runnable> pageHandler, Runnable onEnd) {
    ConcurrentSteps.runLimited(
        pageFetchers,
        1,
        (fetcher, onDone) ->
            fetcher.accept(0L, page -> handlePage(fetcher, page, pageHandler, onDone)),
        onEnd);
  }

  private static void handlePage(
      BiConsumer<Long, Consumer<AcquirerResult>> fetcher,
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
                fetcher.accept(
                    page.getNextCursor(),
                    result -> {
                      nextPage[0] = result;
                      onDone.run();
                    }),
            onDone -> pageHandler.accept(page.getTransactionsList(), onDone));
    ConcurrentSteps.runAll(
        steps, Consumer::accept, () -> handlePage(fetcher, nextPage[0], pageHandler, onEnd));
  }
}
