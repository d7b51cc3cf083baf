package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's rules for changing the in-sync set (R2 to R4), and the change that is pending. */
final class InSyncSet {
  private final ShardContext context;
  private final Location otherSite;
  private final LogPosition conservativeBase;

  /** Applies only while the configuration orders an adoption of survivors. */
  private final Adoption adoption;

  private ShardConfiguration configuration;
  private CommitQuorum quorum;
  private boolean isOtherSiteRetired;
  private boolean allowsTwoPaths;
  private @Nullable MembershipChange pendingChange;
  private @Nullable CommitQuorum pendingQuorum;
  private @Nullable LogPosition base;
  private boolean needsLogReplicas;
  private boolean requiresHistoryStatements;
  private boolean isBaseHeld;

  /** {@code conservativeBase} applies to a set that replaces lost members. */
  InSyncSet(ShardContext context, ClusterView view, LogPosition conservativeBase) {
    this.conservativeBase = conservativeBase;
    this.context = context;
    this.otherSite = context.getLocation(context.getSelf().getNode()).getOtherSite();
    this.configuration = view.getShards(context.shard());
    this.quorum = CommitQuorum.fromConfiguration(configuration, context.loop().topology());
    this.adoption = context.replicatedLog().createAdoption(configuration);
    updateView(view);
  }

  Location getOtherSite() {
    return otherSite;
  }

  ShardConfiguration getConfiguration() {
    return configuration;
  }

  boolean isInstalled() {
    return configuration.getInstalledTerm() == configuration.getTerm();
  }

  /** Returns whether {@code member} belongs to the set that this leader has installed. */
  boolean containsMember(@Nullable Member member) {
    return isInstalled() && configuration.getInSyncList().contains(member);
  }

  @Nullable MembershipChange getPendingChange() {
    return pendingChange;
  }

  /** Returns the quorum of the set that the witnesses have. */
  CommitQuorum getQuorum() {
    return quorum;
  }

  /** Returns the quorum of the pending change, whose result is unknown (R3), or null. */
  @Nullable CommitQuorum getPendingQuorum() {
    return pendingQuorum;
  }

  CommitQuorum createQuorum(Collection<Member> members) {
    return new CommitQuorum(members, otherSite.getOtherSite(), context.loop().topology());
  }

  /** Returns whether the other site has no member that is keeping up, and is not retired. */
  boolean needsLogReplicas() {
    return needsLogReplicas;
  }

  /** Returns whether the base follows the other site's fsyncs, so that no tail accumulates. */
  boolean isBaseAdvancing() {
    return allowsTwoPaths && isInstalled() && quorum.hasMemberAt(otherSite);
  }

  /** Returns whether the base waits for a site that lacks segments (R8). */
  boolean isBaseHeld() {
    return isBaseHeld && isBaseAdvancing();
  }

  boolean requiresHistoryStatements() {
    return requiresHistoryStatements;
  }

  /** Returns whether the log replicas may hold a tail from before a site's retirement (R8). */
  boolean hasRetainedTail() {
    return configuration.hasRetainedTailEnd() || isRetiringBase();
  }

  /** Returns whether the next change removes the log replicas because a site is retired. */
  private boolean isRetiringBase() {
    return isOtherSiteRetired
        && requiresHistoryStatements
        && (configuration.hasBase()
            || configuration.hasInitialBase()
            || configuration.getAdoptSurvivors());
  }

  /** Returns the installed base, or the one to propose with a set that has a log replica. */
  @Nullable LogPosition getBase() {
    return base;
  }

  /** Returns the shard's completed adoptions of survivors, and any that this leader performs. */
  List<Adoption> listAdoptions() {
    return configuration.getAdoptSurvivors()
        ? configuration.toBuilder().addAdoptions(adoption).getAdoptionsList()
        : configuration.getAdoptionsList();
  }

  void updateView(ClusterView view) {
    ShardConfiguration newConfiguration = view.getShards(context.shard());
    if (newConfiguration.getVersion() > configuration.getVersion()) {
      pendingChange = null;
      pendingQuorum = null;
      quorum = CommitQuorum.fromConfiguration(newConfiguration, context.loop().topology());
    }
    configuration = newConfiguration;
    isOtherSiteRetired = view.getRetiredSite().equals(otherSite.getLabel());
    // A candidate of an earlier release would take one sealed standby member for a proof.
    allowsTwoPaths = ClusterFormat.hasFormat4(view) && !isOtherSiteRetired;
    requiresHistoryStatements = ClusterFormat.hasFormat5(view);
  }

  /**
   * Decides whether log replicas must stand in for the other site, and which base they have.
   *
   * @param healthyMembers the members of the installed set that are keeping up
   * @param otherSiteIndex what every installed or joining member of the other site has fsynced
   * @param historyIndex through which neither site needs the journal for its segments (R8)
   */
  void updateBase(Collection<Member> healthyMembers, long otherSiteIndex, long historyIndex) {
    if (pendingChange != null) {
      return;
    }
    needsLogReplicas =
        !isOtherSiteRetired && healthyMembers.stream().noneMatch(this::isInOtherSite);
    // Rebuilt witnesses list every node, in a set that no leader has installed.
    if (configuration.getInstalledTerm() > 0 && quorum.hasMemberAt(otherSite)) {
      if (allowsTwoPaths) {
        base = advanceBase(otherSiteIndex, historyIndex);
      } else if (!needsLogReplicas) {
        base = null;
      } else if (base == null) {
        // A member has fsynced every committed entry, so any committed position is a valid base.
        base = context.log().getPositionAt(context.replicatedLog().getCommitIndex());
      }
    } else if (configuration.getAdoptSurvivors()) {
      base = needsLogReplicas ? conservativeBase : null;
    } else if (configuration.hasBase() || configuration.getInSyncCount() == 0) {
      // Only the absent site's own acknowledgements could justify a later base.
      base = configuration.getBase();
    } else {
      base = null;
    }
  }

