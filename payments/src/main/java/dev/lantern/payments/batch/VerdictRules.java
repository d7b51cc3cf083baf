package dev.lantern.payments.batch;

import dev.lantern.payments.settlement.proto.Verdict;

/** Groups a shard's verdicts on listed transactions by what may be done about them (S4, S5). */
public final class VerdictRules {
  private VerdictRules() {}

  /** Returns whether the ledger proves that no merchant was given the approval. */
  public static boolean isStray(Verdict verdict) {
    return verdict == Verdict.STRAY || verdict == Verdict.LATER_STRAY;
  }

  /** Returns whether the approval may be one that a merchant holds and that the ledger lost. */
  public static boolean isUnrecorded(Verdict verdict) {
    return verdict == Verdict.UNKNOWN_REFERENCE || verdict == Verdict.UNRECORDED_CAPTURE;
  }
}
