package dev.lantern.sandbox.acquirer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.acquirer.http.HttpPaths;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import java.util.concurrent.ThreadLocalRandom;

/** The acquirer's side of one JSON connection. */
final class HttpServerConnection extends BufferingHttp2Server {
  private static final byte[] INVALID_REQUEST_BODY = "{\"status\":\"rejected\"}".getBytes(UTF_8);

  /** Server errors usually come from a proxy, which knows nothing of the protocol. */
  private static final byte[] PROXY_ERROR_BODY = "<h1>Upstream error</h1>".getBytes(UTF_8);

  private final AcquirerSimulator simulator;
  private final Session session;

  HttpServerConnection(AcquirerSimulator simulator, Session session) {
    super(Http2HeadersEncoder.NEVER_SENSITIVE);
    this.simulator = simulator;
    this.session = session;
  }

  @Override
  protected void handleRequest(RequestStream stream, Http2Headers headers, byte[] body) {
    Request request;
    try {
      request = JsonProtocol.decodeRequest(HttpPaths.findKind(headers.path()), body);
    } catch (IllegalArgumentException e) {
      writeDocument(stream, HttpResponseStatus.BAD_REQUEST, INVALID_REQUEST_BODY);
      return;
    }
    simulator.handleRequest(
        request,
        session,
        result -> {
          HttpResponseStatus status = getStatus(request, result);
          byte[] responseBody =
              status.code() >= 500 ? PROXY_ERROR_BODY : JsonProtocol.encodeResult(request, result);
          return () -> writeDocument(stream, status, responseBody);
        });
  }

  private void writeDocument(RequestStream stream, HttpResponseStatus status, byte[] body) {
    Http2Headers headers =
        ReadOnlyHttp2Headers.serverHeaders(
            false,
            status.codeAsText(),
            HttpHeaderNames.CONTENT_TYPE,
            HttpHeaderValues.APPLICATION_JSON);
    writeResponse(stream, headers, body);
  }

  private static HttpResponseStatus getStatus(Request request, AcquirerResult result) {
    return switch (result.getStatus()) {
      case RATE_LIMITED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case UNKNOWN -> HttpResponseStatus.valueOf(ThreadLocalRandom.current().nextInt(500, 505));
      case REJECTED -> HttpResponseStatus.BAD_REQUEST;
      case DUPLICATE ->
          request.call().hasAuthorize() || request.call().hasRefund()
              ? HttpResponseStatus.CONFLICT
              : HttpResponseStatus.OK;
      default -> HttpResponseStatus.OK;
    };
  }
}
