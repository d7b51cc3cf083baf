package dev.lantern.sandbox.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.Merchants.Merchant;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseCheckerTest {
  private static final String APPROVAL =
      """
      {"id": "pi_1", "metadata": {"id": "x"}, "status": "succeeded", "outcome": "approved",
       "amount": 500, "currency": "usd"}
      """;

  private final MerchantOperation payment =
      new MerchantOperation(
          new Merchant("acct_1", AsciiString.EMPTY_STRING),
          "key",
          new OperationSpecification(
              Operation.AUTHORIZE, AsciiString.EMPTY_STRING, 500, "usd", "", "succeeded"),
          null,
          0,
          false);
  private final Http2Headers headers =
      new DefaultHttp2Headers()
          .status("200")
          .add("lantern-site", "b")
          .add("lantern-epoch", "7")
          .add("server-timing", "acquirer;dur=812.5");

  @Test
  void readsApproval() {
    Exchange.Builder exchange = checkResponse(Cause.FIRST_ATTEMPT, APPROVAL);

    assertThat(exchange.getResult()).isEqualTo(Result.APPROVED);
    assertThat(exchange.getObjectId()).isEqualTo("pi_1");
    assertThat(exchange.getEpoch()).isEqualTo(7);
    assertThat(exchange.getAcquirerTimeUs()).isEqualTo(812_500);
  }

  @ParameterizedTest
  @CsvSource({
    "500, 501, amount",
    "usd, eur, currency",
    "succeeded, processing, status",
    "approved, pending, outcome",
    "pi_1, re_1, id",
    "'\"usd\"}', '\"usd\"', end-of-input"
  })
  void rejectsWrongBody(String original, String replacement, String expectedError) {
    assertInvalid(Cause.FIRST_ATTEMPT, APPROVAL.replace(original, replacement), expectedError);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Lantern-Site", "Lantern-Epoch", "Server-Timing"})
  void rejectsMissingHeader(String name) {
    headers.remove(AsciiString.of(name).toLowerCase());
    assertInvalid(Cause.FIRST_ATTEMPT, APPROVAL, name);
  }

  @Test
  void rejectsErrorsThatAreNotRetryable() {
    headers.status("503").add("retry-after", "1");
    assertInvalid(Cause.RETRY, "{\"error\": {\"type\": \"api_error\"}}", "Stripe-Should-Retry");

    headers.status("500");
    assertInvalid(Cause.RETRY, "{\"error\": {\"type\": \"api_error\"}}", "HTTP status 500");
  }

  @Test
  void rejectsReplayWithoutItsHeaderAndChangedRequestThatSucceeds() {
    payment.complete(checkResponse(Cause.FIRST_ATTEMPT, APPROVAL));

    assertInvalid(Cause.REPLAY, APPROVAL, "Idempotent-Replayed");
    assertInvalid(Cause.CHANGED_REQUEST, APPROVAL, "changed request");
  }

  private void assertInvalid(Cause cause, String body, String expectedError) {
    Exchange.Builder exchange = checkResponse(cause, body);

    assertThat(exchange.getResult()).isEqualTo(Result.INVALID);
    assertThat(exchange.getError().split("; body: ", -1)[0]).contains(expectedError);
  }

  private Exchange.Builder checkResponse(Cause cause, String body) {
    Request request = new Request(payment, cause, 0, 0);
    Exchange.Builder exchange = request.describe();
    ResponseChecker.checkResponse(request, headers, body.getBytes(UTF_8), exchange);
    return exchange;
  }
}
