package dev.lantern.payments.closing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Sends calls over a link that transfers one at a time, and has a round trip of 200 ms. */
class CallWindowTest {
  private static final int MIN_SIZE = 2;
  private static final int MAX_SIZE = 64;
  private static final long ROUND_TRIP_MS = 200;

  private record Response(long arrivalMs, Runnable onEnd) {}

  private long nowMs;
  private long linkIdleAtMs;
  private long maxQueueDelayMs;
  private final Queue<Response> responses = new ArrayDeque<>();
  private final CallWindow window =
      new CallWindow(() -> TimeUnit.MILLISECONDS.toNanos(nowMs), MIN_SIZE, MAX_SIZE);

  @Test
  void growsToItsLimitOnAFastLink() {
    submitCalls(1);
    assertThat(responses).hasSize(MIN_SIZE);

    deliverResponses(200);

    assertThat(responses).hasSize(MAX_SIZE);
  }

  @Test
  void keepsTheQueueOfASlowLinkShort() {
    submitCalls(50);

    deliverResponses(500);

    assertThat(maxQueueDelayMs).isBetween(50L, 400L);
    assertThat(responses).hasSizeBetween(4, 12);
  }

  @Test
  void halvesAfterAFailureAndThenGrowsByOneCallInEachRoundTrip() {
    submitCalls(1);
    deliverResponses(200);

    window.recordFailure();
    deliverResponses(MAX_SIZE);

    assertThat(responses).hasSizeBetween(MAX_SIZE / 2, MAX_SIZE / 2 + 2);
  }

  private void submitCalls(long transferMs) {
    for (int index = 0; index < 1_000; index++) {
      window.submitCall(onEnd -> {
        maxQueueDelayMs = Math.max(maxQueueDelayMs, linkIdleAtMs - nowMs);
        linkIdleAtMs = Math.max(linkIdleAtMs, nowMs) + transferMs;
        responses.add(new Response(linkIdleAtMs + ROUND_TRIP_MS, onEnd));
      });
    }
  }

  private void deliverResponses(int count) {
    for (int index = 0; index < count; index++) {
      Response response = responses.remove();
      nowMs = response.arrivalMs();
      response.onEnd().run();
    }
  }
}
