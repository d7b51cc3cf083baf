package dev.lantern.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transfers share one link with an unbounded queue, and their loops add random delays. */
class TransferWindowTest {
  private static final long MILLI = 1_000_000;
  private static final long WARM_UP_NANOS = 10_000 * MILLI;
  private static final long MEASURED_NANOS = 50_000 * MILLI;
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  private static final class Transfer {
    private final TransferWindow window = new TransferWindow(0);
    private long inFlightBytes;
  }

  private record Response(Transfer transfer, long byteCount, long sentNanos, long arrivalNanos) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Response> responses =
      new PriorityQueue<>(Comparator.comparingLong(Response::arrivalNanos));
  private long linkFreeNanos;
  private double nanosPerByte;
  private long roundTripNanos;

  @ParameterizedTest(name = "{0} Mbit/s, {1} ms, {2} transfers")
  @CsvSource({
    "100, 60, 1",
    "1000, 60, 1",
    "200, 60, 4",
    "1000, 60, 24",
    "10000, 60, 24",
    "10000, 1, 4"
  })
  void fillsTheLinkAndKeepsItsQueueShort(int megabits, int roundTripMillis, int transferCount) {
    nanosPerByte = 8_000.0 / megabits;
    roundTripNanos = roundTripMillis * MILLI;
    Stream.generate(Transfer::new).limit(transferCount).forEach(it -> fillWindow(it, 0));
    long deliveredBytes = 0;
    long longestQueueNanos = 0;

    while (responses.element().arrivalNanos() < WARM_UP_NANOS + MEASURED_NANOS) {
      Response response = responses.remove();
      long nowNanos = response.arrivalNanos();
      response.transfer().inFlightBytes -= response.byteCount();
      response
          .transfer()
          .window
          .recordResponse(response.sentNanos(), nowNanos, 0, MAX_WINDOW_BYTES);
      if (nowNanos > WARM_UP_NANOS) {
        deliveredBytes += response.byteCount();
        longestQueueNanos = Math.max(longestQueueNanos, linkFreeNanos - nowNanos);
      }
      fillWindow(response.transfer(), nowNanos);
    }

    double utilization = deliveredBytes * nanosPerByte / MEASURED_NANOS;
    assertThat(utilization).isGreaterThan(0.85);
    assertThat(longestQueueNanos).isLessThan(20 * MILLI);
  }

  private void fillWindow(Transfer transfer, long nowNanos) {
    while (transfer.inFlightBytes < transfer.window.getByteCount()) {
      long byteCount = transfer.window.getRangeBytes();
      transfer.inFlightBytes += byteCount;
      linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + (long) (byteCount * nanosPerByte);
      long arrivalNanos = linkFreeNanos + roundTripNanos + random.nextLong(2 * MILLI);
      responses.add(new Response(transfer, byteCount, nowNanos, arrivalNanos));
    }
  }
}
