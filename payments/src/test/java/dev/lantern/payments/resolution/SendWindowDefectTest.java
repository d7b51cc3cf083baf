package dev.lantern.payments.resolution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class SendWindowDefectTest {
  @Test
  @ExpectedToFail(
      value = "F139: for deferred operations, one RATE_LIMITED result counts as an outage",
      withExceptions = MultipleFailuresError.class)
  void keepsSeveralSlotsAfterOneRateLimitedResultAmongApprovals() {
    SendWindow window = new SendWindow(100, 2);
    IntStream.range(0, 100).forEach(_ -> window.recordResult(Status.APPROVED));
    assertThat(window.getFreeCount()).isEqualTo(100);

    window.recordResult(Status.RATE_LIMITED);

    assertAll(() -> assertThat(window.getFreeCount()).isGreaterThan(1));
  }
}
