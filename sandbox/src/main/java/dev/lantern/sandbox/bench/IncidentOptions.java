package dev.lantern.sandbox.bench;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.cluster.StallPattern;
import dev.lantern.sandbox.load.LoadProfile;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin that varies an {@link Incident}. */
public final class IncidentOptions {
  private static final int HEAVY_RATE_FACTOR = 10;
  private static final int DEFAULT_MIN_ACQUIRER_MS = 3_200;
  private static final int DEFAULT_MAX_ACQUIRER_MS = 4_000;
  private static final int DEFAULT_ABSENCE_SECONDS = 120;
  private static final int MAX_ABSENCE_SECONDS = 43_200;

  @Option(
      names = "--target",
      paramLabel = "NAME",
      description =
          "The node or site to throttle, or the acquirer to slow down, in place of the incident's own.")
  private @Nullable String target;

  @Option(names = "--stall-ms", paramLabel = "N", description = "The length of each stall.")
  private @Nullable Integer stallMs;

  @Option(
      names = "--period-ms",
      paramLabel = "N",
      description = "The time from the start of one stall to the next.")
  private @Nullable Integer periodMs;

  @Option(
      names = "--min-ms",
      paramLabel = "N",
      description = "slow-acquirers: the shortest response time. Default: 3200.")
  private @Nullable Integer minAcquirerMs;

  @Option(
      names = "--max-ms",
      paramLabel = "N",
      description = "slow-acquirers: the longest response time. Default: 4000.")
  private @Nullable Integer maxAcquirerMs;

  @Option(
      names = "--heavy-rate",
      paramLabel = "N",
      description = "heavy-merchant: its payments a second. Default: ten times --rate.")
  private @Nullable Integer heavyRate;

  @Option(
      names = "--heavy-client",
      paramLabel = "KIND",
      description = "heavy-merchant: its --client. Default: multiplexed.")
  private LoadProfile.@Nullable Client heavyClient;

  @Option(
      names = "--heavy-saved-cards",
      paramLabel = "N",
      description = "heavy-merchant: it saves this many cards in the warm-up, and sends renewals.")
  private @Nullable Integer heavyCardCount;

  @Option(
      names = "--absence",
      paramLabel = "SECONDS",
      description = "stale-standby: how long the standby's stores are cut off. Default: 120.")
  private @Nullable Integer absenceSeconds;

  /** Throws {@link OperationException} if an option is out of range or has no effect. */
  public void validate(Incident incident) {
    boolean isThrottle = incident.getDefaultPattern() != null;
    boolean isSlowAcquirers = incident == Incident.SLOW_ACQUIRERS;
    requireApplicable("--target", target, incident, isThrottle || isSlowAcquirers);
    requireApplicable("--stall-ms", stallMs, incident, isThrottle);
    requireApplicable("--period-ms", periodMs, incident, isThrottle);
    requireApplicable("--min-ms", minAcquirerMs, incident, isSlowAcquirers);
    requireApplicable("--max-ms", maxAcquirerMs, incident, isSlowAcquirers);
    requireApplicable("--heavy-rate", heavyRate, incident, incident == Incident.HEAVY_MERCHANT);
    requireApplicable(
        "--heavy-saved-cards", heavyCardCount, incident, incident == Incident.HEAVY_MERCHANT);
    requireApplicable("--heavy-client", heavyClient, incident, incident == Incident.HEAVY_MERCHANT);
    requireApplicable("--absence", absenceSeconds, incident, incident == Incident.STALE_STANDBY);
    if (isThrottle) {
      var _ = getStallPattern(incident);
    }
    if (getMinAcquirerMs() < 0 || getMinAcquirerMs() > getMaxAcquirerMs()) {
      throw new OperationException(
          "Expected 0 <= --min-ms <= --max-ms, got %d and %d"
              .formatted(getMinAcquirerMs(), getMaxAcquirerMs()));
    }
    LoadProfile.checkRange("--absence", getAbsence().toSeconds(), 1, MAX_ABSENCE_SECONDS);
    LoadProfile.checkRange("--heavy-rate", getHeavyRate(1), 1, LoadProfile.MAX_RATE);
  }

  String getTarget(String defaultTarget) {
    return requireNonNullElse(target, defaultTarget);
  }

  StallPattern getStallPattern(Incident incident) {
    StallPattern defaults = requireNonNull(incident.getDefaultPattern());
    return new StallPattern(
        requireNonNullElse(stallMs, defaults.stallMs()),
        requireNonNullElse(periodMs, defaults.periodMs()));
  }

  int getMinAcquirerMs() {
    return requireNonNullElse(minAcquirerMs, DEFAULT_MIN_ACQUIRER_MS);
  }

  int getMaxAcquirerMs() {
    return requireNonNullElse(maxAcquirerMs, DEFAULT_MAX_ACQUIRER_MS);
  }

  int getHeavyRate(int otherMerchantsRate) {
    return requireNonNullElse(heavyRate, HEAVY_RATE_FACTOR * otherMerchantsRate);
  }

  /** Returns 0 for a heavy merchant whose payments bring their cards. */
  int getHeavyCardCount() {
    return requireNonNullElse(heavyCardCount, 0);
  }

  LoadProfile.Client getHeavyClient() {
    return requireNonNullElse(heavyClient, LoadProfile.Client.MULTIPLEXED);
  }

  Duration getAbsence() {
    return Duration.ofSeconds(requireNonNullElse(absenceSeconds, DEFAULT_ABSENCE_SECONDS));
  }

  private static void requireApplicable(
      String option, @Nullable Object value, Incident incident, boolean isApplicable) {
    if (value != null && !isApplicable) {
      throw new OperationException(option + " does not apply to " + incident);
    }
  }
}
