package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

final class ReadBuffersTest {
  private final ReadBuffers buffers = new ReadBuffers(16);

  @Test
  void reusesAReleasedBufferAndEmptiesIt() {
    ByteBuf first = takeBuffer().writeInt(1);
    first.release();

    ByteBuf second = takeBuffer();

    assertThat(second).isSameAs(first);
    assertThat(second.writableBytes()).isEqualTo(16);
  }

  @Test
  void leavesARetainedBufferToItsHolder() {
    ByteBuf first = takeBuffer().writeInt(1);
    ByteBuf slice = first.retainedSlice();
    first.release();

    takeBuffer().writeInt(2);

    assertThat(slice.readInt()).isEqualTo(1);
    slice.release();
    assertThat(first.refCnt()).isZero();
  }

  private ByteBuf takeBuffer() {
    return buffers.takeBuffer(UnpooledByteBufAllocator.DEFAULT);
  }
}
