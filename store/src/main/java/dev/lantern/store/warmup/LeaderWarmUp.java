package dev.lantern.store.warmup;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.warmup.WarmUpLoop;
import dev.lantern.common.warmup.WarmUpRunner;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs the code that only a shard leader runs, which a follower would otherwise first meet under a
 * takeover's load. Each round is a takeover in a {@link WarmUpCluster}, with payments and retries.
 *
 * <p>That cluster has its own temporary directory, and a loop that no other process can reach, so
 * it changes no stored data and causes no acquirer call.
 */
public final class LeaderWarmUp implements WarmUpRunner.Workload {
  private static final long ROUND_TIMEOUT_SECONDS = 30;

  /** Several times what the longest warm-up writes. A write that fails would halt the store. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  private final WarmUpLoop warmUpLoop;
  private final NodeLoop loop;
  private final Path directory;
  private final StorageEngine storageEngine;
  private final WarmUpCluster cluster;
  private final SyntheticPayments payments;

  /** Replaces the content of {@code directory}, which {@link #close} deletes. */
  public LeaderWarmUp(Path directory, List<AcquirerProfile> acquirers) {
    if (acquirers.isEmpty()) {
      throw new IllegalArgumentException("acquirers is empty, so no payment can be admitted");
    }
    this.directory = directory;
    deleteDirectory();
    try {
      long freeBytes = Files.getFileStore(directory.resolveSibling(".")).getUsableSpace();
      if (freeBytes < MIN_FREE_BYTES) {
        throw new IOException("freeBytes=" + freeBytes + " is below " + MIN_FREE_BYTES);
      }
      this.storageEngine = new StorageEngine(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create directory=" + directory, e);
    }
    this.warmUpLoop = new WarmUpLoop();
    this.loop = warmUpLoop.getLoop();
    this.cluster =
        loop.callAndWait(() -> new WarmUpCluster(loop, directory, storageEngine, acquirers));
    this.payments = new SyntheticPayments(loop, cluster, acquirers);
  }

  @Override
  public void runRound() {
    servePayments();
  }

  @Override
  public void close() {
    loop.runAndWait(cluster::close);
    storageEngine.close();
    warmUpLoop.close();
    deleteDirectory();
  }

  /** Returns the responses to the retries that follow the takeover. */
  List<BeginIntentResponse> servePayments() {
    CompletableFuture<List<BeginIntentResponse>> result = new CompletableFuture<>();
    loop.execute(() -> cluster.startTakeover(() -> payments.startRound(result::complete)));
    return result.orTimeout(ROUND_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  private void deleteDirectory() {
    try {
      DurableFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete directory=" + directory, e);
    }
  }
}
