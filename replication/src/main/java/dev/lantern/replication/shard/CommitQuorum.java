package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rule R1 for one in-sync set: whose acknowledgements commit an entry. A commit path is a list of
 * locations, all of whose members must acknowledge.
 *
 * <p>A set with members at all three locations has two paths: the leader's site with the standby,
 * and the leader's site with the third location. Any other set has one path, through every member.
 * That is the only rule before format 4, whose sets never span three locations.
 */
public final class CommitQuorum {
  private final Map<Location, List<Member>> membersByLocation = new EnumMap<>(Location.class);
  private final List<List<Location>> paths;

  /** {@code leaderSite} may be null for a set that has one path. */
  public CommitQuorum(
      Collection<Member> members, @Nullable Location leaderSite, Topology topology) {
    for (Member member : members) {
      membersByLocation
          .computeIfAbsent(topology.getNode(member.getNode()).location(), _ -> new ArrayList<>())
          .add(member);
    }
    this.paths =
        leaderSite != null && membersByLocation.size() == Location.values().length
            ? List.of(
                List.of(leaderSite, leaderSite.getOtherSite()), List.of(leaderSite, Location.THIRD))
            : List.of(List.copyOf(membersByLocation.keySet()));
  }

  /** Returns the quorum of the set that the witnesses have stored. */
  public static CommitQuorum fromConfiguration(
      ShardConfiguration configuration, Topology topology) {
    String site = configuration.getInstalledSite();
    return new CommitQuorum(
        configuration.getInSyncList(), site.isEmpty() ? null : Location.parseSite(site), topology);
  }

  public boolean hasTwoPaths() {
    return paths.size() == 2;
  }

  public boolean hasMemberAt(Location location) {
    return membersByLocation.containsKey(location);
  }

  /** Returns the highest index or round that every member on some path has acknowledged. */
  long getCommittedValue(ToLongFunction<Member> acknowledgement) {
    long committedValue = 0;
    for (List<Location> path : paths) {
      long pathValue = Long.MAX_VALUE;
      for (Location location : path) {
        pathValue = Math.min(pathValue, getMinimumAt(location, acknowledgement));
      }
      committedValue = Math.max(committedValue, pathValue);
    }
    return committedValue;
  }

  /** Returns what every member at {@code location} has acknowledged, or the maximum without one. */
  long getMinimumAt(Location location, ToLongFunction<Member> acknowledgement) {
    long minimum = Long.MAX_VALUE;
    for (Member member : membersByLocation.getOrDefault(location, List.of())) {
      minimum = Math.min(minimum, acknowledgement.applyAsLong(member));
    }
    return minimum;
  }

  /** Returns what some member at {@code location} has acknowledged, or the maximum without one. */
  long getMaximumAt(Location location, ToLongFunction<Member> acknowledgement) {
    long maximum = hasMemberAt(location) ? 0 : Long.MAX_VALUE;
    for (Member member : membersByLocation.getOrDefault(location, List.of())) {
      maximum = Math.max(maximum, acknowledgement.applyAsLong(member));
    }
    return maximum;
  }

  /** Returns whether one sealed member at each of {@code locations} would block every path (R5). */
  boolean isBlockedBy(Set<Location> locations) {
    return paths.stream().allMatch(path -> path.stream().anyMatch(locations::contains));
  }
}
