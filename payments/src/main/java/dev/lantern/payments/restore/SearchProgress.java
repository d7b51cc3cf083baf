package dev.lantern.payments.restore;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.settlement.proto.EndSearch;
import dev.lantern.payments.settlement.tables.JournalGaps;
import dev.lantern.payments.settlement.tables.SettlementTables;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far the acquirers are searched. It depends on the configuration, so only a leader asks. */
public record SearchProgress(SettlementTables tables, JournalGaps gaps, AcquirerProfiles profiles) {

  public SearchProgress(SettlementTables tables) {
    this(tables, tables.getGaps(), tables.getProfiles());
  }

  /** Returns whether an acquirer's search can still extend a gap. */
  boolean isSearching() {
    return !gaps.getGaps().isEmpty()
        && listAcquirers().filter(gaps::mayExtendGap).anyMatch(tables::hasUnsearchedGap);
  }

  /**
   * Returns whether a lost history may have closed the batch that a new operation at {@code
   * acquirer} would join. The search starts only once the acquirer has denied that (S5).
   */
  public boolean mayBatchBeClosed(String acquirer) {
    return !gaps.getGaps().isEmpty()
        && gaps.mayExtendGap(acquirer)
        && gaps.isSearchUnstarted(tables.getBatches(acquirer).getSearchedGapEnds());
  }

  /** Returns null unless the last recovery's search has ended, and that is not yet recorded. */
  public @Nullable EndSearch findUnrecordedEnd() {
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

  public boolean maySearchResume(long paymentReference) {
    Operation payment =
        isSearching() ? tables.getShardState().findOperation(paymentReference) : null;
    return payment != null
        && tables.getProfiles().isConfigured(payment.getAcquirer())
        && !new CutoffSchedule(tables.getProfiles().getProfile(payment.getAcquirer())).hasList()
        && tables.isKnownToLostHistory(paymentReference);
  }
}
