package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.LogSummary;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.Seal;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The first steps of R5: seal the old in-sync set, then adopt the best sealed log. If the operator
 * has ordered to adopt the survivors, the best log can be on any node, so all are sealed.
 */
final class Election implements ShardRole {
  private enum Phase {
    SEALING,
    COPYING,
    ADOPTED,
    FAILED
  }

  /** Restarted members may have old disks, so the others get this long to offer a better log. */
  private static final int RESTART_GRACE_TICKS = 40;

  /** After this long the cause can be this candidate's own link, and another one gets a turn. */
  static final int LOG_REPLICA_TIMEOUT_TICKS = 80;

  private final ShardContext context;
  private final Fetcher fetcher;
  private final Consumer<LogPosition> onAdopted;
  private final Map<Member, LogSummary> sealedLogs = new LinkedHashMap<>();

  /** These have no part in the choice of the log, but can be further sources of it. */
  private final Map<Member, LogSummary> lateSealedLogs = new LinkedHashMap<>();

  private ShardConfiguration configuration;
  private Phase phase = Phase.SEALING;
  private int graceTicks;
  private int stallTicks;

  /** {@code onAdopted} receives the result of {@link #findConservativeBase}. */
  Election(
      ShardContext context,
      ShardConfiguration configuration,
      Fetcher fetcher,
      Consumer<LogPosition> onAdopted) {
    this.context = context;
    this.configuration = configuration;
    this.fetcher = fetcher;
    this.onAdopted = onAdopted;
  }

  void start() {
    sendSeals();
    context.log().sync(() -> handleSealResult(context.getSelf(), getOwnSummary()));
  }

  void abandon() {
    phase = Phase.FAILED;
    fetcher.cancelRequest();
  }

  boolean hasFailed() {
    return phase == Phase.FAILED;
  }

  int getStallTicks() {
    return stallTicks;
  }

  /** Returns whether this candidate needs a log replica's seal if the other site is lost (R5). */
  static boolean needsLogReplicaSeal(ShardContext context, ShardConfiguration configuration) {
    Location otherSite = context.getLocation(context.getSelf().getNode()).getOtherSite();
    return configuration.getInstalledSite().equals(otherSite.getLabel());
  }

  /** Returns whether the election waits for a log replica, as another candidate's would too. */
  boolean isWaitingForLogReplica() {
    if (phase == Phase.COPYING) {
      return fetcher.isBusy()
          && context.isLogReplica(fetcher.getSourceNode())
          && stallTicks < LOG_REPLICA_TIMEOUT_TICKS;
    }
    return phase == Phase.SEALING
        && needsLogReplicaSeal(context, configuration)
        && stallTicks < LOG_REPLICA_TIMEOUT_TICKS
        && sealedLogs.keySet().stream().map(Member::getNode).noneMatch(context::isLogReplica);
  }

  /**
   * Returns the latest base that is safe without knowing what the other site holds (R4): the start
   * of this log, unless there is an installed base that this log includes. That one must not move,
   * although a rebuilt log starts after it. A sealed log replica's tail starts at an earlier base.
   * The other site can lack the start of a rebuilt log, so an earlier known base takes precedence
   * if a sealed log replica has the entries between the two, or if the journal is known to be
   * rebuilt. Without those entries no log replica can join, and the set waits for the other site.
   */
  private LogPosition findConservativeBase() {
    if (configuration.getInstalledTerm() > 0 && context.holdsBase(configuration)) {
      return configuration.getBase();
    }
    long index = context.log().getStart().getIndex();
    LogPosition knownBase = context.replicatedLog().getKnownBase();
    Member self = context.getSelf();
    boolean isRebuilt =
        RebuiltJournals.mayStartAfterStandby(
            configuration,
            self,
            context.getLocation(self.getNode()),
            context.log().hasRebuiltStart());
    if (knownBase.getIndex() < index && (isRebuilt || hasSealedTailFrom(knownBase))) {
      return knownBase;
    }
    for (Map.Entry<Member, LogSummary> sealed : sealedLogs.entrySet()) {
      if (context.isLogReplica(sealed.getKey().getNode())) {
        index = Math.max(index, sealed.getValue().getStartIndex());
      }
    }
    return context.log().getPositionAt(Math.min(index, context.replicatedLog().getCommitIndex()));
  }

