package dev.lantern.cli;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.witness.RoutingChange;
import dev.lantern.witness.WitnessRoutes;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The commands' client of the witness group. It waits out an election among the witnesses. */
final class WitnessAdmin implements AutoCloseable {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  private final AdminClient client;

  WitnessAdmin(ClusterOptions cluster) {
    this.client = cluster.createAdminClient(Role.WITNESS).withRequestTimeout(REQUEST_TIMEOUT);
  }

  JsonNode getFullStatus() throws InterruptedException {
    return retryDuringElection(() -> client.get(WitnessRoutes.STATUS_PATH, JsonNode.class));
  }

  ClusterStatus getClusterStatus() throws InterruptedException {
    return retryDuringElection(() -> client.get(WitnessRoutes.CLUSTER_PATH, ClusterStatus.class));
  }

  /** Returns the status once the command and its audit record have committed. */
  ClusterStatus executeCommand(OperatorAction action, @Nullable String target, String reason)
      throws InterruptedException {
    return postCommand(action, createBody(target, reason));
  }

  /** Like {@link #executeCommand}, for the routing rule of {@code acquirer}. */
  ClusterStatus changeRouting(String acquirer, RoutingChange change, String reason)
      throws InterruptedException {
    return postCommand(
        OperatorAction.OPERATOR_ACTION_ROUTE_ACQUIRER,
        new WitnessRoutes.RoutingBody(createBody(acquirer, reason), change));
  }

  private static WitnessRoutes.CommandBody createBody(@Nullable String target, String reason) {
    return new WitnessRoutes.CommandBody(target, System.getProperty("user.name"), reason);
  }

  private ClusterStatus postCommand(OperatorAction action, Object body)
      throws InterruptedException {
    return retryDuringElection(
        () -> client.post(WitnessRoutes.getCommandPath(action), body, ClusterStatus.class));
  }

  /**
   * Polls until a status that is no older than {@code initialStatus} satisfies {@code condition},
   * and prints each new progress line.
   */
  ClusterStatus waitUntil(
      ClusterStatus initialStatus,
      Predicate<ClusterStatus> condition,
      Function<ClusterStatus, String> progressFormatter,
      Duration timeout)
      throws InterruptedException {
    ProgressWait wait = new ProgressWait(timeout);
    ClusterStatus status = initialStatus;
    while (!condition.test(status)) {
      wait.sleepOrFail(progressFormatter.apply(status));
      ClusterStatus polledStatus = getClusterStatus();
      status = polledStatus.revision() >= status.revision() ? polledStatus : status;
    }
    return status;
  }

  /** Waits for {@link SteadyHealthCondition}, also while no witness answers. */
  void waitUntilHealthy(Duration timeout) throws InterruptedException {
    ProgressWait wait = new ProgressWait(timeout);
    SteadyHealthCondition condition = new SteadyHealthCondition(System::nanoTime);
    for (Optional<String> problem = findProblem();
        !condition.test(problem);
        problem = findProblem()) {
      wait.sleepOrFail(problem.orElse(SteadyHealthCondition.PROGRESS_TEXT));
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private Optional<String> findProblem() {
    try {
      return SteadyHealthCondition.findProblem(
          client.get(WitnessRoutes.CLUSTER_PATH, ClusterStatus.class));
    } catch (AdminException e) {
      if (e.getStatus() != HttpURLConnection.HTTP_UNAVAILABLE) {
        throw e;
      }
      return Optional.of("No witness answers. " + e.getMessage());
    }
  }

  private static <T> T retryDuringElection(Supplier<T> request) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
    while (true) {
      try {
        return request.get();
      } catch (AdminException e) {
        if (e.getStatus() != HttpURLConnection.HTTP_UNAVAILABLE
            || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  /** The pauses between the polls of one wait. */
  private static final class ProgressWait {
    private final Duration timeout;
    private final long startNanos = System.nanoTime();
    private String lastProgress = "";

    ProgressWait(Duration timeout) {
      this.timeout = timeout;
    }

    /** Prints {@code progress} if it is new, and throws it after the timeout. */
    void sleepOrFail(String progress) throws InterruptedException {
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new OperationException(
            "Stopped waiting after " + timeout.toSeconds() + " s. " + progress);
      }
      if (!progress.equals(lastProgress)) {
        System.err.println(progress);
        lastProgress = progress;
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
