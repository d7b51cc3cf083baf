package dev.lantern.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.AppendResult;
import dev.lantern.replication.proto.Member;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a new leader retains for a follower in its site that has yet to copy the tail. */
class FollowerStreamTest {
  private static final long COMMIT_INDEX = 1000;

  private final FollowerStream stream;

  FollowerStreamTest(@TempDir Path directory) throws IOException {
    Topology topology =
        new Topology(
            List.of(
                new Topology.Node("store-1", Role.STORE, Location.B, 1),
                new Topology.Node("store-2", Role.STORE, Location.B, 1)),
            1);
    FetchNode leader =
        new FetchNode(
            new SimulatedWorld(1).startProcess("store-1"),
            topology,
            directory,
            Journal.Settings.DEFAULT);
    stream =
        new FollowerStream(
            leader.contexts.getFirst(), "store-2", COMMIT_INDEX + 1, Append::newBuilder);
  }

  @Test
  void retainsTheWholeLogBeforeTheFirstResponse() {
    assertThat(stream.getRetainedIndex()).isZero();
  }

  @Test
  void retainsTheBacklogThroughASilenceOfUnder10Seconds() {
    acknowledgeIndex(400);

    runTicks(199);
    assertThat(stream.getRetainedIndex()).isEqualTo(400);

    runTicks(1);
    assertThat(stream.getRetainedIndex()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void retainsNothingForASilentFollowerThatHadCaughtUp() {
    acknowledgeIndex(COMMIT_INDEX);

    runTicks(ReplicationSettings.FAILURE_TIMEOUT_TICKS);

    assertThat(stream.getRetainedIndex()).isEqualTo(Long.MAX_VALUE);
  }

  private void acknowledgeIndex(long index) {
    stream.handleAppendResult(
        Member.newBuilder().setNode("store-2").build(),
        AppendResult.newBuilder().setDurableIndex(index).build());
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      stream.handleTick(false);
    }
  }
}
