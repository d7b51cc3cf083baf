package dev.lantern.payments.client;

import java.util.function.Consumer;

/**
 * A check in another shard that must pass before a payment is sent. It runs while the intent
 * commits, so it adds no round trip. A payment whose check fails is NOT_SENT.
 */
@FunctionalInterface
public interface SendCondition {
  SendCondition NONE = onDecided -> onDecided.accept(true);

  /**
   * Called at most once, when the intent is granted.
   *
   * @param onDecided called exactly once with whether to send, possibly from within this method
   */
  void awaitDecision(Consumer<Boolean> onDecided);

  /** Called once with the submission's result, whether or not it had a grant. */
  default void handleResult(SubmissionResult result) {}
}
