package dev.lantern.payments.settlement;

import dev.lantern.payments.settlement.proto.GapRange;
import dev.lantern.payments.settlement.proto.SettlementImage;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges of one shard's sequence numbers that lost journal entries may have used (S5).
 *
 * <p>A gap grows with each lost transaction that any acquirer shows. Its search then resumes at the
 * acquirers without a list, which may have had no share in a long run of payments.
 */
public final class JournalGaps {
  /** A gap ends this many sequence numbers after the last one that an acquirer is known to hold. */
  public static final int MAX_MISS_COUNT = 128;

  /** A reference that is further ahead belongs to another gap, or was never issued. */
  private static final long MAX_GROWTH = 1 << 20;

  private final List<GapRange> gaps;

  public JournalGaps(SettlementImage image) {
    this.gaps = new ArrayList<>(image.getGapsList());
  }

  List<GapRange> getGaps() {
    return gaps;
  }

  void addGap(long firstSequence) {
    gaps.add(
        GapRange.newBuilder()
            .setGapIndex(gaps.size())
            .setFirstSequence(firstSequence)
            .setEndSequence(firstSequence + MAX_MISS_COUNT)
            .build());
  }

  void recordLostSequence(long sequence) {
    long endSequence = sequence + 1 + MAX_MISS_COUNT;
    gaps.replaceAll(gap ->
        endSequence > gap.getEndSequence() && endSequence - gap.getEndSequence() <= MAX_GROWTH
            ? gap.toBuilder().setEndSequence(endSequence).build()
            : gap);
  }

  boolean precedesGap(long sequence) {
    return !gaps.isEmpty() && sequence < gaps.getLast().getFirstSequence();
  }

  /** Unlike {@link #precedesGap}, includes the operations that were adopted from the last gap. */
  boolean precedesEndOfGap(long sequence) {
    return !gaps.isEmpty() && sequence < gaps.getLast().getEndSequence();
  }

  /** Returns what remains of each gap after an acquirer's {@code searchedEnds}, by gap index. */
  List<GapRange> findUnsearchedRanges(List<Long> searchedEnds) {
    List<GapRange> ranges = new ArrayList<>();
    for (GapRange gap : gaps) {
      int index = gap.getGapIndex();
      long searchedEnd = index < searchedEnds.size() ? searchedEnds.get(index) : 0;
      if (searchedEnd < gap.getEndSequence()) {
        ranges.add(
            gap.toBuilder()
                .setFirstSequence(Math.max(gap.getFirstSequence(), searchedEnd))
                .build());
      }
    }
    return ranges;
  }
}
