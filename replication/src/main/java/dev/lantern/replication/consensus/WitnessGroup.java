package dev.lantern.replication.consensus;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.GroupAppend;
import dev.lantern.replication.proto.GroupAppendResponse;
import dev.lantern.replication.proto.GroupVote;
import dev.lantern.replication.proto.GroupVoteRequest;
import dev.lantern.replication.proto.Proposal;
import dev.lantern.replication.proto.WitnessState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member of a group of three that agrees on a sequence of {@link WitnessState}s: Multi-Paxos
 * over a single register, with one proposal outstanding. There is no log, because each proposal is
 * the whole state.
 *
 * <p>A witness votes only by raising its promised term, hence at most once in a term. The winner
 * adopts the newest proposal among its majority and commits it in its own term before anything
 * else. Timeouts count ticks, so a pause of this process starts no election. Safety depends on no
 * clock.
 */
public final class WitnessGroup {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MIN_ELECTION_TICKS = 5;
  private static final int MAX_ELECTION_TICKS = 9;
  // A leader that no follower answers steps down late: it is harmless, and they may just be slow.
  private static final int STEP_DOWN_TICKS = 20;
  // For each peer that should lead in preference, so that its election usually ends first.
  private static final int PRECEDENCE_TICKS = 4;

  /** Where the members run. Safety does not depend on it. */
  public interface Placement {
    /** Returns whether {@code peer} gets its turn in an election before this witness. */
    boolean hasPrecedence(Address peer);

    /** Returns whether the members are at several locations, so that a round trip is long. */
    boolean isDistributed();
  }

  private enum Phase {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
  }

  private final Scheduler scheduler;
  private final Network network;
  private final GroupMembership membership;
  private final Placement placement;
  private final Consumer<WitnessState> onCommit;
  private final Acceptor acceptor;
  private final GroupRecovery recovery;
  private final Map<Address, GroupAppendResponse> responsesByPeer = new LinkedHashMap<>();
  private Phase phase = Phase.FOLLOWER;
  private @Nullable Address leader;
  // A vote or a vote request, held back until the promised term is durable.
  private @Nullable Runnable deferredSend;
  // The term for which this process asked for votes and has not won. A late vote still counts.
  private long candidateTerm;
  private int silentTickCount;
  private int electionTickCount;
  private long committedRevisionInTerm;
  private long leaderDurableRevision;
  private long deliveredRevision;
  private long deliveredTerm;

  /** {@code onCommit} receives committed states in increasing revision order, with gaps. */
  public WitnessGroup(
      Scheduler scheduler,
      Network network,
      GroupMembership membership,
      Placement placement,
      WitnessDisk disk,
      Consumer<WitnessState> onCommit) {
    this.scheduler = scheduler;
    this.network = network;
    this.membership = membership;
    this.placement = placement;
    this.onCommit = onCommit;
    this.acceptor = new Acceptor(disk, this::handleDurableWrite);
    this.recovery =
        new GroupRecovery(network, acceptor, membership, scheduler.getRandom().nextLong());
    registerHandler(GroupVoteRequest.getDefaultInstance(), this::handleVoteRequest);
    registerHandler(GroupVote.getDefaultInstance(), this::handleVote);
    registerHandler(GroupAppend.getDefaultInstance(), this::handleAppend);
    registerHandler(GroupAppendResponse.getDefaultInstance(), this::handleAppendResponse);
    resetElectionTimer();
    scheduler.schedulePeriodically(TICK_NANOS, this::runTick);
  }

  /** Returns the leader that this witness is in contact with, which may be itself. */
  public Optional<Address> findLeader() {
    return Optional.ofNullable(leader);
  }

  public long getTerm() {
    return acceptor.getTerm();
  }

  public boolean isLeader() {
    return phase == Phase.LEADER;
  }

  /** Returns whether the last delivered state is from a leader that is still in contact. */
  public boolean hasCurrentState() {
    return leader != null && deliveredTerm == acceptor.getTerm();
  }

  /** Describes why this witness knows no leader. */
  public String describeObstacle() {
    return recovery.isComplete() ? "it is not following a leader" : recovery.describeObstacle();
  }

  /** Returns whether this witness leads and its last proposal has committed. */
  public boolean canPropose() {
    return isLeader() && committedRevisionInTerm == acceptor.getAcceptedRevision();
  }

