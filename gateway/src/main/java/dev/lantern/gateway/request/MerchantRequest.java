package dev.lantern.gateway.request;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A complete request, independent of the HTTP version. It holds secrets: never log it. */
public final class MerchantRequest {
  public static final AsciiString STRIPE_VERSION = AsciiString.cached("stripe-version");
  public static final AsciiString STRIPE_ACCOUNT = AsciiString.cached("stripe-account");
  public static final AsciiString STRIPE_CONTEXT = AsciiString.cached("stripe-context");

  public static final AsciiString PREFER = AsciiString.cached("prefer");

  private final Head head;
  private final BooleanSupplier isAbandoned;
  private final Object connectionKey;
  private final byte[] body;
  private long earliestArrivalNanos;
  private long handshakeNanos;
  private boolean isPipelined;
  private boolean isMultiplexed = true;

  /**
   * The request line and the headers that the API reads, decoded as ISO 8859-1.
   *
   * @param target the path and query, still percent-encoded
   * @param preference the Prefer header, which only an edge reads
   * @param callId what an edge gives to every attempt of one merchant call
   */
  public record Head(
      String method,
      String target,
      @Nullable String authorization,
      @Nullable String idempotencyKey,
      @Nullable String contentType,
      @Nullable String stripeVersion,
      @Nullable String preference,
      @Nullable UUID callId) {
    /** Creates the head of a request that has no Prefer header and came through no edge. */
    public Head(
        String method,
        String target,
        @Nullable String authorization,
        @Nullable String idempotencyKey,
        @Nullable String contentType,
        @Nullable String stripeVersion) {
      this(method, target, authorization, idempotencyKey, contentType, stripeVersion, null, null);
    }

    /** Reads the headers other than the key with {@code headers}, which returns null for none. */
    public static Head readHead(
        String method,
        String target,
        @Nullable String idempotencyKey,
        Function<AsciiString, @Nullable CharSequence> headers) {
      return new Head(
          method,
          target,
          Objects.toString(headers.apply(HttpHeaderNames.AUTHORIZATION), null),
          idempotencyKey,
          Objects.toString(headers.apply(HttpHeaderNames.CONTENT_TYPE), null),
          Objects.toString(headers.apply(STRIPE_VERSION), null),
          Objects.toString(headers.apply(PREFER), null),
          null);
    }

    /** Returns {@code target} without its query. */
    public String getPath() {
      int queryIndex = target.indexOf('?');
      return queryIndex < 0 ? target : target.substring(0, queryIndex);
    }

    /** Returns the query of {@code target}, which is empty if there is none. */
    public String getQuery() {
      int queryIndex = target.indexOf('?');
      return queryIndex < 0 ? "" : target.substring(queryIndex + 1);
    }

    @Override
    public String toString() {
      return "Head[method=" + method + "]";
    }

    public int getSizeBytes() {
      return method.length()
          + target.length()
          + getLength(authorization)
          + getLength(idempotencyKey)
          + getLength(contentType)
          + getLength(stripeVersion)
          + getLength(preference);
    }

    private static int getLength(@Nullable String header) {
      return header == null ? 0 : header.length();
    }
  }

  public MerchantRequest(Head head, byte[] body) {
    this(head, body, head, () -> false);
  }

  public MerchantRequest(
      Head head, byte[] body, Object connectionKey, BooleanSupplier isAbandoned) {
    this.connectionKey = connectionKey;
    this.head = head;
    this.body = body;
    this.isAbandoned = isAbandoned;
  }

  /** Returns whether the merchant has closed the request's connection or stream. */
  public boolean isAbandoned() {
    return isAbandoned.getAsBoolean();
  }

  /** Returns a key that is equal for all requests of one merchant connection. */
  public Object getConnectionKey() {
    return connectionKey;
  }

  /** Returns a lower bound of when the request reached Lantern, on this node's monotonic clock. */
  public long getEarliestArrivalNanos() {
    return earliestArrivalNanos;
  }

  public void setEarliestArrivalNanos(long earliestArrivalNanos) {
    this.earliestArrivalNanos = earliestArrivalNanos;
  }

  /** Returns how long the request waited for its new connection, from that one's acceptance. */
  public long getHandshakeNanos() {
    return handshakeNanos;
  }

  public void setHandshakeNanos(long handshakeNanos) {
    this.handshakeNanos = handshakeNanos;
  }

  /** Returns whether the request waited unread behind another on its HTTP/1.1 connection. */
  public boolean isPipelined() {
    return isPipelined;
  }

  public void setPipelined(boolean isPipelined) {
    this.isPipelined = isPipelined;
  }

  /** Returns false if the request's connection has no other request open. */
  public boolean isMultiplexed() {
    return isMultiplexed;
  }

  public void setMultiplexed(boolean isMultiplexed) {
    this.isMultiplexed = isMultiplexed;
  }

  public Head getHead() {
    return head;
  }

  public byte[] getBody() {
    return body;
  }

  /** Returns the size of the content, by which queues bound their memory. */
  public int getSizeBytes() {
    return head.getSizeBytes() + body.length;
  }
}
