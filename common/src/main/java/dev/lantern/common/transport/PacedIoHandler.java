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

/**
 * Limits how often a busy epoll loop polls, as interrupt coalescing does for a network card.
 *
 * <p>A loop that reacts to every message pays a wake-up and a socket write for each. With a minimum
 * period between polls, messages share both. The period grows with the loop's CPU utilization, so a
 * nearly idle loop adds no latency. A loop that has work left does not wait, so work that is done
 * in slices keeps its throughput. See journal/polling-periods.md.
 */
public final class PacedIoHandler implements IoHandler {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A shorter sleep costs more than it saves. */
  private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  /**
   * The period is zero up to {@code minUtilization} of a core, and grows linearly to {@code
   * maxPeriod} at {@code fullUtilization}.
   */
  public record Pacing(Duration maxPeriod, double minUtilization, double fullUtilization) {
    long computePeriodNanos(double utilization) {
      double share = (utilization - minUtilization) / (fullUtilization - minUtilization);
      return (long) (maxPeriod.toNanos() * Math.clamp(share, 0, 1));
    }
  }

  static final boolean PARK = Boolean.getBoolean("park"), ACK = Boolean.getBoolean("ack");
private final IoHandler delegate;
  private final Pacing pacing;
  private long periodNanos;
  private long lastPollNanos = System.nanoTime();
  private long sampleStartNanos = lastPollNanos;
  private long sampleStartCpuNanos;

  private PacedIoHandler(IoHandler delegate, Pacing pacing) {
    this.delegate = delegate;
    this.pacing = pacing;
  }

  /** Returns a factory of epoll handlers that delay an event by at most the pacing's period. */
  public static IoHandlerFactory newFactory(Pacing pacing) {
    // The first call links the function, which would stall a loop under load.
    NativeSleep.sleepNanos(0);
    IoHandlerFactory epoll = EpollIoHandler.newFactory();
    return executor -> new PacedIoHandler(epoll.newHandler(executor), pacing);
  }

  /** Like {@link #newFactory(Pacing)}, for a period that grows over 40% of a core. */
  public static IoHandlerFactory newFactory(Duration maxPeriod, double minUtilization) {
    return newFactory(new Pacing(maxPeriod, minUtilization, minUtilization + 0.4));
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleStartNanos >= SAMPLE_PERIOD_NANOS) {
      updatePeriod(nowNanos);
    }
    long sleepNanos = lastPollNanos + periodNanos - nowNanos;
    if (sleepNanos >= MIN_SLEEP_NANOS && context.canBlock()) {
      if (PARK) java.util.concurrent.locks.LockSupport.parkNanos(sleepNanos); else NativeSleep.sleepNanos(sleepNanos);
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
    long targetNanos = pacing.computePeriodNanos(utilization);
    // Averaging damps the feedback, since a longer period lowers the utilization.
    periodNanos = (periodNanos + targetNanos) / 2;
    sampleStartNanos = nowNanos;
    sampleStartCpuNanos = cpuNanos;
  }
}
