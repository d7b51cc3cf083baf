package dev.lantern.gateway.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class IsolatedWatchDefectTest {
  @Test
  @ExpectedToFail(
      value = "F164: a watch stays at a gateway that has stopped serving",
      withExceptions = MultipleFailuresError.class)
  void answersAWaitingCallThroughAnotherGatewayOnceItsPaymentIsApproved() {
    ModelIngress ingress = new ModelIngress();
    List<ModelGateway> gateways =
        ingress.gatewayLoops.values().stream().flatMap(List::stream).toList();
    var pending =
        new MerchantResponse.PendingOperation(7, 60, 60, ingress.world.getWallClockMillis());
    gateways.forEach(gateway ->
        gateway.script = _ -> new MerchantResponse(202, new byte[0]).setPendingOperation(pending));
    List<Integer> statuses = new ArrayList<>();
    var head =
        new MerchantRequest.Head(
            "POST", "/v1/payment_intents", "Bearer key", "key", null, null, "wait=28", null);
    ingress
        .edgeLoops
        .getFirst()
        .dispatcher
        .handleRequest(
            new MerchantRequest(head, new byte[0]), response -> statuses.add(response.getStatus()));
    ingress.runFor(2_000);
    List<ModelGateway> watchers =
        gateways.stream().filter(gateway -> !gateway.watches.isEmpty()).toList();
    assertThat(watchers).hasSize(1);
    List<ModelGateway> isolatedLoops =
        gateways.stream().filter(loop -> loop.process.equals(watchers.getFirst().process)).toList();

    isolatedLoops.forEach(loop -> loop.setServing(false));
    gateways.forEach(gateway -> gateway.script = _ -> new MerchantResponse(200, new byte[0]));
    ingress.runFor(30_000);

    assertThat(statuses).hasSize(1);
    assertAll(() -> assertThat(statuses).containsExactly(200));
  }
}
