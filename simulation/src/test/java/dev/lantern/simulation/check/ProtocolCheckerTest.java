package dev.lantern.simulation.check;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.AppendResult;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.ViewUpdate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProtocolCheckerTest {
  private static final int SHARD = 0;
  private static final long ERASURE_VERSION = 4;
  private static final Topology.Node STORE = new Topology.Node("moved", Role.STORE, Location.B, 1);
  private static final List<Topology.Node> NODES =
      List.of(
          STORE,
          new Topology.Node("a", Role.STORE, Location.A, 1),
          new Topology.Node("b", Role.STORE, Location.B, 1));

  private final ProtocolChecker checker = new ProtocolChecker(new Topology(NODES, 1));

  @Test
  void holdsAReopenedReplicaOnlyToAcknowledgementsSinceItsErasure(@TempDir Path directory)
      throws IOException {
    Journal.Environment environment =
        new Journal.Environment(
            new FileDisk(directory), _ -> {}, _ -> {}, () -> 0, new SplittableRandom(1));
    ShardLog emptyLog =
        new Journal(environment, Journal.Settings.DEFAULT).openShardLog(SHARD, Runnable::run);
    installSetWithoutStore();
    checker.observeErasure(STORE.name(), SHARD);
    checker.observeOpening(STORE.name(), SHARD);

    sendAcknowledgement(ERASURE_VERSION - 1);
    assertThatNoException()
        .isThrownBy(() -> checker.checkRecoveredLog(STORE.name(), SHARD, emptyLog));

    sendAcknowledgement(ERASURE_VERSION);
    assertThatThrownBy(() -> checker.checkRecoveredLog(STORE.name(), SHARD, emptyLog))
        .hasMessageContaining("acknowledged entries are durable");
  }

  private void installSetWithoutStore() {
    List<Member> members =
        List.of(Member.newBuilder().setNode("a").build(), Member.newBuilder().setNode("b").build());
    checker.observeMessage(STORE, MembershipChange.newBuilder().addAllInSync(members).build());
    ViewUpdate.Builder update = ViewUpdate.newBuilder();
    update.getViewBuilder().addShardsBuilder().setVersion(ERASURE_VERSION).addAllInSync(members);
    checker.observeMessage(STORE, update.build());
  }

  private void sendAcknowledgement(long version) {
    AppendResult.Builder result =
        AppendResult.newBuilder().setDurableIndex(1).setDurableVersion(version);
    checker.observeMessage(
        STORE, ShardMessage.newBuilder().setTerm(1).setAppendResult(result).build());
  }
}
