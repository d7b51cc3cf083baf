package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.APPROVAL_SETTLED_ONCE;
import static dev.lantern.sandbox.verify.Check.NO_SECOND_ATTEMPT;
import static dev.lantern.sandbox.verify.Check.ONE_CHARGE_PER_KEY;
import static dev.lantern.sandbox.verify.Check.REFUND_SETTLED_ONCE;
import static dev.lantern.sandbox.verify.Check.STRAY_AUTHORIZATION_VOIDED;
import static dev.lantern.sandbox.verify.Check.STRAY_HAS_EXCEPTION;

import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares the acquirers' records of one reference with the ledger. {@link KeyChecker} shows that a
 * key has one ledger entry, and this class that every attempt and every settled item belongs to
 * one, so together they tie charges to keys. Thread-safe.
 */
final class ReferenceChecker {
  /** Payments and refunds obey the same rules, under different event names and checks. */
  private enum Kind {
    PAYMENT("authorization", "settled", APPROVAL_SETTLED_ONCE, ONE_CHARGE_PER_KEY),
    REFUND("refund", "refund_settled", REFUND_SETTLED_ONCE, REFUND_SETTLED_ONCE);

    final String attemptEvent;
    final String settledEvent;
    final Check approvalSettled;
    final Check nothingElseSettled;

    Kind(
        String attemptEvent, String settledEvent, Check approvalSettled, Check nothingElseSettled) {
      this.attemptEvent = attemptEvent;
      this.settledEvent = settledEvent;
      this.approvalSettled = approvalSettled;
      this.nothingElseSettled = nothingElseSettled;
    }
  }

  private record Subject(
      Kind kind, String reference, @Nullable LedgerPayment entry, List<AcquirerRecord> records) {
    List<AcquirerRecord> selectEvents(String event) {
      return records.stream().filter(record -> record.getEvent().equals(event)).toList();
    }

    boolean isLedgerApproval(AcquirerRecord record) {
      return entry != null
          && entry.getOutcome().equals("approved")
          && entry.getAcquirer().equals(record.getAcquirer())
          && entry.getTransactionId().equals(record.getTransactionId());
    }

    boolean isReversed(AcquirerRecord attempt) {
      // An acquirer matches no reversal after its cutoff.
      return selectEvents("reversal").stream()
          .anyMatch(reversal ->
              reversal.getMatched()
                  && !reversal.getPartial()
                  && reversal.getAcquirer().equals(attempt.getAcquirer())
                  && reversal.getTransactionId().equals(attempt.getTransactionId()));
    }

    /** Returns whether the acquirer refused a call that a void needs. */
    boolean hasRefusedRecovery() {
      return records.stream()
          .anyMatch(record ->
              !record.getFault().isEmpty()
                  && List.of("inquiry", "reversal").contains(record.getEvent()));
    }

    String describe() {
      return entry == null
          ? "reference " + reference + " (not in the ledger)"
          : entry.getId() + " (" + entry.getOutcome() + ", reference " + reference + ")";
    }
  }

  private final FaultIntervals faults;
  private final ExceptionIndex exceptions;
  private final RefundChecker refunds;
  private final boolean isSettled;
  private final Findings findings;

  ReferenceChecker(
      FaultIntervals faults,
      ExceptionIndex exceptions,
      RefundChecker refunds,
      boolean isSettled,
      Findings findings) {
    this.exceptions = exceptions;
    this.refunds = refunds;
    this.faults = faults;
    this.isSettled = isSettled;
    this.findings = findings;
  }

  void checkReference(String reference, List<AcquirerRecord> records, List<LedgerPayment> entries) {
    if (entries.size() > 1) {
      findings.addViolation(
          APPROVAL_SETTLED_ONCE, entries.size() + " ledger entries share reference " + reference);
    }
    LedgerPayment entry = entries.isEmpty() ? null : entries.getFirst();
    for (Kind kind : Kind.values()) {
      boolean isEntryOfKind = entry != null && entry.getIsRefund() == (kind == Kind.REFUND);
      checkSubject(new Subject(kind, reference, isEntryOfKind ? entry : null, records));
    }
  }

  private void checkSubject(Subject subject) {
    List<AcquirerRecord> attempts = subject.selectEvents(subject.kind().attemptEvent);
    List<AcquirerRecord> settledItems = subject.selectEvents(subject.kind().settledEvent);
    LedgerPayment entry = subject.entry();
    if (entry == null && !attempts.isEmpty() && attempts.stream().allMatch(this::isRefundOfStray)) {
      attempts.stream()
          .filter(attempt -> attempt.getApproved() && !subject.isReversed(attempt))
          .forEach(refunds::addStrayRefund);
      return;
    }
    checkAttempts(subject, attempts);
    if (entry != null && entry.getIsRefund() && entry.getOutcome().equals("pending")) {
      // The acquirer may have paid a refund whose answer the ledger still awaits.
      return;
    }
    checkSettledItems(subject, settledItems);
    if (entry != null && entry.getOutcome().equals("approved")) {
      checkApproval(subject, entry, attempts, settledItems);
    }
    if (isSettled) {
      checkStrays(subject, attempts);
    }
  }

