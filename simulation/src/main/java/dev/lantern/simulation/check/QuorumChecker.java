package dev.lantern.simulation.check;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's commits, bases, sets and elections against the acknowledgements and seals that
 * its replicas have sent (R1, R3 to R6).
 */
final class QuorumChecker {
  private static final class Term {
    private final Map<Member, Long> indexesByProcess = new HashMap<>();
    private final Set<Member> sealedProcesses = new HashSet<>();

    /** The configuration with which the term began. */
    private @Nullable ShardConfiguration predecessor;

    private @Nullable Member leader;
    private long commitIndex;
    private long baseIndex;

    private boolean holdsIndex(Member member, long index) {
      return member.equals(leader) || indexesByProcess.getOrDefault(member, 0L) >= index;
    }
  }

  private final Topology topology;
  private final Map<Long, Term> termsByNumber = new HashMap<>();
  private ShardConfiguration configuration = ShardConfiguration.getDefaultInstance();

  QuorumChecker(Topology topology) {
    this.topology = topology;
  }

  void observeConfiguration(ShardConfiguration newConfiguration) {
    if (newConfiguration.getInstalledTerm() < newConfiguration.getTerm()) {
      getTerm(newConfiguration.getTerm()).predecessor = newConfiguration;
    }
    if (newConfiguration.getVersion() > configuration.getVersion()) {
      configuration = newConfiguration;
      checkInstalledSet();
    }
  }

  void observeChange(MembershipChange change) {
    // A witness can relay a change long after its version has passed.
    if (change.getExpectedVersion() >= configuration.getVersion()) {
      checkCommit(getTerm(change.getExpectedTerm()), change.getInSyncList(), "a proposed");
    }
  }

  void observeMessage(ShardMessage message) {
    Term term = getTerm(message.getTerm());
    if (message.hasAppendResult()) {
      term.indexesByProcess.merge(
          message.getSender(), message.getAppendResult().getDurableIndex(), Math::max);
    } else if (message.hasSealResult()) {
      term.sealedProcesses.add(message.getSender());
    } else if (message.hasAppend()) {
      if (term.leader == null) {
        term.leader = message.getSender();
        term.sealedProcesses.add(message.getSender());
        checkSeals(term);
      }
      Append append = message.getAppend();
      long baseIndex = append.getIsBaseAdvancing() ? append.getBase().getIndex() : 0;
      if (append.getRange().getCommitIndex() > term.commitIndex || baseIndex > term.baseIndex) {
        term.commitIndex = append.getRange().getCommitIndex();
        term.baseIndex = Math.max(term.baseIndex, baseIndex);
        checkInstalledSet();
      }
    }
  }

  /** Returns whether the witnesses' newest set has no member at {@code site}. */
  boolean isRecordedAbsent(Location site) {
    return configuration.getInSyncList().stream().noneMatch(member -> getLocation(member) == site);
  }

  /** Returns whether a store at {@code site} has acknowledged the committed {@code position}. */
  boolean isStoredAt(Location site, LogPosition position) {
    return termsByNumber.entrySet().stream()
        .filter(term -> term.getKey() >= position.getTerm())
        .flatMap(term -> term.getValue().indexesByProcess.entrySet().stream())
        .anyMatch(
            held -> getLocation(held.getKey()) == site && held.getValue() >= position.getIndex());
  }

  private void checkInstalledSet() {
    Term term = getTerm(configuration.getInstalledTerm());
    if (term.leader == null) {
      return;
    }
    checkCommit(term, configuration.getInSyncList(), "the installed");
    Location standby = getLocation(term.leader).getOtherSite();
    if (!allMatchAt(
        configuration.getInSyncList(), standby, m -> term.holdsIndex(m, term.baseIndex))) {
      throw new InvariantViolation(
          "the standby holds the base", "baseIndex=" + term.baseIndex + " " + configuration);
    }
  }

  private void checkCommit(Term term, List<Member> members, String description) {
    if (term.leader == null) {
      return;
    }
    Location site = getLocation(term.leader);
    Predicate<Member> holdsCommit = member -> term.holdsIndex(member, term.commitIndex);
    if (!allMatchAt(members, site, holdsCommit)
        || listSecondLocations(members, site).stream()
            .noneMatch(location -> allMatchAt(members, location, holdsCommit))) {
      throw new InvariantViolation(
          description + " set holds every committed entry",
          "commitIndex=%d members=%s acknowledged=%s"
              .formatted(term.commitIndex, members, term.indexesByProcess));
    }
  }

  /** Looks for two locations that could have committed an entry that no sealed disk must hold. */
  private void checkSeals(Term term) {
    ShardConfiguration previous = term.predecessor;
    if (previous == null || previous.getAdoptSurvivors()) {
      return;
    }
    Member previousLeader = getTerm(previous.getInstalledTerm()).leader;
    if (previousLeader == null) {
      return;
    }
    Location site = getLocation(previousLeader);
    List<Member> members = previous.getInSyncList();
    for (Location rolledBack : Location.values()) {
      Predicate<Member> mayLackEntry =
          member ->
              !term.sealedProcesses.contains(member)
                  && (getLocation(member) == rolledBack
                      || term.sealedProcesses.stream()
                          .noneMatch(process -> process.getNode().equals(member.getNode())));
      if (allMatchAt(members, site, mayLackEntry)
          && listSecondLocations(members, site).stream()
              .anyMatch(location -> allMatchAt(members, location, mayLackEntry))) {
        throw new InvariantViolation(
            "a new term seals every commit path",
            "rolledBack=%s sealed=%s %s".formatted(rolledBack, term.sealedProcesses, previous));
      }
    }
  }

  /** A cluster with a retired site has only {@code site} itself. */
  private List<Location> listSecondLocations(List<Member> members, Location site) {
    List<Location> locations = new ArrayList<>(List.of(site.getOtherSite(), Location.THIRD));
    locations.removeIf(location -> allMatchAt(members, location, _ -> false));
    return locations.isEmpty() ? List.of(site) : locations;
  }

  private boolean allMatchAt(List<Member> members, Location location, Predicate<Member> condition) {
    return members.stream().filter(member -> getLocation(member) == location).allMatch(condition);
  }

  private Location getLocation(Member member) {
    return topology.getNode(member.getNode()).location();
  }

  private Term getTerm(long number) {
    return termsByNumber.computeIfAbsent(number, _ -> new Term());
  }
}
