package dev.lantern.common.http2;

import org.jspecify.annotations.Nullable;

/** The protocol state of an open stream. An endpoint's subclass adds its own. */
public class Http2Stream {
  static final long NO_CONTENT_LENGTH = -1;

  final int id;

  /**
   * The peer's window for this stream, less the initial size, which a SETTINGS frame can change.
   */
  long sendWindowOffset;

  /** The outbound body while flow control holds back the part from {@link #sentByteCount} on. */
  byte @Nullable [] blockedBody;

  int sentByteCount;

  /** What the Content-Length of a request still promises. */
  long remainingContentLength = NO_CONTENT_LENGTH;

  boolean isInboundComplete;
  boolean isClosed;

  protected Http2Stream(int id) {
    this.id = id;
  }
}
