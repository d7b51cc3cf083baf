package dev.lantern.gateway.admin.payouts;

import com.google.protobuf.Message;
import dev.lantern.common.admin.AdminException;
import dev.lantern.payments.payout.ShardCaller;
import dev.lantern.replication.gateway.ShardClient;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lets admin threads call shards of format 4. A timeout answers 503. */
record AdminShardCaller(Executor loop, ShardClient shardClient, int shardCount)
    implements ShardCaller {
  /** Outlasts a takeover. */
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public <R extends Message> Supplier<R> startCall(int shard, Message request, R prototype) {
    CompletableFuture<Supplier<R>> result = new CompletableFuture<>();
    Consumer<String> fail =
        cause ->
            result.complete(() -> {
              throw new AdminException(HttpURLConnection.HTTP_UNAVAILABLE, cause);
            });
    loop.execute(() -> {
      if (shardClient.hasFormat4()) {
        shardClient.call(
            shard,
            request,
            prototype,
            TIMEOUT.toNanos(),
            response -> result.complete(() -> response),
            () -> fail.accept("The leader of shard=" + shard + " did not answer"));
      } else {
        fail.accept("Fees and payouts need cluster format 4; upgrade every node first");
      }
    });
    return () -> result.join().get();
  }
}
