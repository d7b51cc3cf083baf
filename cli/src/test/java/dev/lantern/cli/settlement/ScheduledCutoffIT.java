package dev.lantern.cli.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static dev.lantern.sandbox.acquirer.AcquirerEvent.Type.AUTHORIZATION;
import static dev.lantern.sandbox.acquirer.AcquirerEvent.Type.SETTLED;
import static dev.lantern.sandbox.verify.Check.APPROVAL_SETTLED_ONCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admin.settlement.SettlementAdminApi.Status;
import dev.lantern.sandbox.acquirer.AcquirerEvent;
import dev.lantern.sandbox.acquirer.SimulatedAcquirers;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A cutoff of all six acquirers at once, with no command, under load. */
class ScheduledCutoffIT extends SettlementTestBase {
  /** A tenth of the real drain margin. */
  private static final Duration DRAIN_MARGIN = Duration.ofSeconds(30);

  ScheduledCutoffIT() {
    super("--acquirer-cutoff-seconds=110", "--acquirer-lag-scale=0.1");
  }

  @Test
  void settlesWhenTheActiveSiteIsLostAtTheStartOfTheDrainMargin() throws Exception {
    Instant cutoff =
        Instant.parse(gateways.get(PATH, Status.class).acquirers().getFirst().nextCutoff());
    Duration timeToMargin = Duration.between(Instant.now(), cutoff.minus(DRAIN_MARGIN));
    assertThat(timeToMargin).isBetween(Duration.ZERO, Duration.ofMinutes(2));
    Thread.sleep(timeToMargin);

    cluster.injectFault("kill a");
    waitForAcquirers("the first batches have settled", status -> status.batch().id() == 2);

    long cutoffMs = cutoff.toEpochMilli();
    assertThat(readEvents(SETTLED))
        .allMatch(event -> event.receivedAtMs() < cutoffMs)
        .extracting(AcquirerEvent::acquirer)
        .containsAll(SimulatedAcquirers.NAMES);
    long secondHalfMs = cutoffMs - DRAIN_MARGIN.toMillis() / 2;
    assertThat(readEvents(AUTHORIZATION))
        .filteredOn(event -> event.receivedAtMs() > secondHalfMs && event.receivedAtMs() < cutoffMs)
        .extracting(AcquirerEvent::acquirer)
        .containsOnly("a", "b", "c", "f");
    verifyPromises(APPROVAL_SETTLED_ONCE);
  }
}
