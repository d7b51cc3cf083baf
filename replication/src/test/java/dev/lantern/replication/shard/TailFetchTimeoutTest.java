package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stale site's candidates copy the tail from a log replica (R4, R5). */
final class TailFetchTimeoutTest {
  private static final int COMMAND_BYTES = 100;
  private static final int FRAME_BYTES = 64 << 10;
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(15);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(600);

  /** The witnesses replace a candidate that reports a longer stall. */
  private static final int MAX_STALL_TICKS = 1300 / ReplicationSettings.TICK_MILLIS;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Election> elections = new ArrayList<>();
  @TempDir private Path directory;
  private int adoptedCount;
  private int longestStallTicks;
  private long tailBytes;
  private long sentEntryCount;
  private long linkNanosPerByte;
  private long linkIdleNanos;
  private double lossProbability;

  @ParameterizedTest(name = "shardCount={0} diskMegabytesPerSecond={1}")
  @CsvSource({"12, 200", "36, 200", "72, 200", "128, 200", "72, 5"})
  void takesLittleLongerThanReadingTheTail(int shardCount, int diskMegabytesPerSecond)
      throws IOException {
    Topology topology = createTopology(shardCount);
    FetchNode source = startLogReplica(topology, "log-replica-1", 32 << 20, 128 << 20);
    source.readNanosPerByte = 1000 / diskMegabytesPerSecond;
    long startNanos = world.getNowNanos();

    startElections(startNode(topology, "store-1", 32 << 20), List.of(source));
    waitUntilAdopted();

    assertThat(source.readByteCount).isLessThan(tailBytes * 11 / 10);
    assertThat(world.getNowNanos() - startNanos)
        .isLessThan(tailBytes * source.readNanosPerByte * 3 / 2);
    assertThat(sentEntryCount).isEqualTo(source.countEntries());
    assertThat(longestStallTicks).isLessThan(MAX_STALL_TICKS);
  }

  @Test
  void sharesOneScanAmongStoresThatStartApart() throws IOException {
    Topology topology = createTopology(72);
    FetchNode source = startLogReplica(topology, "log-replica-1", 1 << 20, 32 << 20);
    source.readNanosPerByte = 200;

    for (int number = 1; number <= 6; number++) {
      startElections(startNode(topology, "store-" + number, 1 << 20), List.of(source));
      world.runFor(MILLISECONDS.toNanos(600));
    }
    waitUntilAdopted();

    // Each store reads what it missed before it started, and shares the rest.
    assertThat(source.readByteCount).isLessThan(3 * tailBytes);
    assertThat(longestStallTicks).isLessThan(MAX_STALL_TICKS);
  }

  @Test
  void sendsNothingTwiceOverALinkThatTakesSecondsForEachResult() throws IOException {
    Topology topology = createTopology(72);
    FetchNode source = startLogReplica(topology, "log-replica-1", 8 << 20, 16 << 20);
    linkNanosPerByte = 2000;

    startElections(startNode(topology, "store-1", 8 << 20), List.of(source));
    waitUntilAdopted();

    assertThat(sentEntryCount).isEqualTo(source.countEntries());
  }

  @Test
  void repeatsLostRequestsAndResults() throws IOException {
    Topology topology = createTopology(12);
    FetchNode source = startLogReplica(topology, "log-replica-1", 1 << 20, 4 << 20);
    FetchNode store = startNode(topology, "store-1", 1 << 20);
    lossProbability = 0.3;

    startElections(store, List.of(source));
    waitUntilAdopted();

    assertThat(store.countEntries()).isEqualTo(source.countEntries());
  }

  @Test
  void continuesFromTheOtherLogReplicaWhenItsSourceDies() throws IOException {
    Topology topology = createTopology(12);
    FetchNode first = startLogReplica(topology, "log-replica-1", 1 << 20, 8 << 20);
    FetchNode second = startLogReplica(topology, "log-replica-2", 1 << 20, 8 << 20);
    FetchNode store = startNode(topology, "store-1", 1 << 20);

    startElections(store, List.of(first, second));
    world.runUntil(() -> 2 * store.countEntries() > first.countEntries(), TIMEOUT_NANOS);
    first.process.kill();
    waitUntilAdopted();

    assertThat(second.readByteCount).isBetween(1L, tailBytes * 6 / 10);
    assertThat(longestStallTicks).isLessThan(MAX_STALL_TICKS);
  }

  @Test
  void continuesWithTheSourceThatSentTheResult() throws IOException {
    Topology topology = createTopology(1);
    FetchNode first = startLogReplica(topology, "log-replica-1", 1 << 20, 4 << 20);
    FetchNode second = startLogReplica(topology, "log-replica-2", 1 << 20, 4 << 20);
    FetchNode store = startNode(topology, "store-1", 1 << 20);
    Fetcher fetcher = store.fetchers.getFirst();
    first.process.pause();
    second.process.pause();
    fetcher.fetchEntries(() -> List.of("log-replica-1", "log-replica-2"), false, _ -> {});
    world.runFor(SECONDS.toNanos(1));
    assertThat(fetcher.getSourceNode()).isEqualTo("log-replica-2");

    first.process.resume();
    world.runFor(MILLISECONDS.toNanos(500));

    assertThat(store.countEntries()).isPositive();
    assertThat(fetcher.getSourceNode()).isEqualTo("log-replica-1");
  }

