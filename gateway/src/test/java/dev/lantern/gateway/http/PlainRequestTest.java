package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlainRequestTest {
  private static final String REQUEST_LINE = "POST /v1/payment_intents?a=b HTTP/1.1\r\n";
  private static final String HEADERS =
      "Host: localhost\r\nAuthorization: Bearer key\r\nIDEMPOTENCY-key:  order 1 \r\n"
          + "Connection: keep-alive\r\nContent-Type: text/plain\r\nPrefer:\r\nContent-Length: 8\r\n";
  private static final String REQUEST = REQUEST_LINE + HEADERS + "\r\namount=1";

  @Test
  void parsesARequestAndConsumesIt() {
    ByteBuf input = Unpooled.copiedBuffer(REQUEST, ISO_8859_1);

    PlainRequest request = PlainRequest.tryParse(input);

    assertThat(request).isNotNull();
    assertThat(request.createHead())
        .isEqualTo(
            new MerchantRequest.Head(
                "POST",
                "/v1/payment_intents?a=b",
                "Bearer key",
                "order 1",
                "text/plain",
                null,
                "",
                null));
    assertThat(new String(request.getBody(), ISO_8859_1)).isEqualTo("amount=1");
    assertThat(input.isReadable()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: chunked",
        "Transfer-Encoding : chunked",
        "Content-Length: 8",
        "Idempotency-Key: second",
        "Connection: close",
        "Expect: 100-continue",
        "Sec-WebSocket-Key1: 1",
        "Stripe-Account: acct_1",
        "Stripe-Context: acct_1",
        "X-Folded: first\r\n second",
        "X-Bare: first\nContent-Length: 0",
        "X-Latin: \u00e9"
      })
  void leavesARequestWithAnotherHeaderUnread(String header) {
    assertUnread(REQUEST_LINE + HEADERS + header + "\r\n\r\namount=1");
  }

  @Test
  void leavesPartialPipelinedAndLargeInputUnread() {
    for (int length = 0; length < REQUEST.length(); length++) {
      assertUnread(REQUEST.substring(0, length));
    }
    assertUnread(REQUEST + REQUEST);
    assertUnread(REQUEST_LINE + "A: b\r\n".repeat(100) + "\r\n");
    assertUnread(REQUEST_LINE + "A: " + "b".repeat(PlainRequest.MAX_BYTES) + "\r\n\r\n");
  }

  @Test
  void agreesWithNettyOnEveryMutationThatItAccepts() {
    List<String> insertions =
        List.of(
            "", " ", "\t", "\r", "\n", "\r\n", ":", ",", "+", "-", "0", "8", "a", "\0", "\u00ff");
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      StringBuilder text = new StringBuilder(REQUEST);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        int index = random.nextInt(text.length());
        text.replace(
            index, index + random.nextInt(2), insertions.get(random.nextInt(insertions.size())));
      }
      PlainRequest request = PlainRequest.tryParse(Unpooled.copiedBuffer(text, ISO_8859_1));
      if (request != null) {
        assertNettyAgrees(text.toString(), request);
        acceptedCount++;
      }
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  private static void assertNettyAgrees(String text, PlainRequest request) {
    EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
    channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
    HttpRequest expected = channel.readInbound();
    assertThat(expected.decoderResult().isSuccess()).as(text).isTrue();
    assertThat(HttpUtil.isKeepAlive(expected)).as(text).isTrue();
    assertThat(request.createHead())
        .as(text)
        .isEqualTo(
            MerchantRequest.Head.readHead(
                expected.method().name(),
                expected.uri(),
                expected.headers().get(MerchantResponse.IDEMPOTENCY_KEY),
                expected.headers()::get));
    LastHttpContent expectedBody = channel.readInbound();
    assertThat(request.getBody()).as(text).isEqualTo(ByteBufUtil.getBytes(expectedBody.content()));
    expectedBody.release();
    assertThat(channel.finishAndReleaseAll()).as(text).isFalse();
  }

  private static void assertUnread(String text) {
    ByteBuf input = Unpooled.copiedBuffer(text, ISO_8859_1);

    assertThat(PlainRequest.tryParse(input)).as(text).isNull();
    assertThat(input.readerIndex()).isZero();
  }
}
