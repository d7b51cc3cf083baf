package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Searches for peer input that is misread. {@link FramesTest} has the seeded properties. */
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
final class FramesFuzzTest {
  @FuzzTest(maxDuration = "3m")
  void decodesOrRefusesAnyStream(FuzzedDataProvider data) {
    int readBytes = data.consumeInt(1, 64);
    byte[] input = data.consumeRemainingAsBytes();
    FramesTest.checkStream(input, readBytes);
    try {
      Preamble preamble = Preamble.decodePreamble(Unpooled.wrappedBuffer(input));
      assertThat(input).startsWith(ByteBufUtil.getBytes(preamble.encodePreamble()));
    } catch (CorruptedFrameException e) {
      assertThat(e).hasMessageContaining("protocol");
    }
  }
}
