package dev.lantern.acquirer;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.Connection;
import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.Settlement;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;

/** Creates profiles with a maximum latency of 2 s, and so a timeout of 3 s. */
public final class TestProfiles {
  private TestProfiles() {}

  public static AcquirerProfile createProfile(String name, int weight, Recovery limits) {
    Endpoint endpoint = new Endpoint("127.0.0.1", 1);
    return new AcquirerProfile(
        name,
        weight,
        2_000,
        0,
        new Connection(
            Protocol.HTTP_JSON,
            Map.of(Location.A, endpoint, Location.B, endpoint),
            "acquirer.test",
            Path.of("ca.crt")),
        limits,
        new Settlement(CaptureKind.TERMINAL, ReportKind.NONE, LocalTime.NOON, ZoneOffset.UTC, 0));
  }
}
