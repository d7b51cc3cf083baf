package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.SystemShard;
import dev.lantern.payments.operation.Records;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The replicas of one shard, on an ideal journal whose commits and terms a test drives. */
final class TestShardGroup {
  private record Entry(LogPosition position, long epoch, List<ByteString> commands) {}

  private final SimulatedShards cluster;
  private final int shard;
  private final List<Entry> journal = new ArrayList<>();
  private final Map<String, Replica> replicas = new LinkedHashMap<>();
  private Term term;
  private boolean isStalled;

  TestShardGroup(SimulatedShards cluster, int shard) {
    this.cluster = cluster;
    this.shard = shard;
    SimulatedShards.STORES.forEach(store -> replicas.put(store, new Replica(store)));
    this.term = new Term(1, getReplica(SimulatedShards.STORES.getFirst()));
  }

  int getCommandCount() {
    return journal.stream().mapToInt(entry -> entry.commands().size()).sum();
  }

  ShardConfiguration getConfiguration() {
    return ShardConfiguration.newBuilder()
        .setShard(shard)
        .setTerm(term.number)
        .setInstalledTerm(term.number)
        .setLeader(Member.newBuilder().setNode(term.leader.store))
        .build();
  }

  ShardStorage getStorage(String store) {
    return getReplica(store).storage;
  }

  TestSettlement getSettlement() {
    return term.leader.settlement;
  }

  /** Stops commits and confirmations until the next term. */
  void stallJournal() {
    isStalled = true;
  }

  void resumeJournal() {
    isStalled = false;
  }

  /** Commits what the leader has proposed, and completes its confirmation round. */
  void runRound() {
    if (isStalled) {
      return;
    }
    List<ByteString> commands = List.copyOf(term.proposals);
    List<Runnable> confirmations = List.copyOf(term.confirmations);
    term.proposals.clear();
    term.confirmations.clear();
    if (!commands.isEmpty()) {
      commitEntry(term.epoch, commands);
    }
    confirmations.forEach(Runnable::run);
  }

  /** Starts a term on {@code store}, in which the old leader's proposals commit or are lost. */
  void changeLeader(String store, boolean keepsProposals) {
    term.handlers.forEach(Cancellable::cancel);
    term.leader.machine.stopLeading();
    if (keepsProposals) {
      commitEntry(term.epoch, List.copyOf(term.proposals));
    }
    isStalled = false;
    term = new Term(term.number + 1, getReplica(store));
  }

  /** Starts a term on replicas that have lost every entry. */
  void loseJournal() {
    restoreJournal(0);
  }

  int getEntryCount() {
    return journal.size();
  }

  /** Starts a term on replicas that have only the first {@code entryCount} entries. */
  void restoreJournal(int entryCount) {
    term.handlers.forEach(Cancellable::cancel);
    journal.subList(entryCount, journal.size()).clear();
    replicas.values().forEach(replica -> replica.machine.close(true));
    replicas.replaceAll((store, _) -> new Replica(store));
    term = new Term(term.number + 1, getReplica(SimulatedShards.STORES.getFirst()));
  }

  /** Reopens a follower from its last checkpoint, and replays the journal. */
  void restartFollower() {
    replicas.values().stream()
        .filter(replica -> replica != term.leader)
        .forEach(replica -> {
          replica.machine.close(false);
          replica.openMachine();
        });
  }

  private Replica getReplica(String store) {
    return replicas.get(store);
  }

  private void commitEntry(long epoch, List<ByteString> commands) {
    LogPosition position = LogPosition.newBuilder().setIndex(journal.size() + 1).build();
    journal.add(new Entry(position, epoch, commands));
    replicas.values().forEach(replica -> replica.machine.applyEntry(position, epoch, commands));
  }

  private final class Replica {
    private final String store;
    private final MemoryDisk disk = new MemoryDisk();
    private ShardStorage storage;
    private StateMachine machine;
    private TestSettlement settlement;

    private Replica(String store) {
      this.store = store;
      openMachine();
    }

    private void openMachine() {
      storage = new MemoryShardStorage(cluster.getProcess(store), disk);
      machine =
          shard == Topology.SYSTEM_SHARD
              ? SystemShard.openStateMachine(cluster.getProcess(store), storage, _ -> {})
              : PaymentShard.createStateMachine(
                  shard,
                  storage,
                  cluster.createEnvironment(
                      store,
                      (state, image) ->
                          settlement = new TestSettlement(state, cluster.shardActions)));
      for (Entry entry :
          journal.subList((int) machine.getCheckpointPosition().getIndex(), journal.size())) {
        machine.applyEntry(entry.position(), entry.epoch(), entry.commands());
      }
    }
  }

  private final class Term implements Leadership {
    private final long number;
    private final long epoch = cluster.getEpoch();
    private final Replica leader;
    private final List<ByteString> proposals = new ArrayList<>();
    private final List<Runnable> confirmations = new ArrayList<>();
    private final List<Cancellable> handlers = new ArrayList<>();

    private Term(long number, Replica leader) {
      this.number = number;
      this.leader = leader;
      leader.machine.startLeading(this);
    }

    @Override
    public void resignTerm() {
      changeLeader(leader.store, false);
    }

    @Override
    public long getTerm() {
      return number;
    }

    @Override
    public long getEpoch() {
      return epoch;
    }

    @Override
    public ClusterView getClusterView() {
      return cluster.getView();
    }

    @Override
    public void proposeCommand(ByteString command) {
      proposals.add(command);
    }

    @Override
    public boolean isAtCapacity() {
      return cluster.isAtCapacity;
    }

    @Override
    public void awaitStandbyCopy(Runnable onCopied) {
      onCopied.run();
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
      confirmations.add(onConfirmed);
    }

    @Override
    public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
      handlers.add(cluster.getRpc(leader.store).registerHandler(shard, prototype, handler));
    }
  }

  List<String> listSegmentNames() {
    ShardStorage storage = getStorage("a-store");
    List<String> names = new ArrayList<>();
    storage.scanEntries(
        new byte[] {0x3E},
        new byte[] {0x3F},
        false,
        (_, row) ->
            names.add(
                SegmentFormat.getFileName(
                    Records.parseValue(SealedSegment.getDefaultInstance(), row))));
    assertThat(names).allMatch(name -> storage.getSegmentFiles().findSize(name).isPresent());
    return names;
  }
}
