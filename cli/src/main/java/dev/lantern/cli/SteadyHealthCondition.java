package dev.lantern.cli;

import dev.lantern.replication.witness.ClusterStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Holds when the next node of a rolling restart may stop. One healthy status is not enough: the
 * witnesses notice a stop only after 0.6 s, and a new gateway reports before its load balancer uses
 * it.
 */
final class SteadyHealthCondition implements Predicate<Optional<String>> {
  private static final Duration STEADY_PERIOD = Duration.ofSeconds(5);

  static final String PROGRESS_TEXT =
      "Checking that the cluster stays healthy for " + STEADY_PERIOD.toSeconds() + " s";

  private final LongSupplier nanoClock;
  private long steadyStartNanos;
  private boolean hadProblem = true;

  SteadyHealthCondition(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Takes the problem that the latest poll found, if any. */
  @Override
  public boolean test(Optional<String> problem) {
    long nowNanos = nanoClock.getAsLong();
    if (problem.isPresent() || hadProblem) {
      steadyStartNanos = nowNanos;
    }
    hadProblem = problem.isPresent();
    return nowNanos - steadyStartNanos >= STEADY_PERIOD.toNanos();
  }

  static Optional<String> findProblem(ClusterStatus status) {
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.inService() && node.fault() != null) {
        return Optional.of(node.name() + " " + node.fault());
      }
      if (node.inService() && node.rebuild() != null) {
        return Optional.of(node.name() + " is rebuilding replicas");
      }
    }
    if (!status.payments().causes().isEmpty()) {
      return Optional.of("Payments are " + StatusText.describePayments(status.payments()));
    }
    if (status.retiredSite() != null) {
      return Optional.of("Site " + status.retiredSite() + " is retired");
    }
    if (!status.fullyReplicated()) {
      return Optional.of("Some replicas are not in sync");
    }
    return Optional.ofNullable(status.takeoverObstacle())
        .map(obstacle -> "The standby cannot take over: " + obstacle);
  }
}
