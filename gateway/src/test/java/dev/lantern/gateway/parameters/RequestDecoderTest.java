package dev.lantern.gateway.parameters;

import static dev.lantern.gateway.parameters.TestRequests.FORM;
import static dev.lantern.gateway.parameters.TestRequests.JSON;
import static dev.lantern.gateway.parameters.TestRequests.convertToMap;
import static dev.lantern.gateway.parameters.TestRequests.decodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.Json;
import dev.lantern.gateway.request.ApiException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestDecoderTest {
  @Property(seed = "1", tries = 500)
  void formInAnyOrderAndJsonDecodeToTheEncodedParameters(
      @ForAll("createParameters") Map<String, Object> parameters, @ForAll long seed) {
    Random random = new Random(seed);
    List<String> pairs = new ArrayList<>();
    parameters.forEach((key, value) -> encodePairs(encodeText(key, random), value, random, pairs));
    Collections.shuffle(pairs, random);

    assertThat(convertToMap(decodeBody(FORM, String.join("&", pairs)))).isEqualTo(parameters);
    assertThat(convertToMap(decodeBody(JSON, Json.MAPPER.writeValueAsBytes(parameters))))
        .isEqualTo(parameters);
  }

  @Property(seed = "2", tries = 5_000)
  void anyInputIsDecodedOrRefusedWithStatus400(@ForAll("createTokenSequences") String body) {
    RequestDecoderFuzzTest.checkBody(body.getBytes(UTF_8));
  }

  @Test
  void treatsIndexedAppendedAndJsonArraysAlike() {
    Map<String, Object> expected = Map.of("a", Map.of("0", "x", "1", "7"), "b", "", "c", "true");

    assertThat(convertToMap(decodeBody(FORM, "a[1]=7&a[0]=x&b=&c=true"))).isEqualTo(expected);
    assertThat(convertToMap(decodeBody(FORM, "&a[]=x&&a%5B%5D=7&b&c=true&"))).isEqualTo(expected);
    assertThat(convertToMap(decodeBody(JSON, "{\"a\":[\"x\",7],\"b\":null,\"c\":true}")))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          form | a=1&a=2                      | Invalid a: it is given more than once
          form | a[b]=1&a[b][c]=2             | Invalid a[b]: it is given more than once
          form | a[b=1                        | unbalanced brackets
          form | a[b]c=1                      | unbalanced brackets
          form | a=100%                       | at byte 5: write a literal % as %25
          form | a=%zz                        | write a literal % as %25
          form | a=%C3%28                     | not UTF-8
          form | a[1][2][3][4][5][6][7][8]=x  | nested at most 8 levels
          form | {"a":1}                      | looks like JSON
          json | [1]                          | must be an object
          json | {"a":1}{}                    | continues after its object
          json | {"a":1,"a":2}                | repeats a name
          json | {"a":                        | not valid JSON
          json | {"a":"\\ud800"}              | unpaired surrogate
          json | {"a":[[[[[[[[1]]]]]]]]}      | nested at most 8 levels
          text | a=1                          | Content-Type must be
          """)
  void namesTheCauseOfMalformedInput(String type, String body, String expectedMessage) {
    String contentType = Map.of("form", FORM, "json", JSON).getOrDefault(type, "text/plain");

    assertThatThrownBy(() -> decodeBody(contentType, body))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesMoreThanTheMaximumNumberOfParameters() {
    assertThat(decodeBody(FORM, "a[]=1&".repeat(999)).getSize()).isEqualTo(1);
    assertThatThrownBy(() -> decodeBody(FORM, "a[]=1&".repeat(1_000)))
        .hasMessage("The request has more than 1000 parameters.");
  }

  @Test
  void masksCardNumbersInErrors() {
    assertThatThrownBy(() -> decodeBody(FORM, "card[4242+4242+4242+4242=1"))
        .hasMessage("Invalid card[****: the name has unbalanced brackets.");
    assertThatThrownBy(() -> decodeBody(JSON, "{\"number\":x4242424242424242}"))
        .hasMessageNotContaining("4242");
  }

  @Provide
  Arbitrary<Map<String, Object>> createParameters() {
    return createTrees(3);
  }

  @Provide
  Arbitrary<String> createTokenSequences() {
    return Arbitraries.of(
            "a", "0", "[", "]", "[]", "=", "&", "%", "%5B", "%5d", "%C3", "%A9", "+", "é", "{", "}",
            "\"a\"", ":", ",", "null", "\\", "1e9")
        .list()
        .ofMaxSize(24)
        .map(tokens -> String.join("", tokens));
  }

  private static Arbitrary<Map<String, Object>> createTrees(int depth) {
    Arbitrary<Object> text = Arbitraries.strings().ofMaxLength(12).asGeneric();
    Arbitrary<Object> values =
        depth == 1 ? text : Arbitraries.oneOf(text, text, createTrees(depth - 1).asGeneric());
    Arbitrary<String> keys =
        Arbitraries.strings().excludeChars('[', ']').ofMinLength(1).ofMaxLength(6);
    return Arbitraries.maps(keys, values).ofMinSize(1).ofMaxSize(5);
  }

  private static void encodePairs(String name, Object value, Random random, List<String> pairs) {
    if (value instanceof Map<?, ?> children) {
      children.forEach((key, child) -> {
        String format = random.nextBoolean() ? "%s[%s]" : "%s%%5B%s%%5d";
        encodePairs(format.formatted(name, encodeText(key, random)), child, random, pairs);
      });
    } else {
      pairs.add(name + "=" + encodeText(value, random));
    }
  }

  private static String encodeText(Object text, Random random) {
    String encoded = URLEncoder.encode(text.toString(), UTF_8);
    return random.nextBoolean() ? encoded : encoded.replace("+", "%20");
  }
}
