package dev.lantern.cli.ledger;

import dev.lantern.common.OperationException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin that selects payments by their creation time. */
final class PeriodOptions {
  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Only payments created at or after this UTC date or ISO 8601 time.")
  private @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Only payments created before this UTC date or ISO 8601 time.")
  private @Nullable String to;

  long parseFromMs() {
    return parseTimeMs("--from", from);
  }

  long parseToMs() {
    long toMs = parseTimeMs("--to", to);
    if (to != null && toMs <= parseFromMs()) {
      throw new OperationException("--to=" + to + " must be later than --from=" + from);
    }
    return toMs;
  }

  /** Returns 0 for an absent option, and at least 1 otherwise. */
  private static long parseTimeMs(String option, @Nullable String text) {
    if (text == null) {
      return 0;
    }
    try {
      return Math.max(
          1,
          OffsetDateTime.parse(text.contains("T") ? text : text + "T00:00Z")
              .toInstant()
              .toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new OperationException(
          option
              + "="
              + text
              + " must be a date such as 2027-01-31, or a time such as 2027-01-31T18:00Z");
    }
  }
}
