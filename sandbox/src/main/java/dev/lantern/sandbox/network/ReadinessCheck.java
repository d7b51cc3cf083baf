package dev.lantern.sandbox.network;

import dev.lantern.sandbox.network.Backend.Health;
import dev.lantern.sandbox.network.NetworkConfiguration.Route;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import javax.net.ssl.SSLContext;

/** Sends {@code GET /ready} through a gateway's proxied port, so that cuts apply to it. */
final class ReadinessCheck {
  /** With the check period and a client's first backoff, a frozen gateway costs under 1.5 s. */
  private static final Duration TIMEOUT = Duration.ofMillis(750);

  private final HttpClient client;

  ReadinessCheck(SSLContext tlsContext) {
    // The client's own pool would hand each response from thread to thread several times.
    this.client =
        HttpClient.newBuilder()
            .executor(Runnable::run)
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(tlsContext)
            .build();
  }

  Health checkHealth(Route route) {
    URI uri = URI.create("https://localhost:" + route.listen().port() + "/ready");
    HttpRequest request = HttpRequest.newBuilder(uri).timeout(TIMEOUT).build();
    try {
      int statusCode = client.send(request, BodyHandlers.discarding()).statusCode();
      return statusCode == 200 ? Health.READY : Health.NOT_READY;
    } catch (HttpTimeoutException e) {
      return Health.SILENT;
    } catch (IOException e) {
      return Health.REFUSING;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Health.REFUSING;
    }
  }
}
