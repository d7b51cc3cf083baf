package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures the payments about which an acquirer was asked before their decision, whatever the fault
 * was.
 */
final class InquiryAnalysis {
  private final Map<String, Long> firstInquiryMsByReference = new HashMap<>();
  private final List<Long> decisionDelaysMs = new ArrayList<>();
  private long pendingCount;

  private InquiryAnalysis() {}

  /** Returns their number, and the time from the intent to the decision of the decided ones. */
  static Map<String, Object> computeFigures(
      RecordSource<LedgerPayment> ledger, RecordSource<AcquirerRecord> acquirerLog)
      throws IOException {
    InquiryAnalysis analysis = new InquiryAnalysis();
    acquirerLog.readRecords(analysis::addAcquirerRecord);
    ledger.readRecords(analysis::addPayment);
    List<Long> delaysMs = analysis.decisionDelaysMs;
    Collections.sort(delaysMs);
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("left_in_doubt_payments", delaysMs.size() + analysis.pendingCount);
    figures.put("left_in_doubt_still_pending", analysis.pendingCount);
    if (!delaysMs.isEmpty()) {
      figures.put("left_in_doubt_decision_p50_ms", delaysMs.get(delaysMs.size() / 2));
      figures.put("left_in_doubt_decision_max_ms", delaysMs.getLast());
    }
    return figures;
  }

  private void addAcquirerRecord(AcquirerRecord record) {
    if (record.getEvent().equals("inquiry")) {
      firstInquiryMsByReference.merge(record.getReference(), record.getReceivedAtMs(), Math::min);
    }
  }

  private void addPayment(LedgerPayment payment) {
    if (payment.getOutcome().equals("pending")) {
      pendingCount++;
    } else if (firstInquiryMsByReference.getOrDefault(payment.getReference(), Long.MAX_VALUE)
        <= payment.getDecidedAtMs()) {
      decisionDelaysMs.add(payment.getDecidedAtMs() - payment.getCreatedAtMs());
    }
  }
}
