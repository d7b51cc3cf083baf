package dev.lantern.payments.webhook;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import java.util.HashMap;
import java.util.Map;

/**
 * Delivers webhooks from one loop of a gateway, for the shards that the witness's view assigns to
 * it. Only a gateway with a lease sends.
 */
public final class WebhookService {
  private final String node;
  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final EndpointQueues queues;
  private final Map<Integer, ShardDispatcher> dispatchersByShard = new HashMap<>();
  private EndpointDirectory directory;

  public WebhookService(
      String node,
      Scheduler scheduler,
      ShardClient shardClient,
      Lease lease,
      WebhookSender sender) {
    this.node = node;
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.directory = new EndpointDirectory(shardClient);
    this.queues = new EndpointQueues(sender, () -> lease.getValidEpoch() != Lease.NO_EPOCH);
  }

  /** Starts and stops work as {@code view} requires. */
  public void updateView(ClusterView view) {
    if (view.getRecoveryHold()) {
      // The copy may have changes that the system shard lost, and whose numbers it will use again.
      directory = new EndpointDirectory(shardClient);
    }
    int gatewayCount = view.getLiveGatewaysCount();
    for (int shard = 1; shard < view.getShardsCount(); shard++) {
      boolean isAssigned =
          gatewayCount > 0 && view.getLiveGateways(shard % gatewayCount).equals(node);
      ShardDispatcher dispatcher = dispatchersByShard.get(shard);
      if (isAssigned && !view.getRecoveryHold()) {
        dispatchersByShard.computeIfAbsent(shard, this::startDispatcher);
      } else if (dispatcher != null) {
        dispatcher.stop();
        dispatchersByShard.remove(shard);
      }
    }
  }

  private ShardDispatcher startDispatcher(int shard) {
    return new ShardDispatcher(shard, scheduler, shardClient, directory, queues);
  }
}
