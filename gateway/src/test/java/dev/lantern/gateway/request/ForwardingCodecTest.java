package dev.lantern.gateway.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.proto.ForwardResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ForwardingCodecTest {
  private final MerchantResponse original =
      new MerchantResponse(402, new byte[] {'{', '}'})
          .addHeader(MerchantResponse.IDEMPOTENCY_KEY, "lantern-site: \u00e9")
          .addHeader(MerchantResponse.REQUEST_ID, "");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheHeadersInEitherEncoding(boolean acceptsHeaderLines) {
    MerchantResponse decoded =
        ForwardingCodec.decodeResponse(
            ForwardingCodec.encodeResponse(original, acceptsHeaderLines));

    assertThat(decoded.hasHeader(MerchantResponse.REQUEST_ID)).isTrue();
    assertThat(decoded.hasHeader(MerchantResponse.LANTERN_SITE)).isFalse();
    assertThat(decoded.encodeHeaderLines()).isEqualTo(original.encodeHeaderLines());
    assertThat(decoded.addHeader(MerchantResponse.LANTERN_SITE, "a").getHeaderNamesAndValues())
        .isEqualTo(
            original.addHeader(MerchantResponse.LANTERN_SITE, "a").getHeaderNamesAndValues());
  }

  @Test
  void listsTheHeadersForAReceiverThatDoesNotAcceptLines() {
    ForwardResponse message = ForwardingCodec.encodeResponse(original);

    assertThat(message.getHeaderNamesAndValuesCount()).isEqualTo(6);
    assertThat(message.getHeaderLines()).isEmpty();
  }
}
