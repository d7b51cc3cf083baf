package dev.lantern.store.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.Outcome;
import dev.lantern.store.TestAcquirers;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LeaderWarmUpTest {
  @Test
  void everyRoundReachesReplaysAndPaymentsInDoubt() {
    try (LeaderWarmUp warmUp = new LeaderWarmUp(List.of(TestAcquirers.createProfile("a")))) {
      for (int round = 0; round < 3; round++) {
        assertThat(warmUp.servePayments())
            .hasSize(LeaderWarmUp.PAYMENT_COUNT)
            .allMatch(response -> response.hasView() && !response.hasGrant())
            .extracting(response -> response.getView().getOperation().getOutcome())
            .contains(Outcome.APPROVED, Outcome.PENDING);
      }
    }
  }
}
