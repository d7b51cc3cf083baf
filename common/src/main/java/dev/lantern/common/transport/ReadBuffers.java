package dev.lantern.common.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/**
 * Reads all of a thread's sockets into one buffer, which stays in the processor's cache. If a
 * handler retains that buffer, it keeps it, and the thread takes a new one. Thread-safe.
 */
public final class ReadBuffers {
  private final int capacity;
  private final FastThreadLocal<@Nullable ByteBuf> lastBuffer =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(@Nullable ByteBuf buffer) {
          if (buffer != null) {
            buffer.release();
          }
        }
      };

  /** Each instance takes a permanent slot in every thread, so keep it in a static field. */
  public ReadBuffers(int capacity) {
    this.capacity = capacity;
  }

  /** Returns an allocator for channels that make up to {@code maxReadCount} reads at each poll. */
  public MaxMessagesRecvByteBufAllocator createAllocator(int maxReadCount) {
    return new Allocator().maxMessagesPerRead(maxReadCount);
  }

  ByteBuf takeBuffer(ByteBufAllocator allocator) {
    ByteBuf buffer = lastBuffer.get();
    if (buffer == null || buffer.refCnt() > 1) {
      if (buffer != null) {
        buffer.release();
      }
      buffer = allocator.directBuffer(capacity, capacity);
      lastBuffer.set(buffer);
    }
    return buffer.clear().retain();
  }

  private final class Allocator extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return capacity;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return takeBuffer(allocator);
        }
      };
    }
  }
}
