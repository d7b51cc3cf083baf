package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** Rule R6: which sealed processes prove that the best of their logs has every committed entry. */
public enum SealQuorum {
  /** No proof: a new term must not start. */
  INSUFFICIENT,
  /** Restarted members at two locations, or an operator's order to adopt the survivors' log. */
  RESTARTED_MEMBERS,
  /** A member that has run since it joined, or a shard that has never committed an entry. */
  CONTINUOUS_MEMBER;

  /**
   * Evaluates the processes in {@code lastTermsByProcess}, each with the term of its last entry.
   *
   * <p>A restarted member does not count if its disk is known to be empty or old: its disk id
   * changed, or it lacks the entry that every member fsynced before the set was installed.
   */
  public static SealQuorum evaluate(
      ShardConfiguration configuration, Map<Member, Long> lastTermsByProcess, Topology topology) {
    if (configuration.getInSyncCount() == 0) {
      return CONTINUOUS_MEMBER;
    }
    if (configuration.getAdoptSurvivors() && !lastTermsByProcess.isEmpty()) {
      return RESTARTED_MEMBERS;
    }
    Set<Location> restartedLocations = EnumSet.noneOf(Location.class);
    for (Member member : configuration.getInSyncList()) {
      if (lastTermsByProcess.containsKey(member)) {
        return CONTINUOUS_MEMBER;
      }
      lastTermsByProcess.forEach((process, lastTerm) -> {
        if (process.getNode().equals(member.getNode())
            && process.getDiskId() == member.getDiskId()
            && lastTerm >= configuration.getInstalledTerm()) {
          restartedLocations.add(topology.getNode(member.getNode()).location());
        }
      });
    }
    return restartedLocations.size() >= 2 ? RESTARTED_MEMBERS : INSUFFICIENT;
  }
}
