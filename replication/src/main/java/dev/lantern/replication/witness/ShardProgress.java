package dev.lantern.replication.witness;

import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import dev.lantern.replication.proto.ShardConfiguration;

/** Follows whether one shard's appointed leader does its job, and how often leaders have not. */
final class ShardProgress {
  /** A leader ejects a silent member by itself within about 900 ms, which must come first. */
  private static final long MAX_STALL_MILLIS = 1300;

  /** A leader that waits for slow log replicas is replaced late, in case the cause is another. */
  private static final long MAX_LOG_REPLICA_WAIT_MILLIS = 15_000;

  private static final long MAX_APPOINTMENT_DELAY_MILLIS = 1500;
  private static final long STABLE_SERVICE_MILLIS = 3000;
  private static final long FIRST_BACKOFF_MILLIS = 1500;
  private static final int MAX_BACKOFF_DOUBLINGS = 3;

  /** The state of the current term. */
  enum Status {
    SERVING,
    ELECTING,
    /** The leader waits for slow log replicas, as any other leader would. */
    WAITING_FOR_LOG_REPLICAS,
    /** There is no leader, or its process has failed or restarted. */
    LEADERLESS,
    /** The leader's process is healthy but makes no progress; the cause may lie elsewhere. */
    STALLED
  }

  private Status status = Status.LEADERLESS;
  private String cause = "";
  private long term;
  private long epoch;
  private long termStartMillis;
  private long statusStartMillis;
  private int stalledTermCount;

  void observeShard(ShardConfiguration shard, ClusterHealth health) {
    long nowMillis = health.getNowMillis();
    if (shard.getTerm() != term) {
      stalledTermCount += status == Status.STALLED ? 1 : 0;
      term = shard.getTerm();
      termStartMillis = nowMillis;
    }
    Status previousStatus = status;
    status = evaluateStatus(shard, health);
    if (status != previousStatus) {
      statusStartMillis = nowMillis;
    }
    if (shard.getEpoch() != epoch || hasServedFor(STABLE_SERVICE_MILLIS, nowMillis)) {
      epoch = shard.getEpoch();
      stalledTermCount = 0;
    }
  }

  Status getStatus() {
    return status;
  }

  /** Describes a status other than SERVING and ELECTING. */
  String getCause() {
    return cause;
  }

  boolean isLeaderlessFor(long durationMillis, long nowMillis) {
    return status == Status.LEADERLESS && nowMillis - statusStartMillis >= durationMillis;
  }

  boolean hasServedFor(long durationMillis, long nowMillis) {
    return status == Status.SERVING && nowMillis - statusStartMillis >= durationMillis;
  }

  /** Returns whether a new term is due. Terms that follow stalled terms back off exponentially. */
  boolean needsNewTerm(long nowMillis) {
    long backoffMillis =
        stalledTermCount == 0
            ? 0
            : FIRST_BACKOFF_MILLIS << Math.min(stalledTermCount - 1, MAX_BACKOFF_DOUBLINGS);
    return status == Status.LEADERLESS
        || (status == Status.STALLED && nowMillis - termStartMillis >= backoffMillis);
  }

  /** Returns whether the shard is stalled although two new terms were tried within the site. */
  boolean isRepairExhausted() {
    return status == Status.STALLED && stalledTermCount >= 2;
  }

  private Status evaluateStatus(ShardConfiguration shard, ClusterHealth health) {
    if (!shard.hasLeader()) {
      return recordCause(Status.LEADERLESS, "it has no leader");
    }
    String leader = shard.getLeader().getNode();
    NodeHealth leaderHealth = health.getNode(leader);
    if (health.getCondition(leader) == NodeCondition.FAILED) {
      return recordCause(Status.LEADERLESS, leader + " " + health.findFault(leader).orElseThrow());
    }
    if (!leaderHealth.getReport().getStore().getMember().equals(shard.getLeader())) {
      return recordCause(Status.LEADERLESS, leader + " restarted");
    }
    ReplicaReport replica = leaderHealth.getReplica(shard.getShard());
    if (replica.getTerm() != term || replica.getRole() == ReplicaRole.REPLICA_ROLE_FOLLOWER) {
      return health.getNowMillis() - termStartMillis < MAX_APPOINTMENT_DELAY_MILLIS
          ? Status.ELECTING
          : recordCause(Status.STALLED, leader + " does not act on its appointment");
    }
    if (replica.getRole() == ReplicaRole.REPLICA_ROLE_FAILED_CANDIDATE) {
      return recordCause(Status.STALLED, leader + " cannot obtain the adopted log");
    }
    boolean isLeader = replica.getRole() == ReplicaRole.REPLICA_ROLE_LEADER;
    long stallMillis = Integer.toUnsignedLong(replica.getStallMillis());
    if (!isLeader) {
      // A store's candidates share its links and loops, so this one may be queued behind the
      // others.
      stallMillis = Math.min(stallMillis, health.getNowMillis() - leaderHealth.getCopyMillis());
    }
    if (stallMillis < MAX_STALL_MILLIS) {
      return isLeader ? Status.SERVING : Status.ELECTING;
    }
    return stallMillis < MAX_LOG_REPLICA_WAIT_MILLIS
            && (replica.getReachesLogReplica() || hasOnlyUnsteadyLogReplicas(shard, health))
        ? recordCause(Status.WAITING_FOR_LOG_REPLICAS, leader + " waits for slow log replicas")
        : recordCause(Status.STALLED, leader + " makes no progress");
  }

  /** Returns whether a site is absent, and the log replicas that replace it keep stalling. */
  private static boolean hasOnlyUnsteadyLogReplicas(
      ShardConfiguration shard, ClusterHealth health) {
    return shard.hasBase() && !health.hasSteadyLogReplica();
  }

  private Status recordCause(Status failedStatus, String description) {
    cause = description;
    return failedStatus;
  }
}