  private boolean isRefundOfStray(AcquirerRecord attempt) {
    return exceptions.isStrayCharge(attempt.getAcquirer(), attempt.getOriginalTransactionId());
  }

  private void checkAttempts(Subject subject, List<AcquirerRecord> attempts) {
    findings.addCases(NO_SECOND_ATTEMPT, attempts.size());
    if (attempts.size() > 1 && !isNetworkDuplicate(attempts)) {
      findings.addViolation(
          NO_SECOND_ATTEMPT, subject.describe() + " was sent " + attempts.size() + " times");
    }
    LedgerPayment entry = subject.entry();
    for (AcquirerRecord attempt : attempts) {
      if (entry == null
          || !entry.getAcquirer().equals(attempt.getAcquirer())
          || entry.getAmount() != attempt.getAmount()
          || !entry.getCurrency().equals(attempt.getCurrency())) {
        findings.addViolation(
            NO_SECOND_ATTEMPT,
            subject.describe() + " has no intent for " + describeRecord(attempt));
      }
    }
  }

  private boolean isNetworkDuplicate(List<AcquirerRecord> attempts) {
    AcquirerRecord first = attempts.getFirst();
    return attempts.size() == 2
        && faults.isDuplicating(first.getAcquirer(), first.getReceivedAtMs());
  }

  private void checkSettledItems(Subject subject, List<AcquirerRecord> settledItems) {
    Check check = subject.kind().nothingElseSettled;
    findings.addCases(check, settledItems.size());
    if (settledItems.stream().filter(item -> !isReportedStray(subject, item)).count() > 1) {
      findings.addViolation(
          check, subject.describe() + " settled " + settledItems.size() + " times");
    }
    for (AcquirerRecord item : settledItems) {
      if (!subject.isLedgerApproval(item) && !isReportedStray(subject, item)) {
        findings.addViolation(check, subject.describe() + " has a stray " + describeRecord(item));
      }
    }
  }

  private void checkApproval(
      Subject subject,
      LedgerPayment entry,
      List<AcquirerRecord> attempts,
      List<AcquirerRecord> settledItems) {
    Check check = subject.kind().approvalSettled;
    if (attempts.stream()
        .noneMatch(record -> record.getApproved() && subject.isLedgerApproval(record))) {
      findings.addViolation(check, subject.describe() + " was not approved by its acquirer");
    }
    // A pending capture settles with a later batch, or has settled unknown to the ledger.
    if (!isSettled || entry.getStatus().equals("processing")) {
      return;
    }
    findings.addCases(check, subject.kind() == Kind.PAYMENT ? 1 : 0);
    long dueAmount =
        entry.getCaptureMethod().equals("manual") ? entry.getAmountCaptured() : entry.getAmount();
    List<Long> expectedAmounts = dueAmount == 0 ? List.of() : List.of(dueAmount);
    List<Long> settledAmounts =
        settledItems.stream()
            .filter(subject::isLedgerApproval)
            .map(AcquirerRecord::getAmount)
            .toList();
    if (!settledAmounts.equals(expectedAmounts)) {
      findings.addViolation(
          check,
          "%s has settled amounts %s, expected %s"
              .formatted(subject.describe(), settledAmounts, expectedAmounts));
    }
  }

  /** A stray is any approval at the acquirer but the ledger's, or that of a canceled payment. */
  private void checkStrays(Subject subject, List<AcquirerRecord> attempts) {
    boolean isCanceled = subject.entry() != null && subject.entry().getStatus().equals("canceled");
    for (AcquirerRecord attempt : attempts) {
      if (!attempt.getApproved() || (subject.isLedgerApproval(attempt) && !isCanceled)) {
        continue;
      }
      findings.addCases(STRAY_AUTHORIZATION_VOIDED, 1);
      if (subject.isReversed(attempt)) {
        continue;
      }
      findings.addCases(STRAY_HAS_EXCEPTION, subject.hasRefusedRecovery() ? 1 : 0);
      if (!subject.hasRefusedRecovery() || !hasException(attempt)) {
        findings.addViolation(
            subject.hasRefusedRecovery() ? STRAY_HAS_EXCEPTION : STRAY_AUTHORIZATION_VOIDED,
            subject.describe() + " has an open " + describeRecord(attempt));
      }
    }
  }

  /** Only the acquirer's own refusal excuses a stray that settled, and only with an exception. */
  private boolean isReportedStray(Subject subject, AcquirerRecord item) {
    return !subject.isLedgerApproval(item) && subject.hasRefusedRecovery() && hasException(item);
  }

  private boolean hasException(AcquirerRecord record) {
    return exceptions.hasOpenException(record)
        || exceptions.isStrayCharge(record.getAcquirer(), record.getTransactionId());
  }

  private static String describeRecord(AcquirerRecord record) {
    return "%s record at acquirer %s, transaction %s, amount %d"
        .formatted(
            record.getEvent(), record.getAcquirer(), record.getTransactionId(), record.getAmount());
  }
}
