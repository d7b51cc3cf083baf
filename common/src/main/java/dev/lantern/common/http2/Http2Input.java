package dev.lantern.common.http2;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the frames of an HTTP/2 connection to a listener, and flushes what that writes. */
final class Http2Input extends ByteToMessageDecoder {
  private final DefaultHttp2FrameReader reader;
  private final Http2FrameListener listener;
  private final ErrorHandler errorHandler;
  private final Http2Output<?> output;
  private boolean expectsClientPreface;
  private boolean hasFailed;

  /** Reacts to a protocol error. */
  interface ErrorHandler {
    /** Returns the error with which the channel must close, or null if it stays open. */
    @Nullable Http2Exception handleError(Http2Exception error);
  }

  Http2Input(
      boolean isServer,
      long maxHeaderBytes,
      Http2FrameListener listener,
      ErrorHandler errorHandler,
      Http2Output<?> output) {
    this.reader = new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(true, maxHeaderBytes));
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
      if (hasFailed) {
        input.skipBytes(input.readableBytes());
      } else if (expectsClientPreface) {
        readClientPreface(input);
      } else {
        reader.readFrame(context, input, listener);
      }
    } catch (Http2Exception e) {
      if (errorHandler.handleError(e) instanceof Http2Exception connectionError) {
        hasFailed = true;
        context.flush();
        context.fireExceptionCaught(connectionError);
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
