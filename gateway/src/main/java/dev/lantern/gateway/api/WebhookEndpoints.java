package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.JsonDocuments;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.objects.WebhookEndpointWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.webhook.AddressPolicy;
import dev.lantern.gateway.webhook.WebhookSigner;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.webhook.proto.GetWebhooks;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.MerchantWebhooksOrBuilder;
import dev.lantern.payments.webhook.proto.WebhookEdit;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The routes of WebhookEndpoints. A change reads all of the merchant's endpoints and replaces them
 * by compare-and-set, and starts again if another change came between. From format 3 the same
 * command stores a {@link WebhookEdit}, from which every later attempt is answered.
 */
public final class WebhookEndpoints {
  private static final String PATH = "/v1/webhook_endpoints";
  private static final int MAX_ENDPOINT_COUNT = 16;
  private static final int SECRET_SEED_BYTES = 16;
  private static final long DEFAULT_LIMIT = 10;
  private static final long MAX_LIMIT = 100;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_CONFLICT_COUNT = 3;

  /** Changes {@code webhooks}, and sets what the response shows in {@code edit}. */
  private interface Change {
    void applyChange(MerchantWebhooks.Builder webhooks, WebhookEdit.Builder edit);
  }

  /**
   * A request for a change.
   *
   * @param edit the request's key hash, fingerprint and call tag
   * @param isRecorded whether the command stores the edit
   */
  private record EditRequest(
      ApiCall call,
      WebhookEdit edit,
      boolean isRecorded,
      Change change,
      Function<WebhookEndpoint, MerchantResponse> renderer) {}

  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final WebhookSigner signer;
  private final AddressPolicy policy;
  private final WebhookEndpointWriter writer;
  private final RequestFingerprinter fingerprinter;
  private final KeyHash keyHash = new KeyHash();
  private final SecureRandom random = new SecureRandom();
  private boolean hasFormat4;

  public WebhookEndpoints(
      Scheduler scheduler, ShardClient shardClient, ApiSettings settings, WebhookSigner signer) {
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.signer = signer;
    this.policy = AddressPolicy.ofMode(settings.isLiveMode());
    this.writer = new WebhookEndpointWriter(settings.isLiveMode());
    this.fingerprinter = new RequestFingerprinter(settings.fingerprintKey());
  }

  public void updateView(ClusterView view) {
    hasFormat4 = ClusterFormat.hasFormat4(view);
  }

  public void addRoutes(Router router) {
    router.addRoute("POST", PATH, this::createEndpoint);
    router.addRoute("GET", PATH, this::listEndpoints);
    router.addRoute("GET", PATH + "/{id}", this::retrieveEndpoint);
    router.addRoute("POST", PATH + "/{id}", this::updateEndpoint);
    router.addRoute("DELETE", PATH + "/{id}", this::deleteEndpoint);
  }

  /** The id is a hash of the idempotency key, so a retry finds the endpoint that it created. */
  private void createEndpoint(ApiCall call) {
    String key = IdempotencyKeys.getOrGenerateKey(call.getHead());
    byte[] secretSeed = new byte[SECRET_SEED_BYTES];
    random.nextBytes(secretSeed);
    WebhookEndpoint endpoint =
        WebhookParameters.parseNewEndpoint(
                call.getParameters(), call.getApiVersion(), this::findUrlRefusal)
            .setId(keyHash.hashKey(call.getMerchant().number(), IdempotencyKeys.encodeKey(key)))
            .setCreatedAtMs(scheduler.getWallClockMillis())
            .setSecretSeed(ByteString.copyFrom(secretSeed))
            .setFingerprint(
                fingerprinter.computeFingerprint(
                    call.getMerchant().id(), key, PATH, call.getParameterTree()))
            .build();
    startEdit(
        call,
        findCallKey(call),
        (webhooks, edit) -> addEndpoint(webhooks, edit, endpoint),
        this::createResponse);
  }

  private Optional<String> findUrlRefusal(String url) {
    Optional<String> refusal = policy.findRefusal(url);
    if (refusal.isPresent() || hasFormat4) {
      return refusal;
    }
    // A gateway of format 3 would send the credentials as the Host header, or find no host.
    URI uri = URI.create(url);
    return uri.getHost() == null || uri.getRawUserInfo() != null
        ? Optional.of("credentials or an underscore in the host need cluster format 4")
        : Optional.empty();
  }

