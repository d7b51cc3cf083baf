package dev.lantern.sandbox.cluster;

import dev.lantern.common.OperationException;
import java.util.List;

/** A process is suspended for the first {@code stallMs} of each {@code periodMs}. */
public record StallPattern(int stallMs, int periodMs) {
  private static final int MAX_PERIOD_MS = 600_000;

  public StallPattern {
    if (stallMs < 1 || stallMs >= periodMs || periodMs > MAX_PERIOD_MS) {
      throw new OperationException(
          "Expected 0 < --stall-ms < --period-ms <= %d, got %d and %d"
              .formatted(MAX_PERIOD_MS, stallMs, periodMs));
    }
  }

  /** Returns the options of the fault {@code throttle}. */
  public List<String> toArguments() {
    return List.of("--stall-ms=" + stallMs, "--period-ms=" + periodMs);
  }
}
