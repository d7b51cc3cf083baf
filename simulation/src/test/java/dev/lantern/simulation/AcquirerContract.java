package dev.lantern.simulation;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;

/** The contracts of the sandbox's six acquirers, with unshortened lags and limits. */
enum AcquirerContract {
  A(new Recovery(150, 300, 0, ReversalKey.REFERENCE, 0, true)),
  B(new Recovery(100, 200, 2_000, ReversalKey.REFERENCE, 0, false)),
  C(new Recovery(100, 150, 15_000, ReversalKey.REFERENCE, 60_000, false)),
  D(new Recovery(75, 100, 5_000, ReversalKey.TRANSACTION_ID, 0, false)),
  E(new Recovery(50, 60, 10_000, ReversalKey.REFERENCE_AND_CARD, 0, false)),
  F(new Recovery(25, 40, 60_000, ReversalKey.REFERENCE, 0, false));

  static final String ACQUIRER_NAME = "x";
  static final long DRAIN_MARGIN_MS = 300_000;

  @SuppressWarnings("ImmutableEnumChecker") // A record of immutable values.
  final Recovery recovery;

  AcquirerContract(Recovery recovery) {
    this.recovery = recovery;
  }

  boolean isHostCapture() {
    return this == D || this == E;
  }

  AcquirerProfile createProfile(LocalTime cutoffTimeUtc, Recovery recoveryLimits) {
    return createProfile(
        ACQUIRER_NAME, 1, cutoffTimeUtc, recoveryLimits, DRAIN_MARGIN_MS, SaleKind.SINGLE_MESSAGE);
  }

  AcquirerProfile createProfile(LocalTime cutoffTimeUtc, long drainMarginMs) {
    return createProfile(
        ACQUIRER_NAME, 1, cutoffTimeUtc, recovery, drainMarginMs, SaleKind.SINGLE_MESSAGE);
  }

  /** Returns the profile of this host with a {@code saleKind}. All others have single messages. */
  AcquirerProfile createHostProfile(
      LocalTime cutoffTimeUtc, SaleKind saleKind, long drainMarginMs) {
    return createProfile(ACQUIRER_NAME, 1, cutoffTimeUtc, recovery, drainMarginMs, saleKind);
  }

  /** Returns a profile with the weight 0. */
  AcquirerProfile createUnusedProfile(String name, LocalTime cutoffTimeUtc) {
    return createProfile(
        name, 0, cutoffTimeUtc, recovery, DRAIN_MARGIN_MS, SaleKind.SINGLE_MESSAGE);
  }

  private AcquirerProfile createProfile(
      String name,
      int weight,
      LocalTime cutoffTimeUtc,
      Recovery recoveryLimits,
      long drainMarginMs,
      SaleKind saleKind) {
    Endpoint endpoint = new Endpoint("localhost", 1);
    return new AcquirerProfile(
        name,
        weight,
        2_000,
        isHostCapture() ? 60_000 : 0,
        new AcquirerProfile.Connection(
            AcquirerProfile.Protocol.HTTP_JSON,
            Map.of(Location.A, endpoint, Location.B, endpoint),
            name,
            Path.of("unused")),
        recoveryLimits,
        new AcquirerProfile.Settlement(
            isHostCapture() ? CaptureKind.HOST : CaptureKind.TERMINAL,
            this == A || this == C ? ReportKind.NONE : ReportKind.TRANSACTION_LIST,
            cutoffTimeUtc,
            ZoneOffset.UTC,
            drainMarginMs,
            saleKind,
            this == E));
  }
}