  private static void addEndpoint(
      MerchantWebhooks.Builder webhooks, WebhookEdit.Builder edit, WebhookEndpoint endpoint) {
    for (WebhookEndpoint existing : webhooks.getEndpointsList()) {
      if (existing.getId() == endpoint.getId()) {
        if (!existing.getFingerprint().equals(endpoint.getFingerprint())) {
          throw new ApiException(ApiError.KEY_REUSED);
        }
        edit.setEndpoint(existing).setIsReplay(true);
        return;
      }
    }
    if (webhooks.getEndpointsCount() >= MAX_ENDPOINT_COUNT) {
      throw ApiException.ofInvalidRequest(
          "A merchant can have at most " + MAX_ENDPOINT_COUNT + " webhook endpoints.");
    }
    webhooks.addEndpoints(endpoint);
    edit.setEndpoint(endpoint);
  }

  private MerchantResponse createResponse(WebhookEndpoint endpoint) {
    return renderEndpoint(endpoint, signer.deriveSecret(endpoint));
  }

  private MerchantResponse renderEndpoint(WebhookEndpoint endpoint, @Nullable String secret) {
    return new MerchantResponse(
        200, JsonDocuments.renderDocument(json -> writer.writeEndpoint(json, endpoint, secret)));
  }

  private void retrieveEndpoint(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    readEndpoints(
        call,
        stored ->
            call.respond(renderEndpoint(stored.getEndpoints(findPathIndex(call, stored)), null)));
  }

  private void updateEndpoint(ApiCall call) {
    startEdit(
        call,
        call.getHead().idempotencyKey() == null
            ? findCallKey(call)
            : IdempotencyKeys.requireKey(call.getHead()),
        (webhooks, edit) -> {
          int index = findPathIndex(call, webhooks);
          WebhookEndpoint updated =
              WebhookParameters.applyUpdate(
                  webhooks.getEndpoints(index), call.getParameters(), this::findUrlRefusal);
          webhooks.setEndpoints(index, updated);
          edit.setEndpoint(updated);
        },
        endpoint -> renderEndpoint(endpoint, null));
  }

  private void deleteEndpoint(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    startEdit(
        call,
        findCallKey(call),
        (webhooks, _) -> webhooks.removeEndpoints(findPathIndex(call, webhooks)),
        _ ->
            new MerchantResponse(
                200,
                JsonDocuments.renderDocument(
                    json -> WebhookEndpointWriter.writeDeletion(json, call.getPathId()))));
  }

  private void listEndpoints(ApiCall call) {
    Parameters parameters =
        call.getParameters().requireKnownKeys(Set.of("limit", "starting_after", "ending_before"));
    int limit =
        Math.toIntExact(
            Objects.requireNonNullElse(
                parameters.findInteger("limit", 1, MAX_LIMIT), DEFAULT_LIMIT));
    readEndpoints(
        call,
        stored -> {
          int start = findCursorIndex(parameters, "ending_before", stored, -1) + 1;
          int end =
              findCursorIndex(parameters, "starting_after", stored, stored.getEndpointsCount());
          List<WebhookEndpoint> matches =
              stored.getEndpointsList().subList(Math.min(start, end), end);
          int count = Math.min(limit, matches.size());
          List<WebhookEndpoint> page =
              start > 0
                  ? matches.subList(0, count).reversed()
                  : matches.reversed().subList(0, count);
          ListQuery.respondWithList(
              call,
              page,
              matches.size() > count,
              (json, endpoint) -> writer.writeEndpoint(json, endpoint, null));
        });
  }

  /** Returns the key that the attempts of one call through an edge share (I2). */
  private static @Nullable String findCallKey(ApiCall call) {
    return call.getHead().callId() instanceof UUID callId ? callId.toString() : null;
  }

