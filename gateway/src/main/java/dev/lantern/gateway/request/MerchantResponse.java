package dev.lantern.gateway.request;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A response with a JSON body, independent of the HTTP version. */
public final class MerchantResponse {
  public static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  public static final AsciiString IDEMPOTENT_REPLAYED = AsciiString.cached("idempotent-replayed");
  public static final AsciiString LANTERN_EPOCH = AsciiString.cached("lantern-epoch");
  public static final AsciiString LANTERN_SITE = AsciiString.cached("lantern-site");
  public static final AsciiString REQUEST_ID = AsciiString.cached("request-id");
  public static final AsciiString SERVER_TIMING = AsciiString.cached("server-timing");
  public static final AsciiString SHOULD_RETRY = AsciiString.cached("stripe-should-retry");

  /**
   * What a 202 is about, for an edge.
   *
   * @param waitSeconds how long the call should wait for the decision, unless the merchant says
   *     otherwise
   * @param creatorWaitSeconds that wait for the call that created the operation
   */
  public record PendingOperation(
      long reference, int waitSeconds, int creatorWaitSeconds, long createdAtMillis) {}

  private final int status;
  private final byte[] body;
  private final List<AsciiString> headerNamesAndValues;
  private long acquirerMicros;
  private @Nullable PendingOperation pendingOperation;
  private @Nullable String refusalLabel;

  /** Creates a response that has only a Content-Type header. */
  public MerchantResponse(int status, byte[] body) {
    this(status, body, new ArrayList<>(16));
    addHeader(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
  }

  /** Creates a response that takes ownership of {@code headerNamesAndValues}. */
  public MerchantResponse(int status, byte[] body, List<AsciiString> headerNamesAndValues) {
    this.status = status;
    this.body = body;
    this.headerNamesAndValues = headerNamesAndValues;
  }

  /** Adds a header. {@code name} is in lower case and {@code value} has no control character. */
  public MerchantResponse addHeader(AsciiString name, CharSequence value) {
    headerNamesAndValues.add(name);
    headerNamesAndValues.add(AsciiString.of(value));
    return this;
  }

  /** Returns a response with {@code newBody}, which takes over everything else from this one. */
  public MerchantResponse withBody(byte[] newBody) {
    MerchantResponse copy = new MerchantResponse(status, newBody, getHeaderNamesAndValues());
    copy.acquirerMicros = acquirerMicros;
    copy.pendingOperation = pendingOperation;
    copy.refusalLabel = refusalLabel;
    return copy;
  }

  /** Marks the first final response to an operation, with the acquirer's share of its latency. */
  public MerchantResponse addServerTiming(long micros) {
    acquirerMicros = micros;
    return addHeader(SERVER_TIMING, "acquirer;dur=" + micros / 1_000 + "." + micros % 1_000 / 100);
  }

  public MerchantResponse setPendingOperation(PendingOperation operation) {
    pendingOperation = operation;
    return this;
  }

  public @Nullable PendingOperation getPendingOperation() {
    return pendingOperation;
  }

  /** Names the cause of a 429 or 503 that this node decided on, for its metrics. */
  public MerchantResponse setRefusalLabel(String label) {
    refusalLabel = label;
    return this;
  }

  public @Nullable String getRefusalLabel() {
    return refusalLabel;
  }

  public long getAcquirerMicros() {
    return acquirerMicros;
  }

  public int getStatus() {
    return status;
  }

  public byte[] getBody() {
    return body;
  }

  /** Returns the headers as alternating names and values. */
  public List<AsciiString> getHeaderNamesAndValues() {
    return headerNamesAndValues;
  }

  public boolean hasHeader(AsciiString name) {
    for (int index = 0; index < headerNamesAndValues.size(); index += 2) {
      if (headerNamesAndValues.get(index).equals(name)) {
        return true;
      }
    }
    return false;
  }
}
