package dev.lantern.gateway.webhook;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.webhook.WebhookSender.Result;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** The event cannot be rendered, so no connection is opened. */
final class HttpWebhookSenderTest {
  private static final SecretKey KEY = new SecretKeySpec(new byte[32], "AES");

  @Test
  void failsTheDeliveryOfAnEventThatCannotBeRendered() throws Exception {
    PrometheusRegistry metrics = new PrometheusRegistry();
    HttpWebhookSender sender =
        new HttpWebhookSender(
            false,
            metrics,
            createInlineScheduler(),
            new WebhookSigner(KEY),
            () -> new CardKeyRing(1, Map.of(1, KEY)));
    Operation customer =
        Operation.newBuilder()
            .setKind(OperationKind.CUSTOMER_CHANGE)
            .setReference(4098)
            .setOutcome(Outcome.APPROVED)
            .setCustomerChange(
                CustomerChange.newBuilder().setType(CustomerChange.Type.CUSTOMER_CREATED))
            .setEncryptedCard(ByteString.copyFromUtf8("not a ciphertext"))
            .build();
    CompletableFuture<Result> result = new CompletableFuture<>();

    sender.sendEvent(
        WebhookEndpoint.getDefaultInstance(),
        Event.listEvents(Operations.createView(customer)).getFirst(),
        result::complete);

    assertThat(result.get(30, TimeUnit.SECONDS)).isEqualTo(Result.REJECTED);
    assertThat(metrics.scrape("lantern_unreadable_record"::equals).get(0).getDataPoints())
        .anyMatch(point -> "4098".equals(point.getLabels().get("reference")));
  }

  /** Supports only {@link Scheduler#execute}, which runs its task on the caller's thread. */
  private static Scheduler createInlineScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, _, arguments) -> {
              ((Runnable) arguments[0]).run();
              return null;
            });
  }
}
