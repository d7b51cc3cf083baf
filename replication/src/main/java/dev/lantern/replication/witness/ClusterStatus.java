package dev.lantern.replication.witness;

import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochChange;
import dev.lantern.replication.proto.OperatorAction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One witness's description of the cluster, in the shape of the admin API.
 *
 * @param activeSite null while the epoch is being revoked
 * @param phase active, draining or revoking
 * @param transitionReason the cause of the last change of phase within this epoch
 * @param serving whether the active site has a live gateway and every shard serves
 * @param payments whether merchants' payments are served, which takes more than {@code serving}
 * @param takeoverObstacle why the standby cannot take over, or null if it can
 * @param standbyInSync whether every shard has an in-sync member in the standby site
 * @param fullyReplicated whether every shard's in-sync stores are exactly its replicas, and lack no
 *     segment
 * @param upgradeWaitingFor the nodes, down or of an older release, that keep the format version
 *     down
 * @param movingReplicas whether replicas are still moving to an added store or off a retired one
 * @param moveObstacle the failed store for which a move waits, with the remedy, or null
 */
public record ClusterStatus(
    long epoch,
    @Nullable String activeSite,
    String phase,
    @Nullable String incomingSite,
    @Nullable String transitionReason,
    boolean serving,
    Payments payments,
    @Nullable String takeoverObstacle,
    boolean standbyInSync,
    boolean fullyReplicated,
    boolean movingReplicas,
    @Nullable String moveObstacle,
    @Nullable String retiredSite,
    boolean recoveryHold,
    long revision,
    String witnessLeader,
    int formatVersion,
    List<String> upgradeWaitingFor,
    List<Site> sites,
    List<AcquirerStatus> acquirers,
    List<Node> nodes,
    List<Shard> shards,
    List<Takeover> epochHistory,
    List<Audit> auditLog) {

  /** Accepts the status of a witness of release 0.1.0, which lacks the newer members. */
  public ClusterStatus {
    acquirers = Objects.requireNonNullElse(acquirers, List.of());
    upgradeWaitingFor = Objects.requireNonNullElse(upgradeWaitingFor, List.of());
    payments =
        Objects.requireNonNullElse(
            payments,
            serving && !recoveryHold
                ? new Payments(Payments.SERVED, List.of(), 0)
                : new Payments(
                    recoveryHold ? Payments.NOT_SERVED : Payments.PARTLY_SERVED,
                    List.of(recoveryHold ? "the recovery hold is set" : "a shard or site is down"),
                    0));
  }

  /**
   * Whether new payments are served.
   *
   * @param causes empty only if the state is {@code served}
   * @param unservedPercent the active site's recent requests that were refused, pending or failed
   */
  public record Payments(String state, List<String> causes, int unservedPercent) {
    public static final String SERVED = "served";
    public static final String PARTLY_SERVED = "partly_served";
    public static final String NOT_SERVED = "not_served";
  }

  /**
   * What a site does, or could do if it were active.
   *
   * @param reachableAcquirerCount of the best connected gateway
   * @param reachableAcquirers those that any gateway reaches; null from a witness of release 0.1.0
   * @param slowness the slow node whose work no other of the site can take, or null
   */
  public record Site(
      String name,
      int liveGatewayCount,
      boolean ingressReachable,
      int reachableAcquirerCount,
      @Nullable List<String> reachableAcquirers,
      int servableShardCount,
      @Nullable String slowness) {}

  /**
   * One node.
   *
   * @param fault why the node counts as failed, or null
   * @param inService false for a store that is retired or not yet added
   * @param rebuild null unless a working store rebuilds replicas
   * @param segments null except for a working store of release 0.4.0 or later
   * @param speed null for a witness, and from a witness of release 0.3.0
   */
  public record Node(
      String name,
      String role,
      String location,
      @Nullable String fault,
      boolean inService,
      int replicaCount,
      int leaderCount,
      long journalBytes,
      @Nullable RebuildSummary rebuild,
      @Nullable SegmentSummary segments,
      @Nullable Speed speed) {
    public Optional<String> findSlowness() {
      return Optional.ofNullable(speed).map(Speed::slowness);
    }
  }

  /**
   * How promptly a node works.
   *
   * @param slowness why the node counts as slow, or null
   * @param stalledPercents the share of each 5 s of the last minute in which it could not work,
   *     oldest first
   * @param intentLatencyMs the recent mean of the fastest shard that it leads, or null
   */
  public record Speed(
      @Nullable String slowness, List<Integer> stalledPercents, @Nullable Long intentLatencyMs) {}

  /**
   * One shard.
   *
   * @param state serving, electing, leaderless or stalled
   * @param standbyLagEntries how far the standby's best replica is behind the commit index
   */
  public record Shard(
      int shard,
      String state,
      long term,
      @Nullable String leader,
      List<String> inSync,
      List<String> replicas,
      long commitIndex,
      long standbyLagEntries) {}

  /** One change of epoch. */
  public record Takeover(
      long epoch, String previousSite, String activeSite, String reason, Instant time) {
    static Takeover fromChange(EpochChange change) {
      return new Takeover(
          change.getEpoch(),
          change.getPreviousSite(),
          change.getActiveSite(),
          change.getReason(),
          Instant.ofEpochMilli(change.getTimeMillis()));
    }
  }

  /** One accepted operator command. */
  public record Audit(
      String action, String target, String operator, String reason, long epoch, Instant time) {
    static Audit fromRecord(AuditRecord record) {
      List<String> settings = RoutingRules.describeRule(record.getCommand().getRouting());
      return new Audit(
          formatAction(record.getCommand().getAction()),
          record.getCommand().getTarget()
              + (settings.isEmpty() ? "" : ": " + String.join("; ", settings)),
          record.getCommand().getOperator(),
          record.getCommand().getReason(),
          record.getEpoch(),
          Instant.ofEpochMilli(record.getTimeMillis()));
    }
  }

  /** Returns the admin API's name of {@code action}, such as {@code retire-site}. */
  public static String formatAction(OperatorAction action) {
    return action.name().replace("OPERATOR_ACTION_", "").replace('_', '-').toLowerCase(Locale.ROOT);
  }

  /** Returns {@code duration} in seconds, or from two minutes in minutes. */
  public static String formatDuration(Duration duration) {
    long seconds = Math.ceilDiv(duration.toMillis(), 1000);
    return seconds < 120 ? seconds + " s" : Math.round(seconds / 60.0) + " min";
  }

  static String formatPhase(ClusterView view) {
    return view.getPhase().name().replace("EPOCH_PHASE_", "").toLowerCase(Locale.ROOT);
  }
}
