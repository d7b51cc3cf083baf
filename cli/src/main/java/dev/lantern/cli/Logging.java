package dev.lantern.cli;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.Layout;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import dev.lantern.common.Json;
import dev.lantern.common.warmup.WarmUpLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** Sends the log to stderr, at the level in the environment variable LANTERN_LOG_LEVEL. */
public final class Logging {
  private static final int QUEUE_CAPACITY = 8192;

  private Logging() {}

  /** Logs plain text. */
  static void configureForCommand() {
    PatternLayout layout = new PatternLayout();
    layout.setPattern("%d{HH:mm:ss.SSS} %level %logger{0}: %msg %kvp%n");
    replaceAppender(createConsoleAppender(layout));
  }

  /** Logs JSON Lines. Drops lines in preference to blocking an event loop on a hung disk. */
  public static void configureForNode(String node) {
    AsyncAppender appender = new AsyncAppender();
    appender.setContext(getContext());
    appender.setQueueSize(QUEUE_CAPACITY);
    appender.setNeverBlock(true);
    appender.addFilter(new WarmUpFilter());
    appender.addFilter(new WarningLimiter(System::nanoTime));
    appender.addAppender(createConsoleAppender(new JsonLayout(node)));
    appender.start();
    replaceAppender(appender);
  }

  static void flushAndStop() {
    getContext().stop();
  }

  private static Appender<ILoggingEvent> createConsoleAppender(Layout<ILoggingEvent> layout) {
    layout.setContext(getContext());
    layout.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(getContext());
    appender.setTarget("System.err");
    appender.setLayout(layout);
    appender.start();
    return appender;
  }

  private static void replaceAppender(Appender<ILoggingEvent> appender) {
    Logger root = getContext().getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
    root.setLevel(Level.toLevel(System.getenv("LANTERN_LOG_LEVEL"), Level.INFO));
    // At DEBUG, Netty can log the bytes of a request, card number included.
    getContext().getLogger("io.netty").setLevel(Level.WARN);
  }

  private static LoggerContext getContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }

  /** The terms and payments of a warm-up are synthetic, and would mislead an operator. */
  private static final class WarmUpFilter extends Filter<ILoggingEvent> {
    private static final String THREAD_PREFIX = WarmUpLoop.ADDRESS.node() + "-";

    @Override
    public FilterReply decide(ILoggingEvent event) {
      return event.getThreadName().startsWith(THREAD_PREFIX)
              && !event.getLevel().isGreaterOrEqual(Level.ERROR)
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }

  private static final class JsonLayout extends LayoutBase<ILoggingEvent> {
    private final String node;

    JsonLayout(String node) {
      this.node = node;
    }

    @Override
    public String doLayout(ILoggingEvent event) {
      String logger = event.getLoggerName();
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("time", event.getInstant());
      fields.put("level", event.getLevel().toString());
      fields.put("node", node);
      fields.put("logger", logger.substring(logger.lastIndexOf('.') + 1));
      fields.put("message", event.getFormattedMessage());
      if (event.getKeyValuePairs() != null) {
        for (var pair : event.getKeyValuePairs()) {
          fields.put(
              pair.key, pair.value instanceof Number ? pair.value : String.valueOf(pair.value));
        }
      }
      if (event.getThrowableProxy() != null) {
        fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      return Json.MAPPER.writeValueAsString(fields) + "\n";
    }
  }
}
