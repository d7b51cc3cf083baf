package dev.lantern.store;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;

/** Profiles of acquirers that are never contacted. */
public final class TestAcquirers {
  private TestAcquirers() {}

  public static AcquirerProfile createProfile(String name) {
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
    return new AcquirerProfile(name, 1, 1_000, 0, connection, recovery, settlement);
  }
}
