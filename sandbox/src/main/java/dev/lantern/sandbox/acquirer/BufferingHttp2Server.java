package dev.lantern.sandbox.acquirer;

import dev.lantern.common.http2.BodyBuffer;
import dev.lantern.common.http2.Http2Server;
import dev.lantern.common.http2.Http2Stream;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;

/** A stand-in's end of an HTTP/2 connection, which handles whole requests. */
public abstract class BufferingHttp2Server extends Http2Server<BufferingHttp2Server.RequestStream> {
  private static final Limits LIMITS = new Limits(1_000_000, 8 << 10, 2 << 20);

  /** A stream, which retains its request only until that is complete. */
  public static final class RequestStream extends Http2Stream {
    private final BodyBuffer body = new BodyBuffer();
    private Http2Headers headers;

    private RequestStream(int id, Http2Headers headers) {
      super(id);
      this.headers = headers;
    }
  }

  protected BufferingHttp2Server(SensitivityDetector unindexedHeaders) {
    super(LIMITS, unindexedHeaders);
  }

  protected abstract void handleRequest(RequestStream stream, Http2Headers headers, byte[] body);

  @Override
  protected final RequestStream createStream(int streamId, Http2Headers headers) {
    return new RequestStream(streamId, headers);
  }

  @Override
  protected final void handleRequestPart(RequestStream stream, ByteBuf data, boolean isLast) {
    if (stream.body.getLength() + data.readableBytes() > LIMITS.maxBodyBytes()) {
      // An empty body is never held back, so this closes the stream.
      CharSequence status = HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE.codeAsText();
      writeResponse(stream, new DefaultHttp2Headers().status(status), new byte[0]);
      return;
    }
    stream.body.appendData(data);
    if (isLast) {
      Http2Headers headers = stream.headers;
      stream.headers = EmptyHttp2Headers.INSTANCE;
      handleRequest(stream, headers, stream.body.takeBody());
    }
  }
}
