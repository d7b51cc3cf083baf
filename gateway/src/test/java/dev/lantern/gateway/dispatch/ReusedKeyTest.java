package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ReusedKeyTest {
  private static final String PAYMENT_ID =
      References.formatId("pi_", References.createReference(1, 9));

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);

  @ParameterizedTest
  @CsvSource({
    "/v1/payment_intents, amount=-1&currency=usd&confirm=true&payment_method=pm_card_visa",
    "/v1/payment_intents, expand[]=unknown",
    "/v1/payment_methods, type=card",
    "/v1/payment_intents/ID/capture, unknown=1",
    "/v1/payment_intents/ID/cancel, cancellation_reason=unknown",
    "/v1/refunds, payment_intent=ID&amount=text",
    "/v1/refunds, payment_intent=ID&amount=1",
    "/v1/refunds, amount=%zz",
    "/v1/payment_intents, amount=%zz",
    "/v1/payment_methods, {}",
    "/v1/payment_intents/ID/confirm, amount=1"
  })
  void invalidRequestGetsAnIdempotencyErrorOnlyIfItsKeyIsUsed(String path, String form) {
    gateway.startServing(1);
    assertThat(sendPost(path, form)).contains("invalid_request_error");
    assertThat(gateway.fencedKeys).containsExactly("key");

    gateway.sendPayment();
    world.runFor(TimeUnit.SECONDS.toNanos(2));
    storeLastSubmission();

    assertThat(sendPost(path, form)).contains("idempotency_error");
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/refunds, payment_intent=ID, ALREADY_REFUNDED",
    "/v1/payment_intents/ID/capture, '', UNEXPECTED_STATE",
    "/v1/payment_intents/ID/confirm, '', PAYMENT_NOT_FOUND",
    "/v1/payment_intents/ID/cancel, '', PAYMENT_NOT_FOUND"
  })
  void rejectedRequestGetsAnIdempotencyErrorOnlyIfItsKeyIsUsed(
      String path, String form, Rejection rejection) {
    gateway.followUpRejection = rejection;

    invalidRequestGetsAnIdempotencyErrorOnlyIfItsKeyIsUsed(path, form);
  }

  @Test
  void rejectedRequestKeepsItsErrorAfterItsOwnKeyClaim() {
    gateway.followUpRejection = Rejection.ALREADY_REFUNDED;
    gateway.startServing(1);
    sendPost("/v1/refunds", "payment_intent=ID");
    storeLastSubmission();

    assertThat(sendPost("/v1/refunds", "payment_intent=ID")).contains("charge_already_refunded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"amount=-1", "amount=%zz"})
  void invalidRequestGetsARetryableErrorIfItsKeyCannotBeFenced(String form) {
    gateway.findResponse = FindOperationResponse.newBuilder().setIsFenceRefused(true).build();
    gateway.startServing(1);

    sendPost("/v1/payment_intents", form);

    assertThat(gateway.getStatuses()).containsExactly(503);
  }

  private void storeLastSubmission() {
    gateway.responsesByKey.put(
        ByteString.copyFromUtf8("key"),
        FindOperationResponse.newBuilder()
            .setView(Operations.createView(gateway.submissions.getLast()))
            .build());
  }

  private String sendPost(String path, String form) {
    gateway.sendPost(path.replace("ID", PAYMENT_ID), form.replace("ID", PAYMENT_ID));
    world.runFor(TimeUnit.SECONDS.toNanos(1));
    return new String(gateway.responses.getLast().getBody(), UTF_8);
  }
}
