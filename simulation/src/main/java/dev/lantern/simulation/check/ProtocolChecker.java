package dev.lantern.simulation.check;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.operation.References;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.ViewUpdate;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks R1 to R6 and P1 on the messages that nodes send. Breaking one of these rules loses an
 * entry only under a rare combination of faults, which these checks do not have to wait for.
 */
public final class ProtocolChecker {
  private record Replica(String node, int shard) {}

  private record SiteShard(Location site, int shard) {}

  private record Acknowledgement(long term, long index) {}

  private record Proposal(int shard, long term, List<Member> members) {}

  private final Topology topology;
  private final Map<Replica, Acknowledgement> acknowledgements = new HashMap<>();
  private final Map<SiteShard, Long> highestIndexes = new HashMap<>();
  private final Set<Replica> erasedReplicas = new HashSet<>();
  private final Map<Integer, Long> versionsByShard = new HashMap<>();
  private final Map<Replica, Long> erasureVersions = new HashMap<>();
  private final Set<Proposal> proposals = new HashSet<>();
  private final Map<Integer, QuorumChecker> quorumCheckers = new HashMap<>();
  private final Set<Location> retiredSites = EnumSet.noneOf(Location.class);
  private IntentLocator intents = new IntentLocator();
  private boolean hasRebuiltWitnesses;

  public ProtocolChecker(Topology topology) {
    this.topology = topology;
  }

  /** Sees every message, including those that the network then drops. */
  public void observeMessage(Topology.Node sender, Message message) {
    intents.observeMessage(message);
    switch (message) {
      case ShardMessage shardMessage -> observeShardMessage(sender, shardMessage);
      case MembershipChange change -> {
        proposals.add(
            new Proposal(change.getShard(), change.getExpectedTerm(), change.getInSyncList()));
        getQuorumChecker(change.getShard()).observeChange(change);
      }
      case ViewUpdate update -> {
        if (!update.getView().getRetiredSite().isEmpty()) {
          retiredSites.add(Location.parseSite(update.getView().getRetiredSite()));
        }
        update.getView().getShardsList().forEach(this::checkConfiguration);
      }
      default -> {}
    }
  }

  /**
   * P1: when {@code gateway} sends an operation, a standby store has fsynced its intent, unless the
   * witnesses have recorded the standby as absent.
   */
  public void checkSend(Topology.Node gateway, AcquirerCall call) {
    long reference =
        switch (call.getKindCase()) {
          case AUTHORIZE -> call.getAuthorize().getOperation().getReference();
          case CAPTURE -> call.getCapture().getOperation().getReference();
          case REFUND -> call.getRefund().getOperation().getReference();
          default -> 0;
        };
    Optional<Set<LogPosition>> positions = intents.findPositions(reference);
    // Only a leader that resolves a capture sends without a grant (P8).
    if (reference == 0
        || call.getAuthorize().getIsVerification()
        || (positions.isEmpty() && call.hasCapture())) {
      return;
    }
    QuorumChecker shard = getQuorumChecker(References.getShard(reference));
    Location standby = gateway.location().getOtherSite();
    if (!shard.isRecordedAbsent(standby)
        && positions.orElse(Set.of()).stream().noneMatch(p -> shard.isStoredAt(standby, p))) {
      throw new InvariantViolation(
          "an intent is at the standby before its send",
          "gateway=%s reference=%d positions=%s".formatted(gateway.name(), reference, positions));
    }
  }

  /** Accepts in-sync sets of unknown members, with which rebuilt witnesses start. */
  public void expectRebuiltWitnesses() {
    hasRebuiltWitnesses = true;
  }

  /** Forgets the terms of a cluster that a new one replaces, whose terms start at 1 again. */
  public void expectNewCluster() {
    quorumCheckers.clear();
    intents = new IntentLocator();
  }

  /** Releases a replica whose disk was damaged from its promise. */
  public void forgetAcknowledgement(String node, int shard) {
    acknowledgements.remove(new Replica(node, shard));
  }

