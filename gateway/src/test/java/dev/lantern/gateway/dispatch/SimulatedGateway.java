package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.gateway.api.ApiSettings;
import dev.lantern.gateway.api.MerchantApi;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantOptions;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One loop's dispatcher and API, in front of a single shard that approves payments after one
 * second, and finds the acquirer of every refund draining.
 */
final class SimulatedGateway implements RequestDispatcher.Host, OperationSubmitter {
  static final int MAX_REQUEST_COUNT = 1_000;

  static final String API_KEY = "sk_test_key";
  static final CardKeyRing CARD_KEYS =
      new CardKeyRing(1, Map.of(1, new SecretKeySpec(new byte[32], "AES")));

  final SimulatedProcess process;
  final Lease lease;
  final Rpc rpc;
  final ShardClient shardClient;
  final ApiSettings settings;
  final MerchantApi api;
  final RequestDispatcher dispatcher;
  final RequestPipeline pipeline;
  final List<Operation> submissions = new ArrayList<>();
  final List<MerchantResponse> responses = new ArrayList<>();
  final List<String> fencedKeys = new ArrayList<>();
  FindOperationResponse findResponse = FindOperationResponse.getDefaultInstance();
  final Map<ByteString, FindOperationResponse> responsesByKey = new HashMap<>();
  final Map<Long, FindOperationResponse> responsesByReference = new HashMap<>();
  OperationPage readResponse = OperationPage.getDefaultInstance();
  Rejection followUpRejection = Rejection.NOT_REJECTED;
  final List<AuthorizeCall> verifications = new ArrayList<>();
  AcquirerResult.Status verificationStatus = AcquirerResult.Status.DECLINED;

  /** If present, it answers every submission at once. */
  @Nullable Function<Operation, SubmissionResult> submissionHandler;

  // The headers of the following requests.
  String apiKey = API_KEY;
  @Nullable String idempotencyKey = "key";
  @Nullable String apiVersion;
  @Nullable UUID callId;

  int submissionCount;
  long submittedAgeNanos;
  AuthorizeCall submittedCard = AuthorizeCall.getDefaultInstance();
  SendCondition submittedCondition = SendCondition.NONE;
  int connectionCloseCount;
  boolean isConnectionRetired;
  boolean isStopping;
  boolean leavesOperationsPending;
  boolean reachesWitnesses = true;

  SimulatedGateway(SimulatedProcess process, Topology topology, boolean isLiveMode) {
    this(process, topology, isLiveMode, createMerchants());
  }

  SimulatedGateway(
      SimulatedProcess process,
      Topology topology,
      boolean isLiveMode,
      MerchantDirectory merchants) {
    this.process = process;
    this.lease = new Lease(process::getMonotonicNanos);
    Network network = process.getNetwork(1);
    String node = network.getLocalAddress().node();
    this.rpc = new Rpc(process, network);
    rpc.registerHandler(
        1,
        FindOperation.getDefaultInstance(),
        (query, responder) -> {
          if (query.getFencesKey()) {
            fencedKeys.add(query.getIdempotencyKey().toStringUtf8());
          }
          responder.accept(
              responsesByReference.getOrDefault(
                  query.getReference(),
                  responsesByKey.getOrDefault(query.getIdempotencyKey(), findResponse)));
        });
    rpc.registerHandler(
        1, ReadOperations.getDefaultInstance(), (_, responder) -> responder.accept(readResponse));
    shardClient = new ShardClient(process, rpc, topology);
    ClusterView.Builder view = ClusterView.newBuilder().setFormatVersion(ClusterFormat.CURRENT);
    view.addShardsBuilder()
        .setShard(1)
        .setTerm(1)
        .setInstalledTerm(1)
        .setLeader(Member.newBuilder().setNode(node));
    shardClient.updateView(view.build());
    settings =
        new ApiSettings(
            merchants,
            () -> CARD_KEYS,
            new SecretKeySpec(new byte[32], "HmacSHA256"),
            1,
            isLiveMode);
    pipeline =
        new RequestPipeline(
            new RequestPipeline.Context(process, network, rpc, topology, lease, shardClient),
            settings,
            this,
            MAX_REQUEST_COUNT,
            this);
    pipeline.updateView(view.build());
    api = pipeline.getApi();
    dispatcher = pipeline.getDispatcher();
  }

