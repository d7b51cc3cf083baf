package dev.lantern.common.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_QUEUED_CONTROL_FRAMES;

import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.concurrent.TimeUnit;

/** Ends a connection whose peer floods it with frames that cost less to send than to handle. */
final class FloodLimits {
  /** A reset frees a stream whose request is still being served (CVE-2023-44487). */
  static final int MAX_RESETS_PER_PERIOD = 32_768;

  /** A SETTINGS frame can change the window of every stream. */
  static final int MAX_SETTINGS_PER_PERIOD = 100;

  private static final int MIN_UNCOUNTED_INCREMENT = 128;
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

  private long periodStartNanos = System.nanoTime();
  private int resetCount;
  private int settingsCount;
  private int queuedAcknowledgementCount;

  /** Counts a reset that the peer has sent or provoked. */
  void countReset() throws Http2Exception {
    startPeriodIfDue();
    requireBelowLimit(++resetCount, MAX_RESETS_PER_PERIOD, "stream resets");
  }

  void countSettings() throws Http2Exception {
    startPeriodIfDue();
    requireBelowLimit(++settingsCount, MAX_SETTINGS_PER_PERIOD, "SETTINGS frames");
  }

  /** Bounds the memory that a peer takes by sending PING or SETTINGS without reading. */
  void countAcknowledgement(Channel channel) throws Http2Exception {
    queuedAcknowledgementCount = channel.isWritable() ? 0 : queuedAcknowledgementCount + 1;
    requireBelowLimit(
        queuedAcknowledgementCount, DEFAULT_MAX_QUEUED_CONTROL_FRAMES, "unread acknowledgements");
  }

  /** Tiny increments would multiply the size of a response that the peer does not read. */
  void countWindowUpdate(Channel channel, int increment) throws Http2Exception {
    if (increment < MIN_UNCOUNTED_INCREMENT) {
      countAcknowledgement(channel);
    }
  }

  private void startPeriodIfDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      resetCount = 0;
      settingsCount = 0;
    }
  }

  private static void requireBelowLimit(int count, int limit, String subject)
      throws Http2Exception {
    if (count > limit) {
      throw Http2Exception.connectionError(
          Http2Error.ENHANCE_YOUR_CALM, "More than %d %s", limit, subject);
    }
  }
}