  /** Returns whether a sealed log replica has every entry from {@code base} to this log's start. */
  private boolean hasSealedTailFrom(LogPosition base) {
    return sealedLogs.entrySet().stream()
        .filter(sealed -> context.isLogReplica(sealed.getKey().getNode()))
        .map(Map.Entry::getValue)
        .anyMatch(summary ->
            summary.getStartIndex() <= base.getIndex()
                && context.log().containsPosition(summary.getLast()));
  }

  void updateConfiguration(ShardConfiguration newConfiguration) {
    configuration = newConfiguration;
  }

  @Override
  public void handleTick() {
    if (phase != Phase.SEALING) {
      stallTicks = fetcher.getStallTicks();
      return;
    }
    // The witnesses judge this node's own disk by its report.
    stallTicks = context.log().isDurable() ? stallTicks + 1 : 0;
    sendSeals();
    if (evaluateQuorum() == SealQuorum.RESTARTED_MEMBERS && graceTicks < RESTART_GRACE_TICKS) {
      graceTicks++;
      stallTicks = 0;
    }
    adoptIfSealed();
  }

  void handleSealResult(Member process, LogSummary summary) {
    if (phase == Phase.SEALING) {
      sealedLogs.put(process, summary);
      adoptIfSealed();
    } else {
      lateSealedLogs.put(process, summary);
    }
  }

  private LogSummary getOwnSummary() {
    return context.replicatedLog().getSummary();
  }

  private void sendSeals() {
    for (String node : getUnsealedNodes()) {
      if (!node.equals(context.getSelf().getNode())) {
        context.sendMessage(node, ShardMessage.newBuilder().setSeal(Seal.getDefaultInstance()));
      }
    }
  }

  private List<String> getUnsealedNodes() {
    Stream<String> nodes =
        configuration.getAdoptSurvivors()
            ? Stream.of(Role.STORE, Role.LOG_REPLICA)
                .flatMap(role -> context.loop().topology().getNodes(role).stream())
                .map(Topology.Node::name)
            : configuration.getInSyncList().stream().map(Member::getNode);
    return nodes
        .filter(node -> sealedLogs.keySet().stream().noneMatch(p -> p.getNode().equals(node)))
        .toList();
  }

  private SealQuorum evaluateQuorum() {
    Map<Member, Long> lastTerms = new LinkedHashMap<>();
    sealedLogs.forEach((process, summary) -> lastTerms.put(process, summary.getLast().getTerm()));
    return SealQuorum.evaluate(configuration, lastTerms, context.loop().topology());
  }

  private void adoptIfSealed() {
    boolean isSealed =
        switch (evaluateQuorum()) {
          case INSUFFICIENT -> false;
          case RESTARTED_MEMBERS ->
              graceTicks >= RESTART_GRACE_TICKS || getUnsealedNodes().isEmpty();
          case CONTINUOUS_MEMBERS -> true;
        };
    if (!isSealed || !sealedLogs.containsKey(context.getSelf())) {
      return;
    }
    Comparator<Map.Entry<Member, LogSummary>> order =
        Map.Entry.comparingByValue(
            Comparator.comparing(LogSummary::getLast, LogPositions.ORDER)
                .thenComparingLong(LogSummary::getCommitIndex));
    Map.Entry<Member, LogSummary> best = Collections.max(sealedLogs.entrySet(), order);
    LogPosition target = best.getValue().getLast();
    List<Map.Entry<Member, LogSummary>> logs = new ArrayList<>(sealedLogs.entrySet());
    if (configuration.getAdoptSurvivors()) {
      if (LogPositions.isAfter(configuration.getAdoptionTarget(), target)) {
        return;
      }
      // In this order, each log can close the gap to the next.
      logs.sort(order);
    }
    phase = Phase.COPYING;
    // Entries that are known to be committed are applied as they arrive, and leave memory.
    adoptLog(best.getKey().getNode(), target, logs.iterator());
  }

