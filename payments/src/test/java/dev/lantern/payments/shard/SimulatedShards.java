package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.RecordErrorListener;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.PaymentClient;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.erasure.ErasureContext;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One gateway and two stores with the real payment code, in simulated time. */
final class SimulatedShards {
  static final List<String> STORES = List.of("a-store", "b-store");
  static final int MERCHANT = 7;

  /** One minute into the simulation. */
  static final long SECOND_BATCH_START_MS = 1_800_000_060_000L;

  static final String GATEWAY = "a-gateway";
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  final SimulatedWorld world;
  final TestAcquirers acquirers;
  final Lease lease;
  final PaymentClient client;
  int reportedIntentCount;
  final PaymentQueries queries;
  final List<TestShardGroup> shards = new ArrayList<>();
  final ShardClient shardClient;
  final Map<Integer, AcquirerUsage> usageByShard = new HashMap<>();
  final List<Consumer<ShardState>> shardActions = new ArrayList<>();
  final ClusterSettings.Builder settings = ClusterSettings.newBuilder();
  private int formatVersion = ClusterFormat.CURRENT;
  RecordErrorListener recordErrors = RecordErrorListener.FATAL;
  boolean isAtCapacity;
  boolean isRecoveryHold;
  boolean isDraining;
  long recoveryId;
  long agreedRetentionSeconds;

  final Topology topology;
  private final Map<String, Rpc> rpcs = new HashMap<>();
  private final TestShardGroup systemShard;
  private final ErasureSettings erasureSettings;
  private long epoch = 1;

  SimulatedShards(int shardCount) {
    this(shardCount, 1);
  }

  SimulatedShards(int shardCount, long seed) {
    this(shardCount, seed, ErasureSettings.DEFAULT);
  }

  SimulatedShards(int shardCount, long seed, ErasureSettings erasureSettings) {
    this.erasureSettings = erasureSettings;
    agreedRetentionSeconds = erasureSettings.findRetention().map(Duration::toSeconds).orElse(0L);
    world = new SimulatedWorld(seed);
    topology =
        new Topology(
            List.of(
                new Topology.Node(GATEWAY, Role.GATEWAY, Location.A, 1),
                new Topology.Node(STORES.get(0), Role.STORE, Location.A, 1),
                new Topology.Node(STORES.get(1), Role.STORE, Location.B, 1)),
            shardCount);
    for (Topology.Node node : topology.getNodes()) {
      SimulatedProcess process = world.startProcess(node.name());
      rpcs.put(node.name(), new Rpc(process, process.getNetwork(1)));
    }
    SimulatedProcess gateway = getProcess(GATEWAY);
    acquirers = new TestAcquirers(gateway);
    lease = new Lease(gateway::getMonotonicNanos);
    shardClient = new ShardClient(gateway, getRpc(GATEWAY), topology);
    client = new PaymentClient(gateway, shardClient, topology, lease, acquirers, acquirers);
    queries = new PaymentQueries(shardClient, topology);
    systemShard = new TestShardGroup(this, Topology.SYSTEM_SHARD);
    gateway.schedulePeriodically(ROUND_NANOS, systemShard::runRound);
    for (int shard = 1; shard <= shardCount; shard++) {
      shards.add(new TestShardGroup(this, shard));
    }
    gateway.schedulePeriodically(ROUND_NANOS, () -> shards.forEach(TestShardGroup::runRound));
    grantLease();
    publishView();
  }

  static Operation createPayment(OperationKind kind, String key, long amount) {
    return Operation.newBuilder()
        .setKind(kind)
        .setMerchant(MERCHANT)
        .setIdempotencyKey(ByteString.copyFromUtf8(key))
        .setFingerprint(ByteString.copyFromUtf8(kind + " " + amount))
        .setAmount(amount)
        .setCurrency("usd")
        .build();
  }

  static Operation createSale(String key, long amount) {
    return createPayment(OperationKind.SALE, key, amount);
  }

  static Operation createFollowUp(OperationKind kind, String key, Operation payment, long amount) {
    return createPayment(kind, key, amount).toBuilder()
        .setFingerprint(ByteString.copyFromUtf8(kind + " " + amount + " " + payment.getReference()))
        .setMerchant(payment.getMerchant())
        .setPaymentReference(payment.getReference())
        .clearCurrency()
        .build();
  }

