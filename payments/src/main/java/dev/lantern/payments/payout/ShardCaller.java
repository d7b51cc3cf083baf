package dev.lantern.payments.payout;

import com.google.protobuf.Message;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Calls the payment shards' leaders from a thread that may block. */
public interface ShardCaller {
  int getShardCount();

  /**
   * Sends {@code request}. The supplier waits for the response, and throws an OperationException
   * after a timeout.
   */
  <R extends Message> Supplier<R> startCall(int shard, Message request, R prototype);

  /** Returns the responses of all shards, starting with shard 1. */
  default <R extends Message> List<R> callAllShards(Message request, R prototype) {
    List<Supplier<R>> calls =
        IntStream.rangeClosed(1, getShardCount())
            .mapToObj(shard -> startCall(shard, request, prototype))
            .toList();
    return calls.stream().map(Supplier::get).toList();
  }
}
