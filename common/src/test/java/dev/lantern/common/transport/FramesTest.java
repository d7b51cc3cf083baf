package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FramesTest {
  private static final String SEED = "20270108";

  @Property(seed = SEED)
  void decodesSameFramesHoweverStreamIsSplit(
      @ForAll @Size(max = 20) List<byte[]> payloads, @ForAll Random random) {
    ByteBuf stream = Unpooled.buffer();
    payloads.forEach(
        payload -> Frames.writeFrame(stream, random.nextInt(257), random.nextInt(), payload));
    RecordingDecoder decoder = new RecordingDecoder();
    EmbeddedChannel channel = new EmbeddedChannel(decoder);

    while (stream.isReadable()) {
      channel.writeInbound(stream.readBytes(1 + random.nextInt(stream.readableBytes())));
    }

    assertThat(decoder.frameCount).isEqualTo(payloads.size());
    assertThat(decoder.encodedFrames).isEqualTo(stream.readerIndex(0));
  }

  @Property(seed = SEED)
  void yieldsOnlyFramesThatArbitraryBytesContain(
      @ForAll @Size(max = 200) List<@IntRange(min = -1, max = 9) Integer> values) {
    ByteBuf stream = Unpooled.buffer();
    values.forEach(stream::writeInt);

    checkStream(ByteBufUtil.getBytes(stream), Integer.MAX_VALUE);
  }

  /** Fails unless the frames that {@code input} yields are exactly a prefix of it. */
  static void checkStream(byte[] input, int readBytes) {
    ByteBuf stream = Unpooled.wrappedBuffer(input);
    RecordingDecoder decoder = new RecordingDecoder();
    EmbeddedChannel channel = new EmbeddedChannel(decoder);

    try {
      while (stream.isReadable()) {
        channel.writeInbound(stream.readBytes(Math.min(readBytes, stream.readableBytes())));
      }
    } catch (CorruptedFrameException e) {
      assertThat(e).hasMessageContaining("exceeds");
    }
    channel.finishAndReleaseAll();

    byte[] decoded = ByteBufUtil.getBytes(decoder.encodedFrames);
    assertThat(decoded).isEqualTo(Arrays.copyOf(input, decoded.length));
  }

  @Property(seed = SEED)
  void rejectsOversizedFrameFromItsHeaderAndIgnoresTheRest(@ForAll @IntRange(min = 1) int excess) {
    RecordingDecoder decoder = new RecordingDecoder();
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    ByteBuf header =
        Unpooled.buffer().writeInt(Frames.MAX_PAYLOAD_BYTES + excess).writeShort(0).writeInt(7);

    assertThatThrownBy(() -> channel.writeInbound(header))
        .isInstanceOf(CorruptedFrameException.class);
    channel.writeInbound(Frames.encodePing());

    assertThat(decoder.frameCount).isZero();
  }

  @Property(seed = SEED)
  void rejectsPreambleWithChangedMagicOrVersion(@ForAll @IntRange(max = 47) int bitIndex) {
    ByteBuf bytes = new Preamble(12, 3, 5).encodePreamble();
    assertThat(Preamble.decodePreamble(bytes.duplicate())).isEqualTo(new Preamble(12, 3, 5));

    bytes.setByte(bitIndex / 8, bytes.getByte(bitIndex / 8) ^ (1 << (bitIndex % 8)));

    assertThatThrownBy(() -> Preamble.decodePreamble(bytes))
        .isInstanceOf(CorruptedFrameException.class);
  }

  private static final class RecordingDecoder extends Frames.Decoder {
    private final ByteBuf encodedFrames = Unpooled.buffer();
    private int frameCount;

    @Override
    void handleFrame(ChannelHandlerContext context, int loopIndex, int typeId, byte[] payload) {
      frameCount++;
      Frames.writeFrame(encodedFrames, loopIndex, typeId, payload);
    }
  }
}
