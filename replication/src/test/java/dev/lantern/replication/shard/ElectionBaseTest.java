package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.LogSummary;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The base that a candidate selects among survivors (R4). Its log was rebuilt and starts at index
 * 20, while the other site is known to hold only index 16.
 */
final class ElectionBaseTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("candidate", Role.STORE, Location.A, 1),
              new Topology.Node("log-replica", Role.LOG_REPLICA, Location.THIRD, 1)),
          1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"12, 23, 16", "16, 20, 16", "18, 23, 18", "21, 23, 21"})
  void selectsABaseThatTheOtherSiteHolds(long startIndex, long lastIndex, long expectedIndex)
      throws IOException {
    assertThat(runElection(startIndex, lastIndex)).containsExactly(createPosition(expectedIndex));
  }

  @ParameterizedTest
  @CsvSource({"12, 14", "12, 19"})
  void selectsTheLogStartIfNoLogReplicaReachesIt(long startIndex, long lastIndex)
      throws IOException {
    assertThat(runElection(startIndex, lastIndex)).containsExactly(createPosition(20));
  }

  /** Seals a log replica with the entries after {@code startIndex} through {@code lastIndex}. */
  private List<LogPosition> runElection(long startIndex, long lastIndex) throws IOException {
    FetchNode candidate =
        new FetchNode(
            world.startProcess("candidate"), TOPOLOGY, directory, Journal.Settings.DEFAULT);
    ShardContext context = createStoreContext(candidate);
    context.replicatedLog().resetTo(createPosition(20));
    while (context.log().getLastIndex() < 23) {
      context.log().appendEntry(Entry.newBuilder().setTerm(1).build());
    }
    ShardConfiguration configuration =
        ShardConfiguration.newBuilder()
            .setAdoptSurvivors(true)
            .setInstalledTerm(1)
            .setInitialBase(createPosition(16))
            .build();
    List<LogPosition> bases = new ArrayList<>();
    Election election =
        new Election(context, configuration, candidate.fetchers.getFirst(), bases::add);
    election.handleSealResult(
        Member.newBuilder().setNode("log-replica").build(),
        LogSummary.newBuilder()
            .setStartIndex(startIndex)
            .setBase(createPosition(startIndex))
            .setCommitIndex(startIndex)
            .setLast(createPosition(lastIndex))
            .build());
    election.start();
    world.runFor(SECONDS.toNanos(1));
    return bases;
  }

  /** Adds an applier, without which the log's start counts as a known base. */
  private static ShardContext createStoreContext(FetchNode node) {
    ShardContext context = node.contexts.getFirst();
    StateMachine machine =
        new CheckpointedStateMachine(
            node.process, new MemoryShardStorage(node.process), _ -> new EmptyState());
    ReplicatedLog replicatedLog =
        new ReplicatedLog(context.shard(), context.log(), new Applier(context.log(), machine));
    return new ShardContext(context.shard(), context.loop(), context.log(), replicatedLog);
  }

  private static LogPosition createPosition(long index) {
    return LogPosition.newBuilder().setIndex(index).setTerm(1).build();
  }

  private static final class EmptyState implements CheckpointedStateMachine.State {
    @Override
    public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {}

    @Override
    public void startLeading(Leadership leadership) {}

    @Override
    public void stopLeading() {}

    @Override
    public Supplier<ByteString> captureImage() {
      return () -> ByteString.EMPTY;
    }
  }
}
