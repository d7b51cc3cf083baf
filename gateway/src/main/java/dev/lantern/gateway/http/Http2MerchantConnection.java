package dev.lantern.gateway.http;

import dev.lantern.common.http2.Http2Server;
import dev.lantern.common.http2.Http2Stream;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An HTTP/2 connection. All responses of one event loop iteration share a flush. */
final class Http2MerchantConnection extends Http2Server<Http2MerchantConnection.MerchantStream>
    implements MerchantConnection {
  private static final Limits LIMITS =
      new Limits(
          HttpLimits.MAX_STREAMS_PER_CONNECTION,
          HttpLimits.MAX_HEADER_BYTES,
          HttpLimits.MAX_BODY_BYTES);

  /**
   * While {@link ReadScheduler} throttles a connection, its responses share fewer socket writes.
   */
  private static final long THROTTLED_FLUSH_DELAY_MILLIS = 50;

  private final ConnectionGroup group;
  private final Channel channel;
  private final BooleanSupplier isThrottled;
  private final BufferBudget budget;
  private final Runnable flushTask = this::flushResponses;
  private boolean isFlushScheduled;
  private boolean hasAnnouncedClose;
  private boolean isClosing;

  /** The frames that the client has yet to read, as last charged to the budget. */
  private long chargedByteCount;

  // Progress is sampled by enforceTimeouts, which saves clock readings on the request path.
  private boolean hasClosedStream;
  private boolean hasCompletedWrite;
  private long lastActivityNanos = System.nanoTime();
  private long lastWriteNanos = lastActivityNanos;

  private Http2MerchantConnection(
      ConnectionGroup group, Channel channel, BooleanSupplier isThrottled) {
    // Values that never repeat would only evict useful entries from the HPACK table.
    super(
        LIMITS,
        (name, _) ->
            MerchantResponse.REQUEST_ID.contentEquals(name)
                || MerchantResponse.IDEMPOTENCY_KEY.contentEquals(name)
                || MerchantResponse.SERVER_TIMING.contentEquals(name));
    this.group = group;
    this.channel = channel;
    this.isThrottled = isThrottled;
    this.budget = group.createConnectionBudget();
  }

  /** Appends the codec to the pipeline of {@code channel}. */
  static Http2MerchantConnection install(
      ConnectionGroup group, Channel channel, BooleanSupplier isThrottled) {
    Http2MerchantConnection connection = new Http2MerchantConnection(group, channel, isThrottled);
    connection.installHandlers(channel.pipeline());
    channel.closeFuture().addListener(_ -> connection.releaseBuffers());
    return connection;
  }

  @Override
  public void enforceTimeouts(long nowNanos) {
    HttpLimits limits = group.getLimits();
    trimBuffer();
    chargeUnsentBytes();
    if (hasClosedStream || getStreamCount() > 0) {
      lastActivityNanos = nowNanos;
    }
    if (hasCompletedWrite || getUnsentByteCount() == 0) {
      lastWriteNanos = nowNanos;
    }
    hasClosedStream = false;
    hasCompletedWrite = false;
    if (nowNanos - lastWriteNanos > limits.sendTimeout().toNanos()) {
      channel.close();
    } else if (nowNanos - lastActivityNanos > limits.idleTimeout().toNanos()) {
      closeWhenIdle();
    } else if (budget.getUsedBytes() > chargedByteCount) {
      // Only a stream that buffers bytes has a timeout, and visiting thousands stalls the loop.
      listStreams().forEach(stream -> enforceStreamTimeout(stream, nowNanos));
    }
  }

  @Override
  public boolean isThrottled() {
    return isThrottled.getAsBoolean();
  }

  @Override
  public boolean announceClose() {
    if (hasAnnouncedClose) {
      return false;
    }
    hasAnnouncedClose = true;
    announceShutdown();
    scheduleFlush();
    return true;
  }

  @Override
  public void closeWhenIdle() {
    if (!isClosing) {
      isClosing = true;
      hasAnnouncedClose = true;
      stopAcceptingStreams();
      channel.flush();
    }
  }

  @Override
  protected boolean canAcceptStream() {
    return !budget.isExceeded();
  }

  @Override
  protected MerchantStream createStream(int streamId, Http2Headers headers) {
    Iterator<CharSequence> keys = headers.valueIterator(MerchantResponse.IDEMPOTENCY_KEY);
    MerchantRequest.Head head =
        new MerchantRequest.Head(
            Objects.toString(headers.method(), ""),
            Objects.toString(headers.path(), ""),
            Objects.toString(headers.get(HttpHeaderNames.AUTHORIZATION), null),
            keys.hasNext() ? keys.next().toString() : null,
            Objects.toString(headers.get(HttpHeaderNames.CONTENT_TYPE), null),
            Objects.toString(headers.get(MerchantRequest.STRIPE_VERSION), null));
    return new MerchantStream(
        streamId,
        new Exchange(head, budget, System.nanoTime()),
        Refusal.findForHeaders(keys.hasNext(), headers.contains(MerchantRequest.STRIPE_ACCOUNT)));
  }

  @Override
  protected void handleRequestPart(MerchantStream stream, ByteBuf data, boolean isLast) {
    Exchange exchange = stream.exchange;
    if (exchange.getPhase() != Exchange.Phase.RECEIVING) {
      return;
    }
    Refusal refusal =
        stream.headerRefusal != null ? stream.headerRefusal : exchange.appendBody(data, isLast);
    if (refusal != null) {
      stream.accept(refusal.createResponse(group.getHandler()));
    } else if (isLast) {
      group.getHandler().handleRequest(exchange.startProcessing(), stream);
    }
  }

  @Override
  protected void handleStreamClose(MerchantStream stream) {
    stream.exchange.finish();
    hasClosedStream = true;
    chargeUnsentBytes();
    closeIfDrained();
  }

  @Override
  protected void handleWriteCompletion() {
    hasCompletedWrite = true;
    chargeUnsentBytes();
    closeIfDrained();
  }

  private void enforceStreamTimeout(MerchantStream stream, long nowNanos) {
    if (!stream.exchange.isOverdue(group.getLimits(), nowNanos)) {
      return;
    }
    if (stream.exchange.getPhase() == Exchange.Phase.RECEIVING) {
      stream.accept(Refusal.TIMEOUT.createResponse(group.getHandler()));
    } else {
      channel.close();
    }
  }

  private void chargeUnsentBytes() {
    long byteCount = channel.isOpen() ? getUnsentByteCount() : 0;
    budget.addBytes(byteCount - chargedByteCount);
    chargedByteCount = byteCount;
  }

  private void closeIfDrained() {
    if (isClosing && getStreamCount() == 0 && getUnsentByteCount() == 0) {
      channel.close();
    }
  }

  private void releaseBuffers() {
    listStreams().forEach(stream -> stream.exchange.finish());
    chargeUnsentBytes();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      if (isThrottled()) {
        channel
            .eventLoop()
            .schedule(flushTask, THROTTLED_FLUSH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      } else {
        channel.eventLoop().execute(flushTask);
      }
    }
  }

  private void flushResponses() {
    isFlushScheduled = false;
    if (hasUnflushedFrames()) {
      channel.flush();
    }
  }

  /** A request, which accepts its response. */
  final class MerchantStream extends Http2Stream implements Consumer<MerchantResponse> {
    private final Exchange exchange;
    private final @Nullable Refusal headerRefusal;

    private MerchantStream(int id, Exchange exchange, @Nullable Refusal headerRefusal) {
      super(id);
      this.exchange = exchange;
      this.headerRefusal = headerRefusal;
    }

    @Override
    public void accept(MerchantResponse offeredResponse) {
      if (exchange.getPhase() == Exchange.Phase.FINISHED) {
        return;
      }
      MerchantResponse response =
          exchange.startSending(offeredResponse, group.getHandler(), System.nanoTime());
      Http2Headers headers =
          ReadOnlyHttp2Headers.serverHeaders(
              false,
              HttpResponseStatus.valueOf(response.getStatus()).codeAsText(),
              response.getHeaderNamesAndValues().toArray(new AsciiString[0]));
      writeResponse(this, headers, exchange.isHeadRequest() ? new byte[0] : response.getBody());
      chargeUnsentBytes();
      scheduleFlush();
    }
  }
}
