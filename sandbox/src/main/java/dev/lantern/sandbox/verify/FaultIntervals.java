package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.history.FaultRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The periods during which each logged fault may have been in force. Immutable. */
final class FaultIntervals {
  private static final Set<String> SITE_TARGETS = Set.of("a", "b", "all");

  /**
   * One fault.
   *
   * @param repairStartMs when the command that ends the fault began; {@code Long.MAX_VALUE} if none
   * @param repairEndMs when that command had taken effect
   */
  record Interval(FaultRecord fault, long repairStartMs, long repairEndMs) {
    long getStartMs() {
      return fault.startedAtMs();
    }

    String getTarget() {
      return getArgument(fault, 0);
    }

    boolean overlaps(long fromMs, long toMs) {
      return getStartMs() <= toMs && fromMs <= repairEndMs;
    }
  }

  private final List<Interval> intervals = new ArrayList<>();
  private final List<Interval> acquirerFaults;

  FaultIntervals(List<FaultRecord> faults) {
    for (int index = 0; index < faults.size(); index++) {
      FaultRecord fault = faults.get(index);
      if (!isRepair(fault) && !fault.fault().equals("wipe")) {
        intervals.add(
            faults.subList(index + 1, faults.size()).stream()
                .filter(later -> isRepairOf(later, fault))
                .findFirst()
                .map(repair -> new Interval(fault, repair.startedAtMs(), repair.inForceAtMs()))
                .orElse(new Interval(fault, Long.MAX_VALUE, Long.MAX_VALUE)));
      }
    }
    acquirerFaults =
        getIntervals("acquirer", "cut-acquirers").stream()
            .filter(interval -> !getArgument(interval.fault(), 1).startsWith("duplicate-requests"))
            .toList();
  }

  List<Interval> getIntervals(String... faultNames) {
    return intervals.stream()
        .filter(interval -> List.of(faultNames).contains(interval.fault().fault()))
        .toList();
  }

  /** Returns when the first fault began, or {@code Long.MAX_VALUE}. */
  long getFirstFaultMs() {
    return intervals.isEmpty() ? Long.MAX_VALUE : intervals.getFirst().getStartMs();
  }

  /** Returns when a whole site or its database was last lost, or {@code Long.MIN_VALUE}. */
  long getLastSiteLossMs() {
    return getIntervals("kill", "cut-database").stream()
        .filter(interval -> SITE_TARGETS.contains(interval.getTarget()))
        .mapToLong(Interval::getStartMs)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** Returns whether the network was set to duplicate requests to the acquirer at that time. */
  boolean isDuplicating(String acquirer, long timeMs) {
    return getIntervals("acquirer").stream()
        .anyMatch(interval ->
            List.of(acquirer, "all").contains(interval.getTarget())
                && getArgument(interval.fault(), 1).startsWith("duplicate-requests")
                && interval.overlaps(timeMs, timeMs));
  }

  /**
   * Returns the end of the last fault of {@code acquirer} or of its links that overlaps this
   * period, or {@code fromMs} if there is none. A fault that was never repaired ends at {@code
   * Long.MAX_VALUE}.
   */
  long getAcquirerRecoveryMs(String acquirer, long fromMs, long toMs) {
    return acquirerFaults.stream()
        .filter(interval ->
            interval.overlaps(fromMs, toMs)
                && (interval.fault().fault().equals("cut-acquirers")
                    || List.of(acquirer, "all").contains(interval.getTarget())))
        .mapToLong(Interval::repairEndMs)
        .max()
        .orElse(fromMs);
  }

  /** Returns whether the nodes' wall clocks were left alone, so that ledger times compare. */
  boolean areClocksCorrect() {
    return getIntervals("clock").isEmpty();
  }

  /** Returns whether a fault may have held back a response that a gateway had already decided. */
  boolean mayHaveDelayedResponse(long sentAtMs, long receivedAtMs) {
    return getIntervals("pause", "throttle", "cut-ingress", "cut-node").stream()
        .anyMatch(interval -> interval.overlaps(sentAtMs, receivedAtMs));
  }

  /**
   * Returns the latest time up to {@code timeMs} from which a takeover may be timed, or {@code
   * Long.MIN_VALUE}: the start of a fault, or the repair of one of several simultaneous faults,
   * which together may have left no site able to serve.
   */
  long getLatestTakeoverStartMs(long timeMs) {
    long latestMs = Long.MIN_VALUE;
    for (Interval interval : intervals) {
      if (interval.repairStartMs() <= timeMs && overlapsAnother(interval)) {
        latestMs = Math.max(latestMs, interval.repairStartMs());
      } else if (interval.getStartMs() <= timeMs) {
        latestMs = Math.max(latestMs, interval.getStartMs());
      }
    }
    return latestMs;
  }

  private boolean overlapsAnother(Interval interval) {
    return intervals.stream()
        .anyMatch(other ->
            !other.equals(interval)
                && other.overlaps(interval.getStartMs(), interval.repairEndMs()));
  }

  private static boolean isRepair(FaultRecord record) {
    return switch (record.fault()) {
      case "heal", "restart", "resume" -> true;
      case "acquirer", "disk" -> getArgument(record, 1).equals("normal");
      default -> false;
    };
  }

  private static boolean isRepairOf(FaultRecord repair, FaultRecord fault) {
    String target = getArgument(fault, 0);
    String subject = getArgument(repair, 0);
    boolean coversTarget = coversTarget(subject, target);
    if (fault.fault().equals("throttle")) {
      return endsThrottle(repair, target);
    }
    return switch (repair.fault()) {
      case "restart" -> Set.of("kill", "stop").contains(fault.fault()) && coversTarget;
      case "resume" -> fault.fault().equals("pause") && coversTarget;
      case "acquirer", "disk" ->
          fault.fault().equals(repair.fault()) && coversTarget && isRepair(repair);
      case "heal" ->
          fault.fault().startsWith("cut-")
              && (subject.isEmpty() || subject.equals(fault.fault()))
              && (repair.arguments().size() < 2 || getArgument(repair, 1).equals(target));
      default -> false;
    };
  }

  private static boolean endsThrottle(FaultRecord later, String target) {
    String subject = getArgument(later, 0);
    return switch (later.fault()) {
      case "kill", "stop", "restart", "pause", "throttle" -> coversTarget(subject, target);
      case "heal" ->
          (subject.isEmpty() || subject.equals("throttle"))
              && (later.arguments().size() < 2 || coversTarget(getArgument(later, 1), target));
      default -> false;
    };
  }

  private static boolean coversTarget(String subject, String target) {
    return subject.equals("all") || target.equals(subject) || target.startsWith(subject + "-");
  }

  /** Returns the argument at {@code index}, not counting options, or "". */
  private static String getArgument(FaultRecord record, int index) {
    return record.arguments().stream()
        // A number is the value of an option, such as --stall-ms.
        .filter(argument -> !argument.startsWith("--") && !argument.matches("[0-9]+"))
        .skip(index)
        .findFirst()
        .orElse("")
        .toLowerCase(Locale.ROOT);
  }
}
