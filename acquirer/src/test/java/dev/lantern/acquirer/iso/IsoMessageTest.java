package dev.lantern.acquirer.iso;

import static dev.lantern.acquirer.iso.SimulatorMessages.CARD_NUMBER;
import static dev.lantern.acquirer.iso.SimulatorMessages.ECHO_DATA;
import static dev.lantern.acquirer.iso.SimulatorMessages.FORMAT;
import static dev.lantern.acquirer.iso.SimulatorMessages.RESPONSE_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.createMessage;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lantern.acquirer.iso.wire.FieldFormat;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class IsoMessageTest {
  private static final int[] FIELD_NUMBERS =
      IntStream.rangeClosed(2, 128).filter(number -> number != 65).toArray();

  @Property(seed = "1")
  void decodesWhatItEncodes(@ForAll long seed) {
    IsoMessage message = createRandomMessage(new SplittableRandom(seed));

    IsoMessage decoded = decodeFrame(encodeFrame(message));

    assertThat(decoded.getType()).isEqualTo(message.getType());
    for (int field : FIELD_NUMBERS) {
      assertThat(decoded.findField(field)).isEqualTo(message.findField(field));
    }
  }

  @Property(seed = "2", tries = 200)
  void rejectsEveryTruncationAndExtension(@ForAll long seed) {
    byte[] frame = encodeFrame(createRandomMessage(new SplittableRandom(seed)));

    for (int length = 0; length <= frame.length + 1; length++) {
      if (length != frame.length) {
        byte[] resized = Arrays.copyOf(frame, length);
        assertThatIllegalArgumentException().isThrownBy(() -> decodeFrame(resized));
      }
    }
  }

  /** Any exception other than IllegalArgumentException fails this test. */
  @Example
  void rejectsMutatedFrameOrDecodesItWithoutLoss() {
    SplittableRandom random = new SplittableRandom(3);
    int acceptedCount = 0;
    for (int attempt = 0; attempt < 200_000; attempt++) {
      byte[] frame = encodeFrame(createRandomMessage(random));
      for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
        frame[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      IsoMessage decoded;
      try {
        decoded = decodeFrame(frame);
      } catch (IllegalArgumentException expected) {
        continue;
      }
      acceptedCount++;
      assertThat(encodeFrame(decoded)).isEqualTo(frame);
    }
    assertThat(acceptedCount).isBetween(10_000, 190_000);
  }

  @Example
  void readsPastStandardFieldsThatLanternNeverSends() {
    // Fields 12, 13, 32, 39, 42, 44 and 59.
    ByteBuf frame = Unpooled.copiedBuffer("0210", US_ASCII).writeLong(0x0018_0001_0250_0020L);
    frame.writeCharSequence(
        "134501" + "0108" + "06123456" + "00" + "MERCHANT 000042" + "01M" + "0017", US_ASCII);

    IsoMessage message = FORMAT.decodeMessage(frame);

    assertThat(message.getField(RESPONSE_CODE)).isEqualTo("00");
    assertThat(message.getNumber(ECHO_DATA)).isEqualTo(7);
  }

  @Example
  void readsAResponseWithAnAccountIdentification() {
    // Fields 39, 59 and 102.
    ByteBuf frame =
        Unpooled.copiedBuffer("0210", US_ASCII)
            .writeLong(0x8000_0000_0200_0020L)
            .writeLong(0x0000_0000_0400_0000L);
    frame.writeCharSequence("00" + "0017" + "041234", US_ASCII);

    assertThat(FORMAT.decodeMessage(frame).getField(RESPONSE_CODE)).isEqualTo("00");
  }

  @Example
  void checksOnlyTheFieldsThatAreRead() {
    // A masked field 2, then 39, an empty 44, a binary 55, and 59.
    ByteBuf frame = Unpooled.copiedBuffer("0210", US_ASCII).writeLong(0x4000_0000_0210_0220L);
    frame.writeCharSequence("16424242******4242" + "00" + "00" + "002", US_ASCII);
    frame.writeShort(0x9f00).writeCharSequence("002+7", US_ASCII);

    IsoMessage message = FORMAT.decodeMessage(frame);

    assertThat(message.getField(RESPONSE_CODE)).isEqualTo("00");
    assertThatIllegalArgumentException().isThrownBy(() -> message.getNumber(ECHO_DATA));
  }

  @Example
  void keepsCardNumberOutOfErrorMessage() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createMessage(200).setField(CARD_NUMBER, "4242424242424242x"))
        .withMessageNotContaining("4242");
  }

  static byte[] encodeFrame(IsoMessage message) {
    ByteBuf frame = FORMAT.encodeFrame(message);
    assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
    return ByteBufUtil.getBytes(frame);
  }

  private static IsoMessage decodeFrame(byte[] frame) {
    return FORMAT.decodeMessage(Unpooled.wrappedBuffer(frame));
  }

  private static IsoMessage createRandomMessage(SplittableRandom random) {
    IsoMessage message = createMessage(random.nextInt(10_000));
    for (int number : FIELD_NUMBERS) {
      FieldFormat field = FORMAT.getField(number);
      if (random.nextBoolean()) {
        int length =
            field.prefixDigitCount() == 0
                ? field.getMaxValueLength()
                : random.nextInt(1, Math.min(field.maxLength(), 40) + 1);
        message.setField(
            number, new String(random.ints(length, '0', '9' + 1).toArray(), 0, length));
      }
    }
    return message;
  }
}
