package dev.lantern.acquirer.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.RecordingListener;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a server can do but the simulators do not, with Netty's complete codec as the server. */
final class HttpLinkTest {
  private static final AcquirerCall SALE =
      AcquirerCall.newBuilder().setAuthorize(AuthorizeCall.getDefaultInstance()).build();

  private final EmbeddedChannel clientChannel = new EmbeddedChannel();
  private final EmbeddedChannel serverChannel = new EmbeddedChannel();
  private final RecordingListener listener = new RecordingListener();
  private final RequestLimit requestLimit = new RequestLimit();
  private final HttpLink link =
      new HttpLink(
          "acquirer.test",
          listener,
          requestLimit,
          CallContext.createDetached(0),
          Map.of("authorization", "Bearer t"));
  private final Server server = new Server();
  private int streamId;

  @BeforeEach
  void sendSale() {
    link.installHandlers(clientChannel.pipeline());
    serverChannel.pipeline().addLast(server.handler);
    exchangeBytes();
    streamId = (int) link.writeCall(SALE);
    exchangeBytes();
    assertThat(server.streamIds).containsExactly(streamId);
  }

  @Test
  void sendsTheCredentialsWithEveryCall() {
    AcquirerCall.Builder reversal = AcquirerCall.newBuilder();
    reversal.getReverseBuilder().setTransactionId(7).setRemainingAmount(100);

    link.writeCall(reversal.build());
    exchangeBytes();

    assertThat(server.requests)
        .containsExactly("/v1/authorizations Bearer t", "/v1/partial_reversals Bearer t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | {"status":"declined"} | DECLINED
          200 | <html>                | UNKNOWN
          200 | {"status":"not_sent"} | UNKNOWN
          302 | {"status":"declined"} | UNKNOWN
          500 | {"status":"declined"} | UNKNOWN
          503 | {}                    | UNKNOWN
          400 | {}                    | REJECTED
          422 | {}                    | REJECTED
          401 | {}                    | NOT_PROCESSED
          408 | {}                    | UNKNOWN
          409 | {}                    | UNKNOWN
          200 | {"status":"declined","decline_reason":"new_reason"} | DECLINED
          200 | {"status":"declined","transaction_id":null,"approval_code":null} | DECLINED
          200 | {"status":"approved","transaction_id":null} | UNKNOWN
          429 | {}                    | RATE_LIMITED
          """)
  void reportsResponseWithoutResending(String status, String body, String expected) {
    server.writeHeaders(new DefaultHttp2Headers().status(status), false);
    server.writeData(body, true);
    exchangeBytes();

    assertThat(listener.getEvents()).containsExactly("ready", streamId + ":" + expected);
    assertThat(server.streamIds).hasSize(1);
    assertThat(clientChannel.isOpen()).isTrue();
  }

  @Test
  void reportsRefusedStreamAsUnknownWithoutResending() {
    server.handler.resetStream(
        server.getContext(),
        streamId,
        Http2Error.REFUSED_STREAM.code(),
        serverChannel.newPromise());
    exchangeBytes();

    assertThat(listener.getEvents()).containsExactly("ready", streamId + ":UNKNOWN");
    assertThat(server.streamIds).hasSize(1);
  }

  @Test
  void hasNoCapacityAtStreamLimitUntilCallIsAbandoned() {
    sendSettings(new Http2Settings().maxConcurrentStreams(1));
    assertThat(link.hasCapacity()).isFalse();

    link.abandonCall(streamId);
    exchangeBytes();

    assertThat(link.hasCapacity()).isTrue();
  }

  @Test
  void asksForReplacementAfterGoAway() {
    sendGoAway();

    assertThat(link.isExpiring()).isTrue();
    assertThat(link.hasCapacity()).isFalse();
  }

  @Test
  void reportsOnlyTheCallsAboveTheLastStreamOfGoAway() {
    long laterCallId = link.writeCall(SALE);
    sendGoAway();

    assertThat(listener.getEvents()).containsExactly("ready", laterCallId + ":unprocessed");
  }

  @Test
  void reportsTheCallsAboveTheLastStreamOfAFailingServerAsUnknown() {
    long laterCallId = link.writeCall(SALE);
    clientChannel.writeInbound(createGoAwayFrame(streamId, Http2Error.INTERNAL_ERROR));

    assertThat(listener.getEvents()).containsExactly("ready", laterCallId + ":UNKNOWN");
  }

  @Test
  void distrustsAGoAwayBelowAStreamThatHasResponseHeaders() {
    server.writeHeaders(new DefaultHttp2Headers().status("103"), false);
    exchangeBytes();
    clientChannel.writeInbound(createGoAwayFrame(0, Http2Error.NO_ERROR));

    assertThat(listener.getEvents()).containsExactly("ready", streamId + ":UNKNOWN");
  }

  @Test
  void dropsAHeldBackBodyWhoseSendIsNoLongerPermitted() {
    server.bodies.reset();
    sendSettings(new Http2Settings().initialWindowSize(0));
    long callId = link.writeCall(SALE);
    exchangeBytes();

    listener.forbidCompletion();
    sendSettings(new Http2Settings().initialWindowSize(65_535));

    assertThat(server.bodies.size()).isZero();
    assertThat(listener.getEvents()).containsExactly("ready", callId + ":unprocessed");
  }

  @Test
  void stopsAtTheRequestCountAtWhichTheServerEndedTwoConnections() {
    requestLimit.recordGoAway(100, 100);
    for (int count = 1; count < 100; count++) {
      streamId = (int) link.writeCall(SALE);
    }
    exchangeBytes();
    link.writeCall(SALE);
    sendGoAway();
    HttpLink nextLink =
        new HttpLink(
            "acquirer.test", listener, requestLimit, CallContext.createDetached(0), Map.of());

    for (int count = 0; count < 100; count++) {
      assertThat(nextLink.hasCapacity()).isTrue();
      nextLink.writeCall(SALE);
    }

    assertThat(nextLink.hasCapacity()).isFalse();
    assertThat(nextLink.isExpiring()).isTrue();
  }

  @Test
  void namesTheCardInAReversalThatNeedsIt() {
    AcquirerCall.Builder reversal = AcquirerCall.newBuilder();
    reversal.getReverseBuilder().setEncryptedCard(ByteString.copyFromUtf8("4242424242424242"));

    link.writeCall(reversal.build());
    exchangeBytes();

    assertThat(server.bodies.toByteArray())
        .asString()
        .endsWith("\"card_number\":\"4242424242424242\"}");
  }

  @Test
  void readsResponseWithInterimHeadersSeveralDataFramesAndTrailers() {
    server.writeHeaders(new DefaultHttp2Headers().status("103"), false);
    server.writeHeaders(new DefaultHttp2Headers().status("200"), false);
    for (String part : List.of("{\"status\"", ":", "\"declined\"}")) {
      server.writeData(part, false);
      exchangeBytes();
    }
    server.writeHeaders(new DefaultHttp2Headers().add("checksum", "1"), true);
    exchangeBytes();

    assertThat(listener.getEvents()).containsExactly("ready", streamId + ":DECLINED");
  }

  @Test
  void resetsStreamWhoseResponseExceedsTheBodyLimit() {
    server.writeHeaders(new DefaultHttp2Headers().status("200"), false);
    server.writeData("{\"status\":\"declined\"}" + " ".repeat(3 << 20), true);
    exchangeBytes();

    assertThat(listener.getEvents()).containsExactly("ready", streamId + ":UNKNOWN");
    assertThat(clientChannel.isOpen()).isTrue();
  }

  @Test
  void replenishesTheConnectionWindow() {
    String body = "{\"status\":\"declined\"}" + " ".repeat(1 << 20);
    for (int count = 0; count < 70; count++) {
      server.writeHeaders(new DefaultHttp2Headers().status("200"), false);
      server.writeData(body, true);
      exchangeBytes();
      assertThat(listener.getEvents()).endsWith(streamId + ":DECLINED");
      streamId = (int) link.writeCall(SALE);
      exchangeBytes();
    }
  }

  @Test
  void holdsBodiesBackUntilTheStreamWindowOpens() {
    server.bodies.reset();
    sendSettings(new Http2Settings().initialWindowSize(0));
    link.writeCall(SALE);
    long abandonedCallId = link.writeCall(SALE);
    exchangeBytes();
    assertThat(server.bodies.size()).isZero();

    link.abandonCall(abandonedCallId);
    sendSettings(new Http2Settings().initialWindowSize(7));

    assertThat(server.bodies.toByteArray())
        .isEqualTo(JsonCodec.encodeCall(SALE, CallContext.createDetached(0)));
  }

  @Test
  void sendsMoreThanTheConnectionWindowWithoutAnHpackTable() {
    sendSettings(new Http2Settings().headerTableSize(0));
    int callCount = 5_000;
    for (int count = 1; count < callCount; count++) {
      link.writeCall(SALE);
    }
    exchangeBytes();

    assertThat(server.streamIds).hasSize(callCount);
    assertThat(server.bodies.size())
        .isEqualTo(callCount * JsonCodec.encodeCall(SALE, CallContext.createDetached(0)).length)
        .isGreaterThan(2 << 16);
  }

  @Test
  void closesConnectionAfterProtocolError() {
    ByteBuf dataFrameOnStreamZero = Unpooled.wrappedBuffer(new byte[9]);

    assertThatThrownBy(() -> clientChannel.writeInbound(dataFrameOnStreamZero))
        .isInstanceOf(Http2Exception.class);
    assertThat(clientChannel.isOpen()).isFalse();
  }

  private void sendSettings(Http2Settings settings) {
    server
        .handler
        .encoder()
        .writeSettings(server.getContext(), settings, serverChannel.newPromise());
    exchangeBytes();
  }

  private static ByteBuf createGoAwayFrame(int lastStreamId, Http2Error error) {
    return Unpooled.buffer()
        .writeMedium(2 * Integer.BYTES)
        .writeByte(Http2FrameTypes.GO_AWAY)
        .writeByte(0)
        .writeInt(0)
        .writeInt(lastStreamId)
        .writeInt((int) error.code());
  }

  private void sendGoAway() {
    server.handler.goAway(
        server.getContext(),
        streamId,
        Http2Error.NO_ERROR.code(),
        Unpooled.EMPTY_BUFFER,
        serverChannel.newPromise());
    exchangeBytes();
  }

  private void exchangeBytes() {
    for (int round = 0; round < 100; round++) {
      transferBytes(clientChannel, serverChannel);
      transferBytes(serverChannel, clientChannel);
    }
  }

  private static void transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
    source.flush();
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      destination.writeInbound(bytes);
    }
  }

  private final class Server extends Http2FrameAdapter {
    final List<Integer> streamIds = new ArrayList<>();
    final List<String> requests = new ArrayList<>();
    final ByteArrayOutputStream bodies = new ByteArrayOutputStream();
    final Http2ConnectionHandler handler =
        new Http2ConnectionHandlerBuilder()
            .server(true)
            .initialSettings(new Http2Settings().maxConcurrentStreams(10_000))
            .frameListener(this)
            .build();

    ChannelHandlerContext getContext() {
      return serverChannel.pipeline().context(handler);
    }

    void writeHeaders(Http2Headers headers, boolean isLast) {
      handler
          .encoder()
          .writeHeaders(getContext(), streamId, headers, 0, isLast, serverChannel.newPromise());
    }

    void writeData(String text, boolean isLast) {
      ByteBuf data = Unpooled.copiedBuffer(text, UTF_8);
      handler
          .encoder()
          .writeData(getContext(), streamId, data, 0, isLast, serverChannel.newPromise());
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int id,
        Http2Headers headers,
        int dependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLast) {
      requests.add(headers.path() + " " + headers.get("authorization"));
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean isLast) {
      bodies.writeBytes(ByteBufUtil.getBytes(data));
      if (isLast) {
        streamIds.add(id);
      }
      return data.readableBytes() + padding;
    }
  }
}
