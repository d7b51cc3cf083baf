package dev.lantern.sandbox.acquirer;

import java.util.Arrays;
import java.util.Locale;

/** A control command for a simulator. Faults accumulate until {@link #NORMAL}. */
enum SimulatorMode {
  /** Answers operations, inquiries and reversals after a uniformly distributed delay. */
  SLOW,
  /** Processes authorizations, captures and refunds without answering them. */
  DROP_RESPONSES,
  /** Like {@link #DROP_RESPONSES}, for every call except sign-on and echo. */
  DROP_ALL_RESPONSES,
  /** Receives each authorization twice. */
  DUPLICATE_REQUESTS,
  /** Like {@link #DUPLICATE_REQUESTS}, but c gets the copy after its original has completed. */
  DUPLICATE_REQUESTS_LATE,
  /** Refuses inquiries and reversals. */
  REJECT_RECOVERY,
  /** Refuses a share of the calls, which then have no effect. */
  REJECT,
  /** Answers a share of the calls with 5xx, 91 or 96. Half of them take effect nevertheless. */
  SERVER_ERROR,
  /** Approves a share of the authorizations for half of their amount. ISO 8583 only. */
  PARTIAL_APPROVAL,

  /** Closes all connections, and each new one. Any other fault ends this one. */
  DOWN,
  NORMAL,
  AGE_LIMIT_OFF,
  AGE_LIMIT_ON,
  /** Runs a host-capture acquirer's own cutoff now. */
  CUTOFF;

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static SimulatorMode parseLabel(String label) {
    for (SimulatorMode mode : values()) {
      if (mode.getLabel().equalsIgnoreCase(label)) {
        return mode;
      }
    }
    throw new IllegalArgumentException(
        "Unknown acquirer mode '"
            + label
            + "': expected one of "
            + Arrays.stream(values()).map(SimulatorMode::getLabel).toList());
  }
}
