package dev.lantern.common.transport;

import dev.lantern.common.security.Erasure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Moves an established connection's data between the socket, the TLS engine and one buffer of the
 * thread, without the pipeline's queues, promises and pooled buffers (journal/direct-tls.md).
 *
 * <p>The superclass keeps the handshake, the closure, and all data that has to wait. Both use the
 * same engine, so either can process the next bytes as long as the other holds none.
 */
public final class DirectSslHandler extends SslHandler {
  /** The limit on one direct read or write. */
  public static final int MAX_DIRECT_BYTES = 64 * 1024;

  /** The engine can hold one partial record, and its session tickets, from earlier calls. */
  private static final int BUFFER_BYTES = MAX_DIRECT_BYTES + 32 * 1024;

  private static final FastThreadLocal<Buffers> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers();
        }
      };

  /** Takes plaintext in place of the next handler. */
  public interface Reader {
    /**
     * Consumes the first {@code length} bytes, or returns false to leave them all to the next
     * handler. The array is erased after the call.
     */
    boolean tryRead(byte[] bytes, int length);
  }

  private static final class Buffers {
    private final ByteBuffer decrypted = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer encrypted = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final byte[] input = new byte[BUFFER_BYTES];
    private boolean isInputInUse;
  }

  private @Nullable ChannelHandlerContext context;
  private @Nullable Reader reader;
  private @Nullable Socket socket;
  private @Nullable ChannelOutboundBuffer socketQueue;
  private boolean hasPipelineRead;

  private DirectSslHandler(SSLEngine engine) {
    super(engine);
  }

  /** Returns a handler that behaves as its superclass until {@link #enableDirectAccess}. */
  public static DirectSslHandler create(SslContext tls, ByteBufAllocator allocator) {
    // Unlike newEngine, this creates an engine that processes several records in one call.
    return new DirectSslHandler(tls.newHandler(allocator).engine());
  }

  /**
   * Permits direct writes, and passes later input to {@code newReader} if there is one. Requires a
   * complete handshake. It has no effect on the JDK's engine, which has tasks to delegate.
   */
  public void enableDirectAccess(@Nullable Reader newReader) {
    if (engine() instanceof ReferenceCountedOpenSslEngine
        && getContext().channel() instanceof UnixChannel channel) {
      reader = newReader;
      socket = (Socket) channel.fd();
      socketQueue = channel.unsafe().outboundBuffer();
    }
  }

  /** Returns whether {@code byteCount} is small enough, and no earlier write is waiting. */
  public boolean canWriteDirectly(int byteCount) {
    // The total includes the plaintext that the superclass has queued.
    return byteCount <= MAX_DIRECT_BYTES
        && socket != null
        && socket.isOpen()
        && socketQueue != null
        && socketQueue.totalPendingWriteBytes() == 0;
  }

  /**
   * Consumes and sends {@code plaintext}, which {@link #canWriteDirectly} must have permitted.
   * Returns null if the socket took everything, and otherwise the future of the remainder.
   */
  public @Nullable ChannelFuture writeDirectly(ByteBuffer plaintext) {
    ByteBuffer output = BUFFERS.get().encrypted.clear();
    try {
      while (plaintext.hasRemaining()) {
        SSLEngineResult result = engine().wrap(plaintext, output);
        if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
          throw new SSLException("Cannot encrypt: status=" + result.getStatus());
        }
      }
    } catch (SSLException e) {
      getContext().close();
      return getContext().newFailedFuture(e);
    }
    int length = output.position();
    int sentCount = sendBytes(output, length);
    if (sentCount == length) {
      return null;
    }
    output.limit(length).position(sentCount);
    return getContext()
        .writeAndFlush(getContext().alloc().directBuffer(output.remaining()).writeBytes(output));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext newContext) throws Exception {
    context = newContext;
    super.handlerAdded(newContext);
  }

  @Override
  public void channelRead(ChannelHandlerContext current, Object message) throws Exception {
    ByteBuf input = (ByteBuf) message;
    if (reader != null
        && input.isReadable()
        && input.readableBytes() <= MAX_DIRECT_BYTES
        && actualReadableBytes() == 0
        && BUFFERS.get() instanceof Buffers buffers
        && !buffers.isInputInUse) {
      try {
        readDirectly(current, input, reader, buffers);
      } catch (SSLException | RuntimeException e) {
        input.release();
        throw e;
      }
      if (reader == null) {
        // Sends the engine's alert, or its reply to a control message.
        hasPipelineRead = true;
        flush(current);
      }
      if (!input.isReadable()) {
        input.release();
        return;
      }
    }
    hasPipelineRead = true;
    super.channelRead(current, input);
  }

  /** Having seen no input, the superclass would request a read although reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext current) throws Exception {
    if (hasPipelineRead || reader == null) {
      hasPipelineRead = false;
      super.channelReadComplete(current);
    } else {
      current.fireChannelReadComplete();
    }
  }

  private void readDirectly(
      ChannelHandlerContext current, ByteBuf input, Reader receiver, Buffers buffers)
      throws SSLException {
    ByteBuffer output = buffers.decrypted.clear();
    SSLEngineResult result =
        engine()
            .unwrap(input.internalNioBuffer(input.readerIndex(), input.readableBytes()), output);
    input.skipBytes(result.bytesConsumed());
    if (result.getStatus() != SSLEngineResult.Status.OK
        || result.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING) {
      // The superclass limits the output that a peer's control messages can cause.
      reader = null;
    }
    int length = output.position();
    byte[] bytes = buffers.input;
    output.get(0, bytes, 0, length);
    buffers.isInputInUse = true;
    try {
      if (length > 0 && !receiver.tryRead(bytes, length)) {
        current.fireChannelRead(current.alloc().directBuffer(length).writeBytes(bytes, 0, length));
      }
    } finally {
      // The plaintext can hold a card number (I5).
      Erasure.eraseBytes(bytes, 0, length);
      output.put(0, bytes, 0, length);
      buffers.isInputInUse = false;
    }
  }

  private int sendBytes(ByteBuffer bytes, int length) {
    try {
      return Objects.requireNonNull(socket).send(bytes, 0, length);
    } catch (IOException e) {
      // The channel's own write fails too, and closes it.
      return 0;
    }
  }

  private ChannelHandlerContext getContext() {
    return Objects.requireNonNull(context);
  }
}
