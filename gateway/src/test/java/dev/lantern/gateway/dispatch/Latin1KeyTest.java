package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A payment whose Idempotency-Key header was sent as Latin-1. */
final class Latin1KeyTest {
  private static final long REFERENCE = References.createReference(1, 1);
  private static final String KEY = "m\u00fcller";

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);
  private final OperationView view =
      Operations.createView(
          Operation.newBuilder()
              .setIdempotencyKey(ByteString.copyFrom(KEY, ISO_8859_1))
              .setReference(REFERENCE)
              .setCreatedAtMs(1_800_000_000_000L)
              .setAmount(50)
              .setCurrency("usd")
              .setOutcome(Outcome.APPROVED)
              .build());
  private final FindOperationResponse response =
      FindOperationResponse.newBuilder().setView(view).build();

  @Test
  void isFoundByTheTextOfItsKey() {
    gateway.responsesByKey.put(view.getOperation().getIdempotencyKey(), response);
    gateway.readResponse = OperationPage.newBuilder().addViews(view).build();

    assertThat(getBody("/v1/payment_intents?idempotency_key=m%C3%BCller"))
        .contains(References.formatId("pi_", REFERENCE));
  }

  @Test
  void hasTheTextOfItsKeyInItsEvent() {
    gateway.findResponse = response;

    assertThat(getBody(References.formatId("/v1/events/evt_", REFERENCE))).contains(KEY);
  }

  private String getBody(String target) {
    gateway.startServing(1);
    gateway.sendRequest("GET", target, "");
    world.runFor(TimeUnit.SECONDS.toNanos(1));
    return new String(gateway.responses.getLast().getBody(), UTF_8);
  }
}