  /** Releases a replica whose shard moved away, until it is opened again. */
  public void observeErasure(String node, int shard) {
    erasedReplicas.add(new Replica(node, shard));
    erasureVersions.put(new Replica(node, shard), versionsByShard.getOrDefault(shard, 0L));
  }

  /** Starts a new history for an erased replica. Any other keeps its promise through a restart. */
  public void observeOpening(String node, int shard) {
    if (erasedReplicas.remove(new Replica(node, shard))) {
      forgetAcknowledgement(node, shard);
    }
  }

  /**
   * R1: a restarted store holds what it acknowledged, unless a later term replaced it or the shard
   * moved away.
   */
  public void checkRecoveredLog(String node, int shard, ShardLog log) {
    Acknowledgement acknowledgement = acknowledgements.get(new Replica(node, shard));
    if (acknowledgement != null
        && log.getPromisedTerm() <= acknowledgement.term()
        && !erasedReplicas.contains(new Replica(node, shard))
        && log.getLastIndex() < acknowledgement.index()) {
      throw new InvariantViolation(
          "acknowledged entries are durable",
          "node=%s shard=%d lastIndex=%d %s"
              .formatted(node, shard, log.getLastIndex(), acknowledgement));
    }
  }

  private QuorumChecker getQuorumChecker(int shard) {
    return quorumCheckers.computeIfAbsent(shard, _ -> new QuorumChecker(topology));
  }

  private void observeShardMessage(Topology.Node sender, ShardMessage message) {
    getQuorumChecker(message.getShard()).observeMessage(message);
    long durableIndex = message.getAppendResult().getDurableIndex();
    Replica replica = new Replica(sender.name(), message.getShard());
    // An acknowledgement counts only for its version (R4). A slow fsync can delay one of an earlier
    // version until the replica has been erased and opened again.
    boolean isSuperseded =
        message.getAppendResult().getDurableVersion() < erasureVersions.getOrDefault(replica, 0L);
    if (durableIndex > 0 && sender.location() != Location.THIRD && !isSuperseded) {
      acknowledgements.put(replica, new Acknowledgement(message.getTerm(), durableIndex));
    }
    EntryRange range = message.getAppend().getRange();
    long heldIndex =
        Math.max(durableIndex, range.getPrevious().getIndex() + range.getEntriesCount());
    highestIndexes.merge(
        new SiteShard(sender.location(), message.getShard()), heldIndex, Math::max);
  }

  private void checkConfiguration(ShardConfiguration configuration) {
    List<Member> members = configuration.getInSyncList();
    if (members.isEmpty() || (hasRebuiltWitnesses && configuration.getInstalledTerm() == 0)) {
      return;
    }
    int shard = configuration.getShard();
    versionsByShard.merge(shard, configuration.getVersion(), Math::max);
    if (!proposals.contains(new Proposal(shard, configuration.getInstalledTerm(), members))) {
      throw new InvariantViolation("a set comes from its term's leader", configuration.toString());
    }
    getQuorumChecker(shard).observeConfiguration(configuration);
    Set<Location> absentLocations = EnumSet.allOf(Location.class);
    members.forEach(
        member -> absentLocations.remove(topology.getNode(member.getNode()).location()));
    // R2 and R4 do not apply to a site that an operator has retired.
    absentLocations.removeAll(retiredSites);
    if (absentLocations.size() > 1) {
      throw new InvariantViolation("a set spans two locations", configuration.toString());
    }
    absentLocations.remove(Location.THIRD);
    for (Location absentSite : absentLocations) {
      long highestIndex = highestIndexes.getOrDefault(new SiteShard(absentSite, shard), 0L);
      if (!configuration.hasBase() || configuration.getBase().getIndex() > highestIndex) {
        throw new InvariantViolation("the absent site holds the base", configuration.toString());
      }
    }
  }
}
