package dev.lantern.replication.shard;

import static dev.lantern.replication.shard.ReplicationSettings.FAILURE_TIMEOUT_TICKS;

import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's followers: which are streamed to, which must acknowledge, and which join or leave. */
final class FollowerGroup {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerGroup.class);

  /** A follower that is further behind the leader never becomes required. */
  private static final int JOIN_LAG_TICKS = 5;

  /** A follower that is no further behind delays commits little when it becomes required. */
  private static final int PROMPT_LAG_TICKS = 2;

  /** How long a candidate waits for the remaining replicas once it has a valid set. */
  private static final int INSTALL_GRACE_TICKS = 3;

  private final ShardContext context;
  private final StateMachine stateMachine;
  private final long termStartIndex;
  private final InSyncSet inSyncSet;
  private final ProgressHistory history;
  private final RejoinBackoff rejoinBackoff = new RejoinBackoff();
  private final Map<String, FollowerStream> streamsByNode = new LinkedHashMap<>();

  /** Followers outside the set whose acknowledgements are already required (R3). */
  private final Set<Member> joiningMembers = new LinkedHashSet<>();

  private Set<Member> requiredMembers = Set.of();
  private long round;
  private int tickCount;

  /** Whether commits wait until the set is installed or a failed member has left it. */
  private boolean needsMember = true;

  FollowerGroup(
      ShardContext context, InSyncSet inSyncSet, StateMachine stateMachine, long termStartIndex) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.termStartIndex = termStartIndex;
    this.inSyncSet = inSyncSet;
    this.history = new ProgressHistory(termStartIndex);
  }

  boolean isInstalled() {
    return inSyncSet.isInstalled();
  }

  @Nullable LogPosition getBase() {
    return inSyncSet.getBase();
  }

  /** Returns the number of the last replication round that has started. */
  long getRound() {
    return round;
  }

  Collection<FollowerStream> getStreams() {
    return streamsByNode.values();
  }

  @Nullable FollowerStream findStream(String node) {
    return streamsByNode.get(node);
  }

  /** Returns the lowest {@code acknowledgement} among the leader and every required follower. */
  long getMinimum(long ownValue, ToLongFunction<FollowerStream> acknowledgement) {
    if (!isInstalled()) {
      return 0;
    }
    long minimum = ownValue;
    for (Member member : requiredMembers) {
      FollowerStream stream = streamsByNode.get(member.getNode());
      boolean isSameProcess = stream != null && member.equals(stream.getMember());
      minimum = Math.min(minimum, isSameProcess ? acknowledgement.applyAsLong(stream) : 0);
    }
    return minimum;
  }

  /** Returns the round trip of the slowest required follower outside the leader's site, or 0. */
  long getRemoteRoundTripNanos() {
    long roundTripNanos = 0;
    for (Member member : requiredMembers) {
      FollowerStream stream = streamsByNode.get(member.getNode());
      if (stream != null && !stream.isLocal()) {
        roundTripNanos = Math.max(roundTripNanos, stream.getRoundTripNanos());
      }
    }
    return roundTripNanos;
  }

  void startHeartbeatRound() {
    round++;
    streamsByNode.values().forEach(stream -> stream.sendRound(round, true));
  }

  /** Starts a round at the other locations. {@link #continueRoundLocally} must follow. */
  void startRoundRemotely() {
    round++;
    sendRoundTo(stream -> !stream.isLocal());
  }

  void continueRoundLocally() {
    sendRoundTo(FollowerStream::isLocal);
  }

  void updateView(ClusterView view) {
    ShardConfiguration previous = inSyncSet.getConfiguration();
    inSyncSet.updateView(view);
    if (previous.getInstalledTerm() == previous.getTerm()) {
      previous.getInSyncList().stream()
          .filter(member -> !inSyncSet.containsMember(member))
          .map(Member::getNode)
          .filter(node -> !context.isLogReplica(node))
          .forEach(rejoinBackoff::recordRemoval);
    }
    updateRequiredMembers();
  }

  void handleTick(long ownDurableIndex) {
    tickCount++;
    history.recordTick(Math.max(ownDurableIndex, termStartIndex), round);
    rejoinBackoff.handleTick();
    streamsByNode.values().forEach(stream -> stream.handleTick(needsMember));
    MembershipChange pendingChange = inSyncSet.getPendingChange();
    if (pendingChange != null && tickCount % ReplicationSettings.HEARTBEAT_TICKS == 0) {
      context.loop().witness().accept(pendingChange);
    }
  }

  /** Opens and closes streams, and asks the witness for any change that is due. */
  void reviewMembership(long ownDurableIndex) {
    List<Member> eligibleMembers = findHealthyMembers();
    inSyncSet.updateBase(eligibleMembers);
    needsMember =
        !isInstalled()
            || eligibleMembers.size() + 1 < inSyncSet.getConfiguration().getInSyncCount();
    updateStreams();
    updateJoiningMembers();
    admitLateFollower();
    joiningMembers.stream().filter(this::holdsCommittedEntries).forEach(eligibleMembers::add);
    eligibleMembers.addFirst(context.getSelf());
    boolean isReady =
        isInstalled()
            || (ownDurableIndex >= termStartIndex
                && (tickCount >= INSTALL_GRACE_TICKS
                    || inSyncSet.coversAllReplicas(eligibleMembers)));
    if (isReady && inSyncSet.getPendingChange() == null) {
      MembershipChange change = inSyncSet.proposeChange(eligibleMembers);
      if (change != null) {
        LOG.info(
            "Requesting a membership change: shard={} term={} inSync={}",
            context.shard(),
            change.getExpectedTerm(),
            change.getInSyncList().stream().map(Member::getNode).toList());
        context.loop().witness().accept(change);
      }
    }
    updateRequiredMembers();
  }

  /** Returns whether acknowledgements can complete a change that commits are waiting for. */
  boolean isAwaitingAcknowledgements() {
    return inSyncSet.getPendingChange() == null && (!isInstalled() || !joiningMembers.isEmpty());
  }

  void close() {
    streamsByNode.values().forEach(FollowerStream::close);
  }

  private void sendRoundTo(Predicate<FollowerStream> isRecipient) {
    for (FollowerStream stream : streamsByNode.values()) {
      if (isRecipient.test(stream)) {
        stream.sendRound(round, false);
      }
    }
  }

  private List<Member> findHealthyMembers() {
    List<Member> members = new ArrayList<>();
    for (FollowerStream stream : streamsByNode.values()) {
      Member member = stream.getMember();
      if (member != null
          && inSyncSet.containsMember(member)
          && !stream.isBehind(history, FAILURE_TIMEOUT_TICKS)) {
        members.add(member);
      }
    }
    return members;
  }

  private void updateStreams() {
    Set<String> nodes = inSyncSet.getFollowerNodes();
    for (FollowerStream stream : List.copyOf(streamsByNode.values())) {
      if (!nodes.remove(stream.getNode())) {
        streamsByNode.remove(stream.getNode());
        stream.close();
      }
    }
    for (String node : nodes) {
      // The committed prefix is the likeliest point of agreement, and is where a new base lies.
      long nextIndex = context.replicatedLog().getCommitIndex() + 1;
      FollowerStream stream =
          new FollowerStream(context, node, nextIndex, stateMachine, this::createAppend);
      streamsByNode.put(node, stream);
      stream.sendRound(round, true);
    }
  }

  private void updateJoiningMembers() {
    Set<Member> previousMembers = Set.copyOf(joiningMembers);
    joiningMembers.clear();
    for (FollowerStream stream : streamsByNode.values()) {
      Member member = stream.getMember();
      String node = stream.getNode();
      if (inSyncSet.containsMember(member)) {
        continue;
      }
      if (member == null || stream.isBehind(history, FAILURE_TIMEOUT_TICKS)) {
        rejoinBackoff.recordBehind(node);
        continue;
      }
      if (stream.isRebuilding()) {
        // It follows the journal already. As a member, it would delay every commit of the shard.
        rejoinBackoff.recordBehind(node);
      } else if (stream.isBehind(history, PROMPT_LAG_TICKS)) {
        rejoinBackoff.recordLate(node);
      }
      boolean mayJoin = needsMember || context.isLogReplica(node) || rejoinBackoff.allowsJoin(node);
      if (previousMembers.contains(member)
          || (mayJoin && !stream.isBehind(history, JOIN_LAG_TICKS))) {
        joiningMembers.add(member);
      }
    }
  }

  /**
   * Lets a follower at another location join at any lag if commits have no other second location.
   * Slow commits are better than none.
   */
  private void admitLateFollower() {
    if (!needsMember) {
      return;
    }
    List<Member> responsiveMembers =
        streamsByNode.values().stream()
            .filter(stream -> !stream.isLocal() && !stream.isSilent())
            .map(FollowerStream::getMember)
            .filter(Objects::nonNull)
            .toList();
    if (responsiveMembers.stream()
        .noneMatch(member -> inSyncSet.containsMember(member) || joiningMembers.contains(member))) {
      responsiveMembers.stream()
          .filter(this::holdsCommittedEntries)
          .findFirst()
          .ifPresent(joiningMembers::add);
    }
  }

  private boolean holdsCommittedEntries(Member member) {
    FollowerStream stream = streamsByNode.get(member.getNode());
    return stream != null
        && stream.getDurableVersion() == inSyncSet.getConfiguration().getVersion()
        && stream.getDurableIndex()
            >= Math.max(termStartIndex, context.replicatedLog().getCommitIndex());
  }

  private void updateRequiredMembers() {
    requiredMembers = inSyncSet.getRequiredMembers();
    requiredMembers.addAll(joiningMembers);
    requiredMembers.remove(context.getSelf());
  }

  private Append.Builder createAppend() {
    Append.Builder append =
        Append.newBuilder().setVersion(inSyncSet.getConfiguration().getVersion()).setRound(round);
    append.addAllAdoptions(inSyncSet.listAdoptions());
    LogPosition base = inSyncSet.getBase();
    return base == null
        ? append
        : append.setBase(base).setStartIndex(context.log().getStart().getIndex());
  }
}
