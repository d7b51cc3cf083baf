package dev.lantern.cli.generator;

import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.Secrets;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.store.storage.ShardFiles;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Generates one replica of each given shard. All cores prepare chunks, and each shard applies them
 * in order on a thread of its own.
 */
final class LedgerGenerator {
  private static final int CHUNK_PAYMENT_COUNT = 8_192;

  /** One shard's thread, and the bound on the work that waits for it. */
  private record ShardWorker(ShardGenerator generator, ExecutorService thread, Semaphore permits) {
    /** A failure reaches the process's default handler. */
    void submitTask(Consumer<ShardGenerator> task) {
      permits.acquireUninterruptibly();
      thread.execute(() -> {
        task.accept(generator);
        permits.release();
      });
    }
  }

  private LedgerGenerator() {}

  /** Returns each shard's last position. {@code onDay} receives the number of days submitted. */
  static Map<Integer, LogPosition> generateShards(
      ClusterConfiguration configuration,
      LedgerPlan plan,
      Set<Integer> shards,
      Path directory,
      IntConsumer onDay)
      throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    Map<Integer, LogPosition> positions = new ConcurrentHashMap<>();
    try (StorageEngine engine = new StorageEngine(directory);
        ExecutorService producers = Executors.newFixedThreadPool(coreCount)) {
      ShardFiles.setBackgroundThreadCount(shards.size());
      Map<Integer, ShardWorker> workers = new TreeMap<>();
      for (int shard : shards) {
        if (shard == Topology.SYSTEM_SHARD) {
          positions.put(
              shard, new SyntheticMerchants(configuration, plan).generateSystemShard(engine));
        } else {
          workers.put(
              shard,
              new ShardWorker(
                  new ShardGenerator(engine, shard, configuration, plan),
                  Executors.newSingleThreadExecutor(),
                  new Semaphore(4 * coreCount)));
        }
      }
      PaymentChunk.Factory factory =
          new PaymentChunk.Factory(
              configuration,
              plan,
              new Secrets(configuration.secretsDirectory())
                  .deriveKey(RequestFingerprinter.KEY_PURPOSE),
              workers.keySet());
      for (int day = 0; day < plan.countDays(); day++) {
        submitDay(day, factory, producers, workers.values());
        onDay.accept(day + 1);
      }
      workers.forEach((shard, worker) ->
          worker.submitTask(generator -> positions.put(shard, generator.closeShard())));
      workers.values().forEach(worker -> worker.thread().close());
    }
    return positions;
  }

  private static void submitDay(
      int day, PaymentChunk.Factory factory, Executor producers, Collection<ShardWorker> workers) {
    LedgerPlan plan = factory.plan();
    long endNumber = Math.min(plan.paymentCount(), (day + 1L) * plan.paymentsPerDay());
    for (long number = day * plan.paymentsPerDay();
        number < endNumber;
        number += CHUNK_PAYMENT_COUNT) {
      long firstNumber = number;
      CompletableFuture<PaymentChunk> chunk =
          CompletableFuture.supplyAsync(
              () ->
                  factory.createChunk(
                      firstNumber, Math.min(endNumber, firstNumber + CHUNK_PAYMENT_COUNT)),
              producers);
      workers.forEach(worker -> worker.submitTask(generator -> generator.applyChunk(chunk.join())));
    }
    workers.forEach(worker -> worker.submitTask(generator -> generator.settleDay(day)));
    // The last day is left to the cluster's first check.
    if (endNumber < plan.paymentCount()) {
      workers.forEach(worker -> worker.submitTask(ShardGenerator::checkLedger));
    }
  }
}
