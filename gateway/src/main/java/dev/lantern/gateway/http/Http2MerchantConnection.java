package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/2 connection. A stream costs one {@link Exchange} instead of a child channel, and all
 * responses of one event loop iteration share a flush.
 */
final class Http2MerchantConnection extends Http2ConnectionHandler implements MerchantConnection {
  private static final int CONNECTION_WINDOW_BYTES = 16 * 1024 * 1024;
  private static final int MAX_RESETS_PER_WINDOW = 2 * HttpLimits.MAX_STREAMS_PER_CONNECTION;
  private static final int RESET_WINDOW_SECONDS = 30;

  /**
   * While {@link ReadScheduler} throttles a connection, its responses share fewer socket writes.
   */
  private static final long THROTTLED_FLUSH_DELAY_MILLIS = 50;

  private final ConnectionGroup group;
  private final BooleanSupplier isThrottled;
  private final BufferBudget budget;
  private final Http2Connection.PropertyKey exchangeKey;
  private final Runnable flushTask = this::flushResponses;
  private @Nullable ChannelHandlerContext context;
  private boolean isFlushScheduled;
  private long lastActivityNanos;

  static Http2MerchantConnection create(ConnectionGroup group, BooleanSupplier isThrottled) {
    return new Builder(group, isThrottled).createHandler();
  }

