package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.JsonDocuments;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.errors.ApiError;
import dev.lantern.gateway.errors.ApiException;
import dev.lantern.gateway.http.MerchantResponse;
import dev.lantern.gateway.objects.WebhookEndpointWriter;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.webhook.AddressPolicy;
import dev.lantern.gateway.webhook.WebhookSigner;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.webhook.proto.GetWebhooks;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import dev.lantern.replication.gateway.ShardClient;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The routes of WebhookEndpoints. A change reads all of the merchant's endpoints and replaces them
 * by compare-and-set, and starts again if another change came between.
 */
public final class WebhookEndpoints {
  private static final String PATH = "/v1/webhook_endpoints";
  private static final int MAX_ENDPOINT_COUNT = 16;
  private static final int SECRET_SEED_BYTES = 16;
  private static final long DEFAULT_LIMIT = 10;
  private static final long MAX_LIMIT = 100;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_CONFLICT_COUNT = 3;

  /** Computes the endpoints that replace {@code stored}, and the answer once they have. */
  private interface Edit {
    Change computeChange(MerchantWebhooks stored);
  }

  private record Change(MerchantWebhooks.Builder webhooks, Runnable respond) {}

  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final WebhookSigner signer;
  private final AddressPolicy policy;
  private final WebhookEndpointWriter writer;
  private final RequestFingerprinter fingerprinter;
  private final KeyHash keyHash = new KeyHash();
  private final SecureRandom random = new SecureRandom();

  public WebhookEndpoints(
      Scheduler scheduler, ShardClient shardClient, ApiSettings settings, WebhookSigner signer) {
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.signer = signer;
    this.policy = AddressPolicy.ofMode(settings.isLiveMode());
    this.writer = new WebhookEndpointWriter(settings.isLiveMode());
    this.fingerprinter = new RequestFingerprinter(settings.fingerprintKey());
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
        WebhookParameters.parseNewEndpoint(call.getParameters(), call.getApiVersion(), policy)
            .setId(keyHash.hashKey(call.getMerchant().number(), IdempotencyKeys.encodeKey(key)))
            .setCreatedAtMs(scheduler.getWallClockMillis())
            .setSecretSeed(ByteString.copyFrom(secretSeed))
            .setFingerprint(
                fingerprinter.computeFingerprint(
                    call.getMerchant().id(), key, PATH, call.getParameterTree()))
            .build();
    editEndpoints(call, stored -> addEndpoint(call, stored, endpoint), 0);
  }

  private Change addEndpoint(ApiCall call, MerchantWebhooks stored, WebhookEndpoint endpoint) {
    for (WebhookEndpoint existing : stored.getEndpointsList()) {
      if (existing.getId() == endpoint.getId()) {
        if (!existing.getFingerprint().equals(endpoint.getFingerprint())) {
          throw new ApiException(ApiError.KEY_REUSED);
        }
        MerchantResponse replay =
            createResponse(existing).addHeader(MerchantResponse.IDEMPOTENT_REPLAYED, "true");
        return new Change(stored.toBuilder(), () -> call.respond(replay));
      }
    }
    if (stored.getEndpointsCount() >= MAX_ENDPOINT_COUNT) {
      throw ApiException.ofInvalidRequest(
          "A merchant can have at most " + MAX_ENDPOINT_COUNT + " webhook endpoints.");
    }
    return new Change(
        stored.toBuilder().addEndpoints(endpoint), () -> call.respond(createResponse(endpoint)));
  }

  private MerchantResponse createResponse(WebhookEndpoint endpoint) {
    String secret = signer.deriveSecret(endpoint);
    return new MerchantResponse(
        200, JsonDocuments.renderDocument(json -> writer.writeEndpoint(json, endpoint, secret)));
  }

  private void retrieveEndpoint(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    readEndpoints(
        call,
        stored -> respondWithEndpoint(call, stored.getEndpoints(findPathIndex(call, stored))));
  }

  private void updateEndpoint(ApiCall call) {
    editEndpoints(
        call,
        stored -> {
          int index = findPathIndex(call, stored);
          WebhookEndpoint updated =
              WebhookParameters.applyUpdate(
                  stored.getEndpoints(index), call.getParameters(), policy);
          return new Change(
              stored.toBuilder().setEndpoints(index, updated),
              () -> respondWithEndpoint(call, updated));
        },
        0);
  }

  private void deleteEndpoint(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    Runnable respond =
        () ->
            call.respondWithObject(
                json -> WebhookEndpointWriter.writeDeletion(json, call.getPathId()));
    editEndpoints(
        call,
        stored ->
            new Change(stored.toBuilder().removeEndpoints(findPathIndex(call, stored)), respond),
        0);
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

  private void respondWithEndpoint(ApiCall call, WebhookEndpoint endpoint) {
    call.respondWithObject(json -> writer.writeEndpoint(json, endpoint, null));
  }

  private void editEndpoints(ApiCall call, Edit edit, int conflictCount) {
    readEndpoints(
        call,
        stored -> {
          Change change = edit.computeChange(stored);
          if (change.webhooks().build().equals(stored)) {
            change.respond().run();
            return;
          }
          MerchantWebhooks proposed = change.webhooks().setVersion(stored.getVersion() + 1).build();
          callSystemShard(
              call,
              MerchantCommand.newBuilder().setWebhooks(proposed).build(),
              result -> {
                if (result.equals(proposed)) {
                  change.respond().run();
                } else if (conflictCount < MAX_CONFLICT_COUNT) {
                  editEndpoints(call, edit, conflictCount + 1);
                } else {
                  call.respondUnavailable();
                }
              });
        });
  }

  private void readEndpoints(ApiCall call, Consumer<MerchantWebhooks> onRead) {
    callSystemShard(
        call, GetWebhooks.newBuilder().setMerchant(call.getMerchant().number()).build(), onRead);
  }

  private void callSystemShard(
      ApiCall call, Message request, Consumer<MerchantWebhooks> onResponse) {
    shardClient.callForMerchant(call.getMerchant().number(),
        Topology.SYSTEM_SHARD,
        request,
        MerchantWebhooks.getDefaultInstance(),
        TIMEOUT_NANOS,
        call.guardCallback(onResponse),
        call::respondUnavailable);
  }

  private static int findPathIndex(ApiCall call, MerchantWebhooks stored) {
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

  private static int findIndex(MerchantWebhooks stored, String id) {
    return stored.getEndpointsList().stream()
        .map(WebhookEndpointWriter::formatId)
        .toList()
        .indexOf(id);
  }
}
