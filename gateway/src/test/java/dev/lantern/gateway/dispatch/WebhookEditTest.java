package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.api.WebhookEndpoints;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.webhook.WebhookSigner;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.webhook.WebhookRegistry;
import dev.lantern.payments.webhook.proto.GetWebhooks;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Repeated and delayed changes of webhook endpoints, against the system shard's registry. */
final class WebhookEditTest {
  private static final String PATH = "/v1/webhook_endpoints";
  private static final String CREATION_FORM = "url=https://shop.example/a&enabled_events[]=*";
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("gateway", Role.GATEWAY, Location.A, 1),
              new Topology.Node("store", Role.STORE, Location.A, 1)),
          1);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(world.startProcess("gateway"), TOPOLOGY, false);
  private final List<Runnable> delayedCommands = new ArrayList<>();
  private final MerchantRequest creation = createRequest("POST", PATH, "create", CREATION_FORM);
  private final MerchantResponse creationResponse;
  private final String endpointPath;
  private boolean delaysCommands;

  WebhookEditTest() {
    SimulatedProcess store = world.startProcess("store");
    WebhookRegistry registry = new WebhookRegistry(new MemoryShardStorage(store));
    Rpc rpc = new Rpc(store, store.getNetwork(1));
    rpc.registerHandler(
        GetWebhooks.getDefaultInstance(),
        (query, responder) -> responder.accept(registry.getWebhooks(query)));
    rpc.registerHandler(
        MerchantCommand.getDefaultInstance(),
        (command, responder) -> {
          Runnable commit = () -> responder.accept(registry.replaceWebhooks(command.getWebhooks()));
          if (delaysCommands) {
            delayedCommands.add(commit);
          } else {
            commit.run();
          }
        });
    ClusterView.Builder view = ClusterView.newBuilder().setFormatVersion(ClusterFormat.CURRENT);
    view.addShardsBuilder()
        .setTerm(1)
        .setInstalledTerm(1)
        .setLeader(Member.newBuilder().setNode("store"));
    ShardClient shardClient = gateway.shardClient;
    shardClient.updateView(view.build());
    WebhookSigner signer = new WebhookSigner(new SecretKeySpec(new byte[32], "HmacSHA256"));
    WebhookEndpoints endpoints =
        new WebhookEndpoints(gateway.process, shardClient, gateway.settings, signer);
    endpoints.addRoutes(gateway.api.getRouter());
    endpoints.updateView(view.build());
    creationResponse = sendRequest(creation);
    endpointPath = PATH + "/" + getText(creationResponse).replaceAll("(?s).*\"(we_\\w+)\".*", "$1");
  }

  @Test
  void repeatedUpdateGetsTheFirstResponseAndHasNoEffect() {
    MerchantResponse first = sendRequest(createUpdate("first", "disabled=true"));
    sendRequest(createUpdate("second", "disabled=false"));

    MerchantResponse repetition = sendRequest(createUpdate("first", "disabled=true"));

    assertThat(getText(repetition)).isEqualTo(getText(first)).contains("\"disabled\"");
    assertThat(List.of(isReplay(first), isReplay(repetition))).containsExactly(false, true);
    assertThat(getText(retrieveEndpoint())).contains("\"enabled\"");
    assertThat(getText(sendRequest(createUpdate("first", "disabled=false"))))
        .contains("idempotency_error");
  }

  @Test
  void repetitionOfAnUpdateThatChangedNothingHasNoEffect() {
    MerchantRequest update = createUpdate(null, "disabled=false");
    sendRequest(update);
    sendRequest(createUpdate(null, "disabled=true"));

    sendRequest(update);

    assertThat(getText(retrieveEndpoint())).contains("\"disabled\"");
  }

  @Test
  void delayedAttemptDoesNotUndoALaterUpdate() {
    MerchantRequest update = createUpdate(null, "disabled=true");
    delaysCommands = true;
    gateway.api.handleRequest(update, _ -> {});
    world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
    delaysCommands = false;
    sendRequest(update);
    sendRequest(createUpdate(null, "disabled=false"));

    assertThat(delayedCommands).hasSize(1);
    delayedCommands.forEach(Runnable::run);
    world.runFor(TimeUnit.MILLISECONDS.toNanos(10));

    assertThat(getText(retrieveEndpoint())).contains("\"enabled\"");
  }

  @Test
  void anEdgesReplayIsInvisibleAndRevivesNoDeletedEndpoint() {
    assertThat(isReplay(sendRequest(creation))).isFalse();
    assertThat(isReplay(sendRequest(createRequest("POST", PATH, "create", CREATION_FORM))))
        .isTrue();
    MerchantRequest deletion = createRequest("DELETE", endpointPath, null, "");
    sendRequest(deletion);

    assertThat(sendRequest(deletion).getStatus()).isEqualTo(200);
    assertThat(getText(sendRequest(creation))).isEqualTo(getText(creationResponse));
    assertThat(retrieveEndpoint().getStatus()).isEqualTo(404);

    sendRequest(createRequest("POST", PATH, "create", CREATION_FORM));
    sendRequest(deletion);
    assertThat(retrieveEndpoint().getStatus()).isEqualTo(200);
  }

  @Test
  void simultaneousRepeatsOfACreationAllSucceed() {
    List<MerchantResponse> responses = new ArrayList<>();

    for (int index = 0; index < 20; index++) {
      gateway.api.handleRequest(
          createRequest("POST", PATH, "create", CREATION_FORM), responses::add);
    }
    world.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(responses).map(MerchantResponse::getStatus).hasSize(20).containsOnly(200);
  }

  @Test
  void emptyFlagEnablesNoEndpoint() {
    sendRequest(createUpdate(null, "disabled=true"));

    assertThat(sendRequest(createUpdate(null, "disabled=")).getStatus()).isEqualTo(400);
  }

  private MerchantResponse retrieveEndpoint() {
    return sendRequest(createRequest("GET", endpointPath, null, ""));
  }

  private MerchantRequest createUpdate(@Nullable String key, String form) {
    return createRequest("POST", endpointPath, key, form);
  }

  /** Returns a new call through an edge. Sending it again is that edge's replay. */
  private static MerchantRequest createRequest(
      String method, String path, @Nullable String key, String form) {
    String authorization = "Bearer " + SimulatedGateway.API_KEY;
    return new MerchantRequest(
        new MerchantRequest.Head(
            method, path, authorization, key, null, null, null, UUID.randomUUID()),
        form.getBytes(UTF_8));
  }

  private MerchantResponse sendRequest(MerchantRequest request) {
    List<MerchantResponse> responses = new ArrayList<>();
    gateway.api.handleRequest(request, responses::add);
    world.runFor(TimeUnit.MILLISECONDS.toNanos(10));
    assertThat(responses).hasSize(1);
    return responses.getFirst();
  }

  private static boolean isReplay(MerchantResponse response) {
    return response.getHeaderNamesAndValues().contains(MerchantResponse.IDEMPOTENT_REPLAYED);
  }

  private static String getText(MerchantResponse response) {
    return new String(response.getBody(), UTF_8);
  }
}
