package dev.lantern.gateway.admin.ledger;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.Message;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.gateway.ShardClient;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Lets admin threads call payment shards. A result is empty after a timeout. */
final class ShardCalls {
  /** Outlasts a takeover. */
  static final Duration LEADER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(2);

  private final NodeLoop loop;
  private final ShardClient shardClient;
  private final Topology topology;

  ShardCalls(NodeLoop loop, ShardClient shardClient, Topology topology) {
    this.loop = loop;
    this.shardClient = shardClient;
    this.topology = topology;
  }

  List<Integer> getShards() {
    return IntStream.rangeClosed(1, topology.getPaymentShardCount()).boxed().toList();
  }

  boolean coversBothSites(Collection<String> stores) {
    return stores.stream().map(store -> topology.getNode(store).location()).distinct().count() > 1;
  }

  <R extends Message> CompletableFuture<Optional<R>> callLeader(
      int shard, Message request, R prototype, Duration timeout) {
    CompletableFuture<Optional<R>> result = new CompletableFuture<>();
    loop.execute(() ->
        shardClient.call(
            shard,
            request,
            prototype,
            timeout.toNanos(),
            response -> result.complete(Optional.of(response)),
            () -> result.complete(Optional.empty())));
    return result;
  }

  /** Waits for a leader's response, and answers 503 if there is none. */
  static <R> R requireResponse(int shard, CompletableFuture<Optional<R>> result) {
    return result
        .join()
        .orElseThrow(() ->
            new AdminException(
                HTTP_UNAVAILABLE, "The leader of shard=" + shard + " did not answer"));
  }

  <R extends Message> Optional<R> callReplica(
      String node, int shard, Message request, R prototype) {
    CompletableFuture<Optional<R>> result = new CompletableFuture<>();
    loop.execute(() -> {
      Rpc.Call<R> call =
          loop.getRpc()
              .openCall(
                  shard, request, prototype, response -> result.complete(Optional.of(response)));
      call.sendTo(topology.getShardAddress(node, shard));
      loop.schedule(
          REPLICA_TIMEOUT.toNanos(),
          () -> {
            call.cancel();
            result.complete(Optional.empty());
          });
    });
    return result.join();
  }
}
