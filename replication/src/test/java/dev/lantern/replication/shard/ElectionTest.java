package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A candidate's log can end before the start of the best sealed log (R5). */
final class ElectionTest {
  private static final Topology TOPOLOGY =
      new Topology(
          Stream.of("candidate", "best", "first", "second")
              .map(name -> new Topology.Node(name, Role.STORE, Location.A, 1))
              .toList(),
          1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  @TempDir private Path directory;
  private boolean isAdopted;

  @Test
  void copiesTrimmedEntriesFromALogOfTheSameTerm() throws IOException {
    Replica candidate = new Replica("candidate", 0, 2, 1);

    runElection(candidate, new Replica("best", 6, 9, 1), new Replica("first", 0, 7, 1));

    assertThat(isAdopted).isTrue();
    assertThat(candidate.log.getLast()).isEqualTo(createPosition(9, 1));
  }

  @Test
  void triesTheNextLogWhenOneHasAGapToo() throws IOException {
    Replica candidate = new Replica("candidate", 0, 2, 1);

    runElection(
        candidate,
        new Replica("best", 6, 9, 1),
        new Replica("first", 4, 8, 1),
        new Replica("second", 1, 6, 1));

    assertThat(isAdopted).isTrue();
    assertThat(candidate.log.getLast()).isEqualTo(createPosition(9, 1));
  }

  @Test
  void failsWhenNoLogReachesTheStartOfTheBestOne() throws IOException {
    Replica candidate = new Replica("candidate", 0, 2, 1);

    Election election =
        runElection(candidate, new Replica("best", 6, 9, 1), new Replica("first", 0, 5, 1));

    assertThat(election.hasFailed()).isTrue();
    assertThat(isAdopted).isFalse();
  }

  @Test
  void copiesNothingFromALogOfAnEarlierTerm() throws IOException {
    Replica candidate = new Replica("candidate", 0, 2, 1);

    Election election =
        runElection(candidate, new Replica("best", 6, 9, 2), new Replica("first", 0, 7, 1));

    assertThat(election.hasFailed()).isTrue();
    assertThat(candidate.log.getLastIndex()).isEqualTo(2);
  }

  /** Seals {@code members} in order. The candidate's own log comes last and ends the sealing. */
  private Election runElection(Replica candidate, Replica... members) {
    ShardConfiguration.Builder configuration = ShardConfiguration.newBuilder();
    Stream.of(members).forEach(member -> configuration.addInSync(member.context.getSelf()));
    Election election =
        new Election(
            candidate.context, configuration.build(), candidate.fetcher, _ -> isAdopted = true);
    for (Replica member : members) {
      election.handleSealResult(
          member.context.getSelf(), member.context.replicatedLog().getSummary());
    }
    election.start();
    world.runFor(SECONDS.toNanos(1));
    return election;
  }

  private static LogPosition createPosition(long index, long term) {
    return LogPosition.newBuilder().setIndex(index).setTerm(term).build();
  }

  private final class Replica {
    private final ShardLog log;
    private final ShardContext context;
    private final Fetcher fetcher;

    /**
     * Holds the entries after {@code startIndex} through {@code lastIndex}, all of {@code term}.
     */
    private Replica(String node, long startIndex, long lastIndex, long term) throws IOException {
      FetchNode fetchNode =
          new FetchNode(world.startProcess(node), TOPOLOGY, directory, Journal.Settings.DEFAULT);
      context = fetchNode.contexts.getFirst();
      fetcher = fetchNode.fetchers.getFirst();
      log = context.log();
      context.replicatedLog().resetTo(createPosition(startIndex, startIndex == 0 ? 0 : term));
      while (log.getLastIndex() < lastIndex) {
        log.appendEntry(Entry.newBuilder().setTerm(term).build());
      }
    }
  }
}