  /** Executes {@code change} once for each {@code key}, or for each request if that is null. */
  private void startEdit(
      ApiCall call,
      @Nullable String key,
      Change change,
      Function<WebhookEndpoint, MerchantResponse> renderer) {
    int merchant = call.getMerchant().number();
    UUID callId = Objects.requireNonNullElseGet(call.getHead().callId(), UUID::randomUUID);
    WebhookEdit.Builder edit =
        WebhookEdit.newBuilder().setCallTag(callId.getLeastSignificantBits());
    GetWebhooks.Builder query = GetWebhooks.newBuilder().setMerchant(merchant);
    if (key != null) {
      edit.setKeyHash(keyHash.hashKey(merchant, IdempotencyKeys.encodeKey(key)))
          .setFingerprint(
              fingerprinter.computeFingerprint(
                  call.getMerchant().id(), key, call.getHead().getPath(), call.getParameterTree()));
      query.setEditKeyHash(edit.getKeyHash());
    }
    EditRequest request =
        new EditRequest(call, edit.build(), query.hasEditKeyHash(), change, renderer);
    callSystemShard(call, query.build(), stored -> editEndpoints(request, stored, 0));
  }

  private void editEndpoints(EditRequest request, MerchantWebhooks stored, int conflictCount) {
    if (stored.hasEdit()) {
      respondWithEdit(request, stored.getEdit());
      return;
    }
    if (conflictCount > MAX_CONFLICT_COUNT) {
      request.call().respondUnavailable();
      return;
    }
    MerchantWebhooks.Builder webhooks = stored.toBuilder();
    WebhookEdit.Builder edit = request.edit().toBuilder();
    request.change().applyChange(webhooks, edit);
    boolean isUnchanged = webhooks.build().equals(stored);
    if (request.isRecorded()) {
      // Also if it changes nothing: its repetition could undo a later change.
      webhooks.setEdit(edit.setIsUnchanged(isUnchanged));
    } else if (isUnchanged) {
      respondWithEdit(request, edit.build());
      return;
    }
    MerchantWebhooks proposed = webhooks.setVersion(stored.getVersion() + 1).build();
    callSystemShard(
        request.call(),
        MerchantCommand.newBuilder().setWebhooks(proposed).build(),
        result -> {
          if (result.equals(proposed)) {
            respondWithEdit(request, edit.build());
          } else {
            editEndpoints(request, result, conflictCount + 1);
          }
        });
  }

  private static void respondWithEdit(EditRequest request, WebhookEdit edit) {
    if (!edit.getFingerprint().equals(request.edit().getFingerprint())) {
      throw new ApiException(ApiError.KEY_REUSED);
    }
    MerchantResponse response = request.renderer().apply(edit.getEndpoint());
    if (edit.getIsReplay() || edit.getCallTag() != request.edit().getCallTag()) {
      response.addHeader(MerchantResponse.IDEMPOTENT_REPLAYED, "true");
    }
    request.call().respond(response);
  }

  private void readEndpoints(ApiCall call, Consumer<MerchantWebhooks> onRead) {
    callSystemShard(
        call, GetWebhooks.newBuilder().setMerchant(call.getMerchant().number()).build(), onRead);
  }

  private void callSystemShard(
      ApiCall call, Message request, Consumer<MerchantWebhooks> onResponse) {
    shardClient.callForMerchant(
        call.getMerchant().number(),
        Topology.SYSTEM_SHARD,
        request,
        MerchantWebhooks.getDefaultInstance(),
        TIMEOUT_NANOS,
        call.guardCallback(onResponse),
        call::respondUnavailable);
  }

  private static int findPathIndex(ApiCall call, MerchantWebhooksOrBuilder stored) {
    int index = findIndex(stored, call.getPathId());
    if (index < 0) {
      throw ApiException.ofMissingResource(WebhookEndpointWriter.OBJECT_TYPE, call.getPathId());
    }
    return index;
  }

  private static int findCursorIndex(
      Parameters parameters, String key, MerchantWebhooks stored, int defaultIndex) {
    String id = parameters.findText(key);
    if (id == null) {
      return defaultIndex;
    }
    int index = findIndex(stored, id);
    if (index < 0) {
      throw ApiException.ofMissingResource(WebhookEndpointWriter.OBJECT_TYPE, id, key);
    }
    return index;
  }

  private static int findIndex(MerchantWebhooksOrBuilder stored, String id) {
    return stored.getEndpointsList().stream()
        .map(WebhookEndpointWriter::formatId)
        .toList()
        .indexOf(id);
  }
}
