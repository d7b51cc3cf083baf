package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.FetchResult;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundApplierTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("store");
  private final BackgroundApplier backgroundApplier = new BackgroundApplier(process);
  private final Journal journal;

  /** The shard of each applied entry, and the number applied whenever another task could run. */
  private final List<Integer> appliedShards = new ArrayList<>();

  private final List<Integer> countsBetweenSlices = new ArrayList<>();

  BackgroundApplierTest(@TempDir Path directory) throws IOException {
    Journal.Environment environment =
        new Journal.Environment(
            new FileDisk(directory),
            process,
            process,
            process::getMonotonicNanos,
            world.getRandom());
    journal = new Journal(environment, Journal.Settings.DEFAULT);
  }

  @Test
  void appliesCommittedEntriesShardByShardInSlices() {
    List<ReplicatedLog> logs = List.of(openLog(1), openLog(2));
    for (ReplicatedLog log : logs) {
      log.acceptRange(createRange(0, 30, 0));
      log.acceptRange(createRange(30, 1, 23));
    }
    assertThat(appliedShards).isEmpty();

    backgroundApplier.startPass(logs);
    world.runFor(MILLISECONDS.toNanos(1));

    assertThat(appliedShards).hasSize(46).isSorted();
    assertThat(countsBetweenSlices.stream().distinct())
        .containsExactly(3, 6, 9, 12, 15, 18, 21, 23, 26, 29, 32, 35, 38, 41, 44, 46);
  }

  @Test
  void appliesAtOnceWhileCatchingUp() {
    openLog(1).acceptRange(createRange(0, 30, 100));

    assertThat(appliedShards).hasSize(30);
  }

  @Test
  void appliesABacklogInSlicesBeforeItIsAcknowledged() {
    ShardContext context = createContext();
    CatchUpPacer pacer = new CatchUpPacer(context);
    List<Integer> countsAtAcknowledgement = new ArrayList<>();
    context.loop().snapshotActivity().recordProgress();

    context.replicatedLog().acceptRange(createRange(0, 64, 0));
    pacer.addRange(
        createRange(0, 64, 100), () -> countsAtAcknowledgement.add(appliedShards.size()));
    assertThat(pacer.shouldPace(createAppend(64, 0, 100).build())).isTrue();
    world.runFor(MILLISECONDS.toNanos(1));

    assertThat(countsBetweenSlices.stream().distinct()).hasSize(32);
    assertThat(countsAtAcknowledgement).containsExactly(64);
    assertThat(pacer.shouldPace(createAppend(64, 1, 64).build())).isFalse();
  }

  @Test
  void pacesABacklogWhileASiteIsAbsent() {
    CatchUpPacer pacer = new CatchUpPacer(createContext());
    LogPosition base = LogPosition.getDefaultInstance();

    assertThat(pacer.shouldPace(createAppend(0, 64, 100).setBase(base).build())).isTrue();
    assertThat(pacer.shouldPace(createAppend(0, 64, 0).setBase(base).build())).isFalse();
  }

  @Test
  void requestsTheNextRangeBeforeApplyingAFetchedOne() {
    ShardContext context = createContext();
    Fetcher fetcher = new Fetcher(context);
    List<Integer> countsAtOutcome = new ArrayList<>();
    process
        .getNetwork(1)
        .register(
            ShardMessage.getDefaultInstance(),
            (_, message) ->
                fetcher.handleResult(
                    fetcher.getSourceNode(),
                    FetchResult.newBuilder()
                        .setRequestId(message.getFetch().getRequestId())
                        .setRange(createRange(0, 30, 20))
                        .build()));

    fetcher.fetchEntries(
        () -> List.of("store"), false, _ -> countsAtOutcome.add(appliedShards.size()));
    world.runFor(MILLISECONDS.toNanos(100));

    assertThat(countsAtOutcome).containsExactly(0);
    assertThat(appliedShards).hasSize(20);
  }

  @Test
  void skipsEntriesThatANewLeaderHasApplied() {
    ReplicatedLog log = openLog(1);
    log.acceptRange(createRange(0, 30, 0));
    log.acceptRange(createRange(30, 0, 20));
    backgroundApplier.startPass(List.of(log));

    log.advanceCommitIndex(30);
    world.runFor(MILLISECONDS.toNanos(1));

    assertThat(appliedShards).hasSize(30);
  }

  private ShardContext createContext() {
    ShardLog log = journal.openShardLog(1, process);
    Network network = process.getNetwork(1);
    LoopContext loop =
        new LoopContext(
            Member.getDefaultInstance(),
            new Topology(List.of(new Topology.Node("store", Role.STORE, Location.B, 1)), 1),
            ReplicationSettings.DEFAULT,
            process,
            network,
            new Rpc(process, network),
            new SnapshotActivity(process),
            _ -> {});
    return new ShardContext(1, loop, log, openLog(1, log));
  }

  private ReplicatedLog openLog(int shard) {
    return openLog(shard, journal.openShardLog(shard, process));
  }

  private ReplicatedLog openLog(int shard, ShardLog log) {
    StateMachine machine =
        new CheckpointedStateMachine(
            process, new MemoryShardStorage(process), _ -> new RecordingState(shard));
    return new ReplicatedLog(shard, log, new Applier(log, machine));
  }

  private static Append.Builder createAppend(long previousIndex, int entryCount, long commitIndex) {
    return Append.newBuilder().setRange(createRange(previousIndex, entryCount, commitIndex));
  }

  private static EntryRange createRange(long previousIndex, int entryCount, long commitIndex) {
    return EntryRange.newBuilder()
        .setPrevious(LogPosition.newBuilder().setIndex(previousIndex))
        .addAllEntries(Collections.nCopies(entryCount, Entry.getDefaultInstance().toByteString()))
        .setCommitIndex(commitIndex)
        .build();
  }

  private final class RecordingState implements CheckpointedStateMachine.State {
    private final int shard;

    private RecordingState(int shard) {
      this.shard = shard;
    }

    @Override
    public void applyEntry(LogPosition position, long epoch, List<ByteString> commands) {
      appliedShards.add(shard);
      process.schedule(0, () -> countsBetweenSlices.add(appliedShards.size()));
    }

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
