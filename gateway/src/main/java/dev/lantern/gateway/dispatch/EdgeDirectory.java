package dev.lantern.gateway.dispatch;

import dev.lantern.common.runtime.Address;
import dev.lantern.gateway.proto.EdgeStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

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
   * Returns the lowest lag among the ready edges other than {@code edge}, where an edge is as slow
   * as its slowest loop. It is empty unless they outnumber the unready ones, so at most half of the
   * edges leave.
   */
  OptionalLong findOtherLagNanos(String edge, long nowNanos) {
    long lowestLagNanos = Long.MAX_VALUE;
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
        lowestLagNanos = isUnready ? lowestLagNanos : Math.min(lowestLagNanos, lagNanos);
      }
    }
    return readyMargin > 0 ? OptionalLong.of(lowestLagNanos) : OptionalLong.empty();
  }
}
