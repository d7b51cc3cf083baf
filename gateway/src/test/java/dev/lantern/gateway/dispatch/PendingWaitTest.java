package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.testkit.SimulatedWorld;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The time for which a gateway tells an edge to wait for the outcome of a payment. */
final class PendingWaitTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);

  @Test
  void endsTenSecondsBeforeAClientTimeoutOfOneMinute() {
    gateway.leavesOperationsPending = true;
    gateway.callId = new UUID(1, 1);

    gateway.sendPayment();
    world.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(gateway.getStatuses()).containsExactly(202);
    assertThat(gateway.responses.getLast().getPendingOperation().waitSeconds()).isEqualTo(50);
  }
}
