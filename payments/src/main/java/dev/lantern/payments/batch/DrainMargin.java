package dev.lantern.payments.batch;

import dev.lantern.common.config.AcquirerProfile;

/** Tests times against an acquirer's drain margins, with one calendar computation a day. */
public final class DrainMargin {
  private final CutoffSchedule schedule;

  /** No cutoff lies after startMs and before cutoffMs. */
  private long startMs;

  private long cutoffMs;

  public DrainMargin(AcquirerProfile profile) {
    this.schedule = new CutoffSchedule(profile);
  }

  /** Returns whether {@code timeMs} lies between the start of a drain margin and its cutoff. */
  public boolean containsTime(long timeMs) {
    if (timeMs < startMs || timeMs >= cutoffMs) {
      startMs = timeMs;
      cutoffMs = schedule.getNextCutoffMs(timeMs);
    }
    return cutoffMs - timeMs <= schedule.profile().settlement().drainMarginMs();
  }
}
