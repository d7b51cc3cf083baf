package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.proto.AuditCheckpoint;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.shard.Leadership;
import java.util.List;
import java.util.function.Consumer;

/** The leader's part in {@code lantern ledger check}. */
record AuditService(AppliedState state, ShardLeader leader, Proposer proposer, Topology topology) {
  void registerHandlers() {
    Leadership leadership = leader.getLeadership();
    leadership.registerHandler(StartAudit.getDefaultInstance(), this::handleStart);
    leadership.registerHandler(AuditCheckpoint.getDefaultInstance(), this::handleCommit);
  }

  private void handleStart(StartAudit request, Consumer<Message> responder) {
    if (request.getFromTimeMs() == 0) {
      proposeAudit(request, 0, responder);
      return;
    }
    leader.submitBulkRead(() -> {
      CreationTimeSearch search = new CreationTimeSearch(state);
      StartAudit.Builder resolved = request.toBuilder();
      resolved
          .getScopeBuilder()
          .setFirstSequence(search.findFirstSequence(request.getFromTimeMs()));
      long endSequence =
          request.getToTimeMs() == 0 ? 0 : search.findFirstSequence(request.getToTimeMs());
      proposeAudit(resolved.build(), endSequence, responder);
    });
  }

  /** Before format 4 an audit has no scope, and reads every record. */
  private void proposeAudit(StartAudit request, long endSequence, Consumer<Message> responder) {
    ShardCommand.Builder command = ShardCommand.newBuilder().setAuditId(request.getAuditId());
    if (request.hasScope() && hasFormat4()) {
      command.setAuditScope(request.getScope());
    }
    proposer.proposeCommand(
        command,
        _ ->
            responder.accept(
                AuditStarted.newBuilder()
                    .addAllNodes(listInSyncStores())
                    .setPeriodEndSequence(endSequence)
                    .build()));
  }

  private void handleCommit(AuditCheckpoint checkpoint, Consumer<Message> responder) {
    if (hasFormat4()) {
      proposer.proposeCommand(
          ShardCommand.newBuilder().setAuditCheckpoint(checkpoint),
          _ -> responder.accept(AuditStarted.getDefaultInstance()));
    }
  }

  private boolean hasFormat4() {
    return ClusterFormat.hasFormat4(leader.getLeadership().getClusterView());
  }

  private List<String> listInSyncStores() {
    return leader
        .getLeadership()
        .getClusterView()
        .getShards(state.getShard())
        .getInSyncList()
        .stream()
        .map(Member::getNode)
        .filter(node -> topology.getNode(node).role() == Role.STORE)
        .distinct()
        .toList();
  }
}
