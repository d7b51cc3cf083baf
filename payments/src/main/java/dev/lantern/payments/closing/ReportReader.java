package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.ListTransactionsCall;
import dev.lantern.payments.closing.PagedRead.PageFetcher;
import dev.lantern.payments.closing.PagedRead.Range;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams an acquirer's list, or its final reports of one or more batches. */
final class ReportReader {
  /** Decoding and checking a page holds loops that also serve payments. */
  static final int PAGE_SIZE = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(ReportReader.class);
  private static final long OVERRUN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final AcquirerSession session;
  private final List<Long> batchIds;

  /** One for each report. */
  private final List<PageFetcher> pageFetchers;

  private ReportReader(
      AcquirerSession session, List<Long> batchIds, List<PageFetcher> pageFetchers) {
    this.session = session;
    this.batchIds = batchIds;
    this.pageFetchers = pageFetchers;
  }

  /** Returns a reader without lines, for a batch id that the acquirer never closed. */
  static ReportReader ofSkippedBatch(AcquirerSession session) {
    return new ReportReader(session, List.of(), List.of());
  }

  /** Returns a reader of the approvals that no closed batch holds. */
  static ReportReader ofOpenTransactions(AcquirerSession session) {
    PageFetcher fetcher =
        (range, onPage) -> {
          AcquirerCall.Builder call = createListCall(range.start());
          call.getListTransactionsBuilder().setEndCursor(range.end());
          fetchBoundedPage(session, call, range, Set.of(Status.OK), onPage);
        };
    return new ReportReader(session, List.of(), List.of(fetcher));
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
    List<PageFetcher> fetchers = new ArrayList<>();
    fetchers.add(createFetcher(session, batchId, Set.of(Status.OK)));
    for (long skippedId : skippedIds) {
      fetchers.add(createFetcher(session, skippedId, Set.of(Status.OK, Status.NOT_FOUND)));
    }
    return new ReportReader(
        session, Stream.concat(Stream.of(batchId), skippedIds.stream()).toList(), fetchers);
  }

  private static PageFetcher createFetcher(
      AcquirerSession session, long batchId, Set<Status> expectedStatuses) {
    return (range, onPage) -> {
      AcquirerCall.Builder call = AcquirerCall.newBuilder();
      call.getListSettledBuilder()
          .setBatchId(batchId)
          .setLimit(PAGE_SIZE)
          .setCursor(range.start())
          .setEndCursor(range.end());
      fetchBoundedPage(session, call, range, expectedStatuses, onPage);
    };
  }

  /** A page that overruns its range would count lines and fees twice, so it is never used. */
  private static void fetchBoundedPage(
      AcquirerSession session,
      AcquirerCall.Builder call,
      Range range,
      Set<Status> expectedStatuses,
      Consumer<AcquirerResult> onPage) {
    session.callAcquirer(
        call,
        expectedStatuses,
        page -> {
          if (isWithinRange(page, range)) {
            onPage.accept(page);
            return;
          }
          LOG.error(
              "A page overruns its range, and is requested again: acquirer={} endCursor={}"
                  + " nextCursor={}",
              session.getProfile().name(),
              range.end(),
              page.getNextCursor());
          session.schedule(
              OVERRUN_DELAY_NANOS,
              () -> fetchBoundedPage(session, call, range, expectedStatuses, onPage));
        });
  }

  private static boolean isWithinRange(AcquirerResult page, Range range) {
    boolean isEmptyEnd = !page.getHasMore() && page.getTransactionsCount() == 0;
    return range.end() == 0
        || isEmptyEnd
        || (page.getNextCursor() >= range.start() && page.getNextCursor() <= range.end());
  }

  /** Returns a reader of the same report, whose every wait for a page {@code watchdog} times. */
  ReportReader withWatchdog(StallWatchdog watchdog) {
    List<PageFetcher> fetchers = new ArrayList<>();
    for (PageFetcher fetcher : pageFetchers) {
      fetchers.add((range, onPage) -> {
        watchdog.beginWait();
        fetcher.fetchPage(range, page -> watchdog.endWait(() -> onPage.accept(page)));
      });
    }
    return new ReportReader(session, batchIds, fetchers);
  }

  /** Returns the ids of the batches whose final reports are read. */
  List<Long> getBatchIds() {
    return batchIds;
  }

  /**
   * Passes each page to {@code pageHandler}, with a task to run when it has been handled. The pages
   * come one at a time, in any order.
   */
  void readPages(BiConsumer<List<AcquirerTransaction>, Runnable> pageHandler, Runnable onEnd) {
    ConcurrentSteps.runLimited(
        pageFetchers,
        1,
        (fetcher, onDone) -> new PagedRead(session, fetcher, pageHandler).start(onDone),
        onEnd);
  }
}
