package dev.lantern.sandbox.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.lantern.common.OperationException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The traffic that a {@link LoadRun} generates. Also the load options of the commands. */
public final class LoadProfile {
  /** How the merchants connect, and what they do after an error. */
  public enum Client {
    /** Each has its own pool of HTTP/1.1 connections, and never retries. */
    POOLED,
    /** All share a few HTTP/2 connections, and retry until they have a final response. */
    MULTIPLEXED;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The highest rate of payments or retries, a second. */
  public static final int MAX_RATE = 2_000_000;

  /** Each HTTP/1.1 request and each response costs a system call. */
  private static final int POOLED_REQUEST_RATE_PER_WORKER = 6_000;

  /** The processes are sized so that every request can hold its connection for this long. */
  private static final int EXPECTED_HOLD_SECONDS = 4;

  /** Files that a process keeps for its jars, its event loops and its HTTP/2 connections. */
  private static final int RESERVED_FILE_COUNT = 500;

  /** Bounds a process's heap when the open-file limit does not. */
  private static final int MAX_CONNECTION_COUNT_PER_PROCESS = 100_000;

  /** A worker thread is started for each this many requests a second. */
  private static final int REQUEST_RATE_PER_WORKER = 40_000;

  /** The first workers start earlier: at low rates each response has a TCP segment of its own. */
  private static final int REQUEST_RATE_PER_EARLY_WORKER = 8_000;

  private static final int EARLY_WORKER_COUNT = 3;

  /** The cost of a TLS handshake, in requests. */
  private static final int HANDSHAKE_COST = 100;

  /** Below this rate, short ticks would mostly find nothing to send. */
  private static final int MIN_RATE_FOR_SHORT_TICKS = 4_000;

  @Option(
      names = "--client",
      paramLabel = "KIND",
      description =
          "pooled: an HTTP/1.1 pool for each merchant, and no retries. multiplexed: shared HTTP/2 connections, and retries.")
  Client client = Client.MULTIPLEXED;

