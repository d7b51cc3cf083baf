package dev.lantern.sandbox.verify;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.verify.CheckResult.Status;
import java.util.List;
import java.util.Locale;

/** The result of every {@link Check} that applies, in declaration order. */
public record VerificationReport(List<CheckResult> results) {
  public CheckResult getResult(Check check) {
    return results.get(check.ordinal());
  }

  /** Returns whether no check failed and the history had at least one approval to check. */
  public boolean isPassed() {
    return countResults(Status.FAIL) == 0
        && getResult(Check.APPROVAL_IN_LEDGER).status() == Status.PASS;
  }

  /** Throws, naming the failed checks, unless the report {@link #isPassed}. */
  public void requirePassed() {
    if (!isPassed()) {
      List<Check> failedChecks =
          results.stream()
              .filter(result -> result.status() == Status.FAIL)
              .map(CheckResult::check)
              .toList();
      throw new OperationException(
          failedChecks.isEmpty()
              ? "The history has no approval to check"
              : "These checks failed: " + failedChecks);
    }
  }

  public String format() {
    StringBuilder text = new StringBuilder();
    for (CheckResult result : results) {
      Check check = result.check();
      String detail =
          switch (result.status()) {
            case PASS -> result.caseCount() + " " + check.getUnit();
            case FAIL -> "violations: " + result.violationCount();
            case NOT_EXERCISED -> check.getNotExercisedReason();
          };
      text.append(
          String.format(
              Locale.ROOT, "%-13s  %s (%s)\n", result.status(), check.getStatement(), detail));
      result.notes().forEach(note -> text.append(note.indent(17)));
      result.examples().forEach(example -> text.append(("- " + example).indent(17)));
    }
    text.append(
        String.format(
            Locale.ROOT,
            "%d passed, %d failed, %d not exercised\n",
            countResults(Status.PASS),
            countResults(Status.FAIL),
            countResults(Status.NOT_EXERCISED)));
    return text.toString();
  }

  private long countResults(Status status) {
    return results.stream().filter(result -> result.status() == status).count();
  }
}
