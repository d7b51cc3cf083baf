package dev.lantern.gateway.dispatch;

import dev.lantern.common.runtime.Address;
import dev.lantern.gateway.proto.EdgeStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;

/**
 * The latest status of each edge loop. Edges have no links to each other, so they compare
 * themselves through the gateways (I7).
 */
final class EdgeDirectory {
  /** Two keep-alive periods. An edge that is silent for longer counts neither way. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Entry(EdgeStatus status, long receivedNanos) {}

  private final Map<String, Map<Integer, Entry>> entriesByEdge = new LinkedHashMap<>();

  void recordStatus(Address edge, EdgeStatus status, long nowNanos) {
    entriesByEdge
        .computeIfAbsent(edge.node(), _ -> new HashMap<>())
        .put(edge.loopIndex(), new Entry(status, nowNanos));
  }

  /**
   * Returns the median lag of the ready edges other than {@code edge}, where an edge is as slow as
   * its slowest loop. It is empty unless they outnumber the unready ones, so at most half of the
   * edges leave. The merchants spread over all of them, so the best of many is no measure.
   */
  OptionalLong findOtherLagNanos(String edge, long nowNanos) {
    LongArrayList readyLagsNanos = new LongArrayList();
    int readyMargin = 0;
    for (Map.Entry<String, Map<Integer, Entry>> other : entriesByEdge.entrySet()) {
      long lagNanos = -1;
      boolean isUnready = false;
      for (Entry entry : other.getValue().values()) {
        if (nowNanos - entry.receivedNanos() <= MAX_AGE_NANOS) {
          lagNanos = Math.max(lagNanos, entry.status().getLagNanos());
          isUnready |= entry.status().getIsUnready();
        }
      }
      if (lagNanos >= 0 && !other.getKey().equals(edge)) {
        readyMargin += isUnready ? -1 : 1;
        if (!isUnready) {
          readyLagsNanos.addLong(lagNanos);
        }
      }
    }
    return readyMargin > 0
        ? readyLagsNanos.longStream().sorted().skip((readyLagsNanos.size() - 1) / 2).findFirst()
        : OptionalLong.empty();
  }
}
