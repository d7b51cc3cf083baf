package dev.lantern.gateway.http;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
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
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/2 connection. A stream costs one {@link Exchange} instead of a child channel, and all
 * responses of one event loop iteration share a flush.
 */
final class Http2MerchantConnection extends Http2ConnectionHandler implements MerchantConnection {
  /** A SETTINGS frame can change the window of every stream. Netty does not limit them. */
  static final int MAX_SETTINGS_PER_PERIOD = 100;

  private static final int CONNECTION_WINDOW_BYTES = 16 * 1024 * 1024;

  /** Two full HPACK tables, an unfinished header block, and a read that the scheduler defers. */
  private static final int CODEC_BYTES = 56 * 1024;

  /** Netty's table of streams never shrinks. */
  private static final int STREAM_SLOT_BYTES = 48;

  /**
   * While {@link ReadScheduler} throttles a connection, its responses share fewer socket writes.
   */
  private static final long THROTTLED_FLUSH_DELAY_MILLIS = 50;

  private static final int HEADER_OVERHEAD_BYTES = 32;
  private static final byte[] NO_BODY = {};

  private final ConnectionGroup group;
  private final ResponseFrames responseFrames;
  private final ReadScheduler.ConnectionReader reader;
  private final BufferBudget budget;
  private final Http2Connection.PropertyKey exchangeKey;
  private final Runnable flushTask = this::flushResponses;
  private @Nullable ChannelHandlerContext context;
  private boolean isFlushScheduled;
  private int maxStreamCount;
  private int settingsCount;
  private boolean hasReadRequestFrame;

  /** Read since the last HEADERS or DATA. Netty buffers a header block until it is complete. */
  private int headerBlockBytes;

  /** The streams that are receiving or sending. Only these have a timeout. */
  private int transferringCount;

  // Activity is sampled by enforceTimeouts, which saves clock readings on the request path.
  private boolean hasClosedStream;
  private long lastActivityNanos = System.nanoTime();
  private long floodPeriodStartNanos = lastActivityNanos;

  Http2MerchantConnection(
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings,
      ConnectionGroup group,
      BufferBudget budget,
      ReadScheduler.ConnectionReader reader) {
    super(decoder, encoder, settings);
    this.group = group;
    this.reader = reader;
    this.budget = budget;
    this.responseFrames = new ResponseFrames(this);
    this.exchangeKey = connection().newKey();
    decoder.frameListener(new FrameListener());
    connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamHalfClosed(Http2Stream stream) {
                if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
                  scheduleReset(stream);
                }
              }

