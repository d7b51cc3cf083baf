package dev.lantern.gateway.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.http.MerchantRequest;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeldRequestsTest {
  private static final int REQUEST_COUNT = 200;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("gateway");
  private final List<HeldRequests.Entry> dispatchedEntries = new ArrayList<>();
  private final List<Integer> refusalStatuses = new ArrayList<>();
  private final HeldRequests held =
      new HeldRequests(process, REQUEST_COUNT, this::dispatchAndPause);

  HeldRequestsTest() {
    MerchantRequest.Head head = new MerchantRequest.Head("POST", "/", null, null, null, null);
    for (int count = 0; count < REQUEST_COUNT; count++) {
      held.holdRequest(
          new HeldRequests.Entry(
              new MerchantRequest(head, new byte[0]),
              response -> refusalStatuses.add(response.getStatus()),
              false,
              process.getMonotonicNanos() + MILLISECONDS.toNanos(5_000)));
    }
    held.dispatchRequests();
  }

  @Test
  void releasesLessWhileTheLoopIsBusy() {
    assertThat(dispatchedEntries).hasSize(32);
    runBatchAfter(10);
    assertThat(dispatchedEntries).hasSize(34);
    runBatchAfter(1);
    assertThat(dispatchedEntries).hasSize(66);
  }

  @Test
  void refusesWhatABusyLoopHasNotReleasedByItsDeadline() {
    runBatchAfter(5_000);

    assertThat(dispatchedEntries).hasSize(32);
    assertThat(refusalStatuses).hasSize(REQUEST_COUNT - 32).containsOnly(503);
    assertThat(held.getCount()).isZero();
  }

  /** Pausing the process stands for the loop's other work, which delays the next batch. */
  private boolean dispatchAndPause(HeldRequests.Entry entry) {
    process.pause();
    return dispatchedEntries.add(entry);
  }

  private void runBatchAfter(long delayMillis) {
    world.runFor(MILLISECONDS.toNanos(delayMillis));
    process.resume();
    world.runFor(1);
  }
}
