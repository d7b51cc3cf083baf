package dev.lantern.replication.shard;

import static dev.lantern.replication.shard.ReplicationSettings.FAILURE_TIMEOUT_TICKS;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.HistoryIndexes;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's followers: which are streamed to, which must acknowledge, and which join or leave. */
final class FollowerGroup {
  private static final Logger LOG = LoggerFactory.getLogger(FollowerGroup.class);

  /** A follower that is further behind the leader never becomes required. */
  private static final int JOIN_LAG_TICKS = 5;

  /** A follower that is no further behind, beyond its round trip, delays commits little. */
  private static final int PROMPT_LAG_TICKS = 2;

  /** How long a candidate waits for the remaining replicas once it has a valid set. */
  private static final int INSTALL_GRACE_TICKS = 3;

  private final ShardContext context;
  private final long termStartIndex;
  private final InSyncSet inSyncSet;
  private final ProgressHistory history;
  private final RejoinBackoff rejoinBackoff = new RejoinBackoff();
  private final Map<String, FollowerStream> streamsByNode = new LinkedHashMap<>();

  private final SlowFollowers slowFollowers;
  private final DeferredStandbys deferredStandbys;
  private final SiteHistory siteHistory;
  private final ToLongFunction<Member> durableIndexes = this::getDurableIndex;
  private final ToLongFunction<Member> acknowledgedRounds = this::getAcknowledgedRound;

  /** Followers outside the set that the leader is about to propose. */
  private final Set<Member> joiningMembers = new LinkedHashSet<>();

  /**
   * The installed set, the pending one, and the one that the leader will propose next. Waiting for
   * the last of these lets it catch up with the commit index, as R3 demands.
   */
  private List<CommitQuorum> quorums;

  /** Null below format 5, in which a store need not state whether it has all history. */
  private @Nullable HistoryIndexes historyIndexes;

  private boolean isProposalDue;
  private long ownDurableIndex;
  private long grantableIndex;
  private long round;
  private int tickCount;

  /** Whether commits wait until the set is installed or a failed member has left it. */
  private boolean needsMember = true;

  FollowerGroup(
      ShardContext context,
      Applier applier,
      InSyncSet inSyncSet,
      SlowFollowers slowFollowers,
      long termStartIndex) {
    this.siteHistory = new SiteHistory(context, applier, streamsByNode);
    this.context = context;
    this.termStartIndex = termStartIndex;
    this.inSyncSet = inSyncSet;
    this.quorums = List.of(inSyncSet.getQuorum());
    this.slowFollowers = slowFollowers;
    this.deferredStandbys = new DeferredStandbys(context);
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

  /** Returns whether the journal after the base is retained until the other site returns (R4). */
  boolean hasTail() {
    return inSyncSet.getBase() != null && !inSyncSet.isBaseAdvancing();
  }

  /** Returns whether the journal is retained for a site that is absent or lacks history (R8). */
  boolean retainsJournal() {
    return hasTail() || inSyncSet.isBaseHeld();
  }

  boolean needsLogReplicas() {
    return inSyncSet.needsLogReplicas();
  }

  void recordOwnDurableIndex(long index) {
    ownDurableIndex = Math.max(ownDurableIndex, index);
  }

  /** Returns the index through which entries are committed (R1). */
  long computeCommitIndex() {
    return getCommittedValue(durableIndexes);
  }

  /** Returns the last round that confirms the leadership (R7). */
  long computeConfirmedRound() {
    return getCommittedValue(acknowledgedRounds);
  }

  /**
   * Returns the index through which intents may be granted (P1): committed, and fsynced by one
   * standby member of each set that has any. No later set falls short of the result.
   */
  long advanceGrantableIndex(long commitIndex) {
    long index = isInstalled() ? commitIndex : 0;
    for (CommitQuorum quorum : quorums) {
      index = Math.min(index, quorum.getMaximumAt(inSyncSet.getOtherSite(), durableIndexes));
    }
    grantableIndex = Math.max(grantableIndex, index);
    return grantableIndex;
  }

  /** Returns the round trip of the slowest member outside the leader's site, or 0. */
  long getRemoteRoundTripNanos() {
    long roundTripNanos = 0;
    for (Member member : inSyncSet.getConfiguration().getInSyncList()) {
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
    sendRoundTo(stream -> !isDeferred(stream));
  }

  void continueRoundLocally() {
    sendRoundTo(this::isDeferred);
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
    slowFollowers.updateView(view);
  }

  void handleTick() {
    tickCount++;
    history.recordTick(Math.max(ownDurableIndex, termStartIndex), round);
    rejoinBackoff.handleTick();
    slowFollowers.evaluateStreams(streamsByNode.values());
    streamsByNode.values().forEach(stream -> stream.handleTick(needsMember));
    deferredStandbys.updateStreams(streamsByNode, inSyncSet, round);
    MembershipChange pendingChange = inSyncSet.getPendingChange();
    if (pendingChange != null && tickCount % ReplicationSettings.HEARTBEAT_TICKS == 0) {
      context.loop().witness().accept(pendingChange);
    }
  }

  /** Opens and closes streams, and asks the witness for any change that is due. */
  void reviewMembership() {
    List<Member> healthyMembers = findHealthyMembers();
    needsMember =
        !isInstalled() || healthyMembers.size() + 1 < inSyncSet.getConfiguration().getInSyncCount();
    updateJoiningMembers();
    List<Member> followers = new ArrayList<>(healthyMembers);
    followers.addAll(joiningMembers);
    slowFollowers.removeSlowMembers(followers, inSyncSet);
    healthyMembers.retainAll(followers);
    joiningMembers.retainAll(followers);
    updateBase(healthyMembers);
    updateStreams();
    admitLateFollowers(followers);
    followers.removeIf(member -> !streamsByNode.containsKey(member.getNode()));
    if (inSyncSet.getPendingChange() == null) {
      proposeChange(followers.stream().filter(this::isEligible).toList());
    }
    updateQuorums(inSyncSet.selectMembers(followers));
  }

  /** Returns whether acknowledgements can complete a change that commits are waiting for. */
  boolean isAwaitingAcknowledgements() {
    return inSyncSet.getPendingChange() == null && (!isInstalled() || isProposalDue);
  }

  void close() {
    streamsByNode.values().forEach(FollowerStream::close);
  }

  private boolean isDeferred(FollowerStream stream) {
    return stream.isLocal() || deferredStandbys.containsStream(stream);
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
      FollowerStream stream = new FollowerStream(context, node, nextIndex, this::createAppend);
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
      } else if (stream.isBehind(
          history, Math.min(PROMPT_LAG_TICKS + stream.getDistanceTicks(), JOIN_LAG_TICKS))) {
        rejoinBackoff.recordLate(node);
      }
      // A takeover needs one log replica that is a member, and a failing one stalls no commit.
      boolean mayJoin = needsMember || context.isLogReplica(node) || rejoinBackoff.allowsJoin(node);
      if (previousMembers.contains(member)
          || (mayJoin && !stream.isBehind(history, JOIN_LAG_TICKS))) {
        joiningMembers.add(member);
      }
    }
  }

