package dev.lantern.sandbox.load;

import dev.lantern.common.OperationException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Option;

/** The traffic that a {@link LoadRun} generates. Also the load options of the commands. */
public final class LoadProfile {
  /** A worker thread is started for each this many requests a second. */
  private static final int REQUEST_RATE_PER_WORKER = 40_000;

  /** The first workers start earlier: at low rates each response has a TCP segment of its own. */
  private static final int REQUEST_RATE_PER_EARLY_WORKER = 8_000;

  private static final int EARLY_WORKER_COUNT = 3;

  /** The cost of a TLS handshake, in requests. */
  private static final int HANDSHAKE_COST = 100;

  /** Below this rate, short ticks would mostly find nothing to send. */
  private static final int MIN_RATE_FOR_SHORT_TICKS = 4_000;

  @Option(names = "--rate", paramLabel = "N", description = "New payments a second, on average.")
  int rate = 100;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "How long to submit payments after the warm-up.")
  long durationSeconds = 30;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Unmeasured time before the run. The rate ramps up during its first 3/4.")
  long warmUpSeconds = 0;

  @Option(
      names = "--drain-timeout",
      paramLabel = "SECONDS",
      description = "How long to follow unresolved payments after the last submission.")
  long drainTimeoutSeconds = 660;

  @Option(
      names = "--flash-sale-share",
      paramLabel = "FRACTION",
      description = "Share of the first merchant. The others follow Zipf's law.")
  double flashSaleShare = 0.25;

  @Option(
      names = "--burst-factor",
      paramLabel = "FACTOR",
      description = "Rate during a 200 ms burst every 5 s, relative to the rate between bursts.")
  double burstFactor = 1.5;

  @Option(
      names = "--replay-share",
      paramLabel = "FRACTION",
      description = "Replays of finished payments per new payment. One in ten changes the amount.")
  double replayShare = 0.01;

  @Option(
      names = "--lifecycle-share",
      paramLabel = "FRACTION",
      description = "Half of this share is captured or canceled later, and half is refunded.")
  double lifecycleShare = 0;

  @Option(
      names = "--probe-rate",
      paramLabel = "N",
      description = "Requests a second sent straight to each gateway of both sites.")
  int probeRate = 0;

  @Option(
      names = "--storm-rate",
      paramLabel = "N",
      description = "Retries a second during the retry storm, evenly spaced.")
  int stormRate = 0;

  @Option(
      names = "--storm-start",
      paramLabel = "SECONDS",
      description = "Start of the retry storm, counted from the end of the warm-up.")
  long stormStartSeconds = 0;

  @Option(names = "--storm-duration", paramLabel = "SECONDS", description = "Length of the storm.")
  long stormDurationSeconds = 30;

  @Option(
      names = "--storm-connection-rate",
      paramLabel = "N",
      description = "Storm retries a second that open a new TLS connection.")
  int stormConnectionRate = 200;

  @Option(
      names = "--silence-timeout-ms",
      paramLabel = "MS",
      description = "Abandon a connection that answers no HTTP/2 PING for this long.")
  long silenceTimeoutMs = 5_000;

  @Option(
      names = "--max-unresolved",
      paramLabel = "N",
      description = "Bounds the heap: beyond this, new payments are counted as unanswered, unsent.")
  int maxUnresolvedCount = 1_000_000;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Worker threads; 0 chooses by the rate.")
  int threadCount = 0;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "HTTP/2 connections to keep open. More are opened when these are full.")
  int connectionCount = 60;

  public LoadProfile withRate(int paymentsPerSecond) {
    rate = paymentsPerSecond;
    return this;
  }

  public LoadProfile withDuration(Duration duration) {
    durationSeconds = duration.toSeconds();
    return this;
  }

  public LoadProfile withWarmUp(Duration warmUp) {
    warmUpSeconds = warmUp.toSeconds();
    return this;
  }

  public LoadProfile withDrainTimeout(Duration timeout) {
    drainTimeoutSeconds = timeout.toSeconds();
    return this;
  }

  public LoadProfile withReplayShare(double share) {
    replayShare = share;
    return this;
  }

  public LoadProfile withLifecycleShare(double share) {
    lifecycleShare = share;
    return this;
  }

  public LoadProfile withProbeRate(int requestsPerSecondPerGateway) {
    probeRate = requestsPerSecondPerGateway;
    return this;
  }

  public LoadProfile withSilenceTimeout(Duration timeout) {
    silenceTimeoutMs = timeout.toMillis();
    return this;
  }

  /** Adds a retry storm that begins {@code start} after the warm-up. */
  public LoadProfile withRetryStorm(int retriesPerSecond, Duration start, Duration duration) {
    stormRate = retriesPerSecond;
    stormStartSeconds = start.toSeconds();
    stormDurationSeconds = duration.toSeconds();
    return this;
  }

  public int getRate() {
    return rate;
  }

  public Duration getDuration() {
    return Duration.ofSeconds(durationSeconds);
  }

  public Duration getStormStart() {
    return Duration.ofSeconds(stormStartSeconds);
  }

  public Duration getStormDuration() {
    return Duration.ofSeconds(stormDurationSeconds);
  }

  int getWorkerCount() {
    int handshakeRate = Math.min(stormRate, stormConnectionRate);
    int requestRate = rate + stormRate + HANDSHAKE_COST * handshakeRate;
    return threadCount > 0
        ? threadCount
        : Math.max(
            Math.min(EARLY_WORKER_COUNT, Math.ceilDiv(requestRate, REQUEST_RATE_PER_EARLY_WORKER)),
            Math.ceilDiv(requestRate, REQUEST_RATE_PER_WORKER));
  }

  /**
   * Returns the period at which a worker sends, and the longest for which it delays a read. Both
   * count as added latency. Each tick costs a wake-up and a TCP segment, so the period grows with
   * the rate, to 1 ms at 120,000/s.
   */
  Duration getTickPeriod() {
    int micros = rate < MIN_RATE_FOR_SHORT_TICKS ? 1_000 : Math.clamp(rate / 120, 300, 1_000);
    return Duration.of(micros, ChronoUnit.MICROS);
  }

  /** Throws {@link OperationException}, naming the option, if a value is out of range. */
  public void validate() {
    checkRange("--rate", rate, 1, 2_000_000);
    checkRange("--duration", durationSeconds, 1, 86_400);
    checkRange("--warm-up", warmUpSeconds, 0, 3_600);
    checkRange("--drain-timeout", drainTimeoutSeconds, 0, 86_400);
    checkRange("--flash-sale-share", flashSaleShare, 0, 1);
    checkRange("--burst-factor", burstFactor, 1, 100);
    checkRange("--replay-share", replayShare, 0, 1);
    checkRange("--lifecycle-share", lifecycleShare, 0, 1);
    checkRange("--probe-rate", probeRate, 0, 10_000);
    checkRange("--storm-rate", stormRate, 0, 2_000_000);
    checkRange("--storm-start", stormStartSeconds, 0, 86_400);
    checkRange("--storm-duration", stormDurationSeconds, 0, 86_400);
    checkRange("--storm-connection-rate", stormConnectionRate, 0, 5_000);
    checkRange("--silence-timeout-ms", silenceTimeoutMs, 100, 600_000);
    checkRange("--max-unresolved", maxUnresolvedCount, 1_000, 100_000_000);
    checkRange("--connections", connectionCount, 1, 10_000);
    checkRange("--threads", threadCount, 0, 256);
  }

  private static void checkRange(String option, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new OperationException(
          option + "=" + value + " is outside the range " + minimum + " to " + maximum);
    }
  }
}
