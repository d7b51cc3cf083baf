package dev.lantern.gateway.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeldRequestsTest {
  private static final int REQUEST_COUNT = 10_000;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("gateway");
  private final List<HeldRequests.Entry> dispatchedEntries = new ArrayList<>();
  private final List<Integer> refusalStatuses = new ArrayList<>();
  private int creditCount = 1_000;
  private final HeldRequests held =
      new HeldRequests(
          process,
          REQUEST_COUNT,
          () -> dispatchedEntries.size() < creditCount,
          dispatchedEntries::add);

  HeldRequestsTest() {
    MerchantRequest.Head head = new MerchantRequest.Head("POST", "/", null, null, null, null);
    for (int count = 0; count < REQUEST_COUNT; count++) {
      held.holdRequest(
          new HeldRequests.Entry(
              new MerchantRequest(head, new byte[0]),
              response -> refusalStatuses.add(response.getStatus()),
              false,
              GatewayMode.INCOMING,
              process.getMonotonicNanos() + MILLISECONDS.toNanos(5_000)));
    }
    held.dispatchRequests();
  }

  @Test
  void releasesAsManyRequestsAsTheShardsHaveCredits() {
    runFor(500);
    assertThat(dispatchedEntries).hasSize(1_000);

    creditCount = REQUEST_COUNT;
    runFor(500);
    assertThat(dispatchedEntries).hasSize(REQUEST_COUNT);
  }

  @Test
  void releasesLessWhileTheLoopIsBusy() {
    runFor(5);
    dispatchedEntries.clear();

    keepLoopBusyFor(10);
    assertThat(dispatchedEntries).hasSize(2);
    runFor(2);
    assertThat(dispatchedEntries).hasSize(2 + 64);
  }

  @Test
  void refusesWhatABusyLoopHasNotReleasedByItsDeadline() {
    keepLoopBusyFor(5_000);
    runFor(200);

    assertThat(dispatchedEntries).hasSize(2);
    assertThat(refusalStatuses).hasSize(REQUEST_COUNT - 2).containsOnly(503);
    assertThat(held.getCount()).isZero();
  }

  /** Pausing the process stands for the loop's other work, which delays the next batch. */
  private void keepLoopBusyFor(long millis) {
    process.pause();
    runFor(millis);
    process.resume();
    world.runFor(1);
  }

  private void runFor(long millis) {
    world.runFor(MILLISECONDS.toNanos(millis));
  }
}
