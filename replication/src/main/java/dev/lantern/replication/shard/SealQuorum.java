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
  /**
   * Members that block every commit path even without the restarted ones of any one location, or an
   * operator's order to adopt the survivors' log.
   */
  RESTARTED_MEMBERS,
  /**
   * Members that have run since they joined and block every commit path, or a shard that has never
   * committed an entry.
   */
  CONTINUOUS_MEMBERS;

  /**
   * Evaluates the processes in {@code lastTermsByProcess}, each with the term of its last entry.
   *
   * <p>A restarted member does not count if its disk is known to be empty or old: its disk id
   * changed, or it lacks the entry that every member fsynced before the set was installed.
   */
  public static SealQuorum evaluate(
      ShardConfiguration configuration, Map<Member, Long> lastTermsByProcess, Topology topology) {
    if (configuration.getInSyncCount() == 0) {
      return CONTINUOUS_MEMBERS;
    }
    if (configuration.getAdoptSurvivors() && !lastTermsByProcess.isEmpty()) {
      return RESTARTED_MEMBERS;
    }
    Set<Location> continuousLocations = EnumSet.noneOf(Location.class);
    Set<Location> restartedLocations = EnumSet.noneOf(Location.class);
    for (Member member : configuration.getInSyncList()) {
      Location location = topology.getNode(member.getNode()).location();
      lastTermsByProcess.forEach((process, lastTerm) -> {
        if (process.equals(member)) {
          continuousLocations.add(location);
        } else if (process.getNode().equals(member.getNode())
            && process.getDiskId() == member.getDiskId()
            && lastTerm >= configuration.getInstalledTerm()) {
          restartedLocations.add(location);
        }
      });
    }
    CommitQuorum quorum = CommitQuorum.fromConfiguration(configuration, topology);
    if (quorum.isBlockedBy(continuousLocations)) {
      return CONTINUOUS_MEMBERS;
    }
    for (Location staleLocation : Location.values()) {
      Set<Location> trustedLocations = EnumSet.copyOf(restartedLocations);
      trustedLocations.remove(staleLocation);
      trustedLocations.addAll(continuousLocations);
      if (!quorum.isBlockedBy(trustedLocations)) {
        return INSUFFICIENT;
      }
    }
    return RESTARTED_MEMBERS;
  }
}
