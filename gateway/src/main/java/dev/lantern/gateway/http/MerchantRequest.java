package dev.lantern.gateway.http;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** A complete request, independent of the HTTP version. It holds secrets: never log it. */
public final class MerchantRequest {
  static final AsciiString STRIPE_VERSION = AsciiString.cached("stripe-version");
  static final AsciiString STRIPE_ACCOUNT = AsciiString.cached("stripe-account");

  private final Head head;
  private final byte[] body;

  /**
   * The request line and the headers that the API reads, decoded as ISO 8859-1.
   *
   * @param target the path and query, still percent-encoded
   */
  public record Head(
      String method,
      String target,
      @Nullable String authorization,
      @Nullable String idempotencyKey,
      @Nullable String contentType,
      @Nullable String stripeVersion) {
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

    int getSizeBytes() {
      return method.length()
          + target.length()
          + getLength(authorization)
          + getLength(idempotencyKey)
          + getLength(contentType)
          + getLength(stripeVersion);
    }

    private static int getLength(@Nullable String header) {
      return header == null ? 0 : header.length();
    }
  }

  public MerchantRequest(Head head, byte[] body) {
    this.head = head;
    this.body = body;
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
