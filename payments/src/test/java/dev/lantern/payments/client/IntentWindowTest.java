package dev.lantern.payments.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IntentWindowTest {
  private long nowNanos;
  private final IntentWindow window = new IntentWindow(() -> nowNanos, 2);
  private final List<Integer> sentNumbers = new ArrayList<>();
  private final List<Integer> refusedNumbers = new ArrayList<>();
  private int requestCount;

  @Test
  void sendsWaitingRequestsInOrderAsSlotsAreReleased() {
    submitRequests(4);
    assertThat(sentNumbers).containsExactly(1, 2);

    window.releaseSlot();
    submitRequests(1);
    assertThat(sentNumbers).containsExactly(1, 2, 3);
    assertThat(refusedNumbers).isEmpty();
  }

  @Test
  void neverSendsARequestThatHasWaitedForTheTimeout() {
    submitRequests(3);
    nowNanos = 1;
    submitRequests(2);
    nowNanos = IntentWindow.WAIT_TIMEOUT_NANOS;
    window.releaseSlot();
    assertThat(sentNumbers).containsExactly(1, 2, 4);
    assertThat(refusedNumbers).containsExactly(3);

    nowNanos++;
    submitRequests(1);
    assertThat(refusedNumbers).containsExactly(3, 5);
  }

  @Test
  void hasAllSlotsAgainAfterRefusingTheWaitingRequests() {
    submitRequests(3);
    window.refuseWaitingRequests();
    window.releaseSlot();
    window.releaseSlot();
    submitRequests(3);

    assertThat(refusedNumbers).containsExactly(3);
    assertThat(sentNumbers).containsExactly(1, 2, 4, 5);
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
