package dev.lantern.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.payments.merchants.MerchantIds;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One merchant's requests through the edge. Every response is checked against the OpenAPI file. */
public final class MerchantClient {
  public static final String PAYMENTS = "/v1/payment_intents";
  public static final String SALE =
      "amount=2000&currency=usd&confirm=true&payment_method=pm_card_visa";
  static final String AUTHORIZATION = SALE + "&capture_method=manual";

  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(202, 429, 503);

  /** A response, with access to its JSON by pointer. */
  public record Response(HttpResponse<String> http) {
    int getStatus() {
      return http.statusCode();
    }

    String getHeader(String name) {
      return http.headers().firstValue(name).orElse("");
    }

    JsonNode getJson(String pointer) {
      return Json.MAPPER.readTree(http.body()).at(pointer);
    }

    String getText(String pointer) {
      return getJson(pointer).asString("");
    }

    String getId() {
      return requireSuccess().getText("/id");
    }

    /** Returns the value at {@code pointer} in each element of a list. */
    List<String> listTexts(String pointer) {
      return requireSuccess()
          .getJson("/data")
          .valueStream()
          .map(item -> item.at(pointer).asString())
          .toList();
    }

    /** Returns the status, and the error's code and parameter, separated by spaces. */
    public String describeError() {
      return String.join(
              " ", String.valueOf(getStatus()), getText("/error/code"), getText("/error/param"))
          .strip()
          .replace("  ", " ");
    }

    Response requireSuccess() {
      assertThat(getStatus()).as(http.body()).isEqualTo(200);
      return this;
    }
  }

  private final HttpClient client;
  private final OpenApiDocument openApi;
  private final String baseUrl;
  private final String apiKey;
  private final String merchantId;

  public MerchantClient(TestCluster cluster, OpenApiDocument openApi, int merchantIndex)
      throws IOException {
    this.client = cluster.createHttpClient();
    this.openApi = openApi;
    this.baseUrl = cluster.getManifest().url();
    this.apiKey = cluster.getApiKey(merchantIndex);
    this.merchantId = MerchantIds.formatId(merchantIndex + 1);
  }

  private MerchantClient(MerchantClient original, String apiKey) {
    this.client = original.client;
    this.openApi = original.openApi;
    this.baseUrl = original.baseUrl;
    this.apiKey = apiKey;
    this.merchantId = original.merchantId;
  }

  MerchantClient withApiKey(String otherKey) {
    return new MerchantClient(this, otherKey);
  }

  static String createKey() {
    return UUID.randomUUID().toString();
  }

  static List<Response> sendConcurrently(int count, IntFunction<Response> request) {
    List<CompletableFuture<Response>> responses =
        IntStream.range(0, count)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> request.apply(index), Thread::startVirtualThread))
            .toList();
    return responses.stream().map(CompletableFuture::join).toList();
  }

  String getMerchantId() {
    return merchantId;
  }

  String getApiKey() {
    return apiKey;
  }

  Response get(String target) {
    return sendUntilFinal(createRequest(target));
  }

  Response post(String path, String form) {
    return post(path, form, createKey());
  }

  public Response post(String path, String form, String key) {
    return sendUntilFinal(createPost(path, form).header("Idempotency-Key", key));
  }

  HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(URI.create(baseUrl).resolve(target))
        .timeout(Duration.ofSeconds(30))
        .header("Authorization", "Bearer " + apiKey);
  }

  HttpRequest.Builder createPost(String path, String form) {
    return createRequest(path)
        .header("Content-Type", "application/x-www-form-urlencoded")
        .POST(HttpRequest.BodyPublishers.ofString(form));
  }

  /** Repeats {@code request} while the API tells a merchant to. */
  Response sendUntilFinal(HttpRequest.Builder request) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(200))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> sendOnce(request),
            response -> !RETRYABLE_STATUSES.contains(response.getStatus()));
  }

  Response sendOnce(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    // The document describes what a secret key sees, of which a browser sees a part.
    if (!apiKey.startsWith("pk_")) {
      openApi.checkResponse(response);
    }
    return new Response(response);
  }
}
