package dev.lantern.witness;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.replication.witness.AcquirerStatus;
import dev.lantern.replication.witness.ClusterStatus;
import dev.lantern.replication.witness.WitnessNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Assembles the status that operators see, on admin threads. */
final class StatusSource {
  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LEADER_TIMEOUT = Duration.ofMillis(400);

  private final NodeRuntime runtime;
  private final WitnessNode node;
  private final InDoubtPoller poller;
  private final ArchiveProgress archive;
  private final AdminClient relay;
  private final ExecutorService relayThreads = Executors.newVirtualThreadPerTaskExecutor();

  StatusSource(
      NodeRuntime runtime, WitnessNode node, InDoubtPoller poller, ArchiveProgress archive) {
    this.runtime = runtime;
    this.node = node;
    this.poller = poller;
    this.archive = archive;
    this.relay = AdminClient.createRelay(runtime.getConfiguration());
  }

  /** Returns this witness's own status, or answers 503 with the reason why it has none. */
  ClusterStatus getLocalStatus() {
    return LoopCalls.awaitResult(
        runtime.getControlLoop(),
        LOOP_TIMEOUT,
        onResult ->
            onResult.accept(
                node.findStatus()
                    .orElseThrow(
                        () -> new AdminException(HTTP_UNAVAILABLE, node.describeObstacle()))));
  }

  /**
   * Returns the leading witness's status if it arrives in time. A follower's state can be older,
   * and its reports of a site that it cannot reach arrive late.
   */
  ClusterStatus getLeaderStatus(AdminRequest request) {
    ClusterStatus localStatus = getLocalStatus();
    if (localStatus.witnessLeader().equals(runtime.getNode().name())) {
      return localStatus;
    }
    AdminClient leader =
        relay
            .onBehalfOf(request)
            .withNodes(List.of(runtime.getConfiguration().getNode(localStatus.witnessLeader())));
    return CompletableFuture.supplyAsync(
            () -> leader.get(WitnessRoutes.LOCAL_PATH, ClusterStatus.class), relayThreads)
        .exceptionally(_ -> localStatus)
        .completeOnTimeout(localStatus, LEADER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Returns the full status with new in-doubt counts, for which it waits up to a second. */
  ObjectNode pollFullStatus(AdminRequest request) {
    // The counts are taken after the status, so they are never older than its epoch.
    ClusterStatus status = getLeaderStatus(request);
    return mergeParts(
        status, LoopCalls.awaitResult(runtime.getControlLoop(), LOOP_TIMEOUT, poller::pollShards));
  }

  /** Returns the full status with the last in-doubt counts, so that it waits for no shard. */
  ObjectNode getFullStatus(AdminRequest request) {
    return mergeParts(getLeaderStatus(request), poller.getLastSummary());
  }

  private ObjectNode mergeParts(ClusterStatus status, InDoubtSummary inDoubt) {
    ExternalSystems external =
        new ExternalSystems(
            listUnreachableAcquirers(status),
            archive.findAge().map(Duration::toMillis).orElse(null));
    ObjectNode merged = Json.MAPPER.valueToTree(status);
    merged.setAll(Json.MAPPER.<ObjectNode>valueToTree(inDoubt));
    return merged.setAll(Json.MAPPER.<ObjectNode>valueToTree(external));
  }

  /** The cluster's acquirers include those that were added after this witness started. */
  private List<String> listUnreachableAcquirers(ClusterStatus status) {
    List<String> names =
        status.acquirers().isEmpty()
            ? runtime.getConfiguration().acquirers().stream().map(AcquirerProfile::name).toList()
            : status.acquirers().stream().map(AcquirerStatus::name).toList();
    return status.sites().stream()
        .filter(site -> site.name().equals(status.activeSite()) && site.liveGatewayCount() > 0)
        .flatMap(site -> Stream.ofNullable(site.reachableAcquirers()))
        .flatMap(reachable -> names.stream().filter(name -> !reachable.contains(name)))
        .toList();
  }
}