  private void adoptLog(
      String sourceNode, LogPosition target, Iterator<Map.Entry<Member, LogSummary>> untriedLogs) {
    copyLog(
        sourceNode,
        target,
        this::finishAdoption,
        () -> copyTrimmedEntries(sourceNode, target, untriedLogs));
  }

  /**
   * The source has trimmed entries that this log lacks. A sealed log that ends in the term of
   * {@code target} is a prefix of the source's, and may still have them. Among survivors, so may
   * any log that is newer than this one.
   */
  private void copyTrimmedEntries(
      String sourceNode, LogPosition target, Iterator<Map.Entry<Member, LogSummary>> untriedLogs) {
    while (untriedLogs.hasNext()) {
      Map.Entry<Member, LogSummary> sealed = untriedLogs.next();
      String node = sealed.getKey().getNode();
      LogPosition last = sealed.getValue().getLast();
      boolean mayCloseGap =
          configuration.getAdoptSurvivors()
              ? LogPositions.isAfter(last, context.log().getLast())
              : last.getTerm() == target.getTerm();
      if (!node.equals(sourceNode) && mayCloseGap) {
        copyLog(
            node,
            last,
            () -> adoptLog(sourceNode, target, untriedLogs),
            () -> copyTrimmedEntries(sourceNode, target, untriedLogs));
        return;
      }
    }
    phase = Phase.FAILED;
  }

  /** Copies until this log holds {@code target}, the last position that the source had sealed. */
  private void copyLog(String sourceNode, LogPosition target, Runnable onCopied, Runnable onGap) {
    if (context.replicatedLog().includesPosition(target)) {
      onCopied.run();
      return;
    }
    fetcher.fetchEntries(
        () -> findSources(sourceNode, target),
        false,
        outcome -> {
          switch (outcome) {
            case COPIED_ENTRIES -> copyLog(sourceNode, target, onCopied, onGap);
            case GAP -> onGap.run();
            case UP_TO_DATE -> {
              // A delta can have taken this log to the target.
              if (context.replicatedLog().includesPosition(target)) {
                onCopied.run();
              } else {
                phase = Phase.FAILED;
              }
            }
          }
        });
  }

  /** Log replicas all hold the log from the base, so one can replace another with the same end. */
  private List<String> findSources(String sourceNode, LogPosition target) {
    Stream<String> logReplicas =
        Stream.concat(sealedLogs.entrySet().stream(), lateSealedLogs.entrySet().stream())
            .filter(sealed -> sealed.getValue().getLast().equals(target))
            .map(sealed -> sealed.getKey().getNode())
            .filter(node -> context.isLogReplica(node) && context.isLogReplica(sourceNode));
    return Stream.concat(Stream.of(sourceNode), logReplicas).distinct().toList();
  }

  private void finishAdoption() {
    phase = Phase.ADOPTED;
    ReplicatedLog replicatedLog = context.replicatedLog();
    long commitIndex =
        sealedLogs.values().stream().mapToLong(LogSummary::getCommitIndex).max().orElse(0);
    if (replicatedLog.includesPosition(configuration.getBase())) {
      commitIndex = Math.max(commitIndex, configuration.getBase().getIndex());
    }
    replicatedLog.advanceCommitIndex(Math.min(commitIndex, context.log().getLastIndex()));
    replicatedLog.recordBase(configuration.getInitialBase());
    sealedLogs.values().forEach(summary -> replicatedLog.recordBase(summary.getBase()));
    onAdopted.accept(findConservativeBase());
  }
}
