package dev.lantern.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.event.KeyValuePair;

/**
 * Limits each logger's warnings and errors, so that one for each connection or request cannot fill
 * the disk or displace other lines. The next line after a suppression has {@code suppressed_count}.
 */
final class WarningLimiter extends Filter<ILoggingEvent> {
  static final int MAX_COUNT_PER_WINDOW = 100;
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final class Window {
    private final long startNanos;
    private long count;

    private Window(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final LongSupplier monotonicNanos;
  private final Map<String, Window> windowsByLogger = new HashMap<>();

  WarningLimiter(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  @Override
  public FilterReply decide(ILoggingEvent event) {
    return event.getLevel().isGreaterOrEqual(Level.WARN) && !tryAdmit(event)
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }

  private synchronized boolean tryAdmit(ILoggingEvent event) {
    long nowNanos = monotonicNanos.getAsLong();
    Window window = windowsByLogger.get(event.getLoggerName());
    if (window == null || nowNanos - window.startNanos >= WINDOW_NANOS) {
      long suppressedCount = window == null ? 0 : window.count - MAX_COUNT_PER_WINDOW;
      if (suppressedCount > 0 && event instanceof LoggingEvent line) {
        line.addKeyValuePair(new KeyValuePair("suppressed_count", suppressedCount));
      }
      window = new Window(nowNanos);
      windowsByLogger.put(event.getLoggerName(), window);
    }
    return ++window.count <= MAX_COUNT_PER_WINDOW;
  }
}
