package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.shard.CommitQuorum;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The compare-and-set of a shard's in-sync set (R2 to R4). */
final class MembershipRules {
  private final Topology topology;
  private final Consumer<String> eventLog;

  MembershipRules(Topology topology, Consumer<String> eventLog) {
    this.topology = topology;
    this.eventLog = eventLog;
  }

  /**
   * Applies {@code change} if its term and version are current. A current change that breaks a rule
   * only increments the version, which gives its leader a definite result.
   */
  void applyChange(ClusterView.Builder view, MembershipChange change) {
    ShardConfiguration current = view.getShards(change.getShard());
    if (!current.hasLeader()
        || change.getExpectedTerm() != current.getTerm()
        || change.getExpectedVersion() != current.getVersion()) {
      return;
    }
    ShardConfiguration.Builder next = current.toBuilder().setVersion(current.getVersion() + 1);
    Optional<String> violation = findViolation(current, change, view.getRetiredSite());
    if (violation.isEmpty()) {
      next.clearInSync()
          .addAllInSync(change.getInSyncList())
          .setInstalledTerm(current.getTerm())
          .clearAdoptSurvivors()
          .clearAdoptionTarget()
          .clearFirstAdoptingTerm()
          .clearInstalledSite()
          .clearInitialBase()
          .clearBase();
      if (change.hasAdoption()) {
        next.addAdoptions(change.getAdoption());
      }
      if (change.hasRetainedTailEnd()) {
        next.setRetainedTailEnd(change.getRetainedTailEnd());
      } else if (change.hasBase() || change.hasAdoption()) {
        next.clearRetainedTailEnd();
      }
      if (hasTwoPaths(current, change)) {
        next.setInstalledSite(getLeaderSite(current).getLabel()).setInitialBase(change.getBase());
      } else if (change.hasBase()) {
        next.setBase(change.getBase());
      }
    }
    view.setShards(change.getShard(), next);
    eventLog.accept(
        "shard=%d term=%d version=%d: in-sync set %s %s"
            .formatted(
                current.getShard(),
                current.getTerm(),
                next.getVersion(),
                change.getInSyncList().stream().map(Member::getNode).toList(),
                violation.map(cause -> "rejected, because " + cause).orElse("installed")));
  }

  static boolean hasMemberAt(Topology topology, List<Member> members, Location location) {
    return members.stream().anyMatch(m -> topology.getNode(m.getNode()).location() == location);
  }

  private Optional<String> findViolation(
      ShardConfiguration current, MembershipChange change, String retiredSite) {
    List<Member> members = change.getInSyncList();
    if (!members.contains(current.getLeader())) {
      return Optional.of("it lacks the leader");
    }
    if (members.stream().map(Member::getNode).filter(this::hasJournal).distinct().count()
        < members.size()) {
      return Optional.of("its members are not distinct stores and log replicas");
    }
    if (hasTwoPaths(current, change) && !change.hasBase()) {
      return Optional.of("it has no base for its log replicas (R4)");
    }
    Location otherSite = getLeaderSite(current).getOtherSite();
    if (hasMemberAt(topology, members, otherSite) || otherSite.getLabel().equals(retiredSite)) {
      return Optional.empty();
    }
    if (!hasMemberAt(topology, members, Location.THIRD)) {
      return Optional.of("it spans one location (R2)");
    }
    if (!change.hasBase()) {
      return Optional.of("it has no base for the absent site (R4)");
    }
    // An adopted log can lack the base.
    boolean wasAbsent =
        current.hasBase()
            && !current.getAdoptSurvivors()
            && !hasMemberAt(topology, current.getInSyncList(), otherSite);
    return wasAbsent && !change.getBase().equals(current.getBase())
        ? Optional.of("it moves the base of the absent site (R4)")
        : Optional.empty();
  }

  private boolean hasTwoPaths(ShardConfiguration current, MembershipChange change) {
    return new CommitQuorum(change.getInSyncList(), getLeaderSite(current), topology).hasTwoPaths();
  }

  private Location getLeaderSite(ShardConfiguration configuration) {
    return topology.getNode(configuration.getLeader().getNode()).location();
  }

  private boolean hasJournal(String node) {
    return topology
        .findNode(node)
        .filter(found -> found.role() == Role.STORE || found.role() == Role.LOG_REPLICA)
        .isPresent();
  }
}