  @Test
  void reportsAStallWhileTheSourcesDiskHangs() throws IOException {
    Topology topology = createTopology(2);
    FetchNode source = startLogReplica(topology, "log-replica-1", 1 << 20, 4 << 20);
    source.readNanosPerByte = SECONDS.toNanos(1);

    startElections(startNode(topology, "store-1", 1 << 20), List.of(source));
    world.runFor(SECONDS.toNanos(2));

    assertThat(longestStallTicks).isGreaterThanOrEqualTo(MAX_STALL_TICKS);
  }

  private static Topology createTopology(int shardCount) {
    List<Topology.Node> nodes = new ArrayList<>();
    IntStream.rangeClosed(1, 6)
        .forEach(n -> nodes.add(new Topology.Node("store-" + n, Role.STORE, Location.B, 1)));
    IntStream.rangeClosed(1, 2)
        .forEach(n ->
            nodes.add(new Topology.Node("log-replica-" + n, Role.LOG_REPLICA, Location.THIRD, 1)));
    return new Topology(nodes, shardCount);
  }

  private FetchNode startNode(Topology topology, String name, int segmentBytes) throws IOException {
    world.setLinkModel(this::getDelaysNanos);
    return new FetchNode(
        world.startProcess(name), topology, directory, new Journal.Settings(segmentBytes, 16, 0));
  }

  /** Interleaves committed entries of four commands over all shards, the same for each node. */
  private FetchNode startLogReplica(Topology topology, String name, int segmentBytes, int byteCount)
      throws IOException {
    FetchNode node = startNode(topology, name, segmentBytes);
    Entry.Builder builder = Entry.newBuilder().setTerm(1).setEpoch(1);
    for (int count = 0; count < 4; count++) {
      builder.addCommands(ByteString.copyFrom(new byte[COMMAND_BYTES]));
    }
    Entry entry = builder.build();
    RandomGenerator random = new SplittableRandom(1);
    for (long writtenBytes = 0; writtenBytes < byteCount; writtenBytes += FRAME_BYTES) {
      for (int frameBytes = 0; frameBytes < FRAME_BYTES; frameBytes += entry.getSerializedSize()) {
        node.contexts.get(random.nextInt(node.contexts.size())).log().appendEntry(entry);
      }
      for (ShardContext context : node.contexts) {
        context.log().sync(() -> {});
        context.replicatedLog().advanceCommitIndex(context.log().getLastIndex());
      }
      world.runFor(MILLISECONDS.toNanos(5));
    }
    tailBytes = byteCount;
    return node;
  }

  private void startElections(FetchNode store, List<FetchNode> sources) {
    for (int index = 0; index < store.contexts.size(); index++) {
      int shardIndex = index;
      List<ShardContext> members = sources.stream().map(s -> s.contexts.get(shardIndex)).toList();
      ShardConfiguration.Builder configuration = ShardConfiguration.newBuilder();
      members.forEach(member -> configuration.addInSync(member.getSelf()));
      Election election =
          new Election(
              store.contexts.get(index),
              configuration.build(),
              store.fetchers.get(index),
              _ -> adoptedCount++);
      members.forEach(m -> election.handleSealResult(m.getSelf(), m.replicatedLog().getSummary()));
      election.start();
      elections.add(election);
      store.process.schedulePeriodically(
          MILLISECONDS.toNanos(ReplicationSettings.TICK_MILLIS),
          () -> {
            election.handleTick();
            longestStallTicks = Math.max(longestStallTicks, election.getStallTicks());
          });
    }
  }

  private void waitUntilAdopted() {
    world.runUntil(() -> adoptedCount == elections.size(), TIMEOUT_NANOS);
    assertThat(adoptedCount).isEqualTo(elections.size());
  }

  /** The log replicas' messages share one link, on which they queue in order. */
  private long[] getDelaysNanos(Address source, Address unusedDestination, Message message) {
    if (world.getRandom().nextDouble() < lossProbability) {
      return new long[0];
    }
    if (source.node().startsWith("store")) {
      return new long[] {LATENCY_NANOS};
    }
    sentEntryCount += ((ShardMessage) message).getFetchResult().getRange().getEntriesCount();
    linkIdleNanos =
        Math.max(linkIdleNanos, world.getNowNanos())
            + message.getSerializedSize() * linkNanosPerByte;
    return new long[] {linkIdleNanos - world.getNowNanos() + LATENCY_NANOS};
  }
}
