package dev.lantern.acquirer.http;

import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.common.http2.Http2Client;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON over one HTTP/2 connection. A call's id is its stream id. */
public final class HttpLink extends Http2Client implements AcquirerLink {
  private final AsciiString authority;
  private final Listener listener;
  private final Map<AsciiString, Http2Headers> headersByPath = new HashMap<>();

  private final RequestLimit lifetimeLimit;
  private final CallContext context;
  private final Map<String, String> credentialHeaders;
  private int requestCount;
  private long nextEchoId;
  private @Nullable CharSequence lastStatus;

  public HttpLink(
      String serverName,
      Listener listener,
      RequestLimit lifetimeLimit,
      CallContext context,
      Map<String, String> credentialHeaders) {
    this.context = context;
    this.credentialHeaders = credentialHeaders;
    this.lifetimeLimit = lifetimeLimit;
    this.authority = AsciiString.cached(serverName);
    this.listener = listener;
  }

  @Override
  public boolean hasCapacity() {
    return canWriteRequest() && !lifetimeLimit.isReached(requestCount);
  }

  @Override
  public long getMaxOpenCallCount() {
    return getPeerStreamLimit();
  }

  @Override
  public boolean isNearCapacity() {
    return 2L * getStreamCount() >= getPeerStreamLimit() || lifetimeLimit.isNear(requestCount);
  }

  @Override
  public boolean isExpiring() {
    return super.isExpiring() || lifetimeLimit.isReached(requestCount);
  }

  @Override
  public long writeCall(AcquirerCall call) {
    byte[] body = JsonCodec.encodeCall(call, context);
    Http2Headers headers =
        headersByPath.computeIfAbsent(HttpPaths.getPath(call), this::createHeaders);
    lifetimeLimit.recordRequest(++requestCount);
    return writeRequest(headers, body);
  }

  @Override
  public long writeEcho() {
    writePing(nextEchoId);
    return nextEchoId++;
  }

  @Override
  public void abandonCall(long callId) {
    cancelStream(Math.toIntExact(callId));
  }

  @Override
  public String describeLastResponse() {
    return lastStatus == null ? "" : "HTTP " + lastStatus;
  }

  @Override
  protected void handleStreamFailure(int streamId) {
    reportStatus(streamId, Status.UNKNOWN);
  }

  @Override
  protected void handleUnprocessedRequest(int streamId) {
    listener.handleUnprocessedCall(streamId);
  }

  @Override
  protected boolean mayCompleteRequest(int streamId) {
    return listener.mayCompleteCall(streamId);
  }

  @Override
  protected void handleGoAway(int processedRequestCount) {
    lifetimeLimit.recordGoAway(processedRequestCount, requestCount);
  }

  @Override
  protected void handleHandshake() {
    listener.handleReady();
  }

  @Override
  protected void handlePingAcknowledgement(long payload) {
    listener.handleEchoResponse(payload);
  }

  @Override
  protected void handleResponse(int streamId, Http2Headers headers, byte[] body) {
    CharSequence status = headers.status();
    lastStatus = status;
    if (HttpResponseStatus.OK.codeAsText().contentEquals(status)) {
      handleResultBody(streamId, body);
    } else {
      reportStatus(streamId, classifyFailure(String.valueOf(status)));
    }
  }

  /** A client error proves that the call had no effect, except a timeout or a conflicting copy. */
  private static Status classifyFailure(String statusCode) {
    return switch (statusCode) {
      case "429" -> Status.RATE_LIMITED;
      case "401", "407", "421", "425" -> Status.NOT_PROCESSED;
      case "400",
          "402",
          "403",
          "404",
          "405",
          "406",
          "410",
          "411",
          "413",
          "414",
          "415",
          "422",
          "431" ->
          Status.REJECTED;
      default -> Status.UNKNOWN;
    };
  }

  private Http2Headers createHeaders(AsciiString path) {
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method(HttpMethod.POST.asciiName())
            .scheme(HttpScheme.HTTPS.name())
            .authority(authority)
            .path(path)
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    credentialHeaders.forEach(headers::add);
    return headers;
  }

  private void handleResultBody(int streamId, byte[] body) {
    JsonCodec.Response response;
    try {
      response = JsonCodec.decodeResponse(body);
    } catch (IllegalArgumentException e) {
      // The other streams of the connection are unaffected.
      reportStatus(streamId, Status.UNKNOWN);
      return;
    }
    listener.handleResponse(streamId, response.reference(), response.result());
  }

  private void reportStatus(int streamId, Status status) {
    listener.handleResponse(streamId, NO_REFERENCE, AcquirerResult.newBuilder().setStatus(status));
  }
}
