package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Requests that name an object which a restore has lost. */
final class LostObjectTest {
  private static final long REFERENCE = References.createReference(1, 7);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);

  @Test
  void reportsAnAdoptedKeyAlthoughThePaymentMethodIsMissing() {
    // The shard answers both lookups with this operation, which is no payment method.
    Operation adopted =
        Operation.newBuilder()
            .setKind(OperationKind.REFUND)
            .setIdempotencyKey(ByteString.copyFromUtf8("key"))
            .build();
    gateway.findResponse =
        FindOperationResponse.newBuilder().setView(Operations.createView(adopted)).build();

    MerchantResponse response =
        sendPost(
            "/v1/payment_intents",
            References.formatId(
                "amount=50&currency=usd&confirm=true&payment_method=pm_", REFERENCE));

    assertThat(new String(response.getBody(), UTF_8)).contains("request_already_succeeded");
  }

  @Test
  void answersAPartialRefundOfAPaymentThatMayBeLostWith503() {
    gateway.findResponse = FindOperationResponse.newBuilder().setMayBeLost(true).build();

    MerchantResponse response =
        sendPost("/v1/refunds", References.formatId("amount=50&payment_intent=pi_", REFERENCE));

    assertThat(response.getStatus()).isEqualTo(503);
  }

  private MerchantResponse sendPost(String path, String form) {
    gateway.startServing(1);
    gateway.sendPost(path, form);
    world.runFor(TimeUnit.SECONDS.toNanos(2));
    return gateway.responses.getLast();
  }
}
