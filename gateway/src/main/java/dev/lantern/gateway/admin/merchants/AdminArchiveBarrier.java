package dev.lantern.gateway.admin.merchants;

import dev.lantern.replication.gateway.ArchiveBarrier;
import dev.lantern.replication.gateway.ShardClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The {@link ArchiveBarrier} for admin threads. It uses {@code shardClient} on {@code loop}. */
public record AdminArchiveBarrier(Executor loop, ShardClient shardClient) {
  public void awaitShard(int shard) {
    CompletableFuture.supplyAsync(() -> ArchiveBarrier.awaitShard(shardClient, shard), loop)
        .thenCompose(Function.identity())
        .join();
  }
}
