package dev.lantern.gateway.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every request finds its payment pending, since before the latest takeover. */
final class EarlyPendingResponseTest {
  private final ModelIngress ingress = new ModelIngress();
  private final ModelIngress.EdgeLoop edge = ingress.edgeLoops.getFirst();
  private final List<ModelGateway> gateways =
      ingress.gatewayLoops.values().stream().flatMap(List::stream).toList();
  private final List<Integer> statuses = new ArrayList<>();

  EarlyPendingResponseTest() {
    answerPending(getWallClockMillis());
    gateways.forEach(gateway -> gateway.adoptView(2, "a"));
    ingress.runFor(1_000);
  }

  @Test
  void endsOneWaitOfATakeoverForEachOverdueHandshake() {
    for (int count = 0; count < 5; count++) {
      sendRequest(null);
    }
    ingress.runFor(5_000);
    assertThat(statuses).isEmpty();

    edge.handshakeDeficit = 2;
    ingress.runFor(250);
    edge.handshakeDeficit = 0;
    ingress.runFor(5_000);

    assertThat(statuses).containsExactly(202, 202);
  }

  @Test
  void keepsAWaitWhoseCheckoutCanSucceedDespiteOverdueHandshakes() {
    edge.handshakeDeficit = 100;
    sendRequest(null);

    ingress.runFor(2_999);
    assertThat(statuses).isEmpty();
    ingress.runFor(251);
    assertThat(statuses).containsExactly(202);
  }

  @Test
  void keepsAnOldCallUntilARelayCanHaveOfferedItsResponse() {
    edge.handshakeDeficit = 100;
    setServing(false);
    ingress.runFor(100);
    sendRequest(null);
    ingress.runFor(3_000);
    setServing(true);

    ingress.runFor(ModelGateway.LATENCY_MILLIS + 500);
    assertThat(statuses).isEmpty();
    ingress.runFor(350);
    assertThat(statuses).containsExactly(202);
  }

  @Test
  void keepsARequestedWaitAndOneOfThisEpochDespiteOverdueHandshakes() {
    edge.handshakeDeficit = 100;
    sendRequest("wait=30");
    ingress.runFor(1_000);
    answerPending(getWallClockMillis());
    sendRequest(null);

    ingress.runFor(20_000);

    assertThat(statuses).isEmpty();
  }

  private long getWallClockMillis() {
    return ingress.world.findProcess("edge1").orElseThrow().getWallClockMillis();
  }

  private void setServing(boolean isServing) {
    gateways.forEach(gateway -> gateway.setServing(isServing));
  }

  private void answerPending(long createdAtMillis) {
    MerchantResponse.PendingOperation pending =
        new MerchantResponse.PendingOperation(7, 60, 60, createdAtMillis);
    for (ModelGateway gateway : gateways) {
      gateway.script = _ -> new MerchantResponse(202, new byte[0]).setPendingOperation(pending);
    }
  }

  private void sendRequest(@Nullable String preference) {
    MerchantRequest.Head head =
        new MerchantRequest.Head(
            "POST", "/v1/payment_intents", "Bearer key", "key", null, null, preference, null);
    edge.dispatcher.handleRequest(
        new MerchantRequest(head, new byte[0]), response -> statuses.add(response.getStatus()));
  }
}
