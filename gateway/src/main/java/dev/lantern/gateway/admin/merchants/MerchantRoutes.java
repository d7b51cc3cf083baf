package dev.lantern.gateway.admin.merchants;

import static dev.lantern.gateway.admin.merchants.MerchantAdminApi.PATH;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.HostSettings;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.admin.LoopCalls;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.AddKeyRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.CreateRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantList;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantView;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.NewMerchant;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.OperationRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.OptionsRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.ProfileChange;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.ProfilesRequest;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.AcceptorChanges;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.merchants.MerchantRegistry;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.CreateMerchants;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.merchants.proto.MerchantOptions;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.merchants.proto.UpdateMerchant;
import dev.lantern.replication.gateway.ShardClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The merchant routes of a gateway's admin port. Reads use the local copy of the merchants. */
public final class MerchantRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(MerchantRoutes.class);

  /** Outlasts a takeover. */
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  private static final int DEFAULT_PAGE_SIZE = 100;

  private final Executor loop;
  private final ShardClient shardClient;
  private final MerchantDirectory directory;
  private final List<HostSettings> hosts;

  /** Creates routes that use {@code shardClient} on its own {@code loop}. */
  public MerchantRoutes(
      Executor loop,
      ShardClient shardClient,
      MerchantDirectory directory,
      List<AcquirerProfile> acquirers) {
    this.hosts = acquirers.stream().map(HostSettings::readFiles).toList();
    this.loop = loop;
    this.shardClient = shardClient;
    this.directory = directory;
  }

  public void addRoutes(AdminServer server) {
    server.addRoute("GET", PATH, this::listMerchants);
    server.addRoute("POST", PATH, this::createMerchants);
    server.addRoute("POST", MerchantAdminApi.PROFILES_PATH, this::changeProfiles);
    server.addRoute("GET", PATH + "/{id}", this::getMerchant);
    server.addRoute("POST", PATH + "/{id}/keys", this::addKey);
    // Release 0.3.0 would give such a key every permission.
    server.addRoute(
        "POST",
        PATH + "/{id}/restricted_keys",
        request -> {
          requireFormat4("Restricted keys");
          return addKey(request);
        });
    server.addRoute("POST", PATH + "/{id}/options", this::setOptions);
    server.addRoute(
        "POST",
        PATH + "/{id}/keys/{key}/revoke",
        request ->
            updateMerchant(
                request,
                UpdateMerchant.newBuilder().setRevokeKeyId(request.getPathParameter("key"))));
    server.addRoute(
        "POST",
        PATH + "/{id}/disable",
        request -> updateMerchant(request, UpdateMerchant.newBuilder().setSetDisabled(true)));
    server.addRoute(
        "POST",
        PATH + "/{id}/enable",
        request -> updateMerchant(request, UpdateMerchant.newBuilder().setSetDisabled(false)));
  }

  /** Returns the merchant with {@code id}, or throws the response that an admin route gives. */
  public static Merchant requireMerchant(MerchantDirectory directory, String id) {
    int number = MerchantAdminApi.parseMerchantId(id);
    requireLoaded(directory);
    Merchant merchant = directory.findByNumber(number);
    if (merchant == null) {
      throw createUnknownMerchantError(number);
    }
    return merchant;
  }

  private MerchantList listMerchants(AdminRequest request) {
    requireLoaded(directory);
    int afterNumber =
        request.findQueryParameter("after").map(MerchantAdminApi::parseMerchantId).orElse(0);
    int limit =
        request.findQueryParameter("limit").map(Integer::parseInt).orElse(DEFAULT_PAGE_SIZE);
    requireCount("limit", limit, MerchantAdminApi.MAX_PAGE_SIZE);
    return new MerchantList(
        directory.listMerchants(afterNumber, limit).stream()
            .map(merchant -> MerchantView.fromRecord(merchant.details()))
            .toList());
  }

  private MerchantView getMerchant(AdminRequest request) {
    return MerchantView.fromRecord(
        requireMerchant(directory, request.getPathParameter("id")).details());
  }

  private MerchantList createMerchants(AdminRequest request) throws IOException {
    CreateRequest body = request.readJson(CreateRequest.class);
    List<NewMerchant> merchants = requireNonNullElse(body.merchants(), List.of());
    requireCount("The number of merchants", merchants.size(), MerchantAdminApi.MAX_IMPORT_SIZE);
    List<MerchantView> views = new ArrayList<>();
    for (int chunkIndex = 0; views.size() < merchants.size(); chunkIndex++) {
      int endIndex = Math.min(merchants.size(), views.size() + MerchantRegistry.MAX_CHUNK_SIZE);
      CreateMerchants.Builder chunk =
          CreateMerchants.newBuilder()
              .setChunkIndex(chunkIndex)
              .setIsLastChunk(endIndex == merchants.size());
      merchants
          .subList(views.size(), endIndex)
          .forEach(draft -> chunk.addMerchants(toRecord(draft)));
      submitCommand(createCommand(body.operationId()).setCreate(chunk).build())
          .forEach(record -> views.add(MerchantView.fromRecord(record)));
    }
    LOG.info("Created merchants: count={} client={}", views.size(), request.getClientAddress());
    return new MerchantList(views);
  }

  private MerchantView addKey(AdminRequest request) throws IOException {
    AddKeyRequest body = request.readJson(AddKeyRequest.class);
    ByteString hash = MerchantAdminApi.parseKeyHash(body.apiKeySha256());
    UpdateMerchant.Builder update = UpdateMerchant.newBuilder();
    return submitUpdate(
        request,
        body.operationId(),
        body.revokeOthers() ? update.setReplacementKeyHash(hash) : update.setAddKeyHash(hash));
  }

  private MerchantView setOptions(AdminRequest request) throws IOException {
    OptionsRequest body = request.readJson(OptionsRequest.class);
    MerchantOptions options =
        body.options() == null ? MerchantOptions.getDefaultInstance() : body.options().toMessage();
    if (options.equals(MerchantOptions.getDefaultInstance())) {
      throw new AdminException(HTTP_BAD_REQUEST, "options must have at least one known option");
    }
    requireFormat4("Merchant options");
    return submitUpdate(
        request, body.operationId(), UpdateMerchant.newBuilder().setSetOptions(options));
  }

  private Map<String, Integer> changeProfiles(AdminRequest request) throws IOException {
    ProfilesRequest body = request.readJson(ProfilesRequest.class);
    List<ProfileChange> changes = requireNonNullElse(body.changes(), List.of());
    requireCount("The number of changes", changes.size(), MerchantRegistry.MAX_CHUNK_SIZE);
    MerchantCommand.Builder command = createCommand(body.operationId());
    for (ProfileChange change : changes) {
      if (change == null || change.id() == null || change.profile() == null) {
        throw new AdminException(HTTP_BAD_REQUEST, "Each change needs an id and a profile");
      }
      command
          .getChangeAcceptorsBuilder()
          .addChanges(change.profile().toChange(MerchantAdminApi.parseMerchantId(change.id())));
    }
    requireFormat4("Merchant profiles");
    checkProfiles(command.getChangeAcceptors().getChangesList());
    if (request.findQueryParameter("dry_run").filter("true"::equals).isPresent()) {
      return Map.of("merchant_count", 0);
    }
    int merchantCount = submitCommand(command.build()).size();
    LOG.info("Changed profiles: count={} client={}", merchantCount, request.getClientAddress());
    return Map.of("merchant_count", merchantCount);
  }

  private void checkProfiles(List<AcceptorChange> changes) {
    requireLoaded(directory);
    Map<Integer, CardAcceptor> acceptorsByNumber = new HashMap<>();
    for (AcceptorChange change : changes) {
      CardAcceptor old =
          acceptorsByNumber.computeIfAbsent(change.getNumber(), directory::getAcceptor);
      CardAcceptor changed = AcceptorChanges.applyChange(old, change);
      try {
        hosts.forEach(host -> host.checkProfileChange(old, changed));
      } catch (IllegalArgumentException e) {
        throw new AdminException(
            HTTP_BAD_REQUEST,
            "Merchant %s: %s".formatted(MerchantIds.formatId(change.getNumber()), e.getMessage()));
      }
      acceptorsByNumber.put(change.getNumber(), changed);
    }
  }

  private void requireFormat4(String subject) {
    if (!LoopCalls.<Boolean>awaitResult(
        loop, COMMAND_TIMEOUT, onResult -> onResult.accept(shardClient.hasFormat4()))) {
      throw new AdminException(
          HTTP_UNAVAILABLE, subject + " need cluster format 4; upgrade every node first");
    }
  }

  private MerchantView updateMerchant(AdminRequest request, UpdateMerchant.Builder update)
      throws IOException {
    return submitUpdate(request, request.readJson(OperationRequest.class).operationId(), update);
  }

  private MerchantView submitUpdate(
      AdminRequest request, String operationId, UpdateMerchant.Builder update) {
    update.setNumber(MerchantAdminApi.parseMerchantId(request.getPathParameter("id")));
    MerchantView view =
        MerchantView.fromRecord(
            submitCommand(createCommand(operationId).setUpdate(update).build()).getFirst());
    LOG.info(
        "Changed merchant={}: change={} client={}",
        view.id(),
        update.getChangeCase(),
        request.getClientAddress());
    return view;
  }

  private List<MerchantRecord> submitCommand(MerchantCommand command) {
    ChunkResult result =
        LoopCalls.awaitResult(
            loop,
            COMMAND_TIMEOUT,
            onResult ->
                shardClient.call(
                    Topology.SYSTEM_SHARD,
                    command,
                    ChunkResult.getDefaultInstance(),
                    COMMAND_TIMEOUT.toNanos(),
                    onResult,
                    () -> LOG.warn("The system shard did not answer a merchant change")));
    if (!command.hasCreate() || command.getCreate().getIsLastChunk()) {
      new AdminArchiveBarrier(loop, shardClient).awaitShard(Topology.SYSTEM_SHARD);
    }
    UpdateMerchant update = command.getUpdate();
    return switch (result.getRejection()) {
      case REJECTION_REASON_NONE -> result.getMerchantsList();
      case REJECTION_REASON_UNKNOWN_MERCHANT ->
          throw createUnknownMerchantError(
              command.hasUpdate()
                  ? update.getNumber()
                  : command.getChangeAcceptors().getChanges(result.getRejectedIndex()).getNumber());
      case REJECTION_REASON_UNKNOWN_KEY ->
          throw new AdminException(
              HTTP_NOT_FOUND, "The merchant has no key '" + update.getRevokeKeyId() + "'");
      case REJECTION_REASON_DUPLICATE_REFERENCE ->
          throw createConflictError(command, result, "the reference belongs to another merchant");
      case REJECTION_REASON_DUPLICATE_KEY ->
          throw createConflictError(command, result, "the API key is or was in use");
      case REJECTION_REASON_TOO_MANY_KEYS ->
          throw new AdminException(
              HTTP_CONFLICT,
              "The merchant has " + MerchantRegistry.MAX_KEY_COUNT + " keys; revoke one first");
      case REJECTION_REASON_SUPERSEDED ->
          throw new AdminException(
              HTTP_CONFLICT, "A concurrent request used the same references; nothing was created");
      case REJECTION_REASON_OPERATION_MISMATCH, UNRECOGNIZED ->
          throw new AdminException(HTTP_CONFLICT, "operation_id was used for a different request");
    };
  }

  private static void requireLoaded(MerchantDirectory directory) {
    if (!directory.isLoaded()) {
      throw new AdminException(HTTP_UNAVAILABLE, "This gateway has not yet loaded the merchants");
    }
  }

  private static AdminException createConflictError(
      MerchantCommand command, ChunkResult result, String cause) {
    if (command.hasUpdate()) {
      return new AdminException(HTTP_CONFLICT, "Nothing was changed: " + cause);
    }
    CreateMerchants chunk = command.getCreate();
    int index = chunk.getChunkIndex() * MerchantRegistry.MAX_CHUNK_SIZE + result.getRejectedIndex();
    String reference = chunk.getMerchants(result.getRejectedIndex()).getReference();
    return new AdminException(
        HTTP_CONFLICT,
        "merchants[%d] (reference '%s'): %s; nothing was created"
            .formatted(index, reference, cause));
  }

  private static AdminException createUnknownMerchantError(int number) {
    return new AdminException(
        HTTP_NOT_FOUND, "Merchant " + MerchantIds.formatId(number) + " does not exist");
  }

  private static MerchantCommand.Builder createCommand(String operationId) {
    return MerchantCommand.newBuilder()
        .setOperationId(MerchantAdminApi.requireText("operation_id", operationId));
  }

  private static MerchantRecord toRecord(NewMerchant merchant) {
    return MerchantRecord.newBuilder()
        .setReference(requireNonNullElse(merchant.reference(), ""))
        .setName(merchant.name())
        .setEmail(requireNonNullElse(merchant.email(), ""))
        .addApiKeys(
            ApiKeyRecord.newBuilder()
                .setHash(MerchantAdminApi.parseKeyHash(merchant.apiKeySha256())))
        .build();
  }

  private static void requireCount(String subject, int count, int maximum) {
    if (count < 1 || count > maximum) {
      throw new AdminException(
          HTTP_BAD_REQUEST, subject + " must be from 1 to " + maximum + ", got " + count);
    }
  }
}