  /** Proposes {@code state}, whose revision must be above the committed one. */
  public void proposeState(WitnessState state) {
    long revision = state.getView().getRevision();
    if (!canPropose() || revision <= committedRevisionInTerm) {
      throw new IllegalStateException(
          "Cannot propose revision=%d: phase=%s, committedRevision=%d"
              .formatted(revision, phase, committedRevisionInTerm));
    }
    replicateState(state);
  }

  /** Asks {@code peer} to lead if it has fsynced the newest state, and returns whether it did. */
  public boolean requestHandover(Address peer) {
    GroupAppendResponse response = responsesByPeer.get(peer);
    boolean isCurrent =
        canPropose()
            && response != null
            && response.getDurableRevision() == committedRevisionInTerm;
    if (isCurrent) {
      network.send(peer, createHeartbeat().setIsHandover(true).build());
    }
    return isCurrent;
  }

  private <M extends Message> void registerHandler(M prototype, BiConsumer<Address, M> handler) {
    network.register(
        prototype,
        (source, message) -> {
          if (recovery.isComplete() && membership.isPeer(source)) {
            handler.accept(source, message);
          }
        });
  }

  private void runTick() {
    if (!recovery.isComplete()) {
      recovery.advanceRecovery();
    } else if (deferredSend != null) {
      // A new term would need another write, and with a slow disk no election would ever end.
      silentTickCount = 0;
    } else if (++silentTickCount >= (isLeader() ? STEP_DOWN_TICKS : getElectionTimeoutTicks())) {
      enterPhase(Phase.PRE_CANDIDATE);
      requestVotes(acceptor.getTerm() + 1, true);
    } else if (isLeader()) {
      sendAppends();
    }
  }

  private long getElectionTimeoutTicks() {
    long precedingCount =
        membership.listPeers().stream()
            .filter(peer -> !peer.equals(leader))
            .filter(placement::hasPrecedence)
            .count();
    return electionTickCount + PRECEDENCE_TICKS * precedingCount;
  }

  private void startElection() {
    long term = acceptor.getTerm() + 1;
    enterTerm(term, Phase.CANDIDATE);
    candidateTerm = term;
    deferredSend = () -> requestVotes(term, false);
  }

  private void requestVotes(long term, boolean isPreVote) {
    GroupVoteRequest request =
        GroupVoteRequest.newBuilder().setTerm(term).setIsPreVote(isPreVote).build();
    membership.listPeers().forEach(peer -> network.send(peer, request));
  }

  private void handleVoteRequest(Address source, GroupVoteRequest request) {
    if (request.getTerm() <= acceptor.getTerm()) {
      // Tells a lagging candidate which term to exceed. Ahead of a vote request, that would make it
      // promise the term without voting.
      if (deferredSend == null) {
        sendAppendResponse(source);
      }
      return;
    }
    GroupVote.Builder vote =
        GroupVote.newBuilder().setTerm(request.getTerm()).setIsPreVote(request.getIsPreVote());
    if (!request.getIsPreVote()) {
      enterTerm(request.getTerm(), Phase.FOLLOWER);
      vote.setAccepted(acceptor.getRecord().getAccepted());
      deferredSend = () -> network.send(source, vote.build());
    } else if (deferredSend == null
        && (leader == null || (!isLeader() && silentTickCount >= MIN_ELECTION_TICKS - 1))) {
      network.send(source, vote.build());
    }
  }

  private void handleVote(Address unusedSource, GroupVote vote) {
    long term = vote.getTerm();
    if (vote.getIsPreVote()) {
      if (phase == Phase.PRE_CANDIDATE && term == acceptor.getTerm() + 1) {
        startElection();
      }
    } else if (term == candidateTerm && term == acceptor.getTerm() && acceptor.isTermDurable()) {
      candidateTerm = 0;
      acceptor.mergeProposal(vote.getAccepted());
      enterPhase(Phase.LEADER);
      leader = network.getLocalAddress();
      WitnessState.Builder state = acceptor.getRecord().getAccepted().getState().toBuilder();
      state.getViewBuilder().setRevision(state.getView().getRevision() + 1);
      replicateState(state.build());
    }
  }

  private void replicateState(WitnessState state) {
    acceptor.mergeProposal(
        Proposal.newBuilder().setTerm(acceptor.getTerm()).setState(state).build());
    sendAppends();
  }

