package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.check.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads and ends exceptions, as {@code lantern settlement} does. */
final class SimulatedOperator {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_ATTEMPT_COUNT = 60;

  private final SimulatedCluster cluster;

  SimulatedOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the open and closed exceptions. */
  List<SettlementException> readExceptions() {
    List<SettlementException> exceptions = new ArrayList<>();
    for (int shard = 1; shard <= cluster.getTopology().getPaymentShardCount(); shard++) {
      exceptions.addAll(readExceptions(shard));
    }
    return exceptions;
  }

  private List<SettlementException> readExceptions(int shard) {
    List<SettlementException> exceptions = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    do {
      ExceptionPage page =
          callShard(
              shard,
              ListExceptions.newBuilder().setWithClosed(true).setCursor(cursor).build(),
              ExceptionPage.getDefaultInstance());
      exceptions.addAll(page.getExceptionsList());
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty());
    return exceptions;
  }

  /** Runs the cluster until some gateway has obtained the response. */
  private <R extends Message> R callShard(int shard, Message request, R responsePrototype) {
    List<R> responses = new ArrayList<>();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      cluster
          .pickGateway()
          .useShardClient(client ->
              client.call(
                  shard, request, responsePrototype, CALL_TIMEOUT_NANOS, responses::add, () -> {}));
      if (cluster.getWorld().runUntil(() -> !responses.isEmpty(), CALL_TIMEOUT_NANOS)) {
        return responses.getFirst();
      }
    }
    throw new InvariantViolation("an operator gets an answer", "shard=" + shard + " " + request);
  }
}
