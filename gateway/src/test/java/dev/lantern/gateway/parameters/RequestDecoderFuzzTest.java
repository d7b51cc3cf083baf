package dev.lantern.gateway.parameters;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.lantern.common.Json;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.gateway.validation.PaymentParameters;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the seed inputs; with {@code JAZZER_FUZZ=1} in the environment, it searches for more. */
final class RequestDecoderFuzzTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "3m")
  void decodesOrRefusesAnyBody(byte[] body) {
    if (body != null) {
      checkBody(body);
    }
  }

  /** Fails unless {@code body} is valid or gets a 4xx error that is well-formed JSON. */
  static void checkBody(byte[] body) {
    for (String contentType : List.of(TestRequests.FORM, TestRequests.JSON)) {
      try {
        Parameters parameters = new Parameters(TestRequests.decodeBody(contentType, body));
        PaymentParameters.parsePayment(parameters);
        CardParameters.parsePaymentMethod(
            parameters.requireObject("payment_method_data"), NOW_MILLIS);
      } catch (ApiException e) {
        assertThat(e.getError().status()).isIn(400, 402);
        byte[] response = e.getError().createResponse().getBody();
        assertThat(Json.MAPPER.readTree(response).at("/error/message").asString())
            .isEqualTo(e.getMessage());
      }
    }
  }

  static Stream<Arguments> createSeedInputs() {
    return Stream.of(
            """
            amount=1999&currency=usd&confirm=true&metadata[a]=%C3%A9+b&payment_method_types[]=card\
            &shipping[address][city]=x&payment_method_data[card][number]=4242424242424242\
            &payment_method_data[card][exp_month]=1&payment_method_data[card][exp_year]=30\
            """,
            """
            {"amount":1990,"currency":"kwd","confirm":true,"payment_method_types":["card"],\
            "payment_method_data":{"billing_details":{"name":"\\ud83d\\ude00"},"card":\
            {"number":"378282246310005","exp_month":1,"exp_year":2030,"cvc":"1234"}}}\
            """)
        .map(body -> Arguments.of((Object) body.getBytes(StandardCharsets.UTF_8)));
  }
}
