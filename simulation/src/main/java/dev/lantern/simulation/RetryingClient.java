package dev.lantern.simulation;

import dev.lantern.common.Json;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.simulation.machine.EdgeMachine;
import dev.lantern.simulation.machine.SimulatedApi;
import dev.lantern.testkit.SimulatedWorld;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** Sends a merchant's request through the edges, and repeats it until its response is final. */
final class RetryingClient {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  record Response(int status, JsonNode body) {
    String getId() {
      return body.path("id").asString();
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private int requestCount;
  private int openCount;

  RetryingClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
  }

  boolean isIdle() {
    return openCount == 0;
  }

  void sendRequest(String method, String target, String form, Consumer<Response> onResponse) {
    String key = method.equals("GET") ? null : "request-" + requestCount;
    requestCount++;
    openCount++;
    new Call(
            new MerchantRequest.Head(
                method, target, "Bearer " + SimulatedApi.API_KEY, key, null, null),
            form,
            onResponse)
        .start();
  }

  private final class Call {
    private final MerchantRequest.Head head;
    private final String form;
    private final Consumer<Response> onResponse;
    private boolean needsRetry;
    private boolean isClosed;

    private Call(MerchantRequest.Head head, String form, Consumer<Response> onResponse) {
      this.head = head;
      this.form = form;
      this.onResponse = onResponse;
    }

    private void start() {
      List<EdgeMachine> edges = cluster.getMachines(EdgeMachine.class);
      BooleanSupplier isBroken =
          edges
              .get(world.getRandom().nextInt(edges.size()))
              .sendRequest(
                  new MerchantRequest(
                      head, form.getBytes(StandardCharsets.UTF_8), this, () -> isClosed),
                  this::handleResponse);
      world.schedule(POLL_PERIOD_NANOS, () -> pollConnection(isBroken));
    }

    private void handleResponse(MerchantResponse response) {
      int status = response.getStatus();
      needsRetry = status == 202 || status == 429 || status == 503;
      if (!isClosed && !needsRetry) {
        isClosed = true;
        Response result = new Response(status, Json.MAPPER.readTree(response.getBody()));
        world.schedule(
            0,
            () -> {
              openCount--;
              onResponse.accept(result);
            });
      }
    }

    private void pollConnection(BooleanSupplier isBroken) {
      if (isClosed) {
        return;
      }
      if (needsRetry || isBroken.getAsBoolean()) {
        isClosed = true;
        new Call(head, form, onResponse).start();
      } else {
        world.schedule(POLL_PERIOD_NANOS, () -> pollConnection(isBroken));
      }
    }
  }
}
