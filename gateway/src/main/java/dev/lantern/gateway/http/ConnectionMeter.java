package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges a connection's budget for what its TLS engine, its codec and its socket queue retain
 * between reads. It is the first handler of the pipeline, and so sees TLS records.
 */
final class ConnectionMeter extends ChannelInboundHandlerAdapter {
  private static final int RECORD_HEADER_BYTES = 5;

  /** Netty's read buffer, and the one that BoringSSL allocates for the whole record. */
  private static final int PARTIAL_RECORD_BYTES = 2 * 17 * 1024;

  /** BoringSSL's handshake state, without the messages that it has received. */
  private static final int HANDSHAKE_BYTES = 8 * 1024;

  private final Channel channel;
  private BufferBudget budget = new BufferBudget(0, null);
  private @Nullable BufferLimiter limiter;
  private @Nullable LongSupplier codecBytes;
  private long chargedBytes;
  private long receivedBytes;
  private int headerByteCount;
  private int recordLength;
  private int missingRecordBytes;

  ConnectionMeter(Channel channel) {
    this.channel = channel;
  }

  /** Starts to charge the loop that now owns the channel. */
  void attachLimiter(BufferLimiter loopLimiter) {
    limiter = loopLimiter;
    budget = loopLimiter.addMeter(this);
    chargedBytes = 0;
  }

  void detachLimiter() {
    if (limiter != null) {
      limiter.removeMeter(this);
      limiter = null;
    }
  }

  BufferBudget getBudget() {
    return budget;
  }

  /** Ends the handshake's charge. {@code retainedBytes} estimates what the codec holds. */
  void attachCodec(LongSupplier retainedBytes) {
    codecBytes = retainedBytes;
  }

  /** Closes the socket without a farewell, which would wait for a client that does not read. */
  void abortConnection() {
    detachLimiter();
    channel.unsafe().close(channel.voidPromise());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    detachLimiter();
    context.fireChannelInactive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    followRecords((ByteBuf) message);
    context.fireChannelRead(message);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    updateCharge();
    if (limiter != null) {
      limiter.enforceLimit();
    }
  }

  void updateCharge() {
    long byteCount =
        codecBytes == null ? HANDSHAKE_BYTES + 2 * receivedBytes : codecBytes.getAsLong();
    if (headerByteCount > 0 || missingRecordBytes > 0) {
      byteCount += PARTIAL_RECORD_BYTES;
    }
    ChannelOutboundBuffer socketQueue = channel.unsafe().outboundBuffer();
    if (socketQueue != null) {
      // A small write takes more memory in objects than Netty's estimate says.
      byteCount += 2 * socketQueue.totalPendingWriteBytes();
    }
    budget.addBytes(byteCount - chargedBytes);
    chargedBytes = byteCount;
  }

  /** The last two bytes of a record's header are its length. */
  private void followRecords(ByteBuf input) {
    receivedBytes += input.readableBytes();
    int index = input.readerIndex();
    while (index < input.writerIndex()) {
      if (missingRecordBytes > 0) {
        int skippedCount = Math.min(missingRecordBytes, input.writerIndex() - index);
        missingRecordBytes -= skippedCount;
        index += skippedCount;
      } else {
        recordLength = (recordLength << 8 | input.getUnsignedByte(index++)) & 0xFFFF;
        if (++headerByteCount == RECORD_HEADER_BYTES) {
          headerByteCount = 0;
          missingRecordBytes = recordLength;
        }
      }
    }
  }
}
