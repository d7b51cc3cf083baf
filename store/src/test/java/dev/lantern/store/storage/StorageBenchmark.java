package dev.lantern.store.storage;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;

/**
 * Fills one shard replica, and prints the cost of a payment as it grows. Arguments: an empty
 * directory, the payment count, and the payments between checkpoints. See docs/benchmarks.md.
 */
final class StorageBenchmark {
  private static final int RECORD_BYTES = 170;
  private static final int STEP_COUNT = 5;
  private static final int LOOKUP_COUNT = 100_000;

  /** Payments finish out of order, within about 2 s of a 10 s checkpoint period. */
  private static final int REORDER_DIVISOR = 5;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final TestLoop loop = new TestLoop();
  private final RocksShardStorage storage;
  private final int checkpointSize;
  private final long[] openSequences;
  private long lastSequence;

  private StorageBenchmark(StorageEngine engine, int checkpointSize) {
    this.storage = (RocksShardStorage) engine.openShard(1, loop);
    this.checkpointSize = checkpointSize;
    this.openSequences = new long[checkpointSize / REORDER_DIVISOR / 2];
  }

  public static void main(String[] arguments) throws IOException {
    try (StorageEngine engine = new StorageEngine(Path.of(arguments[0]))) {
      StorageBenchmark benchmark = new StorageBenchmark(engine, Integer.parseInt(arguments[2]));
      System.out.println(
          "payments write_cpu_us loop_cpu_us miss_us replay_p50_us replay_p99_us bytes heap_mb");
      for (int step = 1; step <= STEP_COUNT; step++) {
        benchmark.runStep(Long.parseLong(arguments[1]) / STEP_COUNT);
      }
      benchmark.storage.close(true);
    }
  }

  private void runStep(long paymentCount) {
    long processStartNanos = getProcessCpuNanos();
    long loopStartNanos = threads.getCurrentThreadCpuTime();
    for (long count = 0; count < paymentCount; count += checkpointSize) {
      writePayments();
    }
    double processMicros = (getProcessCpuNanos() - processStartNanos) / 1e3 / paymentCount;
    double loopMicros = (threads.getCurrentThreadCpuTime() - loopStartNanos) / 1e3 / paymentCount;
    double missMicros = measureMissMicros();
    Histogram replayNanos = measureReplays();
    System.gc();
    System.out.printf(
        "%d %.2f %.2f %.2f %.0f %.0f %.1f %d%n",
        lastSequence,
        processMicros,
        loopMicros,
        missMicros,
        replayNanos.getValueAtPercentile(50) / 1e3,
        replayNanos.getValueAtPercentile(99) / 1e3,
        (double) storage.getStoredBytes() / lastSequence,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
  }

  private void writePayments() {
    for (int count = 0; count < checkpointSize; count++) {
      lastSequence++;
      storage.putIndexEntry(computeHash(lastSequence), lastSequence);
      int index = random.nextInt(openSequences.length);
      if (openSequences[index] != 0) {
        byte[] record = new byte[RECORD_BYTES];
        random.nextBytes(record);
        storage.putRecord(openSequences[index], record);
      }
      openSequences[index] = lastSequence;
    }
    LogPosition position = LogPosition.newBuilder().setIndex(lastSequence).setTerm(1).build();
    loop.awaitCompletion(done -> storage.startCheckpoint(position, () -> ByteString.EMPTY, done));
  }

  /** Measures the lookup of a new idempotency key, which only the leader makes. */
  private double measureMissMicros() {
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int count = 1; count <= LOOKUP_COUNT; count++) {
      if (storage.findIndexEntry(computeHash(lastSequence + count)) != ShardStorage.NO_SEQUENCE) {
        throw new AssertionError("Found a hash that was never stored");
      }
    }
    return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / LOOKUP_COUNT;
  }

  private Histogram measureReplays() {
    Histogram latencyNanos = new Histogram(2);
    for (int count = 0; count < LOOKUP_COUNT; count++) {
      long sequence = 1 + random.nextLong(lastSequence / 2);
      long startNanos = System.nanoTime();
      long foundSequence = storage.findIndexEntry(computeHash(sequence));
      if (foundSequence != sequence || storage.findRecord(foundSequence) == null) {
        throw new AssertionError("Lost sequence=" + sequence);
      }
      latencyNanos.recordValue(System.nanoTime() - startNanos);
    }
    return latencyNanos;
  }

  private static long computeHash(long sequence) {
    return new SplittableRandom(sequence).nextLong();
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
