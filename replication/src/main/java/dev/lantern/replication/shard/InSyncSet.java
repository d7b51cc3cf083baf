package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The leader's rules for changing the in-sync set (R2 to R4), and the change that is pending. */
final class InSyncSet {
  private final ShardContext context;
  private final Location otherSite;
  private final LogPosition conservativeBase;

  /** Applies only while the configuration orders an adoption of survivors. */
  private final Adoption adoption;

  private ShardConfiguration configuration;
  private boolean isOtherSiteRetired;
  private @Nullable MembershipChange pendingChange;
  private @Nullable LogPosition base;
  private boolean needsLogReplicas;

  /** {@code conservativeBase} applies to a set that replaces lost members. */
  InSyncSet(ShardContext context, ClusterView view, LogPosition conservativeBase) {
    this.conservativeBase = conservativeBase;
    this.context = context;
    this.otherSite = context.getLocation(context.getSelf().getNode()).getOtherSite();
    this.configuration = view.getShards(context.shard());
    this.adoption = context.replicatedLog().createAdoption(configuration);
    updateView(view);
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

  /** Returns the installed base, or the one to propose if the other site's last member leaves. */
  @Nullable LogPosition getBase() {
    return base;
  }

  /** Returns the shard's completed adoptions of survivors, and any that this leader performs. */
  List<Adoption> listAdoptions() {
    return configuration.getAdoptSurvivors()
        ? configuration.toBuilder().addAdoptions(adoption).getAdoptionsList()
        : configuration.getAdoptionsList();
  }

  /** Returns the union of the installed set and the pending one, whose result is unknown (R3). */
  Set<Member> getRequiredMembers() {
    Set<Member> members = new LinkedHashSet<>(configuration.getInSyncList());
    if (pendingChange != null) {
      members.addAll(pendingChange.getInSyncList());
    }
    return members;
  }

  void updateView(ClusterView view) {
    ShardConfiguration newConfiguration = view.getShards(context.shard());
    if (newConfiguration.getVersion() > configuration.getVersion()) {
      pendingChange = null;
    }
    configuration = newConfiguration;
    isOtherSiteRetired = view.getRetiredSite().equals(otherSite.getLabel());
  }

  /**
   * Decides whether log replicas must stand in for the other site, and from which base.
   *
   * @param healthyMembers the members of the installed set that are keeping up
   */
  void updateBase(Collection<Member> healthyMembers) {
    if (pendingChange != null) {
      return;
    }
    needsLogReplicas =
        !isOtherSiteRetired && healthyMembers.stream().noneMatch(this::isInOtherSite);
    // Rebuilt witnesses list every node, in a set that no leader has installed.
    boolean hasMemberInOtherSite =
        configuration.getInstalledTerm() > 0
            && configuration.getInSyncList().stream().anyMatch(this::isInOtherSite);
    if (hasMemberInOtherSite) {
      // A member has fsynced every committed entry, so any committed position is a valid base.
      if (!needsLogReplicas) {
        base = null;
      } else if (base == null) {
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

  /** Returns the nodes to which the leader must stream its log. */
  Set<String> getFollowerNodes() {
    Set<String> nodes = new LinkedHashSet<>(configuration.getReplicasList());
    if (isInstalled() || pendingChange != null) {
      getRequiredMembers().forEach(member -> nodes.add(member.getNode()));
    }
    if (needsLogReplicas && base != null) {
      context.loop().topology().getNodes(Role.LOG_REPLICA).stream()
          .map(Topology.Node::name)
          .forEach(nodes::add);
    }
    nodes.remove(context.getSelf().getNode());
    return nodes;
  }

  boolean coversAllReplicas(Collection<Member> members) {
    return members.stream()
        .map(Member::getNode)
        .toList()
        .containsAll(configuration.getReplicasList());
  }

  /**
   * Makes a change pending if a valid set of {@code eligibleMembers} differs from the installed
   * one.
   *
   * @param eligibleMembers the leader, and the followers that hold every committed entry and whose
   *     acknowledgements it already requires
   * @return the new pending change, or null
   */
  @Nullable MembershipChange proposeChange(List<Member> eligibleMembers) {
    List<Member> members = new ArrayList<>(eligibleMembers);
    members.removeIf(member -> isReplaced(member, eligibleMembers));
    MembershipChange.Builder change =
        MembershipChange.newBuilder()
            .setShard(context.shard())
            .setExpectedTerm(configuration.getTerm())
            .setExpectedVersion(configuration.getVersion());
    if (isOtherSiteRetired || members.stream().anyMatch(this::isInOtherSite)) {
      members.removeIf(member -> context.isLogReplica(member.getNode()));
    } else if (base != null
        && members.stream().map(Member::getNode).anyMatch(context::isLogReplica)) {
      change.setBase(base);
    } else {
      return null;
    }
    if (isInstalled() && Set.copyOf(members).equals(Set.copyOf(configuration.getInSyncList()))) {
      return null;
    }
    if (configuration.getAdoptSurvivors()) {
      change.setAdoption(adoption);
    }
    pendingChange = change.addAllInSync(members).build();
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

  private boolean isInOtherSite(Member member) {
    return context.getLocation(member.getNode()) == otherSite;
  }
}
