package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.replication.proto.NodeReport;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Finds the time on which the system clocks of two locations agree. A location's time is the median
 * of its nodes' clocks, so neither one node nor one location's time service can move the result.
 */
final class ClockQuorum {
  private static final long READING_LIFETIME_MILLIS = 1_000;
  private static final List<Location> LOCATIONS = List.of(Location.values());

  /** A clock's distance from this witness's monotonic clock. */
  private record Reading(Location location, long offsetMillis, long receivedMillis) {}

  private final Scheduler scheduler;
  private final Topology topology;
  private final String witness;
  private final Map<String, Reading> readingsByNode = new LinkedHashMap<>();
  private final Map<String, Reading> continuedReadingsByNode = new LinkedHashMap<>();
  private OptionalLong agreedOffsetMillis = OptionalLong.empty();

  ClockQuorum(Scheduler scheduler, Topology topology, String witness) {
    this.scheduler = scheduler;
    this.topology = topology;
    this.witness = witness;
  }

  /** Records the clocks in {@code report}, which release 0.1.0 does not send. */
  void recordReport(NodeReport report) {
    if (report.getSystemTimeMillis() != 0) {
      recordReading(readingsByNode, report.getNode(), report.getSystemTimeMillis());
    }
    if (report.getContinuedTimeMillis() != 0) {
      recordReading(continuedReadingsByNode, report.getNode(), report.getContinuedTimeMillis());
    }
  }

  /** Recomputes the agreed time, and makes it the reference of this witness's own clock. */
  void updateAgreement() {
    recordReading(readingsByNode, witness, scheduler.getWallClock().sampleSteadyMillis());
    long oldestMillis = getMonotonicMillis() - READING_LIFETIME_MILLIS;
    readingsByNode.values().removeIf(reading -> reading.receivedMillis() < oldestMillis);
    continuedReadingsByNode.values().removeIf(reading -> reading.receivedMillis() < oldestMillis);
    long[] offsets = new long[LOCATIONS.size()];
    int offsetCount = 0;
    for (Location location : LOCATIONS) {
      OptionalLong median = findMedian(location);
      if (median.isPresent()) {
        offsets[offsetCount++] = median.getAsLong();
      }
    }
    Arrays.sort(offsets, 0, offsetCount);
    agreedOffsetMillis = OptionalLong.empty();
    for (int index = 1; index < offsetCount; index++) {
      if (offsets[index] - offsets[index - 1] <= WallClock.TOLERANCE_MILLIS) {
        // Every adjacent pair of at most three values includes the one at index 1.
        agreedOffsetMillis = OptionalLong.of(offsets[1]);
        scheduler.getWallClock().setReference(getAgreedMillis(), scheduler.getMonotonicNanos());
      }
    }
  }

  /** Returns the agreed Unix time, or 0 if no two locations agree. */
  long getAgreedMillis() {
    return agreedOffsetMillis.isEmpty() ? 0 : getMonotonicMillis() + agreedOffsetMillis.getAsLong();
  }

  /**
   * Returns this witness's continuation of the last agreed time, or else the latest that a node
   * reports, or else 0. A suspended node or a delayed report can only be behind.
   */
  long getContinuedMillis() {
    WallClock clock = scheduler.getWallClock();
    if (clock.hasReference()) {
      return clock.getMillis();
    }
    return continuedReadingsByNode.values().stream()
        .mapToLong(reading -> getMonotonicMillis() + reading.offsetMillis())
        .max()
        .orElse(0);
  }

  private void recordReading(Map<String, Reading> readings, String node, long unixMillis) {
    long nowMillis = getMonotonicMillis();
    readings.put(
        node, new Reading(topology.getNode(node).location(), unixMillis - nowMillis, nowMillis));
  }

  private OptionalLong findMedian(Location location) {
    long[] offsets = new long[readingsByNode.size()];
    int count = 0;
    for (Reading reading : readingsByNode.values()) {
      if (reading.location() == location) {
        offsets[count++] = reading.offsetMillis();
      }
    }
    Arrays.sort(offsets, 0, count);
    return count == 0 ? OptionalLong.empty() : OptionalLong.of(offsets[count / 2]);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
  }
}
