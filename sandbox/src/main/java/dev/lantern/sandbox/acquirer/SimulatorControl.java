package dev.lantern.sandbox.acquirer;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** The client of the simulators' control API. */
public final class SimulatorControl {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final SimulatorSettings settings;

  public SimulatorControl(SimulatorSettings settings) {
    this.settings = settings;
  }

  /** Returns once {@code mode} is in force. */
  public void setMode(ModeRequest mode) {
    Secrets secrets = new Secrets(settings.secretsDirectory());
    URI uri = URI.create("https://" + settings.controlEndpoint() + AcquirerSimulators.MODE_PATH);
    byte[] body = Json.MAPPER.writeValueAsBytes(mode);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(TIMEOUT)
            .header("Authorization", "Bearer " + secrets.readAdminToken())
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(TlsContexts.createJdkClientContext(secrets.getCaCertificateFile()))
            .build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new OperationException(
            Json.MAPPER.readTree(response.body()).path("error").asString(response.body()));
      }
    } catch (IOException e) {
      throw new OperationException("Cannot reach the acquirer simulators at " + uri, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("Interrupted while calling " + uri, e);
    }
  }
}
