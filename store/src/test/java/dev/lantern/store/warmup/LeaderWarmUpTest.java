package dev.lantern.store.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lantern.payments.proto.Outcome;
import dev.lantern.store.TestAcquirers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LeaderWarmUpTest {
  @Test
  void failsOutsideItsLoopWithoutAnAcquirer(@TempDir Path parent) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new LeaderWarmUp(parent.resolve("warm-up"), List.of()));
  }

  @Test
  void everyTakeoverReachesReplaysAndPaymentsInDoubt(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("warm-up");
    Files.createDirectories(directory.resolve("left-by-a-crash"));
    try (LeaderWarmUp warmUp =
        new LeaderWarmUp(directory, List.of(TestAcquirers.createProfile("a")))) {
      assertThat(directory.resolve("left-by-a-crash")).doesNotExist();
      assertThat(warmUp.servePayments()).isEmpty();
      for (int round = 0; round < 4; round++) {
        assertThat(warmUp.servePayments())
            .filteredOn(response -> response.hasView() && !response.hasGrant())
            .hasSizeGreaterThan(SyntheticPayments.PAYMENTS_PER_ROUND / 2)
            .extracting(response -> response.getView().getOperation().getOutcome())
            .contains(Outcome.APPROVED, Outcome.DECLINED, Outcome.PENDING);
      }
    }
    assertThat(directory).doesNotExist();
  }
}