  /**
   * Adds followers at another location to {@code followers} at any lag, if commits have no other
   * second location. Slow commits are better than none.
   */
  private void admitLateFollowers(List<Member> followers) {
    if (!needsMember) {
      return;
    }
    List<Member> responsiveMembers =
        streamsByNode.values().stream()
            .filter(stream -> !stream.isLocal() && !stream.isSilent())
            .map(FollowerStream::getMember)
            .filter(Objects::nonNull)
            .toList();
    if (responsiveMembers.stream().anyMatch(followers::contains)) {
      return;
    }
    Stream<Member> currentMembers =
        responsiveMembers.stream()
            .filter(member -> getDurableIndex(member) >= context.replicatedLog().getCommitIndex());
    if (responsiveMembers.stream().noneMatch(inSyncSet::containsMember)) {
      currentMembers
          .filter(this::isEligible)
          .findFirst()
          .ifPresent(member -> {
            joiningMembers.add(member);
            followers.add(member);
          });
    } else if (inSyncSet.getQuorum().hasTwoPaths()) {
      // Grants wait for a lost standby until it leaves, however slow the other path is.
      currentMembers.filter(inSyncSet::containsMember).forEach(followers::add);
    }
  }

  /** R3: a new member has acknowledged the current version, the adopted log and the base. */
  private boolean isEligible(Member member) {
    if (inSyncSet.containsMember(member)) {
      return true;
    }
    FollowerStream stream = streamsByNode.get(member.getNode());
    LogPosition base = inSyncSet.getBase();
    // A log replica that the base has overtaken still has no gap after it.
    long baseIndex = base == null || context.isLogReplica(member.getNode()) ? 0 : base.getIndex();
    return stream != null
        && stream.getDurableVersion() == inSyncSet.getConfiguration().getVersion()
        && stream.getDurableIndex() >= Math.max(termStartIndex, baseIndex);
  }

  private void proposeChange(List<Member> followers) {
    List<Member> members = inSyncSet.selectMembers(followers);
    if (members == null
        || inSyncSet.hasInstalledMembers(members)
        || !(isInstalled() || isReadyToInstall(members))
        || !holdsCommittedEntries(inSyncSet.createQuorum(members))) {
      return;
    }
    MembershipChange change = inSyncSet.proposeChange(members);
    LOG.info(
        "Requesting a membership change: shard={} term={} inSync={}",
        context.shard(),
        change.getExpectedTerm(),
        members.stream().map(Member::getNode).toList());
    context.loop().witness().accept(change);
  }

