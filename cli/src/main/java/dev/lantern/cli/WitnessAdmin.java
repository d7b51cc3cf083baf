package dev.lantern.cli;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.witness.WitnessRoutes;
import java.net.HttpURLConnection;
import java.time.Duration;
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
    var body = new WitnessRoutes.CommandBody(target, System.getProperty("user.name"), reason);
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
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String lastProgress = "";
    ClusterStatus status = initialStatus;
    while (!condition.test(status)) {
      String progress = progressFormatter.apply(status);
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new OperationException(
            "Stopped waiting after " + timeout.toSeconds() + " s. " + progress);
      }
      if (!progress.equals(lastProgress)) {
        System.err.println(progress);
        lastProgress = progress;
      }
      Thread.sleep(POLL_PERIOD);
      ClusterStatus polledStatus = getClusterStatus();
      status = polledStatus.revision() >= status.revision() ? polledStatus : status;
    }
    return status;
  }

  @Override
  public void close() {
    client.close();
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
}