  /** Returns a serving sandbox gateway that is its cluster's only node. */
  static SimulatedGateway startSingleGateway(SimulatedWorld world) {
    Topology topology =
        new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1);
    SimulatedGateway gateway = new SimulatedGateway(world.startProcess("a"), topology, false);
    gateway.startServing(1);
    return gateway;
  }

  void startServing(long epoch) {
    lease.renew(epoch, process.getMonotonicNanos() + TimeUnit.HOURS.toNanos(1));
    pipeline.updateMode(GatewayMode.SERVING);
  }

  void stopServing() {
    lease.release();
    pipeline.updateMode(GatewayMode.STANDBY);
  }

  void sendPayment() {
    sendPost(
        "/v1/payment_intents", "amount=50&currency=usd&confirm=true&payment_method=pm_card_visa");
  }

  void sendPost(String path, String form) {
    sendRequest("POST", path, form);
  }

  void sendRequest(String method, String path, String form) {
    MerchantRequest.Head head =
        new MerchantRequest.Head(
            method, path, "Bearer " + apiKey, idempotencyKey, null, apiVersion, null, callId);
    MerchantRequest request = new MerchantRequest(head, form.getBytes(UTF_8));
    if (isConnectionRetired) {
      dispatcher.handleLastRequest(request, responses::add);
    } else {
      dispatcher.handleRequest(request, responses::add);
    }
  }

  List<Integer> getStatuses() {
    return responses.stream().map(MerchantResponse::getStatus).toList();
  }

  @Override
  public void submitOperation(
      Operation request,
      AuthorizeCall card,
      SendCondition condition,
      long ageNanos,
      Runnable onIntent,
      Consumer<SubmissionResult> onAnswer) {
    submissionCount++;
    submittedAgeNanos = ageNanos;
    submissions.add(request);
    submittedCard = card;
    submittedCondition = condition;
    if (submissionHandler != null) {
      onAnswer.accept(submissionHandler.apply(request));
      return;
    }
    if (followUpRejection != Rejection.NOT_REJECTED && Revisions.hasTarget(request)) {
      onAnswer.accept(new SubmissionResult.Rejected(followUpRejection));
      return;
    }
    if (request.getKind() == OperationKind.REFUND) {
      onAnswer.accept(new SubmissionResult.Unavailable(SubmissionResult.Reason.NO_ACQUIRER));
      return;
    }
    onIntent.run();
    if (leavesOperationsPending) {
      onAnswer.accept(new SubmissionResult.Pending(Operations.createView(request)));
      return;
    }
    Operation approval = request.toBuilder().setOutcome(Outcome.APPROVED).build();
    process.schedule(
        TimeUnit.SECONDS.toNanos(1),
        () ->
            onAnswer.accept(
                new SubmissionResult.Completed(Operations.createView(approval), false, 0)));
  }

  @Override
  public void verifyCard(int merchant, AuthorizeCall card, Consumer<AcquirerResult> onResult) {
    verifications.add(card);
    AcquirerResult result = AcquirerResult.newBuilder().setStatus(verificationStatus).build();
    process.schedule(TimeUnit.MILLISECONDS.toNanos(100), () -> onResult.accept(result));
  }

  @Override
  public int getUnfinishedCount() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void abandonWaitingAttempts() {
    // Every intent commits at once.
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean reachesWitnesses() {
    return reachesWitnesses;
  }

  @Override
  public boolean isStopping() {
    return isStopping;
  }

  @Override
  public void closeConnections() {
    connectionCloseCount++;
  }

  @Override
  public void recordResponse(MerchantResponse response, long durationNanos) {
    // The responses are recorded where the merchant receives them.
  }

  void setOptions(MerchantOptions.Builder options) {
    MerchantRecord merchant = settings.merchants().findByNumber(1).details();
    settings
        .merchants()
        .applyChanges(
            MerchantChanges.newBuilder()
                .addMerchants(merchant.toBuilder().setOptions(options))
                .build());
  }

  private static MerchantDirectory createMerchants() {
    ApiKeyRecord key = ApiKeyRecord.newBuilder().setHash(ApiKeys.hashKey(API_KEY)).build();
    MerchantDirectory merchants = new MerchantDirectory();
    merchants.applyChanges(
        MerchantChanges.newBuilder()
            .addMerchants(
                MerchantRecord.newBuilder().setNumber(1).setName("Café O'Neill").addApiKeys(key))
            .build());
    return merchants;
  }
}
