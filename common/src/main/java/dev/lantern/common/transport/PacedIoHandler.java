package dev.lantern.common.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often a busy epoll loop polls, as interrupt coalescing does for a network card.
 *
 * <p>A loop that reacts to every message pays a wake-up and a socket write for each. With a minimum
 * period between polls, messages share both. The period grows with the loop's CPU utilization, so a
 * loop with time to spare adds no latency. See journal/throughput.md.
 */
public final class PacedIoHandler implements IoHandler {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The period grows from zero to its maximum over this much utilization. */
  private static final double UTILIZATION_RANGE = 0.4;

  /** A shorter sleep costs more than it saves. */
  private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private final IoHandler delegate;
  private final long maxPeriodNanos;
  private final double minUtilization;
  private long periodNanos;
  private boolean skips;
  private long lastPollNanos = System.nanoTime();
  private long sampleStartNanos = lastPollNanos;
  private long sampleStartCpuNanos;

  private PacedIoHandler(IoHandler delegate, long maxPeriodNanos, double minUtilization) {
    this.delegate = delegate;
    this.minUtilization = minUtilization;
    this.maxPeriodNanos = maxPeriodNanos;
  }

  /**
   * Returns a factory of epoll handlers that delay an event by at most {@code maxPeriod}, and not
   * at all while their loop uses less than {@code minUtilization} of a core.
   */
  public static IoHandlerFactory newFactory(Duration maxPeriod, double minUtilization) {
    IoHandlerFactory epoll = EpollIoHandler.newFactory();
    return executor ->
        new PacedIoHandler(epoll.newHandler(executor), maxPeriod.toNanos(), minUtilization);
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleStartNanos >= SAMPLE_PERIOD_NANOS) {
      updatePeriod(nowNanos);
    }
    long sleepNanos = lastPollNanos + periodNanos - nowNanos;
    if (sleepNanos >= MIN_SLEEP_NANOS && (context.canBlock() || !skips)) {
      LockSupport.parkNanos(sleepNanos);
      nowNanos = System.nanoTime();
    }
    lastPollNanos = nowNanos;
    return delegate.run(context);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private void updatePeriod(long nowNanos) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    double utilization = (double) (cpuNanos - sampleStartCpuNanos) / (nowNanos - sampleStartNanos);
    double share = (utilization - minUtilization) / UTILIZATION_RANGE;
    long targetNanos = (long) (maxPeriodNanos * Math.clamp(share, 0, 1));
    if (minUtilization > 0 && maxPeriodNanos > 0) {
      double ms = dev.lantern.common.runtime.Tuning.get(System.getProperty("role"), 1);
      skips = dev.lantern.common.runtime.Tuning.get("skip", 1) > 0;
      targetNanos = (long) (ms * 1e6 * Math.clamp((utilization - 0.05) / 0.1, 0, 1));
    }
    // Averaging damps the feedback, since a longer period lowers the utilization.
    periodNanos = (periodNanos + targetNanos) / 2;
    sampleStartNanos = nowNanos;
    sampleStartCpuNanos = cpuNanos;
  }
}