  CompletableFuture<SubmissionResult> startOperation(Operation request) {
    return startOperation(request, world.getNowNanos());
  }

  /** Starts a request that reached Lantern at {@code arrivalNanos} on the world's clock. */
  CompletableFuture<SubmissionResult> startOperation(Operation request, long arrivalNanos) {
    CompletableFuture<SubmissionResult> answer = new CompletableFuture<>();
    client.submitOperation(
        request,
        AuthorizeCall.getDefaultInstance(),
        world.getNowNanos() - arrivalNanos,
        () -> reportedIntentCount++,
        value -> assertThat(answer.complete(value)).as("first answer").isTrue());
    return answer;
  }

  SubmissionResult submitOperation(Operation request) {
    return awaitResult(startOperation(request));
  }

  /** Submits {@code request}, which must reach a final outcome. */
  OperationView completeOperation(Operation request) {
    SubmissionResult answer = submitOperation(request);
    assertThat(answer).isInstanceOf(SubmissionResult.Completed.class);
    return ((SubmissionResult.Completed) answer).view();
  }

  <T> T awaitResult(CompletableFuture<T> result) {
    assertThat(world.runUntil(result::isDone, TIMEOUT_NANOS)).as("result in time").isTrue();
    return result.join();
  }

  <T> T runQuery(BiConsumer<Consumer<T>, Runnable> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    query.accept(result::complete, () -> result.cancel(false));
    return awaitResult(result);
  }

  FindOperationResponse findOperation(FindOperation.Builder query) {
    return runQuery(
        (onResult, onTimeout) -> queries.findOperation(query.build(), onResult, onTimeout));
  }

  OperationView findByKey(String key) {
    return findOperation(
            FindOperation.newBuilder()
                .setMerchant(MERCHANT)
                .setIdempotencyKey(ByteString.copyFromUtf8(key)))
        .getView();
  }

  Balance getBalance(int merchant) {
    return runQuery((onResult, onTimeout) -> queries.getBalance(merchant, onResult, onTimeout));
  }

  <R extends Message> R callLeader(int shard, Message request, R prototype) {
    return runQuery((onResult, onTimeout) ->
        shardClient.call(shard, request, prototype, TIMEOUT_NANOS, onResult, onTimeout));
  }

  List<OperationPage> listAllPages(ListOperations.Builder query) {
    List<OperationPage> pages = new ArrayList<>();
    while (true) {
      OperationPage page =
          runQuery((onPage, onTimeout) -> queries.listOperations(query.build(), onPage, onTimeout));
      pages.add(page);
      if (!page.getHasMore()) {
        return pages;
      }
      ListCursor cursor =
          Operations.getCursor(page.getViewsList().getLast().getOperation(), query.getListings(0));
      if (query.getOldestFirst()) {
        query.setNewerThan(cursor);
      } else {
        query.setOlderThan(cursor);
      }
    }
  }

  List<ExportPage> exportAllPages(int shard) {
    List<ExportPage> pages = new ArrayList<>();
    ExportPage page = ExportPage.getDefaultInstance();
    do {
      ExportOperations request =
          ExportOperations.newBuilder()
              .setFirstSequence(page.getNextSequence())
              .setEndSequence(page.getEndSequence())
              .build();
      page = callLeader(shard, request, ExportPage.getDefaultInstance());
      pages.add(page);
    } while (page.getNextSequence() < page.getEndSequence());
    return pages;
  }

  /** Audits {@code shard}, and returns each store's report. */
  List<AuditReport> auditShard(int shard) {
    return auditShard(shard, StartAudit.newBuilder());
  }

  List<AuditReport> auditShard(int shard, StartAudit.Builder request) {
    long auditId = world.getRandom().nextLong();
    callLeader(shard, request.setAuditId(auditId).build(), AuditStarted.getDefaultInstance());
    runForSeconds(1);
    List<AuditReport> reports = new ArrayList<>();
    for (String store : STORES) {
      CompletableFuture<AuditReport> report = new CompletableFuture<>();
      getRpc(GATEWAY)
          .openCall(
              shard,
              GetAuditReport.newBuilder().setAuditId(auditId).build(),
              AuditReport.getDefaultInstance(),
              report::complete)
          .sendTo(topology.getShardAddress(store, shard));
      reports.add(awaitResult(report));
    }
    assertThat(reports).allMatch(report -> report.getStatus() == AuditReport.Status.FINISHED);
    return reports;
  }

