package dev.lantern.acquirer.iso;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class IsoKnownIssuesTest {
  @Test
  @ExpectedToFail("3.9: a standard field that IsoField lacks makes a response unreadable")
  void readsAResponseWithAnAccountIdentification() {
    // Fields 39, 59 and 102.
    ByteBuf frame =
        Unpooled.copiedBuffer("0210", US_ASCII)
            .writeLong(0x8000_0000_0200_0020L)
            .writeLong(0x0000_0000_0400_0000L);
    frame.writeCharSequence("00" + "0017" + "041234", US_ASCII);

    assertThat(IsoMessage.decode(frame).getField(IsoField.RESPONSE_CODE)).isEqualTo("00");
  }
}
