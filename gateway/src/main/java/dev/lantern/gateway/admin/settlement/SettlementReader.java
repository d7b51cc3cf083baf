package dev.lantern.gateway.admin.settlement;

import com.google.protobuf.Message;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AcquirerStatus;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Status;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CorrectedBatches;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.proto.ListSettledBatches;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettledBatches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Blocking requests to the shard leaders, for admin threads. A leader that does not answer in time
 * causes status 503, so that the client tries another gateway.
 */
final class SettlementReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A request with its destination. */
  record ShardCall(int shard, Message request) {}

  private final GatewayPorts ports;

  SettlementReader(GatewayPorts ports) {
    this.ports = ports;
  }

  int getShardCount() {
    return ports.topology().getPaymentShardCount();
  }

  Status readStatus(List<AcquirerProfile> profiles) {
    List<BatchProgress> progress = readProgress(profiles);
    long nowMs = ports.scheduler().getWallClockMillis();
    List<AcquirerStatus> acquirers =
        IntStream.range(0, profiles.size())
            .mapToObj(i -> SettlementViews.toStatus(profiles.get(i), progress.get(i), nowMs))
            .toList();
    return new Status(progress.stream().anyMatch(BatchProgress::isHeld), acquirers);
  }

  /** Returns one element for each of {@code profiles}. */
  List<BatchProgress> readProgress(List<AcquirerProfile> profiles) {
    List<ShardCall> calls = new ArrayList<>();
    for (AcquirerProfile profile : profiles) {
      calls.addAll(
          addressAllShards(GetBatchStatus.newBuilder().setAcquirer(profile.name()).build()));
    }
    List<BatchStatus> statuses = callShards(calls, BatchStatus.getDefaultInstance());
    int shardCount = getShardCount();
    return IntStream.range(0, profiles.size())
        .mapToObj(i -> new BatchProgress(statuses.subList(i * shardCount, (i + 1) * shardCount)))
        .toList();
  }

  /** Returns up to {@code limit} settled batches, from {@code maxBatchId} downward. */
  List<SettledBatch> listSettledBatches(String acquirer, long maxBatchId, int limit) {
    var request =
        ListSettledBatches.newBuilder()
            .setAcquirer(acquirer)
            .setMaxBatchId(maxBatchId)
            .setLimit(limit);
    List<SettledBatch> batches =
        callShard(Transactions.HOME_SHARD, request.build(), SettledBatches.getDefaultInstance())
            .getBatchesList();
    if (batches.isEmpty()) {
      return batches;
    }
    // Another shard may have settled one more batch.
    request.setMaxBatchId(batches.getFirst().getBatchId());
    List<SettledBatches> shardResponses =
        callShards(addressAllShards(request.build()), SettledBatches.getDefaultInstance());
    return batches.stream()
        .map(batch -> CorrectedBatches.applyCorrections(batch, shardResponses))
        .toList();
  }

  List<ShardCall> addressAllShards(Message request) {
    return IntStream.rangeClosed(1, getShardCount())
        .mapToObj(shard -> new ShardCall(shard, request))
        .toList();
  }

  <R extends Message> R callShard(int shard, Message request, R responsePrototype) {
    return callShards(List.of(new ShardCall(shard, request)), responsePrototype).getFirst();
  }

  /** Sends {@code calls} concurrently, and returns their responses in the same order. */
  <R extends Message> List<R> callShards(List<ShardCall> calls, R responsePrototype) {
    if (calls.isEmpty()) {
      return List.of();
    }
    Map<Integer, R> responses = new TreeMap<>();
    return LoopCalls.awaitResult(
        ports.scheduler(),
        TIMEOUT,
        onResult -> {
          for (int i = 0; i < calls.size(); i++) {
            int index = i;
            ports
                .shardClient()
                .call(
                    calls.get(index).shard(),
                    calls.get(index).request(),
                    responsePrototype,
                    TIMEOUT.toNanos(),
                    response -> {
                      responses.put(index, response);
                      if (responses.size() == calls.size()) {
                        onResult.accept(List.copyOf(responses.values()));
                      }
                    },
                    () -> {});
          }
        });
  }
}
