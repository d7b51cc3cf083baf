package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The event of a capture keeps its id when an adoption gives the capture another reference. */
final class CaptureEventTest {
  private static final long PAYMENT_REFERENCE = References.createReference(1, 1);
  private static final String EVENT_ID = References.formatId("evt_", PAYMENT_REFERENCE) + "1";

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);

  @ParameterizedTest
  @CsvSource({"2, true, 200", "3000000000, true, 200", "2, false, 404", "0, false, 404"})
  void findsTheEventUnderItsPaymentsId(
      long captureSequence, boolean hasPaymentEventId, int expectedStatus) {
    gateway.startServing(1);
    storeCapture(
        captureSequence == 0 ? 0 : References.createReference(1, captureSequence),
        hasPaymentEventId);

    gateway.sendRequest("GET", "/v1/events/" + EVENT_ID, "");
    world.runFor(TimeUnit.SECONDS.toNanos(2));

    assertThat(gateway.getStatuses()).containsExactly(expectedStatus);
    if (expectedStatus == 200) {
      JsonNode event = Json.MAPPER.readTree(gateway.responses.getLast().getBody());
      assertThat(event.path("id").asString()).isEqualTo(EVENT_ID);
      assertThat(event.path("type").asString()).isEqualTo("payment_intent.succeeded");
    }
  }

  private void storeCapture(long reference, boolean hasPaymentEventId) {
    Operation payment =
        Operation.newBuilder()
            .setKind(OperationKind.AUTHORIZATION)
            .setReference(PAYMENT_REFERENCE)
            .setAmount(5000)
            .setCurrency("usd")
            .setOutcome(Outcome.APPROVED)
            .build();
    Operation.Builder capture =
        payment.toBuilder()
            .setKind(OperationKind.CAPTURE)
            .setReference(reference)
            .setPaymentReference(PAYMENT_REFERENCE);
    capture.getDecisionBuilder().setHasPaymentEventId(hasPaymentEventId);
    var captureView = Operations.createView(capture.build()).toBuilder().setPayment(payment);
    var paymentView = Operations.createView(payment).toBuilder().setState(captureView.getState());
    gateway.responsesByReference.put(
        reference, FindOperationResponse.newBuilder().setView(captureView).build());
    gateway.responsesByReference.put(
        PAYMENT_REFERENCE, FindOperationResponse.newBuilder().setView(paymentView).build());
  }
}
