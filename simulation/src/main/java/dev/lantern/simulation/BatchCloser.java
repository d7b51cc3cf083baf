package dev.lantern.simulation;

import com.google.protobuf.Empty;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.replication.gateway.ShardClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Acts as an operator who repeats {@code lantern settlement close} until it succeeds. */
final class BatchCloser {
  private static final int HOME_SHARD = 1;
  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SimulatedCluster cluster;
  private final List<Close> openCloses = new ArrayList<>();
  private long firstRequestMs = Long.MAX_VALUE;
  private boolean forcesOverdueCloses;

  BatchCloser(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  long getFirstRequestMs() {
    return firstRequestMs;
  }

  boolean isFinished() {
    return openCloses.isEmpty();
  }

  /** Closes the open batch of every acquirer. */
  void startClose() {
    cluster.addTrace("Closing batches");
    firstRequestMs = Math.min(firstRequestMs, cluster.getWorld().getWallClockMillis());

    for (AcquirerProfile profile : cluster.getAcquirerLinks().getProfiles()) {
      Close close = new Close(profile.name());
      openCloses.add(close);
      close.pollStatus();
    }
  }

  /** Also requests the batch after each unfinished one, which lets a refused batch be skipped. */
  void requestNextCloses() {
    openCloses.forEach(close -> close.isNextRequested = true);
  }

  /** Makes the operator close each VOIDS_OVERDUE exception, for which a host's close waits. */
  void forceOverdueCloses() {
    forcesOverdueCloses = true;
  }

  private final class Close {
    private final String acquirer;
    private long batchId;
    private boolean isNextRequested;

    private Close(String acquirer) {
      this.acquirer = acquirer;
    }

    private void pollStatus() {
      if (openCloses.contains(this)) {
        cluster.pickGateway().useShardClient(this::readStatus);
        cluster.getWorld().schedule(POLL_PERIOD_NANOS, this::pollStatus);
      }
    }

    private void readStatus(ShardClient client) {
      client.call(
          HOME_SHARD,
          GetBatchStatus.newBuilder().setAcquirer(acquirer).build(),
          BatchStatus.getDefaultInstance(),
          POLL_PERIOD_NANOS,
          status -> handleState(client, status.getState()),
          () -> {});
    }

    private void handleState(ShardClient client, BatchState state) {
      if (batchId == 0) {
        batchId = state.getBatchId();
      }
      long requestedId =
          isNextRequested && state.getStage() != BatchStage.OPEN ? batchId + 1 : batchId;
      if (state.getBatchId() > batchId) {
        openCloses.remove(this);
      } else if (state.getRequestedBatchId() < requestedId) {
        BatchCommand.Builder request =
            BatchCommand.newBuilder()
                .setAcquirer(acquirer)
                .setBatchId(requestedId)
                .setRequestClose(true);
        sendCommand(client, SettlementCommand.newBuilder().setBatch(request));
      } else if (forcesOverdueCloses && state.getStage() == BatchStage.DRAINING) {
        ExceptionKey key = Transactions.createKey(acquirer, ExceptionKind.VOIDS_OVERDUE, batchId);
        sendCommand(client, SettlementCommand.newBuilder().setCloseException(key));
      }
    }

    private void sendCommand(ShardClient client, SettlementCommand.Builder command) {
      client.call(
          HOME_SHARD,
          command.build(),
          Empty.getDefaultInstance(),
          POLL_PERIOD_NANOS,
          _ -> {},
          () -> {});
    }
  }
}
