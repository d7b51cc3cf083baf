package dev.lantern.acquirer.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.RecordingListener;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Searches for a sequence of frames that ends a call twice or causes an undeclared exception. */
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
final class HttpLinkFuzzTest {
  private static final AcquirerCall SALE =
      AcquirerCall.newBuilder().setAuthorize(AuthorizeCall.getDefaultInstance()).build();
  private static final int MAX_STREAM_ID = 9;
  private static final byte[] HPACK_STATUS_200 = {(byte) 0x88};
  private static final byte[] DECLINE_BODY = "{\"status\":\"declined\"}".getBytes(UTF_8);

  @FuzzTest(maxDuration = "3m")
  void endsEachCallAtMostOnce(FuzzedDataProvider data) {
    RecordingListener listener = new RecordingListener();
    HttpLink link =
        new HttpLink(
            "acquirer", listener, new RequestLimit(), CallContext.createDetached(0), Map.of());
    EmbeddedChannel channel = new EmbeddedChannel();
    link.installHandlers(channel.pipeline());
    ErrorRecorder errorRecorder = new ErrorRecorder();
    channel.pipeline().addLast(errorRecorder);
    Set<Long> openCallIds = new HashSet<>();

    while (data.remainingBytes() > 0 && channel.isOpen()) {
      switch (data.consumeInt(0, 5)) {
        case 0 -> {
          if (link.hasCapacity()) {
            assertThat(openCallIds.add(link.writeCall(SALE))).isTrue();
          }
        }
        case 1 -> {
          long callId = data.consumeInt(1, MAX_STREAM_ID);
          link.abandonCall(callId);
          openCallIds.remove(callId);
        }
        case 2 ->
            channel.writeInbound(createFrame(data, Http2FrameTypes.HEADERS, HPACK_STATUS_200));
        case 3 -> channel.writeInbound(createFrame(data, Http2FrameTypes.DATA, DECLINE_BODY));
        default -> {
          byte[] payload = data.consumeBytes(data.consumeInt(0, 64));
          channel.writeInbound(createFrame(data, data.consumeInt(0, 10), payload));
        }
      }
      listener.getEvents().remove("ready");
      for (String event : listener.getEvents()) {
        assertThat(openCallIds.remove(Long.valueOf(event.substring(0, event.indexOf(':')))))
            .isTrue();
      }
      listener.getEvents().clear();
    }

    assertThat(errorRecorder.errors).allMatch(Http2Exception.class::isInstance);
    channel.finishAndReleaseAll();
  }

  private static ByteBuf createFrame(FuzzedDataProvider data, int type, byte[] payload) {
    return Unpooled.buffer()
        .writeMedium(payload.length)
        .writeByte(type)
        .writeByte(data.consumeByte())
        .writeInt(data.consumeInt(0, MAX_STREAM_ID))
        .writeBytes(payload);
  }

  private static final class ErrorRecorder extends ChannelInboundHandlerAdapter {
    final List<Throwable> errors = new ArrayList<>();

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      errors.add(cause);
    }
  }
}
