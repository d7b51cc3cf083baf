package dev.lantern.common.config;

import static dev.lantern.common.config.ConfigurationChecks.require;

import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code erasure} section. Each value is a number and a unit, such as {@code 14d}, or absent
 * for its default.
 *
 * @param cardLifetime how long a payment keeps its encrypted card number
 * @param tokenLifetime how long a card that a publishable key stored lasts without a customer
 * @param deadline the time in which an erasure reaches every file
 * @param retention how long payments and idempotency keys are kept; absent keeps them for ever
 */
public record ErasureSettings(
    @Nullable String cardLifetime,
    @Nullable String tokenLifetime,
    @Nullable String deadline,
    @Nullable String retention) {
  private static final Pattern DURATION =
      Pattern.compile("(\\d{1,6}) ?(s|seconds?|m|minutes?|h|hours?|d|days?)");

  public static final ErasureSettings DEFAULT = new ErasureSettings(null, null, null, null);

  /** An erasure reaches an archive through at most five passes, and two more are the margin. */
  private static final int PASSES_PER_DEADLINE = 7;

  public ErasureSettings {
    parseDuration("card_lifetime", cardLifetime);
    parseDuration("token_lifetime", tokenLifetime);
    parseDuration("deadline", deadline);
    parseDuration("retention", retention);
  }

  public Duration getCardLifetime() {
    return parseDuration("card_lifetime", cardLifetime).orElse(Duration.ofDays(14));
  }

  public Duration getTokenLifetime() {
    return parseDuration("token_lifetime", tokenLifetime).orElse(Duration.ofDays(1));
  }

  public Duration getDeadline() {
    return parseDuration("deadline", deadline).orElse(Duration.ofDays(7));
  }

  public Optional<Duration> findRetention() {
    return parseDuration("retention", retention);
  }

  /** Returns how often each process replaces the files that can hold erased data. */
  public Duration getPassInterval() {
    return getDeadline().dividedBy(PASSES_PER_DEADLINE);
  }

  /** Refuses a value that would erase what a reversal, a checkout or a dispute needs. */
  void requireLiveMinimums() {
    requireDays("card_lifetime", getCardLifetime(), 10);
    requireDays("token_lifetime", getTokenLifetime(), 1);
    requireDays("deadline", getDeadline(), 1);
    findRetention().ifPresent(duration -> requireDays("retention", duration, 550));
  }

  private static void requireDays(String key, Duration duration, int minDayCount) {
    require(
        duration.toDays() >= minDayCount,
        "erasure.%s must be at least %dd unless sandbox is true".formatted(key, minDayCount));
  }

  private static Optional<Duration> parseDuration(String key, @Nullable String text) {
    if (text == null) {
      return Optional.empty();
    }
    Matcher matcher = DURATION.matcher(text.strip().toLowerCase(Locale.ROOT));
    require(
        matcher.matches() && Long.parseLong(matcher.group(1)) > 0,
        "%s must be a positive number and d, h, m or s, such as 14d, got '%s'"
            .formatted(key, text));
    long count = Long.parseLong(matcher.group(1));
    return Optional.of(
        switch (matcher.group(2).charAt(0)) {
          case 's' -> Duration.ofSeconds(count);
          case 'm' -> Duration.ofMinutes(count);
          case 'h' -> Duration.ofHours(count);
          default -> Duration.ofDays(count);
        });
  }
}
