package dev.lantern.witness;

import dev.lantern.common.config.Endpoint;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Checks that a site's merchant address responds (E3). Any response counts, because a standby site
 * answers that it is not ready.
 */
final class IngressProbe implements Runnable {
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  private final HttpClient client;
  private final HttpRequest request;
  private final Consumer<Boolean> onResult;

  IngressProbe(HttpClient client, Endpoint merchantAddress, Consumer<Boolean> onResult) {
    this.client = client;
    this.request =
        HttpRequest.newBuilder(merchantAddress.toHttpsUri("/ready")).timeout(TIMEOUT).build();
    this.onResult = onResult;
  }

  /** Probes until the thread is interrupted. */
  @Override
  public void run() {
    long responseNanos = System.nanoTime();
    try {
      while (true) {
        if (sendProbe()) {
          responseNanos = System.nanoTime();
        }
        onResult.accept(System.nanoTime() - responseNanos < TIMEOUT.toNanos());
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean sendProbe() throws InterruptedException {
    try {
      client.send(request, BodyHandlers.discarding());
      return true;
    } catch (IOException e) {
      return isCertificateRejection(e);
    } catch (IllegalArgumentException malformedResponse) {
      // The client throws this for a header such as a Content-Length that is no number.
      return true;
    }
  }

  /** A certificate from an authority other than the cluster's is a response too. */
  private static boolean isCertificateRejection(Throwable error) {
    return error instanceof CertificateException
        || (error.getCause() instanceof Throwable cause && isCertificateRejection(cause));
  }
}
