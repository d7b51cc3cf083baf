package dev.lantern.common.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replica's busy loop poll its sockets only at multiples of a period that divides the
 * period of replication rounds. See journal/replica-batching.md.
 *
 * <p>A request that arrives between two rounds waits for the next one anyway, so it can wait in its
 * socket, and the poll before the round reads all of them at once. Unlike in {@link
 * PacedIoHandler}, timers and tasks are not delayed, so the end of an fsync is acknowledged at
 * once.
 */
public final class ClockedIoHandler implements IoHandler {
  long PERIOD_NANOS = 1 << 21; static final String N = System.getProperty("exp.node", "C");

  /** Shares of a core. Polling on the clock lowers the utilization, so it stops at a lower one. */
  private static final double START_UTILIZATION = 0.08;

  private static final double STOP_UTILIZATION = 0.04;
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return 0;
        }
      };

  private final IoHandler delegate;
  private volatile @Nullable Thread parkedThread;
  private boolean isClocked;
  private long nextPollNanos = System.nanoTime();
  private long sampleStartNanos = nextPollNanos;
  private long sampleStartCpuNanos;

  ClockedIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  public static IoHandlerFactory newFactory() {
    IoHandlerFactory epoll = EpollIoHandler.newFactory();
    return executor -> new ClockedIoHandler(epoll.newHandler(executor));
  }

  @Override
  public int run(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleStartNanos >= SAMPLE_PERIOD_NANOS) {
      sampleUtilization(nowNanos);
    }
    if (!isClocked) {
      return delegate.run(context);
    }
    if (nowNanos - nextPollNanos < 0) {
      parkedThread = Thread.currentThread();
      if (context.canBlock()) {
        LockSupport.parkNanos(Math.min(nextPollNanos - nowNanos, context.delayNanos(nowNanos)));
        nowNanos = System.nanoTime();
      }
      parkedThread = null;
      if (nowNanos - nextPollNanos < 0) {
        return 0;
      }
    }
    nextPollNanos = nowNanos + PERIOD_NANOS - Math.floorMod(nowNanos, PERIOD_NANOS);
    return delegate.run(NON_BLOCKING);
  }

  @Override
  public void wakeup() {
    Thread thread = parkedThread;
    if (thread != null) {
      LockSupport.unpark(thread);
    }
    delegate.wakeup();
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
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private void sampleUtilization(long nowNanos) {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    double utilization = (double) (cpuNanos - sampleStartCpuNanos) / (nowNanos - sampleStartNanos);
    int shift = (int) dev.lantern.common.runtime.Tuning.get(N, 21); PERIOD_NANOS = 1L << shift;
    isClocked = shift > 0 && utilization >= (isClocked ? STOP_UTILIZATION : START_UTILIZATION);
    sampleStartNanos = nowNanos;
    sampleStartCpuNanos = cpuNanos;
  }
}
