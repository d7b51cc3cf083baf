package dev.lantern.sandbox.bench;

import static dev.lantern.sandbox.load.LoadReport.computePercent;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures how the payments that a takeover left in doubt were resolved. A payment was in doubt if
 * its outcome was committed in a later epoch than its intent, or if it was voided.
 */
final class ResolutionAnalysis {
  private static final long FAST_RESOLUTION_MS = 5_000;

  private final Map<String, LedgerPayment> inDoubtByReference = new HashMap<>();
  private long acquirerApprovalCount;
  private long voidedApprovalCount;
  private long inquiryCount;
  private long rateLimitedInquiryCount;

  ResolutionAnalysis(RecordSource<LedgerPayment> ledger, RecordSource<AcquirerRecord> acquirerLog)
      throws IOException {
    ledger.readRecords(payment -> {
      if (wasInDoubt(payment)) {
        inDoubtByReference.put(payment.getReference(), payment);
      }
    });
    acquirerLog.readRecords(this::addAcquirerRecord);
  }

  Map<String, Object> getFigures(long faultAtMs, List<AcquirerProfile> acquirers) {
    long[] delaysMs =
        inDoubtByReference.values().stream()
            .mapToLong(payment -> payment.getDecidedAtMs() - faultAtMs)
            .toArray();
    long lastResolvedMs = Arrays.stream(delaysMs).max().orElse(0);
    long fastCount = Arrays.stream(delaysMs).filter(delay -> delay <= FAST_RESOLUTION_MS).count();
    long floorMs = acquirers.stream().mapToLong(this::computeFloorMs).max().orElse(0);
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("in_doubt_payments", delaysMs.length);
    figures.put("in_doubt_resolved_within_5_s_percent", computePercent(fastCount, delaysMs.length));
    figures.put("last_in_doubt_resolved_ms", lastResolvedMs);
    figures.put("resolution_floor_ms", floorMs);
    figures.put("resolution_percent_of_floor", computePercent(lastResolvedMs, floorMs));
    figures.put(
        "in_doubt_approvals_voided_percent",
        computePercent(voidedApprovalCount, acquirerApprovalCount));
    figures.put("inquiries", inquiryCount);
    figures.put(
        "inquiries_rate_limited_percent", computePercent(rateLimitedInquiryCount, inquiryCount));
    return figures;
  }

  private void addAcquirerRecord(AcquirerRecord record) {
    LedgerPayment payment = inDoubtByReference.get(record.getReference());
    if (record.getEvent().equals("inquiry")) {
      inquiryCount++;
      rateLimitedInquiryCount += record.getRateLimited() ? 1 : 0;
    } else if (record.getEvent().equals("authorization")
        && record.getApproved()
        && payment != null) {
      acquirerApprovalCount++;
      voidedApprovalCount += isVoided(payment) ? 1 : 0;
    }
  }

  /** The acquirer's visibility lag, then one inquiry for each payment at its rate limit. */
  private long computeFloorMs(AcquirerProfile acquirer) {
    long count =
        inDoubtByReference.values().stream()
            .filter(payment -> payment.getAcquirer().equals(acquirer.name()))
            .count();
    AcquirerProfile.Recovery limits = acquirer.recovery();
    return count == 0 ? 0 : limits.visibilityLagMs() + count * 1000 / limits.inquiriesPerSecond();
  }

  static boolean wasInDoubt(LedgerPayment payment) {
    return payment.getEpoch() > payment.getIntentEpoch() || isVoided(payment);
  }

  private static boolean isVoided(LedgerPayment payment) {
    return payment.getOutcome().equals("failed");
  }
}
