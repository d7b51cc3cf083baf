package dev.lantern.acquirer.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.link.RecordingListener;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.InquireCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Network management, including what a host can do but the simulators do not. */
final class IsoLinkTest {
  private final EmbeddedChannel channel = new EmbeddedChannel(false, false);
  private final RecordingListener listener = new RecordingListener();

  @BeforeEach
  void connectLink() throws Exception {
    new IsoLink(channel, listener, ByteString::toStringUtf8, () -> 0)
        .installHandlers(channel.pipeline());
    channel.register();
    assertThat(readMessage().getField(IsoField.NETWORK_CODE)).isEqualTo("001");
  }

  @Test
  void becomesReadyWithLastByteOfSignOnResponse() {
    for (byte value : createSignOnResponse("00")) {
      assertThat(listener.getEvents()).isEmpty();
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {value}));
    }

    assertThat(listener.getEvents()).containsExactly("ready");
  }

  @Test
  void failsWhenSignOnIsRefused() {
    assertThatThrownBy(
            () -> channel.writeInbound(Unpooled.wrappedBuffer(createSignOnResponse("91"))))
        .hasMessageContaining("responseCode=91");
    assertThat(listener.getEvents()).isEmpty();
  }

  @Test
  void failsAtLengthOfOversizedFrame() {
    assertThatThrownBy(() -> channel.writeInbound(Unpooled.copyInt(3_000_000)))
        .hasMessageContaining("exceeds");
  }

  @Test
  void readsTheResponseThatFollowsUnreadableOnes() {
    IsoMessage response = new IsoMessage(430).setField(IsoField.RESPONSE_CODE, "96");
    byte[] withoutCallId = response.encode();

    channel.writeInbound(Unpooled.copyInt(4, -1));
    channel.writeInbound(Unpooled.wrappedBuffer(withoutCallId));
    channel.writeInbound(
        Unpooled.wrappedBuffer(response.setNumber(IsoField.ECHO_DATA, 7).encode()));

    assertThat(listener.getEvents()).containsExactly("7:UNKNOWN");
  }

  @Test
  void answersEchoFromHost() {
    byte[] echo = new IsoMessage(800).setField(IsoField.NETWORK_CODE, "301").encode();

    channel.writeInbound(Unpooled.wrappedBuffer(echo));

    IsoMessage response = readMessage();
    assertThat(response.getType()).isEqualTo(810);
    assertThat(response.getField(IsoField.RESPONSE_CODE)).isEqualTo("00");
  }

  @Test
  void sharesNoCallIdWithAnotherLink() {
    AcquirerCall inquiry =
        AcquirerCall.newBuilder().setInquire(InquireCall.getDefaultInstance()).build();

    Stream<Long> firstCallIds =
        Stream.generate(() -> new IsoLink(channel, listener, ByteString::toStringUtf8, () -> 0))
            .limit(100)
            .map(link -> link.writeCall(inquiry));

    assertThat(firstCallIds).doesNotHaveDuplicates();
  }

  private IsoMessage readMessage() {
    return IsoMessage.decode(channel.<ByteBuf>readOutbound().skipBytes(Integer.BYTES));
  }

  private static byte[] createSignOnResponse(String responseCode) {
    return new IsoMessage(810)
        .setField(IsoField.NETWORK_CODE, "001")
        .setField(IsoField.RESPONSE_CODE, responseCode)
        .encode();
  }
}
