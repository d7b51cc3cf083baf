package dev.lantern.simulation.acquirer;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws acquirer contracts from all combinations of the behaviours that recovery depends on. */
public final class ModelProfiles {
  private static final Endpoint ENDPOINT = new Endpoint("localhost", 1);
  private static final long MAX_LATENCY_MS = 1_000;
  private static final long MAX_REQUEST_AGE_MS = 6_000;
  private static final long DRAIN_MARGIN_MS = 300_000;
  private static final int RECOVERY_CALLS_PER_SECOND = 25;

  /** Twelve hours after a simulation starts, so only requested closes occur. */
  private static final LocalTime CUTOFF_TIME = LocalTime.of(20, 0);

  private ModelProfiles() {}

  public static AcquirerProfile drawProfile(String name, RandomGenerator random) {
    return drawProfile(name, random, RECOVERY_CALLS_PER_SECOND, CUTOFF_TIME, DRAIN_MARGIN_MS);
  }

  public static AcquirerProfile drawProfile(
      String name,
      RandomGenerator random,
      int recoveryCallsPerSecond,
      LocalTime cutoffTimeUtc,
      long drainMarginMs) {
    SaleKind saleKind =
        random.nextBoolean() ? SaleKind.AUTHORIZE_THEN_CAPTURE : SaleKind.SINGLE_MESSAGE;
    return drawProfile(
        name,
        random,
        recoveryCallsPerSecond,
        cutoffTimeUtc,
        drainMarginMs,
        random.nextBoolean() ? saleKind : null);
  }

  /** {@code hostSaleKind} is null for a terminal-capture acquirer. */
  public static AcquirerProfile drawProfile(
      String name,
      RandomGenerator random,
      int recoveryCallsPerSecond,
      LocalTime cutoffTimeUtc,
      long drainMarginMs,
      @Nullable SaleKind hostSaleKind) {
    boolean isHostCapture = hostSaleKind != null;
    boolean hasReport = isHostCapture || random.nextBoolean();
    boolean reversesByReference = !hasReport || random.nextInt(3) != 0;
    return new AcquirerProfile(
        name,
        1,
        MAX_LATENCY_MS,
        isHostCapture ? MAX_REQUEST_AGE_MS : 0,
        new AcquirerProfile.Connection(
            AcquirerProfile.Protocol.HTTP_JSON,
            Map.of(Location.A, ENDPOINT, Location.B, ENDPOINT),
            name,
            Path.of("unused")),
        new AcquirerProfile.Recovery(
            recoveryCallsPerSecond,
            recoveryCallsPerSecond,
            1_000L * random.nextInt(4),
            // The model ignores the card, and CiphertextChecker requires it.
            reversesByReference ? ReversalKey.REFERENCE_AND_CARD : ReversalKey.TRANSACTION_ID,
            reversesByReference && random.nextInt(4) == 0 ? 3_000 : 0,
            reversesByReference && random.nextInt(4) == 0),
        new AcquirerProfile.Settlement(
            isHostCapture ? CaptureKind.HOST : CaptureKind.TERMINAL,
            hasReport ? ReportKind.TRANSACTION_LIST : ReportKind.NONE,
            cutoffTimeUtc,
            ZoneOffset.UTC,
            drainMarginMs,
            hostSaleKind,
            isHostCapture && random.nextBoolean()));
  }
}
