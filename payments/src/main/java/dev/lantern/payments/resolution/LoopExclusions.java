package dev.lantern.payments.resolution;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Excludes a gateway's loop from an acquirer's duty when it stays disconnected while another loop
 * is connected, as at an acquirer's connection limit. The witnesses see only whole gateways.
 *
 * <p>Each move restarts a close, so a loop is readmitted only when all loops are excluded.
 */
public final class LoopExclusions {
  /** The period at which {@link #updateExclusions} is called. */
  public static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int EXCLUSION_PERIOD_COUNT = 5;

  private record Link(String acquirer, int loopIndex) {}

  private final Map<String, Set<Integer>> excludedLoopsByAcquirer = new HashMap<>();
  private Map<Link, Integer> disconnectedPeriodCounts = new HashMap<>();

  /** Returns an immutable copy of the excluded loop indexes, by acquirer. */
  public Map<String, Set<Integer>> getExclusions() {
    return Map.copyOf(excludedLoopsByAcquirer);
  }

  /** Takes the reachable acquirers of each worker loop, and returns whether the result changed. */
  public boolean updateExclusions(List<List<String>> acquirersByWorker) {
    Map<String, Set<Integer>> previousExclusions = getExclusions();
    Map<Link, Integer> previousCounts = disconnectedPeriodCounts;
    disconnectedPeriodCounts = new HashMap<>();
    for (String acquirer : acquirersByWorker.stream().flatMap(List::stream).distinct().toList()) {
      Set<Integer> excludedLoops =
          new HashSet<>(previousExclusions.getOrDefault(acquirer, Set.of()));
      Set<Integer> connectedLoops = new HashSet<>();
      for (int loopIndex = 1; loopIndex <= acquirersByWorker.size(); loopIndex++) {
        if (acquirersByWorker.get(loopIndex - 1).contains(acquirer)) {
          connectedLoops.add(loopIndex);
          continue;
        }
        Link link = new Link(acquirer, loopIndex);
        int periodCount = previousCounts.getOrDefault(link, 0) + 1;
        disconnectedPeriodCounts.put(link, periodCount);
        if (periodCount >= EXCLUSION_PERIOD_COUNT) {
          excludedLoops.add(loopIndex);
        }
      }
      if (excludedLoops.size() == acquirersByWorker.size()) {
        excludedLoops.removeAll(connectedLoops);
      }
      if (!excludedLoops.isEmpty()) {
        excludedLoopsByAcquirer.put(acquirer, Set.copyOf(excludedLoops));
      }
    }
    return !excludedLoopsByAcquirer.equals(previousExclusions);
  }
}
