package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotMessage;

/** What the parts of one shard replica share. */
record ShardContext(int shard, LoopContext loop, ShardLog log, ReplicatedLog replicatedLog) {
  Member getSelf() {
    return loop.self();
  }

  Location getLocation(String node) {
    return loop.topology().getNode(node).location();
  }

  boolean isLogReplica(String node) {
    return loop.topology().getNode(node).role() == Role.LOG_REPLICA;
  }

  /** Returns this shard's part of the journal that may be retained for an absent site (R4). */
  long getTailQuotaBytes() {
    return loop.settings().tailQuotaBytes() / loop.topology().getPaymentShardCount();
  }

  /** Replicas that catch up lose their entries at half the quota, and so cause no refusals. */
  boolean canRetainForCatchUp() {
    return log.getByteCount() <= getTailQuotaBytes() / 2;
  }

  void sendSnapshotMessage(String node, SnapshotMessage.Builder message) {
    sendMessage(node, ShardMessage.newBuilder().setSnapshot(message));
  }

  void sendHistoryMessage(String node, HistoryMessage.Builder message) {
    sendMessage(node, ShardMessage.newBuilder().setHistory(message));
  }

  /** Returns whether the log holds the base of {@code configuration}, if that has one (R4). */
  boolean holdsBase(ShardConfiguration configuration) {
    return configuration.hasBase() && replicatedLog.includesPosition(configuration.getBase());
  }

  /** Sends {@code message} to the shard's replica on {@code node}, in the promised term. */
  void sendMessage(String node, ShardMessage.Builder message) {
    message.setShard(shard).setTerm(log.getPromisedTerm()).setSender(loop.self());
    message.setClusterId(log.getClusterId());
    loop.network().send(loop.topology().getShardAddress(node, shard), message.build());
  }
}
