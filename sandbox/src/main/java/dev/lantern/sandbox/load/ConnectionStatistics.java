package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.sandbox.history.proto.Exchange;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;

/** The merchants' open connections and handshakes in each second of a history. Not thread-safe. */
final class ConnectionStatistics {
  private final long startUs;
  private final Long2LongCounterMap openCountChanges = new Long2LongCounterMap(0);
  private final Long2LongCounterMap handshakeCounts = new Long2LongCounterMap(0);
  private long openCount;

  ConnectionStatistics(long startUs) {
    this.startUs = startUs;
  }

  void addExchange(Exchange exchange) {
    if (exchange.getConnectionCountChange() != 0) {
      openCount += exchange.getConnectionCountChange();
      openCountChanges.addAndGet(
          getSecond(exchange.getReceivedAtUs()), exchange.getConnectionCountChange());
    }
    if (exchange.getConnectTimeUs() > 0) {
      handshakeCounts.incrementAndGet(
          getSecond(exchange.getSentAtUs() + exchange.getConnectTimeUs()));
    }
  }

  long getOpenCount() {
    return openCount;
  }

  /** Adds the figures of the seconds in [fromSecond, toSecond). */
  void addFigures(Map<String, Object> figures, int fromSecond, int toSecond) {
    long count = 0;
    long maxCount = 0;
    for (int second = 0; second < toSecond; second++) {
      count += openCountChanges.get(second);
      maxCount = second < fromSecond ? 0 : Math.max(maxCount, count);
    }
    LongSummaryStatistics handshakes =
        LongStream.range(fromSecond, toSecond).map(handshakeCounts::get).summaryStatistics();
    figures.put("open_connections_max", maxCount);
    figures.put("handshakes_per_second", Math.round(handshakes.getAverage()));
    figures.put("handshakes_per_second_max", Math.max(0, handshakes.getMax()));
  }

  private long getSecond(long timeUs) {
    return (timeUs - startUs) / MICROS_PER_SECOND;
  }
}
