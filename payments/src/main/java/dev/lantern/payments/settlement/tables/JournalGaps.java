package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.settlement.proto.GapRange;
import dev.lantern.payments.settlement.proto.SettlementImage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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

  /** Covers 1,024 skips that were themselves lost, of at most 2^32 sequence numbers each. */
  public static final long MAX_SEQUENCE_LEAD = 1L << 42;

  /** Exceeds the number of operations that a lost history can have had after a reported one. */
  static final long SKIP_AFTER_LOST_SEQUENCE = 1L << 30;

  private final List<GapRange> gaps;

  /** Those that were configured when the last recovery's search ended. Empty until then. */
  private List<String> searchedAcquirers;

  public JournalGaps(SettlementImage image) {
    this.gaps = new ArrayList<>(image.getGapsList());
    this.searchedAcquirers = image.getSearchedAcquirersList();
  }

  public List<String> getSearchedAcquirers() {
    return searchedAcquirers;
  }

  public void setSearchedAcquirers(List<String> acquirers) {
    searchedAcquirers = acquirers;
  }

  /** Returns false for an acquirer that was added after the search, and so has nothing lost. */
  public boolean mayExtendGap(String acquirer) {
    return searchedAcquirers.isEmpty() || searchedAcquirers.contains(acquirer);
  }

  public List<GapRange> getGaps() {
    return gaps;
  }

  public void addGap(long firstSequence) {
    searchedAcquirers = List.of();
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

  /**
   * Makes the gaps cover the sequence numbers on both sides of the lost {@code sequence}. Unlike
   * {@link #recordLostSequence}, it also does so if no gap is near.
   */
  void coverLostSequence(long sequence) {
    long firstSequence = Math.max(1, (sequence / MAX_MISS_COUNT - 1) * MAX_MISS_COUNT);
    long endSequence = sequence + 1 + MAX_MISS_COUNT;
    List<GapRange> nearGaps =
        gaps.stream()
            .filter(gap ->
                sequence >= gap.getFirstSequence() - (gap.getIsInferred() ? MAX_GROWTH : 0)
                    && endSequence <= gap.getEndSequence() + MAX_GROWTH)
            .sorted(Comparator.comparingLong(GapRange::getFirstSequence))
            .toList();
    if (nearGaps.isEmpty()) {
      addInferredGap(firstSequence, endSequence);
      return;
    }
    GapRange highest =
        Collections.max(nearGaps, Comparator.comparingLong(GapRange::getEndSequence));
    if (endSequence > highest.getEndSequence()) {
      gaps.set(highest.getGapIndex(), highest.toBuilder().setEndSequence(endSequence).build());
    }
    // A search only advances, so the sequence numbers below a gap need another one.
    GapRange lowest = nearGaps.getFirst();
    if (lowest.getIsInferred() && firstSequence < lowest.getFirstSequence()) {
      addInferredGap(firstSequence, lowest.getFirstSequence());
    }
  }

  void addInferredGap(long firstSequence, long endSequence) {
    gaps.add(
        GapRange.newBuilder()
            .setGapIndex(gaps.size())
            .setFirstSequence(firstSequence)
            .setEndSequence(endSequence)
            .setIsInferred(true)
            .build());
  }

  public boolean precedesGap(long sequence) {
    return sequence < getLastRecordedGap().getFirstSequence();
  }

  /** Unlike {@link #precedesGap}, includes the operations that were adopted from the last gap. */
  boolean precedesEndOfGap(long sequence) {
    return sequence < getLastRecordedGap().getEndSequence();
  }

  /** Returns whether any lost history can have assigned {@code sequence}. */
  public boolean reachesFirstGap(long sequence) {
    return !gaps.isEmpty() && sequence >= gaps.getFirst().getFirstSequence();
  }

  /** Returns the gap of the last recovery, or an empty range at 0. */
  private GapRange getLastRecordedGap() {
    for (int index = gaps.size() - 1; index >= 0; index--) {
      if (!gaps.get(index).getIsInferred()) {
        return gaps.get(index);
      }
    }
    return GapRange.getDefaultInstance();
  }

  /** Returns what remains of each gap after an acquirer's {@code searchedEnds}, by gap index. */
  List<GapRange> findUnsearchedRanges(List<Long> searchedEnds) {
    List<GapRange> ranges = new ArrayList<>();
    // A list shows every reference, and so covers the gaps that are inferred afterwards.
    boolean isListSearched = getSearchedEnd(getLastRecordedGap(), searchedEnds) == Long.MAX_VALUE;
    for (GapRange gap : gaps) {
      long searchedEnd = getSearchedEnd(gap, searchedEnds);
      if (searchedEnd < gap.getEndSequence() && !(gap.getIsInferred() && isListSearched)) {
        ranges.add(
            gap.toBuilder()
                .setFirstSequence(Math.max(gap.getFirstSequence(), searchedEnd))
                .build());
      }
    }
    return ranges;
  }

  /** Returns whether an acquirer's {@code searchedEnds} have no entry for the last recovery. */
  public boolean isSearchUnstarted(List<Long> searchedEnds) {
    return getSearchedEnd(getLastRecordedGap(), searchedEnds) == 0;
  }

  /** Returns the exclusive end of the searched part of {@code gap}, or 0 before its search. */
  public static long getSearchedEnd(GapRange gap, List<Long> searchedEnds) {
    return gap.getGapIndex() < searchedEnds.size() ? searchedEnds.get(gap.getGapIndex()) : 0;
  }
}
