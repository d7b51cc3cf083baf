package dev.lantern.replication.gateway;

import dev.lantern.replication.proto.AwaitArchive;
import dev.lantern.replication.proto.AwaitArchiveResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the response to a change until the backup archive has it. It is for changes that leave no
 * trace at an acquirer, which a restore would otherwise undo without notice.
 */
public final class ArchiveBarrier {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveBarrier.class);

  /** The archiver follows a new leader within about two seconds. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  private ArchiveBarrier() {}

  /**
   * Completes when the archive has every entry that {@code shard} had committed before the call, or
   * at once if no archiver runs. The change is already in effect, so a timeout is no failure. Must
   * be called on the loop of {@code client}.
   */
  public static CompletableFuture<Void> awaitShard(ShardClient client, int shard) {
    if (!client.isArchiverRunning()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    client.call(
        shard,
        AwaitArchive.getDefaultInstance(),
        AwaitArchiveResponse.getDefaultInstance(),
        TIMEOUT_NANOS,
        _ -> result.complete(null),
        () -> {
          LOG.warn("A restore could undo a change that is not yet archived: shard={}", shard);
          result.complete(null);
        });
    return result;
  }
}