              @Override
              public void onStreamClosed(Http2Stream stream) {
                if (stream.removeProperty(exchangeKey) instanceof Exchange exchange) {
                  transferringCount -= exchange.getPhase() == Exchange.Phase.PROCESSING ? 0 : 1;
                  exchange.finish();
                }
                hasClosedStream = true;
              }
            });
  }

  @Override
  public void handlerAdded(ChannelHandlerContext newContext) throws Exception {
    context = newContext;
    newContext.pipeline().addBefore(newContext.name(), null, responseFrames);
    super.handlerAdded(newContext);
    decoder()
        .flowController()
        .incrementWindowSize(connection().connectionStream(), CONNECTION_WINDOW_BYTES);
    scheduleFlush();
  }

  @Override
  public long getRetainedBytes() {
    return CODEC_BYTES
        + internalBuffer().capacity()
        + (long) maxStreamCount * STREAM_SLOT_BYTES
        + 2L * Math.max(0, headerBlockBytes - HttpLimits.MAX_HEADER_BYTES);
  }

  @Override
  protected void decode(ChannelHandlerContext current, ByteBuf input, List<Object> output)
      throws Exception {
    int startBytes = input.readableBytes();
    hasReadRequestFrame = false;
    super.decode(current, input, output);
    int byteCount = hasReadRequestFrame ? 0 : headerBlockBytes + startBytes - input.readableBytes();
    headerBlockBytes = Math.min(byteCount, Http2ConnectionBuilder.MAX_DECODED_HEADER_BYTES);
  }

  @Override
  public void enforceTimeouts(long nowNanos, long idleTimeoutNanos) {
    if (nowNanos - floodPeriodStartNanos
        > TimeUnit.SECONDS.toNanos(Http2ConnectionBuilder.FLOOD_PERIOD_SECONDS)) {
      floodPeriodStartNanos = nowNanos;
      settingsCount = 0;
    }
    boolean isOverdue =
        connection().numActiveStreams() == 0
            ? nowNanos - lastActivityNanos > idleTimeoutNanos && !hasClosedStream
            : transferringCount > 0 && !findOverdueStreams(nowNanos).isEmpty();
    if (isOverdue) {
      ConnectionGroup.readPendingInput(getContext().channel());
    }
    if (hasClosedStream || connection().numActiveStreams() > 0) {
      hasClosedStream = false;
      lastActivityNanos = nowNanos;
    }
    HttpLimits limits = group.getLimits();
    long idleNanos = nowNanos - lastActivityNanos - idleTimeoutNanos;
    // An eviction shortens idleTimeoutNanos, so idleNanos can be large at the first close.
    if (idleNanos > limits.sendTimeout().toNanos() && connection().goAwaySent()) {
      getContext().close();
    } else if (idleNanos > 0) {
      closeWhenIdle();
    } else if (isOverdue) {
      findOverdueStreams(nowNanos).forEach(this::expireStream);
    }
  }

  @Override
  public long getIdleNanos(long nowNanos) {
    return hasClosedStream || connection().numActiveStreams() > 0
        ? 0
        : nowNanos - lastActivityNanos;
  }

  @Override
  public boolean isThrottled() {
    return reader.isThrottled();
  }

  /** Sends the first GOAWAY of RFC 9113 section 6.8, which refuses no stream in transit. */
  @Override
  public boolean announceClose() {
    boolean isFirst = !connection().goAwaySent();
    if (isFirst) {
      writeGoAway(Integer.MAX_VALUE);
    }
    return isFirst;
  }

  @Override
  public void closeWhenIdle() {
    Channel channel = getContext().channel();
    ConnectionGroup.readPendingInput(channel);
    if (channel.isActive()) {
      writeGoAway(connection().remote().lastStreamCreated());
      channel.close();
    }
  }

  private void writeGoAway(int lastStreamId) {
    ChannelHandlerContext current = getContext();
    goAway(
        current,
        lastStreamId,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        current.newPromise());
    flush(current);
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

  private void expireStream(Http2Stream stream) {
    if (stream.getProperty(exchangeKey) instanceof Exchange exchange) {
      if (exchange.getPhase() == Exchange.Phase.RECEIVING) {
        refuseRequest(stream, exchange, HttpRefusal.TIMEOUT);
      } else {
        getContext().close();
      }
    }
  }

  private void startRequest(Http2Stream stream, Http2Headers headers, boolean isComplete) {
    Iterator<CharSequence> keys = headers.valueIterator(MerchantResponse.IDEMPOTENCY_KEY);
    MerchantRequest.Head head =
        MerchantRequest.Head.readHead(
            Objects.toString(headers.method(), ""),
            Objects.toString(headers.path(), ""),
            keys.hasNext() ? keys.next().toString() : null,
            headers::get);
    reader.recordAuthorization(head.authorization());
    Exchange exchange = new Exchange(head, budget, System.nanoTime());
    stream.setProperty(exchangeKey, exchange);
    transferringCount++;
    maxStreamCount = Math.max(maxStreamCount, connection().numActiveStreams());
    HttpRefusal refusal =
        countHeaderBytes(headers) > HttpLimits.MAX_HEADER_BYTES
            ? HttpRefusal.HEADERS_TOO_LARGE
            : HttpRefusal.findForHeaders(keys.hasNext(), headers::contains);
    if (budget.isExceeded()) {
      resetStream(stream, Http2Error.REFUSED_STREAM);
    } else if (refusal != null) {
      refuseRequest(stream, exchange, refusal);
    } else if (isComplete) {
      dispatchRequest(stream, exchange);
    }
  }

  /** Returns the size of the header list as RFC 9113 section 6.5.2 defines it. */
  private static int countHeaderBytes(Http2Headers headers) {
    int byteCount = 0;
    for (Map.Entry<CharSequence, CharSequence> header : headers) {
      byteCount += header.getKey().length() + header.getValue().length() + HEADER_OVERHEAD_BYTES;
    }
    return byteCount;
  }

  private void receiveBody(Http2Stream stream, ByteBuf content, boolean isLast) {
    Exchange exchange = stream.getProperty(exchangeKey);
    if (exchange == null || exchange.getPhase() != Exchange.Phase.RECEIVING) {
      return;
    }
    HttpRefusal refusal = exchange.appendBody(content, isLast);
    if (refusal != null) {
      refuseRequest(stream, exchange, refusal);
    } else if (isLast) {
      dispatchRequest(stream, exchange);
    }
  }

  private void dispatchRequest(Http2Stream stream, Exchange exchange) {
    transferringCount--;
    group
        .getHandler()
        .handleRequest(
            exchange.startProcessing(), response -> writeResponse(stream, exchange, response));
  }

  private void refuseRequest(Http2Stream stream, Exchange exchange, HttpRefusal refusal) {
    writeResponse(stream, exchange, refusal.createResponse(group.getHandler()));
  }

  /**
   * Asks the client to stop sending, once an early response is complete (RFC 9113 section 8.1).
   * Throttling or flow control can delay that response.
   */
  private void scheduleReset(Http2Stream stream) {
    getContext()
        .executor()
        .execute(() -> {
          if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
            resetStream(stream, Http2Error.NO_ERROR);
          }
        });
  }

  private void resetStream(Http2Stream stream, Http2Error error) {
    if (stream.getProperty(exchangeKey) instanceof Exchange exchange) {
      exchange.abort();
    }
    resetStream(getContext(), stream.id(), error.code(), getContext().newPromise());
    scheduleFlush();
  }

  private void writeResponse(
      Http2Stream stream, Exchange exchange, MerchantResponse offeredResponse) {
    if (exchange.getPhase() == Exchange.Phase.FINISHED || stream.isResetSent()) {
      return;
    }
    if (exchange.isAuthenticatedBy(offeredResponse)) {
      MerchantListener.markAuthenticated(getContext().channel());
    }
    transferringCount += exchange.getPhase() == Exchange.Phase.PROCESSING ? 1 : 0;
    MerchantResponse response =
        exchange.startSending(offeredResponse, group.getHandler(), System.nanoTime());
    Http2Headers headers =
        ReadOnlyHttp2Headers.serverHeaders(
            false,
            HttpResponseStatus.valueOf(response.getStatus()).codeAsText(),
            response.getHeaderNamesAndValues().toArray(new AsciiString[0]));
    responseFrames.writeResponse(
        stream, headers, exchange.isHeadRequest() ? NO_BODY : response.getBody());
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
        ChannelHandlerContext current,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isEndOfStream) {
      hasReadRequestFrame = true;
      Http2Stream stream = connection().stream(streamId);
      if (stream.getProperty(exchangeKey) == null) {
        startRequest(stream, headers, isEndOfStream);
      } else {
        receiveBody(stream, Unpooled.EMPTY_BUFFER, isEndOfStream);
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext current,
        int streamId,
        ByteBuf data,
        int padding,
        boolean isEndOfStream) {
      hasReadRequestFrame = true;
      int consumedBytes = data.readableBytes() + padding;
      receiveBody(connection().stream(streamId), data, isEndOfStream);
      return consumedBytes;
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext current, Http2Settings settings)
        throws Http2Exception {
      if (++settingsCount > MAX_SETTINGS_PER_PERIOD) {
        throw Http2Exception.connectionError(
            Http2Error.ENHANCE_YOUR_CALM, "More than %d SETTINGS frames", MAX_SETTINGS_PER_PERIOD);
      }
      // Netty would let the encoder's table grow to whatever size the client permits.
      if (settings.headerTableSize() instanceof Long size
          && size > Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE) {
        encoder()
            .configuration()
            .headersConfiguration()
            .maxHeaderTableSize(Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE);
      }
    }
  }
}
