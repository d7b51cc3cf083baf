package dev.lantern.replication.witness;

import dev.lantern.replication.cluster.ClusterRecords;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import dev.lantern.replication.proto.StoreReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What one witness knows about one node. Times are {@link ClusterHealth#getNowMillis} values. */
final class NodeHealth {
  private static final long NEVER_MILLIS = Long.MIN_VALUE / 2;
  private static final long SUSPECT_SILENCE_MILLIS = 300;
  private static final long FAILED_SILENCE_MILLIS = 600;
  private static final long SUSPECT_DISK_STALL_MILLIS = 300;
  private static final long FAILED_DISK_STALL_MILLIS = Journal.FAILED_STALL_MILLIS;
  private static final double REQUEST_DECAY_MILLIS = 500;

  /** An index of {@link #report}, filled on first use. */
  private final Map<Integer, ReplicaReport> replicasByShard = new HashMap<>();

  private final RecentResponses recentResponses = new RecentResponses();
  private StallHistory stallHistory = new StallHistory();
  private NodeReport report = NodeReport.getDefaultInstance();
  private NodeReport outdatedReport = NodeReport.getDefaultInstance();
  private Optional<NodeSettings> settings = Optional.empty();
  private long previousIncarnation;
  private long reportMillis = NEVER_MILLIS;
  private long merchantRequestMillis = NEVER_MILLIS;
  private long outdatedReportMillis = NEVER_MILLIS;
  private double recentRequestCount;
  private long failureMillis;
  private long copyMillis = NEVER_MILLIS;
  private boolean isLastReportForeign;

  /** Returns whether the journal of {@code report} belongs to another cluster than {@code view}. */
  static boolean isForeign(NodeReport report, ClusterView view) {
    StoreReport store = report.getStore();
    boolean hasEntries =
        store.getReplicasList().stream().anyMatch(replica -> replica.getLast().getIndex() > 0);
    return ClusterRecords.isForeign(store.getMember(), store.getCluster(), hasEntries, view);
  }

  /** Keeps {@code next} unless it is a duplicate or was overtaken by a later report. */
  void recordReport(NodeReport next, long nowMillis) {
    if (next.getIncarnation() == report.getIncarnation()) {
      if (next.getSentNanos() - report.getSentNanos() <= 0) {
        return;
      }
      recentResponses.recordCounts(
          report.getGateway().getResponses(), next.getGateway().getResponses(), nowMillis);
      long newRequestCount =
          next.getGateway().getMerchantRequestCount()
              - report.getGateway().getMerchantRequestCount();
      if (newRequestCount > 0) {
        recentRequestCount = getRecentRequestCount(nowMillis) + newRequestCount;
        merchantRequestMillis = nowMillis;
      }
    } else if (next.getIncarnation() == previousIncarnation
        && nowMillis - reportMillis < SUSPECT_SILENCE_MILLIS) {
      return;
    } else {
      previousIncarnation = report.getIncarnation();
      settings = Optional.empty();
      stallHistory = new StallHistory();
    }
    stallHistory.recordReport(next.getStallsList(), nowMillis);
    if (next.hasSettings()) {
      settings = Optional.of(next.getSettings());
    }
    if (getProcessCondition(nowMillis) == NodeCondition.FAILED || isDiskSlow()) {
      failureMillis = nowMillis;
    }
    for (ReplicaReport replica : next.getStore().getReplicasList()) {
      if (hasCopiedEntries(replica)) {
        copyMillis = nowMillis;
      }
    }
    report = next;
    reportMillis = nowMillis;
    isLastReportForeign = false;
    replicasByShard.clear();
  }

  /**
   * Notes a report that was ignored, because the sender's release predates the cluster's format.
   */
  void recordOutdatedReport(NodeReport next, long nowMillis) {
    outdatedReport = next;
    outdatedReportMillis = nowMillis;
  }

  /** Notes a report that was ignored, because the sender's journal is another cluster's. */
  void recordForeignReport() {
    isLastReportForeign = true;
  }

  /** Returns the newest report, or the default instance if there has been none. */
  NodeReport getReport() {
    return report;
  }

  /** Returns the settings that the newest process has reported. Release 0.1.0 reports none. */
  Optional<NodeSettings> findSettings() {
    return settings;
  }

  /** Returns when the process or its disk last recovered from a failure, or first reported. */
  long getFailureMillis() {
    return failureMillis;
  }

  /** Returns when a candidate on this node last copied entries of the log that it adopts. */
  long getCopyMillis() {
    return copyMillis;
  }

  boolean hasSeenLaterState(ClusterView view) {
    if (isForeign(report, view)) {
      // It arrived before this witness knew the cluster's id.
      return false;
    }
    for (ReplicaReport replica : report.getStore().getReplicasList()) {
      if (replica.getShard() >= view.getShardsCount()
          || replica.getTerm() > view.getShards(replica.getShard()).getTerm()) {
        return true;
      }
    }
    return report.getViewRevision() > view.getRevision();
  }

  StallHistory getStallHistory() {
    return stallHistory;
  }

  RecentResponses getRecentResponses() {
    return recentResponses;
  }

  long getMerchantRequestMillis() {
    return merchantRequestMillis;
  }

  /** Returns the number of merchant requests, with weights that fall exponentially with age. */
  double getRecentRequestCount(long nowMillis) {
    return recentRequestCount
        * StrictMath.exp((merchantRequestMillis - nowMillis) / REQUEST_DECAY_MILLIS);
  }

  /** Returns the node's replica of {@code shard}; one that it does not report is empty. */
  ReplicaReport getReplica(int shard) {
    if (replicasByShard.isEmpty()) {
      for (ReplicaReport replica : report.getStore().getReplicasList()) {
        replicasByShard.put(replica.getShard(), replica);
      }
    }
    return replicasByShard.getOrDefault(shard, ReplicaReport.getDefaultInstance());
  }

  /** Returns the node's journal if it still reports, even if the node cannot serve from it. */
  Optional<StoreReport> findJournalReport(long nowMillis) {
    if (getSilenceCondition(nowMillis) != NodeCondition.FAILED) {
      return Optional.of(report.getStore());
    }
    return Optional.of(outdatedReport.getStore())
        .filter(_ -> nowMillis - outdatedReportMillis < FAILED_SILENCE_MILLIS);
  }

  /** Returns the condition of the process and its disk, regardless of who can reach it. */
  NodeCondition getProcessCondition(long nowMillis) {
    return getSilenceCondition(nowMillis).selectWorse(getDiskCondition());
  }

  /** Returns whether the node misses the responses of a majority of the witnesses. */
  boolean missesWitnessResponses() {
    return report.getSilentWitnessesCount() >= 2;
  }

  /** Returns whether the node's only fault is a disk that completes every write late. */
  boolean hasOnlySlowDisk(long nowMillis) {
    return isDiskSlow()
        && getProcessCondition(nowMillis) != NodeCondition.FAILED
        && report.getSettingsConflict().isEmpty()
        && !missesWitnessResponses();
  }

  /** Describes why the node itself has failed, if it has. */
  Optional<String> findFault(long nowMillis) {
    if (getSilenceCondition(nowMillis) == NodeCondition.FAILED) {
      if (isLastReportForeign) {
        return Optional.of("has the data directory of another cluster");
      }
      return Optional.of(
          nowMillis - outdatedReportMillis < FAILED_SILENCE_MILLIS
              ? "runs an older release than the cluster's format allows"
              : "sends no reports");
    }
    if (getDiskCondition() == NodeCondition.FAILED || isDiskSlow()) {
      return Optional.of("has a stalled disk");
    }
    if (!report.getSettingsConflict().isEmpty()) {
      return Optional.of(report.getSettingsConflict());
    }
    return missesWitnessResponses()
        ? Optional.of("receives no responses from the witnesses")
        : Optional.empty();
  }

  private boolean hasCopiedEntries(ReplicaReport next) {
    return next.getRole() == ReplicaRole.REPLICA_ROLE_CANDIDATE
        && next.getLast().getTerm() < next.getTerm()
        && getReplica(next.getShard()).getTerm() == next.getTerm()
        && next.getLast().getIndex() > getReplica(next.getShard()).getLast().getIndex();
  }

  private NodeCondition getSilenceCondition(long nowMillis) {
    return NodeCondition.classifyDelay(
        nowMillis - reportMillis, SUSPECT_SILENCE_MILLIS, FAILED_SILENCE_MILLIS);
  }

  private boolean isDiskSlow() {
    return report.getStore().getPersistentStallMillis() != 0;
  }

  /** A slow disk still serves as a follower's, until a write takes over twice its usual time. */
  private NodeCondition getDiskCondition() {
    return NodeCondition.classifyDelay(
        Integer.toUnsignedLong(report.getStore().getDiskStallMillis())
            - 2 * Integer.toUnsignedLong(report.getStore().getPersistentStallMillis()),
        SUSPECT_DISK_STALL_MILLIS,
        FAILED_DISK_STALL_MILLIS);
  }
}
