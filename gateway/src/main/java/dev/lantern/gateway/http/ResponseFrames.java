package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the frames of many responses into one buffer, which has one promise. Netty's frame writer
 * takes four buffers and about eight promises for each response (journal/gateway-cost.md).
 *
 * <p>Netty still has the HPACK state, the flow control and the state of each stream. This handler
 * precedes its codec in the pipeline, so the codec's own frames keep their order among these.
 */
final class ResponseFrames extends ChannelOutboundHandlerAdapter {
  private static final int INITIAL_BATCH_BYTES = 4 * 1024;

  /**
   * A TLS record. The channel's writability, which stops the flow controller, lags by this much.
   */
  private static final int FULL_BATCH_BYTES = 16 * 1024;

  private record Batch(ByteBuf frames, ChannelPromise promise) {}

  private final Http2ConnectionHandler codec;
  private final Http2HeadersEncoder headersEncoder;
  private @Nullable ChannelHandlerContext context;
  private @Nullable Batch batch;

  ResponseFrames(Http2ConnectionHandler codec) {
    this.codec = codec;
    // The codec writes a 431 itself, and a connection can have only one HPACK encoder.
    this.headersEncoder =
        (Http2HeadersEncoder) codec.encoder().configuration().headersConfiguration();
  }

  /** Queues a response until the next flush. {@code headers} must fit one frame of 16 KiB. */
  void writeResponse(Http2Stream stream, Http2Headers headers, byte[] body) {
    Batch current = getBatch();
    ByteBuf frames = current.frames();
    int frameIndex = frames.writerIndex();
    int flags = Http2Flags.END_HEADERS | (body.length == 0 ? Http2Flags.END_STREAM : 0);
    writeFrameHeader(frames, 0, Http2FrameTypes.HEADERS, flags, stream);
    try {
      headersEncoder.encodeHeaders(stream.id(), headers, frames);
    } catch (Http2Exception e) {
      throw new IllegalStateException("Cannot encode the headers of stream=" + stream.id(), e);
    }
    frames.setMedium(
        frameIndex, frames.writerIndex() - frameIndex - Http2CodecUtil.FRAME_HEADER_LENGTH);
    stream.headersSent(false);
    if (body.length == 0) {
      codec.closeStreamLocal(stream, current.promise());
    } else {
      codec.encoder().flowController().addFlowControlled(stream, new Body(stream, body));
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext newContext) {
    context = newContext;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext unusedContext) {
    writeBatch();
  }

  @Override
  public void write(ChannelHandlerContext current, Object frame, ChannelPromise promise) {
    writeBatch();
    current.write(frame, promise);
  }

  @Override
  public void flush(ChannelHandlerContext current) {
    writeBatch();
    current.flush();
  }

  private Batch getBatch() {
    if (batch != null && batch.frames().readableBytes() >= FULL_BATCH_BYTES) {
      writeBatch();
    }
    if (batch == null) {
      ChannelHandlerContext current = Objects.requireNonNull(context);
      batch = new Batch(current.alloc().directBuffer(INITIAL_BATCH_BYTES), current.newPromise());
    }
    return batch;
  }

  private void writeBatch() {
    if (batch instanceof Batch(ByteBuf frames, ChannelPromise promise)) {
      batch = null;
      Objects.requireNonNull(context).write(frames, promise);
    }
  }

  private static void writeFrameHeader(
      ByteBuf frames, int length, byte type, int flags, Http2Stream stream) {
    frames.writeInt(length << Byte.SIZE | type).writeByte(flags).writeInt(stream.id());
  }

  /** A body that leaves as the client's windows permit. */
  private final class Body implements Http2RemoteFlowController.FlowControlled {
    private final Http2Stream stream;
    private final byte[] bytes;
    private int sentCount;

    private Body(Http2Stream stream, byte[] bytes) {
      this.stream = stream;
      this.bytes = bytes;
    }

    @Override
    public int size() {
      return bytes.length - sentCount;
    }

    @Override
    public void write(ChannelHandlerContext unusedContext, int allowedBytes) {
      int end = sentCount + Math.min(allowedBytes, size());
      while (sentCount < end) {
        int length = Math.min(end - sentCount, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
        ByteBuf frames = getBatch().frames();
        int flags = length == size() ? Http2Flags.END_STREAM : 0;
        writeFrameHeader(frames, length, Http2FrameTypes.DATA, flags, stream);
        frames.writeBytes(bytes, sentCount, length);
        sentCount += length;
      }
    }

    /** The stream closes, and releases its memory, once the socket has taken its last frame. */
    @Override
    public void writeComplete() {
      codec.closeStreamLocal(stream, Objects.requireNonNull(batch).promise());
    }

    /** The stream or the connection has been closed, and the body holds no buffer. */
    @Override
    public void error(ChannelHandlerContext unusedContext, Throwable cause) {
      sentCount = bytes.length;
    }

    @Override
    public boolean merge(
        ChannelHandlerContext unusedContext, Http2RemoteFlowController.FlowControlled next) {
      return false;
    }
  }
}
