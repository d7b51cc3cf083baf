package dev.lantern.replication.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds peers that stopped responding. It counts the owner's timer periods instead of elapsed time,
 * so a pause of the owner does not make its peers appear silent.
 */
public final class ResponseTracker {
  private final int maxUnansweredPeriods;
  private final Map<String, Integer> unansweredPeriodsByNode = new TreeMap<>();

  public ResponseTracker(int maxUnansweredPeriods) {
    this.maxUnansweredPeriods = maxUnansweredPeriods;
  }

  public void recordPeriod(String node) {
    unansweredPeriodsByNode.merge(
        node, 1, (count, _) -> Math.min(count + 1, maxUnansweredPeriods + 1));
  }

  public void recordResponse(String node) {
    unansweredPeriodsByNode.remove(node);
  }

  public List<String> getSilentNodes() {
    return unansweredPeriodsByNode.entrySet().stream()
        .filter(entry -> entry.getValue() > maxUnansweredPeriods)
        .map(Map.Entry::getKey)
        .toList();
  }
}
