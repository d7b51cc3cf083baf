package dev.lantern.payments.settlement;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.settlement.proto.EndSearch;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far the acquirers are searched. It depends on the configuration, so only a leader asks. */
record SearchProgress(ShardSettlement settlement, JournalGaps gaps, AcquirerProfiles profiles) {
  /** Returns whether an acquirer's search can still extend a gap. */
  boolean isSearching() {
    return !gaps.getGaps().isEmpty()
        && listAcquirers().filter(gaps::mayExtendGap).anyMatch(settlement::hasUnsearchedGap);
  }

  /**
   * Returns whether a lost history may have closed the batch that a new operation at {@code
   * acquirer} would join. The search starts only once the acquirer has denied that (S5).
   */
  boolean mayBatchBeClosed(String acquirer) {
    return !gaps.getGaps().isEmpty()
        && gaps.mayExtendGap(acquirer)
        && gaps.isSearchUnstarted(settlement.getBatches(acquirer).getSearchedGapEnds());
  }

  /** Returns null unless the last recovery's search has ended, and that is not yet recorded. */
  @Nullable EndSearch findUnrecordedEnd() {
    if (gaps.getGaps().isEmpty()
        || !gaps.getSearchedAcquirers().isEmpty()
        || profiles.profiles().isEmpty()
        || isSearching()) {
      return null;
    }
    return EndSearch.newBuilder().addAllAcquirers(listAcquirers().toList()).build();
  }

  private Stream<String> listAcquirers() {
    return profiles.profiles().stream().map(AcquirerProfile::name);
  }
}
