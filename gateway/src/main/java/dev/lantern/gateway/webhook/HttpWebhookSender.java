package dev.lantern.gateway.webhook;

import dev.lantern.common.JsonDocuments;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.node.RecordErrorMetrics;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.RecordErrorListener;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.objects.EventWriter;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.webhook.WebhookSender;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Renders, signs and posts events. Each try is signed anew, because signatures expire. */
public final class HttpWebhookSender implements WebhookSender {
  private final Scheduler loop;
  private final WebhookSigner signer;
  private final EventWriter writer;
  private final WebhookClient client;
  private final Counter requestCounter;
  private final RecordErrorListener recordErrors;

  /** Creates the gateway's only sender, whose results run on {@code loop}. */
  public HttpWebhookSender(
      NodeRuntime runtime, Scheduler loop, WebhookSigner signer, Supplier<CardKeyRing> cardKeys) {
    this(!runtime.getConfiguration().sandbox(), runtime.getMetrics(), loop, signer, cardKeys);
  }

  HttpWebhookSender(
      boolean isLiveMode,
      PrometheusRegistry metrics,
      Scheduler loop,
      WebhookSigner signer,
      Supplier<CardKeyRing> cardKeys) {
    this.recordErrors = new RecordErrorMetrics(metrics);
    this.loop = loop;
    this.signer = signer;
    this.writer = new EventWriter(isLiveMode, new PersonalData(new CardCipher(cardKeys)));
    this.client =
        new WebhookClient(
            AddressPolicy.ofMode(isLiveMode), createTlsContext(), Duration.ofMillis(TIMEOUT_MS));
    this.requestCounter =
        Counter.builder()
            .name("lantern_webhook_requests_total")
            .help("Webhook requests, by result: acknowledged, rejected, unreachable or canceled.")
            .labelNames("result")
            .register(metrics);
  }

  @Override
  public Cancellable sendEvent(WebhookEndpoint endpoint, Event event, Consumer<Result> onResult) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    client.executeTask(() -> {
      CompletableFuture<Result> response = postEvent(endpoint, event);
      var unusedCancel = cancellation.thenRun(() -> response.cancel(false));
      var unused =
          response.thenAccept(result -> {
            requestCounter.labelValues(result.name().toLowerCase(Locale.ROOT)).inc();
            loop.execute(() -> onResult.accept(result));
          });
    });
    return () -> {
      requestCounter.labelValues("canceled").inc();
      client.executeTask(() -> cancellation.complete(null));
    };
  }

  /** Runs on the client's thread: on the loop, a batch of events would delay its payments. */
  private CompletableFuture<Result> postEvent(WebhookEndpoint endpoint, Event event) {
    byte[] body;
    try {
      body =
          JsonDocuments.renderDocument(
              json -> writer.writeEvent(json, event, endpoint.getApiVersion()));
    } catch (RuntimeException e) {
      // The event is retried with a backoff. UNREACHABLE would delay the endpoint's other events.
      recordErrors.reportError(event.getOperation().getReference(), e);
      return CompletableFuture.completedFuture(Result.REJECTED);
    }
    long unixSeconds = TimeUnit.MILLISECONDS.toSeconds(loop.getWallClockMillis());
    return client.postJson(endpoint.getUrl(), signer.signBody(endpoint, body, unixSeconds), body);
  }

  /** Trusts the JDK's public authorities. */
  private static SslContext createTlsContext() {
    try {
      return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS").build();
    } catch (SSLException e) {
      throw new UncheckedIOException("Cannot create the TLS context for webhooks", e);
    }
  }
}