  private Http2MerchantConnection(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      ConnectionGroup group,
      BooleanSupplier isThrottled) {
    super(decoder, encoder, settings);
    this.group = group;
    this.isThrottled = isThrottled;
    this.budget = group.createConnectionBudget();
    this.exchangeKey = connection().newKey();
    this.lastActivityNanos = System.nanoTime();
    decoder.frameListener(new FrameListener());
    connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream stream) {
                Exchange exchange = stream.removeProperty(exchangeKey);
                if (exchange != null) {
                  exchange.finish();
                }
                lastActivityNanos = System.nanoTime();
              }
            });
  }

  @Override
  public void handlerAdded(ChannelHandlerContext newContext) throws Exception {
    context = newContext;
    super.handlerAdded(newContext);
    decoder()
        .flowController()
        .incrementWindowSize(connection().connectionStream(), CONNECTION_WINDOW_BYTES);
    scheduleFlush();
  }

  @Override
  public void enforceTimeouts(long nowNanos) {
    if (connection().numActiveStreams() == 0) {
      if (nowNanos - lastActivityNanos > group.getLimits().idleTimeout().toNanos()) {
        closeWhenIdle();
      }
      return;
    }
    // Only a stream that buffers bytes has a timeout, and visiting thousands stalls the loop.
    if (budget.isUnused()) {
      return;
    }
    for (Http2Stream stream : findOverdueStreams(nowNanos)) {
      Exchange exchange = stream.getProperty(exchangeKey);
      if (exchange != null && exchange.getPhase() == Exchange.Phase.RECEIVING) {
        refuseRequest(stream, exchange, Refusal.TIMEOUT);
      } else {
        getContext().close();
        return;
      }
    }
  }

  @Override
  public boolean isThrottled() {
    return isThrottled.getAsBoolean();
  }

  /** Sends the first GOAWAY of RFC 9113 section 6.8, which refuses no stream in transit. */
  @Override
  public boolean announceClose() {
    boolean isFirst = !connection().goAwaySent();
    if (isFirst) {
      ChannelHandlerContext ctx = getContext();
      goAway(
          ctx,
          Integer.MAX_VALUE,
          Http2Error.NO_ERROR.code(),
          Unpooled.EMPTY_BUFFER,
          ctx.newPromise());
      scheduleFlush();
    }
    return isFirst;
  }

  @Override
  public void closeWhenIdle() {
    ChannelHandlerContext ctx = getContext();
    goAway(
        ctx,
        connection().remote().lastStreamCreated(),
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        ctx.newPromise());
    flush(ctx);
    ctx.channel().close();
  }

  private List<Http2Stream> findOverdueStreams(long nowNanos) {
    List<Http2Stream> overdueStreams = new ArrayList<>();
    try {
      connection()
          .forEachActiveStream(stream -> {
            Exchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null && exchange.isOverdue(group.getLimits(), nowNanos)) {
              overdueStreams.add(stream);
            }
            return true;
          });
    } catch (Http2Exception e) {
      throw new IllegalStateException("The stream visitor throws no Http2Exception", e);
    }
    return overdueStreams;
  }

  private void startRequest(Http2Stream stream, Http2Headers headers, boolean isComplete) {
    Iterator<CharSequence> keys = headers.valueIterator(MerchantResponse.IDEMPOTENCY_KEY);
    MerchantRequest.Head head =
        new MerchantRequest.Head(
            Objects.toString(headers.method(), ""),
            Objects.toString(headers.path(), ""),
            Objects.toString(headers.get(HttpHeaderNames.AUTHORIZATION), null),
            keys.hasNext() ? keys.next().toString() : null,
            Objects.toString(headers.get(HttpHeaderNames.CONTENT_TYPE), null),
            Objects.toString(headers.get(MerchantRequest.STRIPE_VERSION), null));
    Exchange exchange = new Exchange(head, budget, System.nanoTime());
    stream.setProperty(exchangeKey, exchange);
    if (keys.hasNext()) {
      refuseRequest(stream, exchange, Refusal.DUPLICATE_KEY);
    } else if (budget.isExceeded()) {
      resetStream(stream, Http2Error.REFUSED_STREAM);
    } else if (isComplete) {
      dispatchRequest(stream, exchange);
    }
  }

  private void receiveBody(int streamId, ByteBuf content, boolean isLast) {
    Http2Stream stream = connection().stream(streamId);
    Exchange exchange = stream.getProperty(exchangeKey);
    if (exchange == null || exchange.getPhase() != Exchange.Phase.RECEIVING) {
      return;
    }
    Refusal refusal = exchange.appendBody(content, isLast);
    if (refusal != null) {
      refuseRequest(stream, exchange, refusal);
    } else if (isLast) {
      dispatchRequest(stream, exchange);
    }
  }

  private void dispatchRequest(Http2Stream stream, Exchange exchange) {
    group
        .getHandler()
        .handleRequest(
            exchange.startProcessing(), response -> writeResponse(stream, exchange, response));
  }

  /** Responds early, then asks the client to stop sending (RFC 9113 section 8.1). */
  private void refuseRequest(Http2Stream stream, Exchange exchange, Refusal refusal) {
    writeResponse(stream, exchange, refusal.createResponse(group.getHandler()));
    getContext()
        .executor()
        .execute(() -> {
          if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
            resetStream(stream, Http2Error.NO_ERROR);
          }
        });
  }

  private void resetStream(Http2Stream stream, Http2Error error) {
    Exchange exchange = stream.getProperty(exchangeKey);
    if (exchange != null) {
      exchange.finish();
    }
    resetStream(getContext(), stream.id(), error.code(), getContext().newPromise());
    scheduleFlush();
  }

  private void writeResponse(
      Http2Stream stream, Exchange exchange, MerchantResponse offeredResponse) {
    if (exchange.getPhase() == Exchange.Phase.FINISHED) {
      return;
    }
    ChannelHandlerContext ctx = getContext();
    MerchantResponse response =
        exchange.startSending(offeredResponse, group.getHandler(), System.nanoTime());
    Http2Headers headers =
        ReadOnlyHttp2Headers.serverHeaders(
            false,
            HttpResponseStatus.valueOf(response.getStatus()).codeAsText(),
            response.getHeaderNamesAndValues().toArray(new AsciiString[0]));
    boolean hasBody = !exchange.getHead().method().equals("HEAD");
    encoder().writeHeaders(ctx, stream.id(), headers, 0, !hasBody, ctx.newPromise());
    if (hasBody) {
      ByteBuf body = Unpooled.wrappedBuffer(response.getBody());
      encoder().writeData(ctx, stream.id(), body, 0, true, ctx.newPromise());
    }
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      if (isThrottled()) {
        getContext()
            .executor()
            .schedule(flushTask, THROTTLED_FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      } else {
        getContext().executor().execute(flushTask);
      }
    }
  }

  private void flushResponses() {
    isFlushScheduled = false;
    flush(getContext());
  }

  private ChannelHandlerContext getContext() {
    return Objects.requireNonNull(context, "The handler is not in a pipeline");
  }

  private final class FrameListener extends Http2FrameAdapter {
    @Override
    public void onHeadersRead(
        ChannelHandlerContext ctx,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isEndOfStream) {
      Http2Stream stream = connection().stream(streamId);
      if (stream.getProperty(exchangeKey) == null) {
        startRequest(stream, headers, isEndOfStream);
      } else {
        receiveBody(streamId, Unpooled.EMPTY_BUFFER, isEndOfStream);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext ctx, int streamId, ByteBuf data, int padding, boolean isEndOfStream) {
      int consumedBytes = data.readableBytes() + padding;
      receiveBody(streamId, data, isEndOfStream);
      return consumedBytes;
    }
  }

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2MerchantConnection, Builder> {
    private final ConnectionGroup group;
    private final BooleanSupplier isThrottled;

    private Builder(ConnectionGroup group, BooleanSupplier isThrottled) {
      this.group = group;
      this.isThrottled = isThrottled;
    }

    private Http2MerchantConnection createHandler() {
      Http2Connection connection = new DefaultHttp2Connection(true);
      // The default distributor maintains a priority tree, which costs time for every stream.
      connection
          .remote()
          .flowController(
              new DefaultHttp2RemoteFlowController(
                  connection, new UniformStreamByteDistributor(connection)));
      connection(connection);
      initialSettings(
          new Http2Settings()
              .maxConcurrentStreams(HttpLimits.MAX_STREAMS_PER_CONNECTION)
              .maxHeaderListSize(HttpLimits.MAX_HEADER_BYTES)
              .initialWindowSize(4 * HttpLimits.MAX_BODY_BYTES));
      // Values that never repeat would only evict useful entries from the HPACK table.
      headerSensitivityDetector((name, value) ->
          MerchantResponse.REQUEST_ID.contentEquals(name)
              || MerchantResponse.IDEMPOTENCY_KEY.contentEquals(name)
              || MerchantResponse.SERVER_TIMING.contentEquals(name));
      decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_WINDOW, RESET_WINDOW_SECONDS);
      encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_WINDOW, RESET_WINDOW_SECONDS);
      gracefulShutdownTimeoutMillis(group.getLimits().sendTimeout().toMillis());
      return build();
    }

    @Override
    protected Http2MerchantConnection build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2MerchantConnection(decoder, encoder, settings, group, isThrottled);
    }
  }
}
