package dev.lantern.simulation;

import dev.lantern.simulation.check.InvariantViolation;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a range of {@link Schedule}s on all cores. {@code bin/simulate} calls {@link #main}. */
public final class Simulator {
  private static final int MAX_PRINTED_SEEDS = 12;

  private final ScheduleRunner runner;

  private final Map<Long, RuntimeException> failuresBySeed = new ConcurrentSkipListMap<>();
  private final LongAdder passedCount = new LongAdder();
  private final LongAdder takeoverCount = new LongAdder();
  private final LongAdder termCount = new LongAdder();
  private final LongAdder operationCount = new LongAdder();
  private final LongAdder voidedCount = new LongAdder();
  private final LongAdder operatorCount = new LongAdder();

  /** Runs the schedule of one seed, and throws if it fails. */
  @FunctionalInterface
  interface ScheduleRunner {
    Schedule.Result runSchedule(long seed, Consumer<String> trace);

    /** Returns lines that the summary starts with. */
    default String formatFigures() {
      return "";
    }
  }

  Simulator(ScheduleRunner runner) {
    this.runner = runner;
  }

  /** Takes FIRST_SEED, COUNT and optionally KIND. A COUNT of 1 also prints the schedule's trace. */
  public static void main(String[] arguments) {
    if (arguments.length < 2
        || arguments.length > 3
        || !Stream.of(arguments).limit(2).allMatch(a -> a.matches("\\d{1,18}"))) {
      exitWithUsage();
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long count = Long.parseLong(arguments[1]);
    ScheduleRunner runner = findRunner(arguments.length == 3 ? arguments[2] : "both");
    if (count == 1) {
      System.out.println(runner.runSchedule(firstSeed, System.out::println));
      return;
    }
    Simulator simulator = new Simulator(runner);
    simulator.runSchedules(firstSeed, count);
    System.out.println(simulator.formatSummary());
    System.exit(simulator.failuresBySeed.isEmpty() ? 0 : 1);
  }

  void runSchedules(long firstSeed, long count) {
    // Schedules differ in cost, so fixed shares of the range would leave cores idle at the end.
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    LongStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> {
          for (long seed = nextSeed.getAndIncrement();
              seed < firstSeed + count;
              seed = nextSeed.getAndIncrement()) {
            recordSchedule(seed);
          }
        });
  }

  Map<Long, RuntimeException> getFailuresBySeed() {
    return failuresBySeed;
  }

  String formatSummary() {
    StringBuilder summary = new StringBuilder(runner.formatFigures());
    Map<String, List<Long>> seedsByCause = new TreeMap<>();
    failuresBySeed.forEach((seed, failure) ->
        seedsByCause.computeIfAbsent(describeCause(failure), _ -> new ArrayList<>()).add(seed));
    seedsByCause.forEach((cause, seeds) ->
        summary.append(
            "%s: count=%d seeds=%s%n"
                .formatted(cause, seeds.size(), seeds.stream().limit(MAX_PRINTED_SEEDS).toList())));
    return summary
        .append(
            "passed=%s failed=%d takeovers=%s terms=%s operations=%s voided=%s needed_operator=%s"
                .formatted(
                    passedCount,
                    failuresBySeed.size(),
                    takeoverCount,
                    termCount,
                    operationCount,
                    voidedCount,
                    operatorCount))
        .toString();
  }

  /** Runs one schedule of {@code kind}, for a caller in another class loader. */
  public static void runSchedule(String kind, long seed) {
    findRunner(kind).runSchedule(seed, _ -> {});
  }

  /**
   * Returns the runner of {@code kind}; any other word lists the faults of a settlement schedule.
   */
  static ScheduleRunner findRunner(String kind) {
    return switch (kind) {
      case "replication" -> Schedule::runSchedule;
      case "settlement" -> createSettlementRunner(Set.of());
      case "edge" -> EdgeSchedule::runSchedule;
      case "customers" -> CustomerSchedule::runSchedule;
      case "slow" -> SlowSchedule::runSchedule;
      case "stale" -> StaleSchedule::runSchedule;
      case "history" -> HistorySchedule::runSchedule;
      case "cold" -> ColdSchedule::runSchedule;
      case "erasure" -> ColdSchedule::runWithErasure;
      case "sale-kinds" -> new SaleKindComparison();
      case "relay" ->
          (seed, trace) ->
              findRunner(seed % 2 == 0 ? "replication" : "edge")
                  .runSchedule(SimulatedCluster.FIRST_RELAY_SEED + seed, trace);
      case "both" ->
          (seed, trace) ->
              findRunner(seed % 2 == 0 ? "replication" : "settlement").runSchedule(seed, trace);
      default -> createSettlementRunner(parseFaults(kind));
    };
  }

  private static ScheduleRunner createSettlementRunner(Set<SettlementFault> faults) {
    return (seed, trace) -> SettlementSchedule.runSchedule(seed, faults, trace);
  }

  private static Set<SettlementFault> parseFaults(String names) {
    Set<SettlementFault> faults = EnumSet.noneOf(SettlementFault.class);
    for (String name : names.toUpperCase(Locale.ROOT).split(",", -1)) {
      try {
        faults.add(SettlementFault.valueOf(name));
      } catch (IllegalArgumentException unknownName) {
        exitWithUsage();
      }
    }
    return faults;
  }

  private static void exitWithUsage() {
    System.err.println(
        "Usage: bin/simulate FIRST_SEED COUNT [both|replication|settlement|edge|customers|slow|stale|history|cold|erasure|relay|sale-kinds|FAULT,...]");
    System.err.println("FAULT is one of " + List.of(SettlementFault.values()));
    System.exit(2);
  }

  private static String describeCause(RuntimeException failure) {
    return failure instanceof InvariantViolation violation
        ? violation.getInvariant()
        : failure.getClass().getName()
            + " at "
            + Stream.of(failure.getStackTrace()).limit(2).toList();
  }

  private void recordSchedule(long seed) {
    try {
      Schedule.Result result = runner.runSchedule(seed, _ -> {});
      passedCount.increment();
      takeoverCount.add(result.epochCount() - 1);
      termCount.add(result.termCount());
      operationCount.add(result.operationCount());
      voidedCount.add(result.voidedCount());
      operatorCount.add(result.neededOperator() ? 1 : 0);
    } catch (RuntimeException e) {
      failuresBySeed.put(seed, e);
      System.err.println("Failed: seed=" + seed + " " + describeCause(e));
    }
  }
}