  private void sendAppends() {
    for (Address peer : membership.listPeers()) {
      GroupAppend.Builder append = createHeartbeat();
      GroupAppendResponse response = responsesByPeer.get(peer);
      if (response == null || response.getAcceptedRevision() < acceptor.getAcceptedRevision()) {
        append.setState(acceptor.getRecord().getAccepted().getState());
      }
      network.send(peer, append.build());
    }
  }

  private GroupAppend.Builder createHeartbeat() {
    return GroupAppend.newBuilder()
        .setTerm(acceptor.getTerm())
        .setCommittedRevision(committedRevisionInTerm)
        .setDurableRevision(placement.isDistributed() ? acceptor.getDurableRevision() : 0);
  }

  private void handleAppend(Address source, GroupAppend append) {
    if (append.getTerm() >= acceptor.getTerm()) {
      enterTerm(append.getTerm(), Phase.FOLLOWER);
      leader = source;
      // The committed revision is either the proposal being replaced or the one arriving.
      deliverState(append.getCommittedRevision());
      if (append.hasState()) {
        acceptor.mergeProposal(
            Proposal.newBuilder().setTerm(append.getTerm()).setState(append.getState()).build());
        deliverState(append.getCommittedRevision());
      }
      leaderDurableRevision = append.getDurableRevision();
      deliverIfDurableAtLeader();
      if (append.getIsHandover()) {
        startElection();
      }
    }
    // Ahead of this witness's vote request, the new term would be promised without a vote.
    if (phase != Phase.CANDIDATE || deferredSend == null) {
      sendAppendResponse(source);
    }
  }

  private void sendAppendResponse(Address destination) {
    network.send(
        destination,
        GroupAppendResponse.newBuilder()
            .setTerm(acceptor.getTerm())
            .setAcceptedRevision(acceptor.getAcceptedRevision())
            .setDurableRevision(acceptor.getDurableRevision())
            .build());
  }

  private void handleAppendResponse(Address source, GroupAppendResponse response) {
    if (response.getTerm() > acceptor.getTerm()) {
      enterTerm(response.getTerm(), Phase.FOLLOWER);
    } else if (isLeader() && response.getTerm() == acceptor.getTerm()) {
      silentTickCount = 0;
      responsesByPeer.put(source, response);
      advanceCommit();
    }
  }

  private void handleDurableWrite() {
    Runnable send = deferredSend;
    if (send != null && acceptor.isTermDurable()) {
      deferredSend = null;
      send.run();
    } else if (isLeader()) {
      advanceCommit();
      if (placement.isDistributed() && !canPropose()) {
        sendAppends();
      }
    } else if (leader != null) {
      sendAppendResponse(leader);
      deliverIfDurableAtLeader();
    }
  }

  /** The leader and this follower are a majority. */
  private void deliverIfDurableAtLeader() {
    if (leaderDurableRevision == acceptor.getDurableRevision()) {
      deliverState(leaderDurableRevision);
    }
  }

  private void advanceCommit() {
    long revision = acceptor.getAcceptedRevision();
    // A witness that has been dropped since it responded belongs to no majority.
    responsesByPeer.keySet().removeIf(peer -> !membership.isPeer(peer));
    long durableCount =
        responsesByPeer.values().stream().filter(r -> r.getDurableRevision() == revision).count()
            + (acceptor.getDurableRevision() == revision ? 1 : 0);
    if (revision > committedRevisionInTerm && durableCount >= 2) {
      committedRevisionInTerm = revision;
      sendAppends();
      deliverState(revision);
    }
  }

  private void deliverState(long committedRevision) {
    if (committedRevision > deliveredRevision
        && committedRevision == acceptor.getAcceptedRevision()) {
      deliveredRevision = committedRevision;
      deliveredTerm = acceptor.getTerm();
      onCommit.accept(acceptor.getRecord().getAccepted().getState());
    }
  }

  private void enterTerm(long term, Phase nextPhase) {
    acceptor.promiseTerm(term);
    enterPhase(nextPhase);
  }

  private void enterPhase(Phase nextPhase) {
    phase = nextPhase;
    leader = null;
    deferredSend = null;
    committedRevisionInTerm = 0;
    leaderDurableRevision = 0;
    responsesByPeer.clear();
    resetElectionTimer();
  }

  private void resetElectionTimer() {
    silentTickCount = 0;
    electionTickCount = scheduler.getRandom().nextInt(MIN_ELECTION_TICKS, MAX_ELECTION_TICKS + 1);
  }
}