  @Option(
      names = "--ingress",
      paramLabel = "NAME",
      description =
          "In a sandbox: edges, balancer, site-a, site-b, or auto, which takes the edges for pooled clients.")
  Ingress ingress = Ingress.AUTO;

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
      names = "--idle-before",
      paramLabel = "SECONDS",
      description =
          "Send no payment in the last seconds of the warm-up, so that the run starts with a step.")
  long idleBeforeSeconds = 0;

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
      names = "--checkout-share",
      paramLabel = "FRACTION",
      description =
          "Share of the new payments that are created first and then confirmed, with another card after a decline.")
  double checkoutShare = 0;

  @Option(
      names = "--abandoned-share",
      paramLabel = "FRACTION",
      description = "Chance that the shopper leaves such a payment before each further step.")
  double abandonedShare = 0.1;

  @Option(
      names = "--saved-card-share",
      paramLabel = "FRACTION",
      description =
          "Share of the new payments that save a new customer's card, or renew with a saved one.")
  double savedCardShare = 0;

  @Option(
      names = "--saved-cards",
      paramLabel = "N",
      description = "How many cards are saved before the renewals start.")
  long savedCardCount = 100;

  @Option(
      names = "--detached-share",
      paramLabel = "FRACTION",
      description =
          "Chance that a saved card is detached after a payment, and then presented again.")
  double detachedShare = 0.02;

  @Option(
      names = "--renewal-storm",
      description =
          "Only save the cards during the warm-up, and then renew them in turn at the full rate.")
  boolean isRenewalStorm;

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
      names = "--storm-period",
      paramLabel = "SECONDS",
      description = "Time from the start of one storm to the next; 0 for a single storm.")
  long stormPeriodSeconds = 0;

  @Option(
      names = "--idle-timeout",
      paramLabel = "SECONDS",
      description = "Pooled clients: close a connection that is idle for this long; 0 never does.")
  long idleTimeoutSeconds = 0;

  @Option(
      names = "--health-check-period-ms",
      paramLabel = "MS",
      description =
          "Send GET /ready to each URL this often, and open no connection to one that fails; 0 never does.")
  long healthCheckPeriodMs = 0;

  @Option(
      names = "--storm-connection-rate",
      paramLabel = "N",
      description = "Multiplexed clients: storm retries a second that open a new TLS connection.")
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
      description = "Worker threads of each process; 0 chooses by the rate.")
  int threadCount = 0;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Multiplexed clients: connections to keep open. More are opened when these are full.")
  int connectionCount = 60;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description =
          "Processes on this machine; 0 chooses by the connections and the open-file limit.")
  int processCount = 0;

  @Option(
      names = "--machines",
      paramLabel = "N",
      description = "Generators that divide the merchants and the rates between them.")
  int machineCount = 1;

  @Option(
      names = "--machine-index",
      paramLabel = "N",
      description = "Which of the --machines this is, from 0.")
  int machineIndex = 0;

  @Option(
      names = "--start-at-ms",
      paramLabel = "UNIX_MS",
      description = "When the warm-up starts; 0 starts it once the target is reached.")
  long startAtMs = 0;

  @Option(
      names = "--abandon-refusals",
      description =
          "A refusal of its first request ends a payment, with no retry or outcome check.")
  boolean abandonsRefusals;

  /** Multiplies the connections for which the processes are sized. */
  double connectionHeadroom = 1;

  public LoadProfile withClient(Client kind) {
    client = kind;
    return this;
  }

  public LoadProfile withIngress(Ingress name) {
    ingress = name;
    return this;
  }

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

  public LoadProfile withSavedCardShare(double share) {
    savedCardShare = share;
    return this;
  }

  /** Saves {@code cardCount} cards during {@code warmUp}, and then sends only renewals. */
  public LoadProfile withRenewalStorm(long cardCount, Duration warmUp) {
    isRenewalStorm = true;
    savedCardCount = cardCount;
    warmUpSeconds = warmUp.toSeconds();
    return this;
  }

  public Duration getWarmUp() {
    return Duration.ofSeconds(warmUpSeconds);
  }

  public LoadProfile withCheckoutShare(double share) {
    checkoutShare = share;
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

  public LoadProfile withHealthChecks(Duration period) {
    healthCheckPeriodMs = period.toMillis();
    return this;
  }

  public LoadProfile withStartAtMs(long unixTimeMs) {
    startAtMs = unixTimeMs;
    return this;
  }

  public LoadProfile withRefusalsAbandoned() {
    abandonsRefusals = true;
    return this;
  }

  public LoadProfile withConnectionHeadroom(double factor) {
    connectionHeadroom = factor;
    return this;
  }

  /** Adds a retry storm that begins {@code start} after the warm-up. */
  public LoadProfile withRetryStorm(int retriesPerSecond, Duration start, Duration duration) {
    stormRate = retriesPerSecond;
    stormStartSeconds = start.toSeconds();
    stormDurationSeconds = duration.toSeconds();
    return this;
  }

  public Client getClient() {
    return client;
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

  public boolean isPooled() {
    return client == Client.POOLED;
  }

  Partition getPartition() {
    return new Partition(machineIndex, machineCount);
  }

  /** A pooled client's retries open connections whenever its pool has no idle one. */
  int getStormConnectionRate() {
    return isPooled() ? 0 : Math.min(stormRate, stormConnectionRate);
  }

  /** Returns an upper estimate: an idle connection for each merchant, and those of a takeover. */
  public long estimateConnectionCount(int merchantCount) {
    long paymentCount = rate * (warmUpSeconds + durationSeconds);
    return isPooled()
        ? Math.min(merchantCount, paymentCount) + (long) EXPECTED_HOLD_SECONDS * (rate + stormRate)
        : connectionCount;
  }

  int getProcessCount(int merchantCount) {
    long capacity = (long) machineCount * getMaxConnectionCountPerProcess();
    return processCount > 0
        ? processCount
        : (int) Math.ceil(connectionHeadroom * estimateConnectionCount(merchantCount) / capacity);
  }

  static int getMaxConnectionCountPerProcess() {
    long fileLimit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    return Math.clamp(
        Math.max(fileLimit / 2, fileLimit - RESERVED_FILE_COUNT),
        1,
        MAX_CONNECTION_COUNT_PER_PROCESS);
  }

  /** Returns the number of workers in each of {@code totalProcessCount} processes. */
  int getWorkerCount(int totalProcessCount) {
    int requestRate =
        Math.ceilDiv(
            rate + stormRate + HANDSHAKE_COST * getStormConnectionRate(), totalProcessCount);
    int ratePerWorker = isPooled() ? POOLED_REQUEST_RATE_PER_WORKER : REQUEST_RATE_PER_WORKER;
    return threadCount > 0
        ? threadCount
        : Math.max(
            Math.min(EARLY_WORKER_COUNT, Math.ceilDiv(requestRate, REQUEST_RATE_PER_EARLY_WORKER)),
            Math.ceilDiv(requestRate, ratePerWorker));
  }

  /**
   * Returns the period at which a worker sends, and the longest for which it delays a read. Both
   * count as added latency. Each tick costs a wake-up and a TCP segment, so the period grows with
   * the rate, to 1 ms at 120,000/s. Pooled clients have many workers, each with a low rate.
   */
  Duration getTickPeriod() {
    int micros =
        rate < MIN_RATE_FOR_SHORT_TICKS || isPooled() ? 1_000 : Math.clamp(rate / 120, 300, 1_000);
    return Duration.of(micros, ChronoUnit.MICROS);
  }

  /** Throws {@link OperationException}, naming the option, if a value is out of range. */
  public void validate() {
    checkRange("--rate", rate, 1, MAX_RATE);
    checkRange("--duration", durationSeconds, 1, 86_400);
    checkRange("--warm-up", warmUpSeconds, 0, 3_600);
    checkRange("--idle-before", idleBeforeSeconds, 0, warmUpSeconds);
    checkRange("--drain-timeout", drainTimeoutSeconds, 0, 86_400);
    checkRange("--flash-sale-share", flashSaleShare, 0, 1);
    checkRange("--burst-factor", burstFactor, 1, 100);
    checkRange("--replay-share", replayShare, 0, 1);
    checkRange("--lifecycle-share", lifecycleShare, 0, 1);
    checkRange("--checkout-share", checkoutShare, 0, 1);
    checkRange("--saved-card-share", savedCardShare, 0, 1);
    checkRange("--saved-cards", savedCardCount, 0, Integer.MAX_VALUE);
    checkRange("--detached-share", detachedShare, 0, 1);
    checkRange("--abandoned-share", abandonedShare, 0, 1);
    checkRange("--probe-rate", probeRate, 0, 10_000);
    checkRange("--storm-rate", stormRate, 0, MAX_RATE);
    checkRange("--storm-start", stormStartSeconds, 0, 86_400);
    checkRange("--storm-duration", stormDurationSeconds, 0, 86_400);
    if (stormPeriodSeconds != 0) {
      checkRange("--storm-period", stormPeriodSeconds, stormDurationSeconds + 1, 86_400);
    }
    checkRange("--idle-timeout", idleTimeoutSeconds, 0, 86_400);
    checkRange("--health-check-period-ms", healthCheckPeriodMs, 0, 600_000);
    checkRange("--storm-connection-rate", stormConnectionRate, 0, 5_000);
    checkRange("--silence-timeout-ms", silenceTimeoutMs, 100, 600_000);
    checkRange("--max-unresolved", maxUnresolvedCount, 1_000, 100_000_000);
    checkRange("--connections", connectionCount, 1, 10_000);
    checkRange("--threads", threadCount, 0, 256);
    checkRange("--processes", processCount, 0, 256);
    checkRange("--machines", machineCount, 1, 1_000);
    checkRange("--machine-index", machineIndex, 0, machineCount - 1L);
    checkRange(
        "--start-at-ms", startAtMs, 0, System.currentTimeMillis() + Duration.ofDays(1).toMillis());
  }

  /** Throws {@link OperationException} unless {@code value} is within the inclusive range. */
  public static void checkRange(String option, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new OperationException(
          option + "=" + value + " is outside the range " + minimum + " to " + maximum);
    }
  }
}