  private boolean isReadyToInstall(List<Member> members) {
    List<String> nodes = members.stream().map(Member::getNode).toList();
    return ownDurableIndex >= termStartIndex
        && (tickCount >= INSTALL_GRACE_TICKS
            || inSyncSet.listExpectedNodes().stream()
                .allMatch(node -> nodes.contains(node) || slowFollowers.isListed(node)));
  }

  /** R3 and P1: by its own rule, {@code quorum} holds every entry that the leader has acted on. */
  private boolean holdsCommittedEntries(CommitQuorum quorum) {
    return quorum.getCommittedValue(durableIndexes) >= context.replicatedLog().getCommitIndex()
        && quorum.getMaximumAt(inSyncSet.getOtherSite(), durableIndexes) >= grantableIndex;
  }

  private void updateQuorums(@Nullable List<Member> nextMembers) {
    quorums = new ArrayList<>(List.of(inSyncSet.getQuorum()));
    if (inSyncSet.getPendingQuorum() instanceof CommitQuorum pendingQuorum) {
      quorums.add(pendingQuorum);
    }
    isProposalDue = false;
    if (nextMembers != null && !inSyncSet.hasInstalledMembers(nextMembers)) {
      isProposalDue = true;
      quorums.add(inSyncSet.createQuorum(nextMembers));
    }
  }

  /** Returns what every installed or joining member of the other site has fsynced. */
  private long getOtherSiteIndex() {
    Location site = inSyncSet.getOtherSite();
    return Math.min(
        inSyncSet.getQuorum().getMinimumAt(site, durableIndexes),
        inSyncSet.createQuorum(joiningMembers).getMinimumAt(site, durableIndexes));
  }

  private void updateBase(List<Member> healthyMembers) {
    if (!inSyncSet.requiresHistoryStatements()) {
      inSyncSet.updateBase(healthyMembers, getOtherSiteIndex(), Long.MAX_VALUE);
      return;
    }
    List<String> replicas = inSyncSet.getConfiguration().getReplicasList();
    Location otherSite = inSyncSet.getOtherSite();
    long ownIndex = siteHistory.computeHistoryIndex(otherSite.getOtherSite(), replicas);
    long otherIndex = siteHistory.computeHistoryIndex(otherSite, replicas);
    inSyncSet.updateBase(healthyMembers, getOtherSiteIndex(), Math.min(ownIndex, otherIndex));
    // If the store that has stated more loses its disk, the site's others continue from the base.
    otherIndex = Math.min(otherIndex, getBase() instanceof LogPosition base ? base.getIndex() : 0);
    historyIndexes =
        HistoryIndexes.newBuilder()
            .setSiteA(otherSite == Location.A ? otherIndex : ownIndex)
            .setSiteB(otherSite == Location.B ? otherIndex : ownIndex)
            .build();
  }

  private long getCommittedValue(ToLongFunction<Member> acknowledgement) {
    long value = isInstalled() ? Long.MAX_VALUE : 0;
    for (CommitQuorum quorum : quorums) {
      value = Math.min(value, quorum.getCommittedValue(acknowledgement));
    }
    return value;
  }

  private long getDurableIndex(Member member) {
    FollowerStream stream = streamsByNode.get(member.getNode());
    if (stream == null) {
      return member.equals(context.getSelf()) ? ownDurableIndex : 0;
    }
    return member.equals(stream.getMember()) ? stream.getDurableIndex() : 0;
  }

  private long getAcknowledgedRound(Member member) {
    FollowerStream stream = streamsByNode.get(member.getNode());
    if (stream == null) {
      return member.equals(context.getSelf()) ? round : 0;
    }
    return member.equals(stream.getMember()) ? stream.getAcknowledgedRound() : 0;
  }

  private Append.Builder createAppend() {
    Append.Builder append =
        Append.newBuilder().setVersion(inSyncSet.getConfiguration().getVersion()).setRound(round);
    append
        .addAllAdoptions(inSyncSet.listAdoptions())
        .setHasRetainedTail(inSyncSet.hasRetainedTail());
    if (historyIndexes != null) {
      append.setHistoryIndexes(historyIndexes);
    }
    LogPosition base = inSyncSet.getBase();
    return base == null
        ? append
        : append
            .setBase(base)
            .setIsBaseAdvancing(inSyncSet.isBaseAdvancing())
            .setStartIndex(context.log().getStart().getIndex());
  }
}
