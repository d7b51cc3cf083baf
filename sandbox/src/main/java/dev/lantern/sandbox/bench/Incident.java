package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.StallPattern;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The incidents of {@code lantern bench incident}. docs/benchmarks.md describes each. */
public enum Incident {
  KILL_ACTIVE(null),
  KILL_STANDBY(null),
  KILL_THIRD(null),
  KILL_GATEWAY(null),
  KILL_RELAY(null),
  REPEATED_TAKEOVERS(null),
  SLOW_SITE(new StallPattern(300, 400)),
  SLOW_LEADER(new StallPattern(90, 100)),
  SLOW_FOLLOWER(new StallPattern(450, 500)),
  SLOW_GATEWAY(new StallPattern(400, 1_000)),
  SLOW_EDGE(new StallPattern(400, 1_000)),
  SLOW_ACQUIRERS(null),
  HEAVY_MERCHANT(null),
  STALE_STANDBY(null);

  @SuppressWarnings("ImmutableEnumChecker") // A record of two integers.
  private final @Nullable StallPattern defaultPattern;

  Incident(@Nullable StallPattern defaultPattern) {
    this.defaultPattern = defaultPattern;
  }

  /** Returns null unless this incident throttles nodes. */
  public @Nullable StallPattern getDefaultPattern() {
    return defaultPattern;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
