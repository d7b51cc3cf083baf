package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.junit.jupiter.api.Test;

final class Http1ResponsesTest {
  private static final byte[] BODY = {'{', '}'};

  @Test
  void encodesStatusHeadersAndBody() {
    MerchantResponse response =
        new MerchantResponse(402, BODY).addHeader(MerchantResponse.REQUEST_ID, "req_1");

    assertThat(encodeResponse(response, /* hasBody= */ true, /* isLast= */ false))
        .isEqualTo(
            "HTTP/1.1 402 Payment Required\r\ncontent-type: application/json\r\n"
                + "request-id: req_1\r\ncontent-length: 2\r\n\r\n{}");
  }

  @Test
  void encodesTheLastResponseToAHeadRequestWithAnyStatus() {
    for (int status = 200; status < 600; status++) {
      MerchantResponse response = new MerchantResponse(status, new byte[1 << 20]);

      assertThat(encodeResponse(response, /* hasBody= */ false, /* isLast= */ true))
          .startsWith("HTTP/1.1 " + status + " ")
          .endsWith("\r\ncontent-length: 1048576\r\nconnection: close\r\n\r\n");
    }
  }

  @Test
  void rejectsALineBreakInAHeader() {
    MerchantResponse response =
        new MerchantResponse(200, BODY).addHeader(MerchantResponse.IDEMPOTENCY_KEY, "a\r\nb: c");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> encodeResponse(response, /* hasBody= */ true, /* isLast= */ false))
        .withMessageContaining("line break at index=1");
  }

  private static String encodeResponse(MerchantResponse response, boolean hasBody, boolean isLast) {
    ByteBuf bytes =
        Http1Responses.encodeResponse(ByteBufAllocator.DEFAULT, response, hasBody, isLast);
    String text = bytes.toString(ISO_8859_1);
    bytes.release();
    return text;
  }
}
