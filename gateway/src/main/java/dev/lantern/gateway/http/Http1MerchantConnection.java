package dev.lantern.gateway.http;

import dev.lantern.common.transport.DirectSslHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 connection. Pipelined requests are served one at a time, in order. */
final class Http1MerchantConnection extends ChannelInboundHandlerAdapter
    implements MerchantConnection, DirectSslHandler.Reader {
  private static final MerchantRequest.Head UNKNOWN_HEAD =
      new MerchantRequest.Head("", "", null, null, null, null);

  /** The least time for which a refused client may go on sending, and can read its response. */
  private static final long DISCARD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ConnectionGroup group;
  private final Channel channel;
  private final ConnectionMeter meter;
  private final DirectSslHandler tls;
  private final BufferBudget budget;
  private final Http1RequestDecoder decoder = new Http1RequestDecoder(this::getInputMode);
  private @Nullable Exchange exchange;
  private boolean isKeepAlive = true;
  private boolean isRetired;
  private boolean isReceivingHead;
  private boolean isDiscardingInput;
  private boolean isAuthenticated;

  /** If true, the decoder holds no input and need not be asked, which would miss the cache. */
  private boolean isDecoderEmpty;

  /** Whether data has passed the pipeline since the last sweep, and may have changed its charge. */
  private boolean hasUsedPipeline = true;

  private long idleNanosAtSweep;
  private long stateStartNanos;

  /** From the connection's acceptance to the end of its handshake; 0 after the first request. */
  private long handshakeNanos;

  /** Adds the codec and a new connection handler to the pipeline of {@code channel}. */
  static Http1MerchantConnection install(
      ConnectionGroup group, Channel channel, ConnectionMeter meter, long handshakeNanos) {
    Http1MerchantConnection connection = new Http1MerchantConnection(group, channel, meter);
    connection.handshakeNanos = handshakeNanos;
    channel.pipeline().addLast(connection.decoder, connection);
    connection.tls.enableDirectAccess(connection);
    return connection;
  }

  private Http1MerchantConnection(ConnectionGroup group, Channel channel, ConnectionMeter meter) {
    this.group = group;
    this.channel = channel;
    this.meter = meter;
    this.tls = channel.pipeline().get(DirectSslHandler.class);
    this.budget = meter.getBudget();
    this.stateStartNanos = System.nanoTime();
  }

  @Override
  public boolean tryRead(byte[] bytes, int length) {
    isDecoderEmpty =
        exchange == null && !isDiscardingInput && (isDecoderEmpty || decoder.isEmpty());
    if (isDecoderEmpty && PlainRequest.tryParse(bytes, length) instanceof PlainRequest request) {
      meter.settleRead();
      servePlainRequest(request, /* isPipelined= */ false);
      return true;
    }
    return false;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!isDiscardingInput) {
      if (message instanceof PlainRequest request) {
        servePlainRequest(request, decoder.wasLastRequestPipelined());
      } else {
        processMessage((HttpObject) message);
      }
    }
    ReferenceCountUtil.release(message);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isDiscardingInput = true;
    if (exchange != null) {
      exchange.finish();
    }
  }

  @Override
  public long getRetainedBytes() {
    return decoder.getRetainedBytes();
  }

  @Override
  public boolean needsSweep(long nowNanos, long minIdleNanos, long idleTimeoutNanos) {
    long idleNanos = getIdleNanos(nowNanos);
    boolean isNeeded =
        hasUsedPipeline
            || isDiscardingInput
            || idleNanos > idleTimeoutNanos
            || (idleNanos > minIdleNanos) != (idleNanosAtSweep > minIdleNanos);
    idleNanosAtSweep = idleNanos;
    if (hasUsedPipeline) {
      hasUsedPipeline =
          !decoder.isEmpty()
              || (exchange != null && exchange.getPhase() != Exchange.Phase.PROCESSING);
    }
    return isNeeded;
  }

  @Override
  public void enforceTimeouts(long nowNanos, long idleTimeoutNanos) {
    if (isOverdue(nowNanos, idleTimeoutNanos)) {
      ConnectionGroup.readPendingInput(channel);
    }
    if (exchange == null && !isDiscardingInput && !isReceivingHead && decoder.hasPartialRequest()) {
      isReceivingHead = true;
      stateStartNanos = nowNanos;
    } else if (isOverdue(nowNanos, idleTimeoutNanos)) {
      if (exchange == null ? isReceivingHead : exchange.getPhase() == Exchange.Phase.RECEIVING) {
        refuseRequest(HttpRefusal.TIMEOUT);
      } else {
        channel.close();
      }
    }
  }

  @Override
  public long getIdleNanos(long nowNanos) {
    return exchange == null && !isReceivingHead ? nowNanos - stateStartNanos : 0;
  }

  @Override
  public boolean announceClose() {
    boolean wasKeepAlive = isKeepAlive;
    isKeepAlive = false;
    return wasKeepAlive;
  }

  @Override
  public boolean retire() {
    isRetired = true;
    isKeepAlive = false;
    return true;
  }

  @Override
  public void closeWhenIdle() {
    isKeepAlive = false;
    if (exchange == null) {
      ConnectionGroup.readPendingInput(channel);
    }
    if (exchange == null && !decoder.hasPartialRequest()) {
      channel.close();
    }
  }

  private boolean isOverdue(long nowNanos, long idleTimeoutNanos) {
    HttpLimits limits = group.getLimits();
    if (exchange != null) {
      return exchange.isOverdue(limits, nowNanos);
    }
    long stateNanos = nowNanos - stateStartNanos;
    if (isDiscardingInput) {
      return stateNanos > DISCARD_NANOS;
    }
    return stateNanos > (isReceivingHead ? limits.receiveTimeout().toNanos() : idleTimeoutNanos);
  }

  /** Called before the decoder reads any input. */
  private Http1RequestDecoder.InputMode getInputMode() {
    isDecoderEmpty = false;
    hasUsedPipeline = true;
    if (isDiscardingInput) {
      return Http1RequestDecoder.InputMode.DISCARD;
    }
    return exchange == null || exchange.getPhase() == Exchange.Phase.RECEIVING
        ? Http1RequestDecoder.InputMode.DECODE
        : Http1RequestDecoder.InputMode.PAUSE;
  }

  private void processMessage(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      boolean isTooLong = message.decoderResult().cause() instanceof TooLongFrameException;
      refuseRequest(isTooLong ? HttpRefusal.HEADERS_TOO_LARGE : HttpRefusal.MALFORMED);
    } else if (message instanceof HttpRequest request) {
      startRequest(request);
    } else if (message instanceof HttpContent content && exchange != null) {
      receiveBody(exchange, content.content(), content instanceof LastHttpContent);
    }
  }

  private void startRequest(HttpRequest request) {
    List<String> keys = request.headers().getAll(MerchantResponse.IDEMPOTENCY_KEY);
    MerchantRequest.Head head =
        MerchantRequest.Head.readHead(
            request.method().name(),
            request.uri(),
            keys.isEmpty() ? null : keys.getFirst(),
            request.headers()::get);
    isReceivingHead = false;
    exchange = new Exchange(head, budget, System.nanoTime());
    isKeepAlive &=
        HttpUtil.isKeepAlive(request) && request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    HttpRefusal refusal = HttpRefusal.findForHeaders(keys.size() > 1, request.headers()::contains);
    if (refusal != null) {
      refuseRequest(refusal);
    } else if (HttpUtil.getContentLength(request, 0L) > HttpLimits.MAX_BODY_BYTES) {
      refuseRequest(HttpRefusal.BODY_TOO_LARGE);
    } else if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(Http1Responses.encodeContinue());
    }
  }

  private void servePlainRequest(PlainRequest request, boolean isPipelined) {
    MerchantRequest.Head head = request.createHead();
    isReceivingHead = false;
    exchange = new Exchange(head, budget);
    dispatchRequest(exchange, exchange.startProcessing(head, request.getBody()), isPipelined);
  }

  private void receiveBody(Exchange current, ByteBuf content, boolean isLast) {
    HttpRefusal refusal = current.appendBody(content, isLast);
    if (refusal != null) {
      refuseRequest(refusal);
    } else if (isLast) {
      dispatchRequest(current, current.startProcessing(), decoder.wasLastRequestPipelined());
    }
  }

  private void dispatchRequest(Exchange current, MerchantRequest request, boolean isPipelined) {
    request.setPipelined(isPipelined);
    request.setMultiplexed(false);
    request.setHandshakeNanos(handshakeNanos);
    handshakeNanos = 0;
    group.dispatchRequest(request, isRetired, new Responder(this, current));
  }

  /**
   * Responds and discards further input until the next sweep. Closing at once would reset the
   * connection, and a client that is still sending would lose the response.
   */
  private void refuseRequest(HttpRefusal refusal) {
    isKeepAlive = false;
    isDiscardingInput = true;
    if (exchange == null) {
      exchange = new Exchange(UNKNOWN_HEAD, budget, System.nanoTime());
    }
    writeResponse(exchange, refusal.createResponse(group.getHandler()));
  }

  private void writeResponse(Exchange current, MerchantResponse offeredResponse) {
    if (current.getPhase() == Exchange.Phase.FINISHED) {
      return;
    }
    if (!isAuthenticated && current.isAuthenticatedBy(offeredResponse)) {
      isAuthenticated = true;
      MerchantListener.markAuthenticated(channel);
    }
    long nowNanos = System.nanoTime();
    MerchantResponse response = current.startSending(offeredResponse, group.getHandler(), nowNanos);
    boolean isLastResponse = !isKeepAlive;
    ByteBuffer message =
        group
            .getHttp1Responses()
            .encodeResponse(response, !current.isHeadRequest(), isLastResponse);
    ChannelFuture write =
        tls.canWriteDirectly(message.remaining())
            ? tls.writeDirectly(message)
            : channel.writeAndFlush(
                channel.alloc().directBuffer(message.remaining()).writeBytes(message));
    if (write == null) {
      finishExchange(current, isLastResponse, nowNanos);
    } else {
      hasUsedPipeline = true;
      write.addListener(_ -> finishExchange(current, isLastResponse, System.nanoTime()));
    }
  }

  private void finishExchange(Exchange current, boolean isLastResponse, long nowNanos) {
    current.finish();
    exchange = null;
    isReceivingHead = false;
    stateStartNanos = nowNanos;
    if (isLastResponse && !isDiscardingInput) {
      isDiscardingInput = true;
      channel.close();
    }
    if (!isDecoderEmpty) {
      decoder.resumeDecoding(channel);
    }
  }

  private record Responder(Http1MerchantConnection connection, Exchange exchange)
      implements Consumer<MerchantResponse> {
    @Override
    public void accept(MerchantResponse response) {
      connection.writeResponse(exchange, response);
    }
  }
}
