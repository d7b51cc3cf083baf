package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Five requests are open at a leader that answers only when the test tells it to. */
final class ShardClientTest {
  private static final int SHARD = 1;
  private static final int REQUEST_COUNT = 5;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Long> receivedIndexes = new ArrayList<>();
  private final List<Runnable> responses = new ArrayList<>();

  ShardClientTest() {
    SimulatedProcess store = world.startProcess("store");
    new Rpc(store, store.getNetwork(1))
        .registerHandler(
            SHARD,
            LogPosition.getDefaultInstance(),
            (request, responder) -> {
              receivedIndexes.add(request.getIndex());
              responses.add(() -> responder.accept(request));
            });
    SimulatedProcess gateway = world.startProcess("gateway");
    Topology topology =
        new Topology(List.of(new Topology.Node("store", Role.STORE, Location.A, 1)), SHARD);
    ShardClient client =
        new ShardClient(gateway, new Rpc(gateway, gateway.getNetwork(1)), topology);
    ClusterView.Builder view = ClusterView.newBuilder();
    view.addShardsBuilder()
        .setShard(SHARD)
        .setTerm(1)
        .setInstalledTerm(1)
        .setLeader(Member.newBuilder().setNode("store"));
    client.updateView(view.build());
    for (int index = 0; index < REQUEST_COUNT; index++) {
      LogPosition request = LogPosition.newBuilder().setIndex(index).build();
      client.call(SHARD, request, request, MINUTES.toNanos(1), _ -> {}, () -> {});
      world.runFor(MILLISECONDS.toNanos(10));
    }
    receivedIndexes.clear();
  }

  @Test
  void retransmitsOnlyOnceTheLeaderStopsAnsweringEarlierRequests() {
    for (int index = 0; index < 3; index++) {
      answerRequest(index, 500);
    }
    assertThat(receivedIndexes).isEmpty();

    world.runFor(MILLISECONDS.toNanos(300));
    assertThat(receivedIndexes).containsExactlyInAnyOrder(3L, 4L);
  }

  @Test
  void retransmitsTheRequestsThatALaterOneHasOvertaken() {
    answerRequest(0, 500);
    answerRequest(3, 300);

    assertThat(receivedIndexes).containsExactlyInAnyOrder(1L, 2L);
  }

  private void answerRequest(int index, int runMillis) {
    responses.get(index).run();
    world.runFor(MILLISECONDS.toNanos(runMillis));
  }
}
