package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One read of one paged report. If the first page names the report's end, the rest is read in
 * concurrent ranges. Each running range holds at most two pages: one that awaits its handler, and
 * the next, which it fetches meanwhile.
 */
final class PagedRead {
  /** Carries about 300,000 lines a second at a round trip of 200 ms. */
  private static final int MAX_RUNNING_RANGE_COUNT = 32;

  /** More ranges than run at once, because the lines can be spread unevenly. */
  private static final int MAX_RANGE_COUNT = 4 * MAX_RUNNING_RANGE_COUNT;

  /** The cursors from {@code start} to before {@code end}, which is 0 for no bound. */
  record Range(long start, long end) {}

  /** Fetches the first page of a range, however many calls that takes. */
  @FunctionalInterface
  interface PageFetcher {
    void fetchPage(Range range, Consumer<AcquirerResult> onPage);
  }

  private final PageFetcher fetcher;
  private final BiConsumer<List<AcquirerTransaction>, Runnable> pageHandler;
  private final CallWindow fetchWindow;
  private final CallWindow handlerWindow;

  /** {@code pageHandler} gets one page at a time, in any order. */
  PagedRead(
      AcquirerSession session,
      PageFetcher fetcher,
      BiConsumer<List<AcquirerTransaction>, Runnable> pageHandler) {
    this.fetcher = fetcher;
    this.pageHandler = pageHandler;
    this.fetchWindow = new CallWindow(session::getNowNanos, 1, MAX_RUNNING_RANGE_COUNT);
    this.handlerWindow = new CallWindow(session::getNowNanos, 1, 1);
  }

  void start(Runnable onEnd) {
    fetchPage(
        new Range(0, 0),
        page -> {
          List<Range> ranges = divideRest(page);
          if (ranges.size() == 1) {
            continueRange(0, page, onEnd);
          } else {
            handlePage(
                page,
                () ->
                    ConcurrentSteps.runLimited(
                        ranges, MAX_RUNNING_RANGE_COUNT, this::readRange, onEnd));
          }
        });
  }

  /** The last range has no bound, because a list grows while it is read. */
  private static List<Range> divideRest(AcquirerResult firstPage) {
    long start = firstPage.getNextCursor();
    long length = firstPage.getHasMore() && start > 0 ? firstPage.getEndCursor() - start : 0;
    int count = Math.clamp(length / ReportReader.PAGE_SIZE, 1, MAX_RANGE_COUNT);
    long width = length / count;
    List<Range> ranges = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long rangeStart = start + index * width;
      ranges.add(new Range(rangeStart, index == count - 1 ? 0 : rangeStart + width));
    }
    return ranges;
  }

  private void readRange(Range range, Runnable onEnd) {
    fetchPage(range, page -> continueRange(range.end(), page, onEnd));
  }

  private void continueRange(long endCursor, AcquirerResult page, Runnable onEnd) {
    if (!page.getHasMore() || (endCursor != 0 && page.getNextCursor() == endCursor)) {
      handlePage(page, onEnd);
      return;
    }
    AcquirerResult[] nextPage = {page};
    List<Consumer<Runnable>> steps =
        List.of(
            onDone ->
                fetchPage(
                    new Range(page.getNextCursor(), endCursor),
                    result -> {
                      nextPage[0] = result;
                      onDone.run();
                    }),
            onDone -> handlePage(page, onDone));
    ConcurrentSteps.runAll(
        steps, Consumer::accept, () -> continueRange(endCursor, nextPage[0], onEnd));
  }

  private void fetchPage(Range range, Consumer<AcquirerResult> onPage) {
    fetchWindow.submitCall(releaseSlot ->
        fetcher.fetchPage(
            range,
            page -> {
              releaseSlot.run();
              onPage.accept(page);
            }));
  }

  private void handlePage(AcquirerResult page, Runnable onHandled) {
    handlerWindow.submitCall(releaseSlot ->
        pageHandler.accept(
            page.getTransactionsList(),
            () -> {
              releaseSlot.run();
              onHandled.run();
            }));
  }
}