  /** Returns the latest committed position that every member of the other site has fsynced. */
  private LogPosition advanceBase(long otherSiteIndex, long historyIndex) {
    ReplicatedLog replicatedLog = context.replicatedLog();
    boolean isOtherSiteOnEveryPath = quorum.isBlockedBy(Set.of(otherSite));
    long index = replicatedLog.getCommitIndex();
    if (!isOtherSiteOnEveryPath) {
      index = Math.min(index, otherSiteIndex);
    }
    if (requiresHistoryStatements && isInstalled() && base != null) {
      replicatedLog.recordBase(base);
    }
    isBaseHeld = historyIndex < index && canHoldBase();
    if (isBaseHeld) {
      index = historyIndex;
    }
    if (index >= context.log().getStart().getIndex()) {
      replicatedLog.recordBase(context.log().getPositionAt(index));
    }
    LogPosition knownBase = replicatedLog.getKnownBase();
    // Among survivors, no log may have the entries after a base that precedes this log.
    return configuration.getAdoptSurvivors()
            && knownBase.getIndex() < context.log().getStart().getIndex()
        ? LogPositions.getLater(conservativeBase, knownBase)
        : knownBase;
  }

  /**
   * Returns false if this site takes over from a tail or adopts the survivors. A new tail then
   * starts at this log's end, and the log replicas retain the earlier entries by themselves.
   */
  private boolean canHoldBase() {
    return !configuration.getAdoptSurvivors() && quorum.hasMemberAt(otherSite.getOtherSite());
  }

  /** Returns the nodes to which the leader must stream its log. */
  Set<String> getFollowerNodes() {
    Set<String> nodes = new LinkedHashSet<>(configuration.getReplicasList());
    if (isInstalled() || pendingChange != null) {
      configuration.getInSyncList().forEach(member -> nodes.add(member.getNode()));
    }
    if (pendingChange != null) {
      pendingChange.getInSyncList().forEach(member -> nodes.add(member.getNode()));
    }
    if ((needsLogReplicas || allowsTwoPaths) && base != null) {
      context.loop().topology().getNodes(Role.LOG_REPLICA).stream()
          .map(Topology.Node::name)
          .forEach(nodes::add);
    }
    nodes.remove(context.getSelf().getNode());
    return nodes;
  }

  /** Returns the nodes for which a candidate waits briefly before it installs a set. */
  List<String> listExpectedNodes() {
    Stream<String> logReplicas =
        configuration.getInSyncList().stream()
            .map(Member::getNode)
            .filter(node -> allowsTwoPaths && context.isLogReplica(node));
    return Stream.concat(configuration.getReplicasList().stream(), logReplicas).toList();
  }

  /**
   * Returns the set that the leader and {@code followers} should form, or null if they cannot form
   * a valid one (R2).
   */
  @Nullable List<Member> selectMembers(List<Member> followers) {
    List<Member> candidates = new ArrayList<>(followers);
    candidates.addFirst(context.getSelf());
    List<Member> members = new ArrayList<>(candidates);
    members.removeIf(member -> isReplaced(member, candidates));
    boolean hasOtherSite = members.stream().anyMatch(this::isInOtherSite);
    if (isOtherSiteRetired || base == null || (hasOtherSite && !allowsTwoPaths)) {
      members.removeIf(this::isLogReplica);
    }
    boolean isValid =
        isOtherSiteRetired || hasOtherSite || members.stream().anyMatch(this::isLogReplica);
    return isValid ? members : null;
  }

  boolean hasInstalledMembers(List<Member> members) {
    return isInstalled()
        && members.size() == configuration.getInSyncCount()
        && members.containsAll(configuration.getInSyncList());
  }

  /** Makes the change to {@code members} pending. They come from {@link #selectMembers}. */
  MembershipChange proposeChange(List<Member> members) {
    MembershipChange.Builder change =
        MembershipChange.newBuilder()
            .setShard(context.shard())
            .setExpectedTerm(configuration.getTerm())
            .setExpectedVersion(configuration.getVersion())
            .addAllInSync(members);
    if (members.stream().anyMatch(this::isLogReplica)) {
      change.setBase(Objects.requireNonNull(base));
    }
    if (isRetiringBase()) {
      change.setRetainedTailEnd(
          context.log().getPositionAt(context.replicatedLog().getCommitIndex()));
    }
    if (configuration.getAdoptSurvivors()) {
      change.setAdoption(adoption);
    }
    pendingChange = change.build();
    pendingQuorum = createQuorum(members);
    return pendingChange;
  }

  /**
   * Returns whether a store that should no longer host the shard has been replaced. The witnesses
   * have waited for its successor, and another replica of its site can be lost.
   */
  private boolean isReplaced(Member member, List<Member> eligibleMembers) {
    String node = member.getNode();
    if (member.equals(context.getSelf())
        || context.isLogReplica(node)
        || configuration.getReplicasList().contains(node)) {
      return false;
    }
    return configuration.getReplicasList().stream()
        .filter(replica -> context.getLocation(replica) == context.getLocation(node))
        .anyMatch(replica -> eligibleMembers.stream().anyMatch(m -> m.getNode().equals(replica)));
  }

  private boolean isLogReplica(Member member) {
    return context.isLogReplica(member.getNode());
  }

  private boolean isInOtherSite(Member member) {
    return context.getLocation(member.getNode()) == otherSite;
  }
}
