package dev.lantern.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks the responses that edges give to the calls for one operation of a merchant (I2, I3). */
public final class CallChecker {
  private static final long DECISION_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * A call at the time of its response.
   *
   * @param wasFinalAtStart whether an earlier call had received the outcome before this one began
   * @param isOnlyCall whether the merchant has made no other call for the operation
   */
  public record Call(boolean wasFinalAtStart, boolean isOnlyCall, long durationNanos) {}

  private final String name;
  private final boolean hasKey;
  private @Nullable String finalResponse;

  /** {@code hasKey} is false for a capture without an idempotency key. */
  public CallChecker(String name, boolean hasKey) {
    this.name = name;
    this.hasKey = hasKey;
  }

  public boolean isFinal() {
    return finalResponse != null;
  }

  /** {@code outcome} is what a shard has told a gateway about the key, if anything. */
  public void checkResponse(Call call, MerchantResponse response, @Nullable Operation outcome) {
    int status = response.getStatus();
    String text = status + " " + new String(response.getBody(), UTF_8);
    boolean isReplay = response.hasHeader(MerchantResponse.IDEMPOTENT_REPLAYED);
    if (status == 503 || status == 429) {
      return;
    }
    // The merchant's own repetition of a capture without a key finds the payment captured.
    boolean isRepeatedCapture = status == 400 && !hasKey && !call.isOnlyCall();
    requireInvariant(
        status == 200 || status == 202 || status == 402 || isRepeatedCapture,
        "a valid call is not refused",
        text);
    requireInvariant(!(isReplay && call.isOnlyCall()), "a replay by an edge is invisible", text);
    if (hasKey) {
      checkKeyedResponse(call, status, text, isReplay, outcome);
    }
    if (status != 202) {
      finalResponse = text;
    }
  }

  private void checkKeyedResponse(
      Call call, int status, String text, boolean isReplay, @Nullable Operation outcome) {
    requireInvariant(isReplay || !call.wasFinalAtStart(), "an outcome is replayed", text);
    if (status == 202) {
      return;
    }
    requireInvariant(
        outcome != null && (status == 200) == (outcome.getOutcome() == Outcome.APPROVED),
        "a response has the committed outcome",
        text);
    requireInvariant(
        finalResponse == null || finalResponse.equals(text), "a key has one response", text);
  }

  /** Checks the only call of a merchant that never retries, in a schedule with a single fault. */
  public void checkUndisturbedCall(Call call, MerchantResponse response) {
    int status = response.getStatus();
    String text = status + " " + new String(response.getBody(), UTF_8);
    requireInvariant(status <= 402, "one fault causes no error", text);
    requireInvariant(
        status != 202 || !hasKey || call.durationNanos() >= DECISION_WAIT_NANOS,
        "a call waits for its payment's decision",
        text);
  }

  private void requireInvariant(boolean holds, String invariant, String response) {
    if (!holds) {
      throw new InvariantViolation(invariant, name + ": " + response);
    }
  }
}
