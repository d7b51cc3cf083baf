package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard with round trips of 60 ms between the sites, and 30 ms to the third location. */
final class DeferredStandbysTest {
  /** The round trip, and a round's period. */
  private static final long PROMPT_GRANT_MS = 65;

  private static final long LOCAL_PERIOD_MS = 17;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final Topology topology =
      new Topology(
          List.of(
              new Topology.Node("a", Role.STORE, Location.A, 1),
              new Topology.Node("b-1", Role.STORE, Location.B, 1),
              new Topology.Node("b-2", Role.STORE, Location.B, 1),
              new Topology.Node("log", Role.LOG_REPLICA, Location.THIRD, 1)),
          1);
  private final ShardConfiguration.Builder shard =
      ShardConfiguration.newBuilder().setTerm(1).addAllReplicas(List.of("a", "b-1", "b-2"));
  private final List<UnwitnessedReplicas> nodes = new ArrayList<>();
  private final Map<String, Integer> messageCounts = new HashMap<>();
  private final Queue<Long> proposalNanos = new ArrayDeque<>();
  private final List<Long> grantLatenciesMs = new ArrayList<>();
  private @Nullable Leadership leadership;
  private String cutNode = "";

  DeferredStandbysTest(@TempDir Path directory) throws IOException {
    world.setLinkModel(this::getDelaysNanos);
    for (Topology.Node node : topology.getNodes()) {
      nodes.add(startNode(node, directory.resolve(node.name())));
    }
    shard.setLeader(nodes.getFirst().getMember());
    publishView();
    world.runFor(MILLISECONDS.toNanos(2_000));
    assertThat(shard.getInSyncCount()).isEqualTo(4);
  }

  @Test
  void sendsTheSecondStandbyFewerRoundsWithoutDelayingGrants() {
    runCommands(200, 1);
    runCommands(500, 1);

    assertThat(messageCounts.get("b-1")).isGreaterThan(100);
    assertThat(messageCounts.get("b-2")).isBetween(25, 45);
    assertThat(grantLatenciesMs).isNotEmpty().allMatch(ms -> ms >= 60 && ms <= PROMPT_GRANT_MS);
  }

  @Test
  void defersNothingInAQuietShard() {
    runCommands(1_200, 13);

    assertThat(messageCounts.get("b-2")).isEqualTo(messageCounts.get("b-1"));
  }

  @Test
  void grantsThroughTheSecondStandbyWhenTheFirstIsCutOff() {
    runCommands(200, 1);
    cutNode = "b-1";

    runCommands(210, 1);
    assertThat(grantLatenciesMs)
        .hasSizeGreaterThan(190)
        .allMatch(ms -> ms <= PROMPT_GRANT_MS + LOCAL_PERIOD_MS);

    runCommands(200, 1);
    assertThat(grantLatenciesMs).hasSizeGreaterThan(190).allMatch(ms -> ms <= PROMPT_GRANT_MS);
  }

  private void runCommands(long durationMs, long intervalMs) {
    messageCounts.clear();
    grantLatenciesMs.clear();
    for (long timeMs = 0; timeMs < durationMs; timeMs += intervalMs) {
      proposalNanos.add(world.getNowNanos());
      Objects.requireNonNull(leadership).proposeCommand(ByteString.copyFromUtf8("command"));
      world.runFor(MILLISECONDS.toNanos(intervalMs));
    }
  }

  private long[] getDelaysNanos(Address source, Address destination, Message unusedMessage) {
    messageCounts.merge(destination.node(), 1, Integer::sum);
    boolean isThird = source.node().equals("log") || destination.node().equals("log");
    return destination.node().equals(cutNode)
        ? new long[0]
        : new long[] {MILLISECONDS.toNanos(isThird ? 15 : 30)};
  }

  private UnwitnessedReplicas startNode(Topology.Node node, Path directory) throws IOException {
    SimulatedProcess process = world.startProcess(node.name());
    Journal.Environment environment =
        new Journal.Environment(
            new FileDisk(directory),
            process,
            process,
            process::getMonotonicNanos,
            world.getRandom());
    StateMachineFactory stateMachines =
        (_, _) ->
            new CheckpointedStateMachine(
                process, new MemoryShardStorage(process), _ -> new GrantingState());
    return new UnwitnessedReplicas(
        topology,
        new ReplicaNode.Loop(
            process, process.getNetwork(1), new Rpc(process, process.getNetwork(1))),
        new Journal(environment, Journal.Settings.DEFAULT),
        node.role() == Role.STORE ? stateMachines : null,
        change -> world.schedule(0, () -> installMembers(change)));
  }

  private void installMembers(MembershipChange change) {
    shard.clearInSync().addAllInSync(change.getInSyncList()).setInstalledTerm(1);
    shard.setInstalledSite("a").setInitialBase(change.getBase());
    publishView();
  }

  private void publishView() {
    ClusterView view =
        ClusterView.newBuilder()
            .setFormatVersion(ClusterFormat.CURRENT)
            .addShards(shard.setVersion(shard.getVersion() + 1))
            .build();
    nodes.forEach(node -> node.updateView(view));
  }

  private final class GrantingState implements CheckpointedStateMachine.State {
    private @Nullable Leadership ownLeadership;

    @Override
    public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
      for (int index = 0; ownLeadership != null && index < commands.size(); index++) {
        long startNanos = proposalNanos.remove();
        ownLeadership.awaitStandbyCopy(
            () -> grantLatenciesMs.add(NANOSECONDS.toMillis(world.getNowNanos() - startNanos)));
      }
    }

    @Override
    public void startLeading(Leadership newLeadership) {
      ownLeadership = newLeadership;
      leadership = newLeadership;
    }

    @Override
    public void stopLeading() {}

    @Override
    public Supplier<ByteString> captureImage() {
      return () -> ByteString.EMPTY;
    }
  }
}
