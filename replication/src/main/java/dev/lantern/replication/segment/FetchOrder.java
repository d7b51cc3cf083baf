package dev.lantern.replication.segment;

import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentInventory.Demand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Stream;

/**
 * Chooses the segments to copy from other nodes: those that reads need, and then the newest. A
 * segment that no node can supply holds up no other.
 */
final class FetchOrder {
  /** A demand of this age shares its batches with other segments. */
  private static final int OVERDUE_TICKS = 100;

  /** After this many equal batches, their newest segment waits for the next pass. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final SegmentInventory inventory;
  private int overdueOffset;

  /** The missing segments from here on wait for the next pass. */
  private long passEnd = Long.MAX_VALUE;

  private List<Long> lastBatch = List.of();
  private int attemptCount;

  FetchOrder(SegmentInventory inventory) {
    this.inventory = inventory;
  }

  /** Returns at most {@code maxCount} of {@code demands} and, if allowed, of the other missing. */
  List<SealedSegment> selectSegments(List<Demand> demands, int maxCount, boolean allowsUnneeded) {
    List<SealedSegment> recent = new ArrayList<>();
    List<SealedSegment> overdue = new ArrayList<>();
    for (Demand demand : demands) {
      boolean isOverdue = inventory.getTickCount() - demand.startTick >= OVERDUE_TICKS;
      (isOverdue ? overdue : recent).add(demand.segment);
    }
    int sharedCount = Math.ceilDiv(maxCount, 2);
    overdueOffset += sharedCount;
    Collections.rotate(overdue, -overdueOffset);
    Stream<SealedSegment> others =
        recent.isEmpty()
            ? allowsUnneeded ? selectUnneeded(maxCount) : Stream.empty()
            : recent.stream();
    return Stream.of(overdue.stream().limit(sharedCount), others, overdue.stream())
        .flatMap(segments -> segments)
        .distinct()
        .limit(maxCount)
        .toList();
  }

  private Stream<SealedSegment> selectUnneeded(int maxCount) {
    NavigableSet<Long> ends = inventory.getMissingEnds();
    if (attemptCount >= MAX_ATTEMPT_COUNT && !lastBatch.isEmpty()) {
      passEnd = lastBatch.getFirst();
    }
    if (ends.lower(passEnd) == null) {
      passEnd = Long.MAX_VALUE;
    }
    List<Long> batch = ends.headSet(passEnd, false).reversed().stream().limit(maxCount).toList();
    attemptCount = batch.equals(lastBatch) ? attemptCount + 1 : 1;
    lastBatch = batch;
    return batch.stream().map(inventory::getSegment);
  }
}
