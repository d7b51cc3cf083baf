package dev.lantern.store.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.proto.Outcome;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LeaderWarmUpTest {
  @Test
  void everyRoundReachesReplaysAndPaymentsInDoubt() {
    try (LeaderWarmUp warmUp = new LeaderWarmUp(List.of(createAcquirer()))) {
      for (int round = 0; round < 3; round++) {
        assertThat(warmUp.servePayments())
            .hasSize(LeaderWarmUp.PAYMENT_COUNT)
            .allMatch(response -> response.hasView() && !response.hasGrant())
            .extracting(response -> response.getView().getOperation().getOutcome())
            .contains(Outcome.APPROVED, Outcome.PENDING);
      }
    }
  }

  private static AcquirerProfile createAcquirer() {
    Endpoint unused = new Endpoint("127.0.0.1", 1);
    var endpoints = Map.of(Location.A, unused, Location.B, unused);
    var connection =
        new AcquirerProfile.Connection(
            AcquirerProfile.Protocol.ISO_8583, endpoints, "unused", Path.of("unused"));
    var recovery =
        new AcquirerProfile.Recovery(1, 1, 0, AcquirerProfile.ReversalKey.REFERENCE, 0, false);
    var settlement =
        new AcquirerProfile.Settlement(
            AcquirerProfile.CaptureKind.TERMINAL,
            AcquirerProfile.ReportKind.NONE,
            LocalTime.NOON,
            ZoneOffset.UTC,
            0);
    return new AcquirerProfile("a", 1, 1_000, 0, connection, recovery, settlement);
  }
}
