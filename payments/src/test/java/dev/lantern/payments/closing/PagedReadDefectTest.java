package dev.lantern.payments.closing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class PagedReadDefectTest {
  private static final long LINE_COUNT = 10_000;
  private static final int MAX_CALL_COUNT = 1_000;

  @Test
  @ExpectedToFail(
      value = "F138: a range ends only when next_cursor equals its end",
      withExceptions = MultipleFailuresError.class)
  void endsARangeWhoseLastPositionsHaveNoLine() {
    assertThat(countCalls(0)).isLessThan(MAX_CALL_COUNT);

    int callCount = countCalls(10);

    assertAll(() -> assertThat(callCount).isLessThan(MAX_CALL_COUNT));
  }

  /** Reads a report that has no line in the last {@code gapLength} positions of each range. */
  @SuppressWarnings("NullAway") // PagedRead uses only the session's clock.
  private static int countCalls(long gapLength) {
    SimulatedWorld world = new SimulatedWorld(1);
    SimulatedProcess process = world.startProcess("gateway");
    AcquirerSession session =
        new AcquirerSession(new GatewayPorts(process, null, null, null, null, null), null, 1);
    AtomicInteger callCount = new AtomicInteger();
    PagedRead.PageFetcher fetcher =
        (range, onPage) -> {
          long end = range.end() == 0 ? LINE_COUNT : range.end() - gapLength;
          long nextCursor = Math.min(range.start() + ReportReader.PAGE_SIZE, end);
          AcquirerResult page =
              AcquirerResult.newBuilder()
                  .setNextCursor(nextCursor)
                  .setEndCursor(LINE_COUNT)
                  .setHasMore(nextCursor < LINE_COUNT)
                  .build();
          if (callCount.incrementAndGet() < MAX_CALL_COUNT) {
            process.schedule(TimeUnit.MILLISECONDS.toNanos(10), () -> onPage.accept(page));
          }
        };
    new PagedRead(session, fetcher, (_, onHandled) -> onHandled.run()).start(() -> {});
    world.runFor(TimeUnit.MINUTES.toNanos(1));
    return callCount.get();
  }
}
