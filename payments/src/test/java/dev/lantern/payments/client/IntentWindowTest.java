package dev.lantern.payments.client;

import static dev.lantern.payments.client.IntentWindow.MIN_SLOT_COUNT;
import static dev.lantern.payments.client.IntentWindow.SLOW_RESPONSE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test starts with a full window, and numbers the further requests from 1. */
final class IntentWindowTest {
  private static final int SLOT_COUNT = 3 * MIN_SLOT_COUNT;

  private long nowNanos;
  private final IntentWindow window = new IntentWindow(() -> nowNanos, SLOT_COUNT);
  private final List<Integer> sentNumbers = new ArrayList<>();
  private final List<Integer> refusedNumbers = new ArrayList<>();
  private int requestCount = -SLOT_COUNT;

  IntentWindowTest() {
    submitRequests(SLOT_COUNT);
    sentNumbers.clear();
  }

  @Test
  void sendsWaitingRequestsInOrderAsSlotsAreReleased() {
    submitRequests(2);
    assertThat(sentNumbers).isEmpty();

    releaseSlots(1, 0);
    submitRequests(1);
    assertThat(sentNumbers).containsExactly(1);
    assertThat(refusedNumbers).isEmpty();
  }

  @Test
  void neverSendsARequestThatHasWaitedForTheTimeout() {
    submitRequests(1);
    nowNanos = 1;
    submitRequests(2);
    nowNanos = IntentWindow.WAIT_TIMEOUT_NANOS;
    releaseSlots(1, 0);
    assertThat(sentNumbers).containsExactly(2);
    assertThat(refusedNumbers).containsExactly(1);

    nowNanos++;
    submitRequests(1);
    assertThat(refusedNumbers).containsExactly(1, 3);
  }

  @Test
  void hasAllSlotsAgainAfterRefusingTheWaitingRequests() {
    submitRequests(1);
    window.refuseWaitingRequests();
    releaseSlots(SLOT_COUNT, 0);
    submitRequests(SLOT_COUNT + 1);

    assertThat(refusedNumbers).containsExactly(1);
    assertThat(sentNumbers).hasSize(SLOT_COUNT).doesNotContain(1);
  }

  @Test
  void shrinksWhileResponsesAreSlowAndDoublesInEachFastRoundTrip() {
    submitRequests(10 * SLOT_COUNT);
    releaseSlots(SLOT_COUNT, SLOW_RESPONSE_NANOS);
    assertThat(sentNumbers).hasSize(MIN_SLOT_COUNT);

    sentNumbers.clear();
    releaseSlots(MIN_SLOT_COUNT, SLOW_RESPONSE_NANOS - 1);
    assertThat(sentNumbers).hasSize(2 * MIN_SLOT_COUNT);
  }

  private void releaseSlots(int count, long latencyNanos) {
    for (int index = 0; index < count; index++) {
      window.releaseSlot(latencyNanos);
    }
  }

  private void submitRequests(int count) {
    for (int index = 0; index < count; index++) {
      int number = ++requestCount;
      window.submitRequest(
          new IntentWindow.Request() {
            @Override
            public void sendRequest() {
              sentNumbers.add(number);
            }

            @Override
            public void refuseRequest() {
              refusedNumbers.add(number);
            }
          });
    }
  }
}
