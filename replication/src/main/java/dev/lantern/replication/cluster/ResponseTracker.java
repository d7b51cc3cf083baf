package dev.lantern.replication.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds peers that stopped responding. It counts the owner's timer periods instead of elapsed time,
 * so a pause of the owner does not make its peers appear silent.
 */
public final class ResponseTracker {
  private final int maxUnansweredPeriods;
  private final Map<String, Integer> unansweredPeriodsByNode = new HashMap<>();
  private final Set<String> silentNodes = new TreeSet<>();

  public ResponseTracker(int maxUnansweredPeriods) {
    this.maxUnansweredPeriods = maxUnansweredPeriods;
  }

  public void recordPeriod(String node) {
    int count = unansweredPeriodsByNode.getOrDefault(node, 0);
    if (count < maxUnansweredPeriods) {
      unansweredPeriodsByNode.put(node, count + 1);
    } else {
      silentNodes.add(node);
    }
  }

  public void recordResponse(String node) {
    unansweredPeriodsByNode.put(node, 0);
    silentNodes.remove(node);
  }

  /** Returns the nodes sorted by name. */
  public List<String> getSilentNodes() {
    return silentNodes.isEmpty() ? List.of() : List.copyOf(silentNodes);
  }
}
