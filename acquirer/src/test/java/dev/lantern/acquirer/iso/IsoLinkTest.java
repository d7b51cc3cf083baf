package dev.lantern.acquirer.iso;

import static dev.lantern.acquirer.iso.SimulatorMessages.ECHO_DATA;
import static dev.lantern.acquirer.iso.SimulatorMessages.FORMAT;
import static dev.lantern.acquirer.iso.SimulatorMessages.NETWORK_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.RESPONSE_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.STAN;
import static dev.lantern.acquirer.iso.SimulatorMessages.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.RecordingListener;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.InquireCall;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Network management, including what a host can do but the simulators do not. */
final class IsoLinkTest {
  private final EmbeddedChannel channel = new EmbeddedChannel(false, false);
  private final RecordingListener listener = new RecordingListener();
  private final IsoLink link = createLink();

  @BeforeEach
  void connectLink() throws Exception {
    link.installHandlers(channel.pipeline());
    channel.register();
    assertThat(readMessage().getField(NETWORK_CODE)).isEqualTo("001");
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
    channel.writeInbound(Unpooled.wrappedBuffer(createSignOnResponse("00")));
    long callId =
        link.writeCall(
            AcquirerCall.newBuilder().setReverse(ReverseCall.getDefaultInstance()).build());
    IsoMessage response = createMessage(430).setField(RESPONSE_CODE, "96");

    channel.writeInbound(Unpooled.copyInt(4, -1));
    channel.writeInbound(FORMAT.encodeFrame(response));
    channel.writeInbound(FORMAT.encodeFrame(response.setNumber(ECHO_DATA, callId)));

    assertThat(listener.getEvents()).containsExactly("ready", callId + ":UNKNOWN");
  }

  @Test
  void answersEchoFromHost() {
    IsoMessage echo = createMessage(800).setField(STAN, "000042").setField(NETWORK_CODE, "301");

    channel.writeInbound(FORMAT.encodeFrame(echo));

    IsoMessage response = readMessage();
    assertThat(response.getType()).isEqualTo(810);
    assertThat(response.getField(STAN)).isEqualTo("000042");
    assertThat(response.getField(RESPONSE_CODE)).isEqualTo("00");
  }

  @Test
  void sharesNoCallIdWithAnotherLink() {
    AcquirerCall inquiry =
        AcquirerCall.newBuilder().setInquire(InquireCall.getDefaultInstance()).build();

    Stream<Long> firstCallIds =
        Stream.generate(this::createLink).limit(100).map(newLink -> newLink.writeCall(inquiry));

    assertThat(firstCallIds).doesNotHaveDuplicates();
  }

  private IsoLink createLink() {
    return new IsoLink(
        channel, listener, DialectFile.SIMULATOR, CallContext.createDetached(0), null);
  }

  private IsoMessage readMessage() {
    return FORMAT.decodeMessage(channel.<ByteBuf>readOutbound().skipBytes(Integer.BYTES));
  }

  private static byte[] createSignOnResponse(String responseCode) {
    return ByteBufUtil.getBytes(
        FORMAT.encodeFrame(
            createMessage(810)
                .setField(NETWORK_CODE, "001")
                .setField(RESPONSE_CODE, responseCode)));
  }
}
