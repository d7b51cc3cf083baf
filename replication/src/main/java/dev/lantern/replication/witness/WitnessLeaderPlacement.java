package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.consensus.WitnessGroup;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.WitnessObservation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Chooses which witness should lead a group that has members in the sites (W2). Safety does not
 * depend on the choice. Times are {@link ClusterHealth#getNowMillis} values.
 *
 * <p>The leader should reach both peers, because only it sends them the committed state, from which
 * they grant lease shares. Among equals it should be outside the sites, or else at the standby, so
 * that it neither fails nor stalls together with the site that it judges.
 */
final class WitnessLeaderPlacement implements WitnessGroup.Placement {
  /** The shortest election timeout. A witness that stalls for longer would not stay the leader. */
  private static final long MAX_GAP_MILLIS = 250;

  private static final long STEADY_MILLIS = 3_000;

  /** The witnesses notice the start and the end of a fault a moment apart. */
  private static final long CONFIRMATION_MILLIS = 1_000;

  /** A handover suspends decisions for an election, which a bad successor may then lose. */
  private static final long HANDOVER_INTERVAL_MILLIS = 10_000;

  private record Contact(WitnessObservation observation, long startMillis, long lastMillis) {}

  private final Topology topology;
  private final ClusterHealth health;
  private final String witness;
  private final Supplier<ClusterView> committedView;
  private final Map<String, Contact> contactsByPeer = new TreeMap<>();
  private Optional<String> successor = Optional.empty();
  private long successorStartMillis;
  private long nextHandoverMillis;

  WitnessLeaderPlacement(
      Topology topology,
      ClusterHealth health,
      String witness,
      Supplier<ClusterView> committedView) {
    this.topology = topology;
    this.health = health;
    this.witness = witness;
    this.committedView = committedView;
  }

  void recordObservation(String peer, WitnessObservation observation) {
    long nowMillis = health.getNowMillis();
    Contact last = contactsByPeer.get(peer);
    long startMillis = last != null && isFresh(last) ? last.startMillis() : nowMillis;
    contactsByPeer.put(peer, new Contact(observation, startMillis, nowMillis));
  }

  /** Adds this witness's links to {@code observation}. */
  void describeLinks(WitnessObservation.Builder observation) {
    observation.addAllSteadyWitnesses(listSteadyPeers()).setSteadyLinkCount(getLinkCount(witness));
  }

  @Override
  public boolean hasPrecedence(Address peer) {
    return getLocationRank(peer.node()) > getLocationRank(witness);
  }

  /** Returns the witness that should take over from this one now. Called once a tick. */
  Optional<String> updateSuccessor(boolean isLeader) {
    ClusterView view = committedView.get();
    boolean isEpochStable =
        view.getPhase() == EpochPhase.EPOCH_PHASE_ACTIVE && !view.getIsTakeoverPending();
    Optional<String> betterPeer =
        isLeader && isEpochStable && isDistributed() ? findBetterPeer() : Optional.empty();
    long nowMillis = health.getNowMillis();
    if (!betterPeer.equals(successor)) {
      successor = betterPeer;
      successorStartMillis = nowMillis;
    }
    return successor.filter(_ ->
        nowMillis - successorStartMillis >= CONFIRMATION_MILLIS && nowMillis >= nextHandoverMillis);
  }

  void recordHandover() {
    nextHandoverMillis = health.getNowMillis() + HANDOVER_INTERVAL_MILLIS;
  }

  @Override
  public boolean isDistributed() {
    return topology.getWitnessNames().stream()
        .anyMatch(name -> topology.getNode(name).location() != Location.THIRD);
  }

  private Optional<String> findBetterPeer() {
    Comparator<String> order =
        Comparator.comparingInt(this::getLinkCount).thenComparingInt(this::getLocationRank);
    return listSteadyPeers().stream()
        .filter(peer -> health.findWitnessFault(peer).isEmpty())
        .max(order)
        .filter(peer -> order.compare(peer, witness) > 0);
  }

  /** Returns the number of peers with which {@code name} has steady contact in both directions. */
  private int getLinkCount(String name) {
    if (!name.equals(witness)) {
      return getObservation(name).getSteadyLinkCount();
    }
    return (int)
        listSteadyPeers().stream()
            .filter(peer -> getObservation(peer).getSteadyWitnessesList().contains(witness))
            .count();
  }

  private int getLocationRank(String name) {
    Location location = topology.getNode(name).location();
    if (location == Location.THIRD) {
      return 2;
    }
    return location.getLabel().equals(committedView.get().getActiveSite()) ? 0 : 1;
  }

  private WitnessObservation getObservation(String peer) {
    Contact contact = contactsByPeer.get(peer);
    return contact == null ? WitnessObservation.getDefaultInstance() : contact.observation();
  }

  private List<String> listSteadyPeers() {
    return contactsByPeer.entrySet().stream()
        .filter(entry -> isFresh(entry.getValue()))
        .filter(entry -> health.getNowMillis() - entry.getValue().startMillis() >= STEADY_MILLIS)
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isFresh(Contact contact) {
    return health.getNowMillis() - contact.lastMillis() <= MAX_GAP_MILLIS;
  }
}
