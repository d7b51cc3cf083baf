package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class WarningLimiterTest {
  private long nowNanos;
  private final WarningLimiter limiter = new WarningLimiter(() -> nowNanos);

  @Test
  void limitsTheWarningsOfOneLoggerAndReportsHowManyItSuppressed() {
    assertThat(countAdmitted("tls", Level.WARN)).isEqualTo(100);
    assertThat(countAdmitted("peers", Level.ERROR)).isEqualTo(100);
    assertThat(countAdmitted("tls", Level.INFO)).isEqualTo(1_000);

    nowNanos += WarningLimiter.WINDOW_NANOS;
    LoggingEvent next = createEvent("tls", Level.WARN);
    assertThat(limiter.decide(next)).isEqualTo(FilterReply.NEUTRAL);
    assertThat(next.getKeyValuePairs()).containsExactly(new KeyValuePair("suppressed_count", 900L));
  }

  private long countAdmitted(String logger, Level level) {
    return IntStream.range(0, 1_000)
        .filter(_ -> limiter.decide(createEvent(logger, level)) == FilterReply.NEUTRAL)
        .count();
  }

  private static LoggingEvent createEvent(String logger, Level level) {
    LoggingEvent event = new LoggingEvent();
    event.setLoggerName(logger);
    event.setLevel(level);
    return event;
  }
}
