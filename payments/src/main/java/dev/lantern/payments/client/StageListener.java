package dev.lantern.payments.client;

import dev.lantern.payments.proto.OperationOrBuilder;

/** Learns how long each stage of an operation took, once the result of its send has committed. */
@FunctionalInterface
public interface StageListener {
  /**
   * Takes four consecutive durations, on the client's loop.
   *
   * @param queueNanos from the request's arrival at an edge or gateway until its submission
   * @param intentNanos until the intent had committed, retries included
   * @param acquirerNanos until the acquirer's result, the wait for a connection included
   * @param outcomeNanos until that result had committed
   */
  void recordStages(
      OperationOrBuilder operation,
      long queueNanos,
      long intentNanos,
      long acquirerNanos,
      long outcomeNanos);
}
