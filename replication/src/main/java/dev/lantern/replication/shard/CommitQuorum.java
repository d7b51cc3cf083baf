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

/**
 * Rule R1 for one in-sync set: whose acknowledgements commit an entry. A commit path is a list of
 * locations, all of whose members must acknowledge.
 *
 * <p>A set with members at all three locations has two paths: the leader's site with the standby,
 * and the leader's site with the third location. Any other set has one path, through every member.
 * That is the only rule before format 4, whose sets never span three locations.
 */
public final class CommitQuorum {
  private final Map<Location, List<Member>> membersByLocation;
  private final List<List<Location>> paths;

  /** Creates the quorum of a set that a leader at {@code leaderSite} proposes. */
  public CommitQuorum(Collection<Member> members, Location leaderSite, Topology topology) {
    this(groupByLocation(members, topology), leaderSite);
  }

  private CommitQuorum(Map<Location, List<Member>> membersByLocation, Location leaderSite) {
    this(
        membersByLocation,
        membersByLocation.size() == Location.values().length
            ? listTwoPaths(leaderSite)
            : listOnePath(membersByLocation));
  }

  private CommitQuorum(Map<Location, List<Member>> membersByLocation, List<List<Location>> paths) {
    this.membersByLocation = membersByLocation;
    this.paths = paths;
  }

  /**
   * Returns the quorum of the set that the witnesses have stored. It keeps both paths even if
   * {@link KnownMembers} has left out every member of a location.
   */
  public static CommitQuorum fromConfiguration(
      ShardConfiguration configuration, Topology topology) {
    Map<Location, List<Member>> members = groupByLocation(configuration.getInSyncList(), topology);
    String site = configuration.getInstalledSite();
    return new CommitQuorum(
        members, site.isEmpty() ? listOnePath(members) : listTwoPaths(Location.parseSite(site)));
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

  private static Map<Location, List<Member>> groupByLocation(
      Collection<Member> members, Topology topology) {
    Map<Location, List<Member>> membersByLocation = new EnumMap<>(Location.class);
    for (Member member : members) {
      membersByLocation
          .computeIfAbsent(topology.getNode(member.getNode()).location(), _ -> new ArrayList<>())
          .add(member);
    }
    return membersByLocation;
  }

  private static List<List<Location>> listOnePath(Map<Location, List<Member>> membersByLocation) {
    return List.of(List.copyOf(membersByLocation.keySet()));
  }

  private static List<List<Location>> listTwoPaths(Location leaderSite) {
    return List.of(
        List.of(leaderSite, leaderSite.getOtherSite()), List.of(leaderSite, Location.THIRD));
  }
}
