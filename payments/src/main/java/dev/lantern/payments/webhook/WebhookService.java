package dev.lantern.payments.webhook;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Delivers webhooks from one loop of a gateway, for the shards that the witness's view assigns to
 * it. Only a gateway with a lease sends.
 */
public final class WebhookService {
  private static final long REFRESH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final String node;
  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final EndpointQueues queues;
  private final Map<Integer, ShardDispatcher> dispatchersByShard = new HashMap<>();
  private EndpointDirectory directory;
  private long recoveryId;

  public WebhookService(
      String node,
      Scheduler scheduler,
      ShardClient shardClient,
      Lease lease,
      WebhookSender sender) {
    this.node = node;
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.directory = new EndpointDirectory(scheduler, shardClient);
    this.queues =
        new EndpointQueues(
            scheduler,
            sender,
            () -> lease.getValidEpoch() != Lease.NO_EPOCH,
            (merchant, endpoint) -> directory.isCurrent(merchant, endpoint));
    scheduler.schedulePeriodically(REFRESH_PERIOD_NANOS, this::refreshQueuedEndpoints);
  }

  /** Starts and stops work as {@code view} requires. */
  public void updateView(ClusterView view) {
    if (view.getRecoveryHold() || view.getRecoveryId() != recoveryId) {
      // The copy and the positions may count changes and events whose numbers will be used again.
      recoveryId = view.getRecoveryId();
      directory.stop();
      directory = new EndpointDirectory(scheduler, shardClient);
      dispatchersByShard.values().forEach(ShardDispatcher::stop);
      dispatchersByShard.clear();
    }
    directory.setLookupSupported(ClusterFormat.hasFormat4(view));
    for (int shard = 1; shard < view.getShardsCount(); shard++) {
      ShardDispatcher dispatcher = dispatchersByShard.get(shard);
      if (isAssigned(view, shard) && !view.getRecoveryHold()) {
        dispatchersByShard.computeIfAbsent(shard, this::startDispatcher);
      } else if (dispatcher != null) {
        dispatcher.stop();
        dispatchersByShard.remove(shard);
      }
    }
  }

  /** Only an isolated gateway's shards move, so gateways of release 0.2.0 agree on the others. */
  private boolean isAssigned(ClusterView view, int shard) {
    List<String> gateways = view.getLiveGatewaysList();
    if (gateways.isEmpty()) {
      return false;
    }
    List<String> candidates = new ArrayList<>(gateways);
    candidates.removeAll(view.getIsolatedGatewaysList());
    String gateway = gateways.get(shard % gateways.size());
    if (!candidates.isEmpty() && !candidates.contains(gateway)) {
      gateway = candidates.get(shard / gateways.size() % candidates.size());
    }
    return gateway.equals(node);
  }

  private void refreshQueuedEndpoints() {
    if (queues.hasQueuedEvents()) {
      directory.refreshUnlessReading();
    }
  }

  private ShardDispatcher startDispatcher(int shard) {
    return new ShardDispatcher(shard, recoveryId, scheduler, shardClient, directory, queues);
  }
}
