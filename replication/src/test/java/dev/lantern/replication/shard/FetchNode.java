package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Disk;
import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.testkit.SimulatedProcess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * A node that only fetches and serves entries, for payment shards 1 and up. Its journal is on real
 * files, and each byte that it reads takes {@link #readNanosPerByte} of simulated time.
 */
final class FetchNode {
  final SimulatedProcess process;
  final List<ShardContext> contexts = new ArrayList<>();
  final List<Fetcher> fetchers = new ArrayList<>();
  long readNanosPerByte;
  long readByteCount;
  private final List<FetchServer> servers = new ArrayList<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private long diskIdleNanos;

  FetchNode(SimulatedProcess process, Topology topology, Path directory, Journal.Settings settings)
      throws IOException {
    this.process = process;
    this.diskIdleNanos = process.getMonotonicNanos();
    Network network = process.getNetwork(1);
    String name = network.getLocalAddress().node();
    Journal journal =
        new Journal(
            new Journal.Environment(
                chargeForReads(new FileDisk(directory.resolve(name))),
                process,
                this::executeWhenDiskIsIdle,
                process::getMonotonicNanos,
                process.getRandom()),
            settings);
    LoopContext loop =
        new LoopContext(
            Member.newBuilder().setNode(name).build(),
            topology,
            ReplicationSettings.DEFAULT,
            process,
            network,
            new Rpc(process, network),
            new SnapshotActivity(process),
            _ -> {});
    for (int shard = 1; shard <= topology.getPaymentShardCount(); shard++) {
      ShardLog log = journal.openShardLog(shard, this::executeAfterRead);
      contexts.add(new ShardContext(shard, loop, log, new ReplicatedLog(shard, log, null)));
      fetchers.add(new Fetcher(contexts.getLast()));
      servers.add(new FetchServer(contexts.getLast(), _ -> Optional.empty()));
    }
    process.schedulePeriodically(
        MILLISECONDS.toNanos(ReplicationSettings.TICK_MILLIS),
        () -> fetchers.forEach(Fetcher::handleTick));
    network.register(ShardMessage.getDefaultInstance(), (_, message) -> handleMessage(message));
  }

  long countEntries() {
    return contexts.stream().mapToLong(context -> context.log().getLastIndex()).sum();
  }

  private void handleMessage(ShardMessage message) {
    int index = message.getShard() - 1;
    if (message.hasFetch()) {
      servers.get(index).handleRequest(message.getSender().getNode(), message.getFetch());
    } else if (message.hasFetchStatus()) {
      fetchers.get(index).handleStatus(message.getFetchStatus());
    } else if (message.hasFetchResult()) {
      fetchers.get(index).handleResult(message.getSender().getNode(), message.getFetchResult());
    }
  }

  private void executeAfterRead(Runnable task) {
    process.schedule(Math.max(0, diskIdleNanos - process.getMonotonicNanos()), task);
  }

  private void executeWhenDiskIsIdle(Runnable task) {
    backgroundTasks.add(task);
    if (backgroundTasks.size() == 1) {
      executeAfterRead(this::runBackgroundTask);
    }
  }

  private void runBackgroundTask() {
    backgroundTasks.element().run();
    backgroundTasks.remove();
    if (!backgroundTasks.isEmpty()) {
      executeAfterRead(this::runBackgroundTask);
    }
  }

  private Disk chargeForReads(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              if (result instanceof ByteBuffer bytes) {
                readByteCount += bytes.remaining();
                diskIdleNanos = process.getMonotonicNanos() + bytes.remaining() * readNanosPerByte;
              }
              return result;
            });
  }
}
