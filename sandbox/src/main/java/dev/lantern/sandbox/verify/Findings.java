package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.verify.CheckResult.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Collects the cases and violations of all checks. Thread-safe. */
final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private static final class Entry {
    final LongAdder caseCount = new LongAdder();
    final List<String> examples = new ArrayList<>();
    final List<String> notes = new ArrayList<>();
    long violationCount;
  }

  private final Entry[] entries = new Entry[Check.values().length];

  Findings() {
    Arrays.setAll(entries, _ -> new Entry());
  }

  void addCases(Check check, long count) {
    entries[check.ordinal()].caseCount.add(count);
  }

  synchronized void addViolation(Check check, String description) {
    Entry entry = entries[check.ordinal()];
    if (entry.violationCount++ < MAX_EXAMPLE_COUNT) {
      entry.examples.add(description);
    }
  }

  synchronized void addNote(Check check, String note) {
    entries[check.ordinal()].notes.add(note);
  }

  synchronized VerificationReport createReport(boolean hasPayouts) {
    return new VerificationReport(
        Arrays.stream(Check.values())
            .filter(check -> hasPayouts || !check.needsPayouts())
            .map(this::createResult)
            .toList());
  }

  private CheckResult createResult(Check check) {
    Entry entry = entries[check.ordinal()];
    long caseCount = entry.caseCount.sum();
    Status status = caseCount > 0 ? Status.PASS : Status.NOT_EXERCISED;
    return new CheckResult(
        check,
        entry.violationCount > 0 ? Status.FAIL : status,
        caseCount,
        entry.violationCount,
        List.copyOf(entry.examples),
        List.copyOf(entry.notes));
  }
}
