package dev.lantern.sandbox.acquirer;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.time.LocalTime;
import org.jspecify.annotations.Nullable;

/**
 * Departures from the standard acquirer profiles. Response delays never change.
 *
 * @param limitScale multiplies the inquiry and reversal rates, for loads above 12,000 a second
 * @param lagScale multiplies visibility lags, age limits and drain margins, for short runs
 * @param hasAgeLimit false makes {@code d} and {@code e} accept requests of any age, although their
 *     profiles say otherwise
 * @param cutoffTimeUtc if set, replaces every acquirer's daily cutoff
 * @param createdAt the standard cutoffs follow this time by 6 to 17 hours, two hours apart, so that
 *     no short run meets one by chance
 * @param hasSingleMessageSales whether {@code d} and {@code e} are configured to get a sale as one
 *     message
 */
public record SimulatorOptions(
    double limitScale,
    double lagScale,
    boolean hasAgeLimit,
    @Nullable LocalTime cutoffTimeUtc,
    Instant createdAt,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean hasSingleMessageSales) {

  public SimulatorOptions {
    if (!(limitScale > 0 && lagScale >= 0)) {
      throw new IllegalArgumentException(
          "limitScale="
              + limitScale
              + " must be positive and lagScale="
              + lagScale
              + " at least 0");
    }
  }

  public SimulatorOptions(
      double limitScale, double lagScale, boolean hasAgeLimit, @Nullable LocalTime cutoffTimeUtc) {
    this(limitScale, lagScale, hasAgeLimit, cutoffTimeUtc, Instant.now(), false);
  }

  int scaleRate(int ratePerSecond) {
    return (int) Math.max(1, Math.round(ratePerSecond * limitScale));
  }

  long scaleLag(long durationMs) {
    return Math.round(durationMs * lagScale);
  }
}
