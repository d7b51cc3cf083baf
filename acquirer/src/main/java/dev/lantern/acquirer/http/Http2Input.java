package dev.lantern.acquirer.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import java.util.List;
import java.util.function.Consumer;

/** Passes the frames of an HTTP/2 connection to a listener, and flushes what that writes. */
final class Http2Input extends ByteToMessageDecoder {
  private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();
  private final Http2FrameListener listener;
  private final Consumer<Http2Exception> errorHandler;
  private final Http2Output output;
  private boolean expectsClientPreface;

  /** A connection error closes the channel after {@code errorHandler} has seen it. */
  Http2Input(
      boolean isServer,
      Http2FrameListener listener,
      Consumer<Http2Exception> errorHandler,
      Http2Output output) {
    this.expectsClientPreface = isServer;
    this.listener = listener;
    this.errorHandler = errorHandler;
    this.output = output;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.flush();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.flush();
    context.fireChannelActive();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    if (output.hasUnflushedFrames()) {
      context.flush();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedMessages) {
    try {
      if (expectsClientPreface) {
        readClientPreface(input);
      } else {
        reader.readFrame(context, input, listener);
      }
    } catch (Http2Exception e) {
      errorHandler.accept(e);
      if (!Http2Exception.isStreamError(e)) {
        input.skipBytes(input.readableBytes());
        context.flush();
        context.fireExceptionCaught(e);
        context.close();
      }
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    reader.close();
  }

  private void readClientPreface(ByteBuf input) throws Http2Exception {
    ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
    try {
      if (input.readableBytes() >= preface.readableBytes()) {
        if (!input.readSlice(preface.readableBytes()).equals(preface)) {
          throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "No HTTP/2 preface");
        }
        expectsClientPreface = false;
      }
    } finally {
      preface.release();
    }
  }
}