  /** Commits a command that applies {@code action} on every replica of {@code shard}. */
  void commitAction(int shard, Consumer<ShardState> action) {
    shardActions.add(action);
    shards.get(shard - 1).getSettlement().proposeVoid(shardActions.size());
    runForSeconds(0.1);
  }

  void runForSeconds(double seconds) {
    world.runFor((long) (seconds * 1e9));
  }

  void runUntilSent(int callCount) {
    assertThat(world.runUntil(() -> acquirers.calls.size() >= callCount, TIMEOUT_NANOS)).isTrue();
  }

  /** Moves every shard to {@code store} within the epoch. */
  void changeLeaders(String store, boolean keepsProposals) {
    systemShard.changeLeader(store, keepsProposals);
    shards.forEach(shard -> shard.changeLeader(store, keepsProposals));
    publishView();
  }

  /** The end of the cards' lifetime seals a short segment. */
  void sealRecords() {
    SimulatedProcess leader = getProcess("a-store");
    leader
        .getWallClock()
        .setReference(leader.getWallClock().getSystemMillis(), leader.getMonotonicNanos());
    runForSeconds(20);
  }

  /** Publishes a view that lists the gateway as cut off from its stores. */
  void isolateGateway() {
    shardClient.updateView(getView().toBuilder().addIsolatedGateways(GATEWAY).build());
  }

  /** Sets the recovery hold, under which the system shard continues from an empty log. */
  void loseSystemShard() {
    isRecoveryHold = true;
    systemShard.loseJournal();
    publishView();
  }

  /** Starts the next epoch on {@code store}. The gateway has no lease until it is granted one. */
  void takeOver(String store, boolean keepsProposals) {
    lease.release();
    epoch++;
    changeLeaders(store, keepsProposals);
  }

  void grantLease() {
    lease.renew(epoch, getProcess(GATEWAY).getMonotonicNanos() + TimeUnit.DAYS.toNanos(1));
  }

  TestShardGroup getShardOf(long reference) {
    return shards.get(References.getShard(reference) - 1);
  }

  int getCommandCount() {
    return shards.stream().mapToInt(TestShardGroup::getCommandCount).sum();
  }

  void advanceLeaderClock(long offsetMs) {
    SimulatedProcess leader = getProcess("a-store");
    leader.setWallClockErrorMillis(offsetMs);
    // This cluster has no witnesses to confirm the time.
    leader
        .getWallClock()
        .setReference(leader.getWallClock().getSystemMillis(), leader.getMonotonicNanos());
    runForSeconds(61);
  }

  void setFormatVersion(int version) {
    formatVersion = version;
    publishView();
  }

  long getEpoch() {
    return epoch;
  }

  ClusterView getView() {
    ClusterView.Builder view =
        ClusterView.newBuilder()
            .setSettings(settings)
            .setFormatVersion(formatVersion)
            .setRecoveryId(recoveryId)
            .setRetentionSeconds(agreedRetentionSeconds)
            .setRecoveryHold(isRecoveryHold);
    if (isDraining) {
      view.setPhase(EpochPhase.EPOCH_PHASE_DRAINING);
    }
    // The system shard's first leader reads the view while its group is being constructed.
    if (systemShard != null) {
      view.addShards(systemShard.getConfiguration());
    }
    shards.forEach(shard -> view.addShards(shard.getConfiguration()));
    return view.build();
  }

  SimulatedProcess getProcess(String node) {
    return world.findProcess(node).orElseThrow();
  }

  Rpc getRpc(String node) {
    return rpcs.get(node);
  }

  PaymentShard.Environment createEnvironment(String store, SettlementState.Loader loader) {
    return new PaymentShard.Environment(
        getProcess(store),
        getRpc(store),
        new BulkReadQueue(getProcess(store)),
        new MerchantReadQueue(getProcess(store)),
        topology,
        List.of(),
        loader,
        usageByShard,
        new ErasureContext(
            erasureSettings,
            new HashMap<>(),
            (reference, cause) -> recordErrors.reportError(reference, cause)));
  }

  void publishView() {
    shardClient.updateView(getView());
  }
}
