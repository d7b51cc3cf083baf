package dev.lantern.sandbox.cluster;

import dev.lantern.common.config.Endpoint;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;

/** Asks a gateway, as a merchant would, whether it serves. It creates no payment. */
public final class GatewayProbe implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
  private static final int NO_RESPONSE = 0;

  private final HttpClient client;
  private final Duration timeout;

  GatewayProbe(Path caCertificateFile) {
    this(caCertificateFile, DEFAULT_TIMEOUT);
  }

  public GatewayProbe(Path caCertificateFile, Duration timeout) {
    this.timeout = timeout;
    this.client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(TlsContexts.createJdkClientContext(caCertificateFile))
            .build();
  }

  boolean isReady(Endpoint gateway) {
    return isReady(URI.create(ClusterLayout.formatUrl(gateway)));
  }

  /** Returns whether the gateway or edge at {@code url} answers {@code GET /ready} with 200. */
  public boolean isReady(URI url) {
    return sendRequest(HttpRequest.newBuilder(url.resolve("/ready"))) == HttpURLConnection.HTTP_OK;
  }

  /** Returns whether the gateway knows {@code apiKey}: it then gets as far as a failed lookup. */
  boolean isKeyAccepted(Endpoint gateway, String apiKey) {
    HttpRequest.Builder request =
        createRequest(gateway, "/v1/payment_intents/pi_0")
            .header("Authorization", "Bearer " + apiKey);
    return sendRequest(request) == HttpURLConnection.HTTP_NOT_FOUND;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private static HttpRequest.Builder createRequest(Endpoint gateway, String path) {
    return HttpRequest.newBuilder(URI.create(ClusterLayout.formatUrl(gateway) + path));
  }

  private int sendRequest(HttpRequest.Builder request) {
    try {
      return client.send(request.timeout(timeout).build(), BodyHandlers.discarding()).statusCode();
    } catch (IOException e) {
      return NO_RESPONSE;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return NO_RESPONSE;
    }
  }
}
