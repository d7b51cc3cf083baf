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
final class SteadyHealthCondition implements Predicate<ClusterStatus> {
  private static final Duration STEADY_PERIOD = Duration.ofSeconds(5);

  private final LongSupplier nanoClock;
  private long lastProblemNanos;

  SteadyHealthCondition(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.lastProblemNanos = nanoClock.getAsLong();
  }

  @Override
  public boolean test(ClusterStatus status) {
    long nowNanos = nanoClock.getAsLong();
    if (findProblem(status).isPresent()) {
      lastProblemNanos = nowNanos;
    }
    return nowNanos - lastProblemNanos >= STEADY_PERIOD.toNanos();
  }

  static String formatProgress(ClusterStatus status) {
    return findProblem(status)
        .orElse("Checking that the cluster stays healthy for " + STEADY_PERIOD.toSeconds() + " s");
  }

  private static Optional<String> findProblem(ClusterStatus status) {
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.inService() && node.fault() != null) {
        return Optional.of(node.name() + " " + node.fault());
      }
    }
    if (!status.serving()) {
      return Optional.of("Payments are not fully served");
    }
    return status.fullyReplicated()
        ? Optional.empty()
        : Optional.of("Some replicas are not in sync");
  }
}
