package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.erasure.ErasureContext;
import dev.lantern.payments.proto.RelayCall;
import dev.lantern.payments.settlement.ShardSettlement;
import dev.lantern.payments.shard.BulkReadQueue;
import dev.lantern.payments.shard.MerchantReadQueue;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.CheckpointedStateMachine;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.replication.witness.CommandResult;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.replication.witness.WitnessNode;
import dev.lantern.simulation.acquirer.AcquirerLinks;
import dev.lantern.simulation.acquirer.ModelProfiles;
import dev.lantern.simulation.check.CheckedStateMachine;
import dev.lantern.simulation.check.CiphertextChecker;
import dev.lantern.simulation.check.ForwardingChecker;
import dev.lantern.simulation.check.HistoryChecker;
import dev.lantern.simulation.check.JournalChecker;
import dev.lantern.simulation.check.PaymentChecker;
import dev.lantern.simulation.check.ProtocolChecker;
import dev.lantern.simulation.check.RelayChecker;
import dev.lantern.simulation.machine.EdgeMachine;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.RelayMachine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Both sites and the third location in one {@link SimulatedWorld}, in a shape that the seed picks.
 */
final class SimulatedCluster {
  /** What a cluster's shape is chosen to exercise. */
  enum Purpose {
    REPLICATION,
    /** Each site has several gateways, and the system shard is almost idle. */
    SETTLEMENT,
    /** Edges are in front of the gateways, and the system shard is almost idle. */
    EDGE
  }

  /** From this seed up, there is one witness at each location. */
  static final long FIRST_SPREAD_SEED = 1_000_000_000;

  /** From this seed up, and from as far above {@link #FIRST_SPREAD_SEED}, there are relays. */
  static final long FIRST_RELAY_SEED = 500_000_000;

  private final SimulatedWorld world;
  private final Purpose purpose;
  private final int replicasPerSite;
  private final Consumer<String> trace;
  private final Topology topology;
  private final FaultyNetwork network;
  private final List<JournalChecker> journalCheckers;
  private final AcquirerLinks acquirerLinks;
  private final ProtocolChecker protocolChecker;
  private final CiphertextChecker ciphertextChecker;
  private final PaymentChecker paymentChecker;
  private final ForwardingChecker forwardingChecker;
  private final RelayChecker relayChecker = new RelayChecker();
  private final List<Machine> machines = new ArrayList<>();
  private final Map<String, Map<Integer, AcquirerUsage>> usageByStore = new HashMap<>();
  private UnaryOperator<ByteString> paymentCommandRewriter = UnaryOperator.identity();
  private List<AcquirerProfile> storeProfiles;
  private ErasureSettings erasureSettings = ErasureSettings.DEFAULT;
  private BiConsumer<Machine, AcquirerCall> callObserver = (_, _) -> {};
  private Consumer<Message> messageObserver = _ -> {};
  private Predicate<Message> isDropped = _ -> false;
  private Optional<HistoryChecker> historyChecker = Optional.empty();

  SimulatedCluster(SimulatedWorld world, Consumer<String> trace, int paymentShardCount) {
    this(
        world,
        trace,
        List.of(
            ModelProfiles.drawProfile("x", world.getRandom()),
            ModelProfiles.drawProfile("y", world.getRandom())),
        Purpose.REPLICATION,
        () -> paymentShardCount);
  }

  SimulatedCluster(SimulatedWorld world, Consumer<String> trace, List<AcquirerProfile> profiles) {
    this(world, trace, profiles, Purpose.REPLICATION);
  }

  SimulatedCluster(
      SimulatedWorld world,
      Consumer<String> trace,
      List<AcquirerProfile> profiles,
      Purpose purpose) {
    this(world, trace, profiles, purpose, () -> world.getRandom().nextInt(1, 3));
  }

  private SimulatedCluster(
      SimulatedWorld world,
      Consumer<String> trace,
      List<AcquirerProfile> profiles,
      Purpose purpose,
      IntSupplier paymentShardCount) {
    this.world = world;
    this.purpose = purpose;
    this.trace = trace;
    this.storeProfiles = profiles;
    this.replicasPerSite = world.getRandom().nextInt(1, 3);
    this.topology =
        SimulatedTopologies.createTopology(world, purpose, replicasPerSite, paymentShardCount);
    this.network = new FaultyNetwork(world, topology);
    this.journalCheckers =
        IntStream.rangeClosed(0, topology.getPaymentShardCount())
            .mapToObj(JournalChecker::new)
            .toList();
    this.acquirerLinks = new AcquirerLinks(world, profiles);
    this.protocolChecker = new ProtocolChecker(topology);
    this.ciphertextChecker = new CiphertextChecker(world::getWallClockMillis);
    this.paymentChecker = new PaymentChecker(ciphertextChecker);
    this.forwardingChecker = new ForwardingChecker(paymentChecker);
    world.setLinkModel((source, destination, message) -> {
      protocolChecker.observeMessage(topology.getNode(source.node()), message);
      forwardingChecker.observeMessage(
          destination.node(), message, () -> getLeaseEpoch(source.node()), world.getNowNanos());
      relayChecker.observeMessage(message);
      historyChecker.ifPresent(checker -> checker.observeMessage(message));
      if (message instanceof RelayCall request) {
        protocolChecker.checkSend(topology.getNode(source.node()), request.getCall());
        relayChecker.observeRequest(destination.node(), request, getLeaseEpoch(source.node()));
      }
      messageObserver.accept(message);
      return isDropped.test(message)
          ? new long[0]
          : network.getDelaysNanos(source, destination, message);
    });
    for (Topology.Node node : topology.getNodes()) {
      machines.add(
          switch (node.role()) {
            case STORE, LOG_REPLICA ->
                new ReplicaMachine(world, topology, node, this::buildStateMachine, protocolChecker);
            case WITNESS ->
                new WitnessMachine(world, topology, node, replicasPerSite, this::addTrace);
            case EDGE -> new EdgeMachine(world, topology, node);
            case RELAY ->
                new RelayMachine(world, topology, node, acquirerLinks, this::observeRelayedCall);
            case GATEWAY ->
                new GatewayMachine(world, topology, node, acquirerLinks, this::observeCall);
          });
    }
    if (purpose == Purpose.SETTLEMENT) {
      enableSettings();
    }
    machines.forEach(Machine::start);
  }

  /** Makes the stores seal segments of 32 records, so that a short run has many. */
  void useSmallSegments() {
    getMachines(ReplicaMachine.class).forEach(ReplicaMachine::useSmallSegments);
  }

  /** Checks R8 from now on. */
  void enableHistoryChecker() {
    List<ReplicaMachine> replicas = getMachines(ReplicaMachine.class);
    HistoryChecker checker = new HistoryChecker(replicas);
    replicas.forEach(replica ->
        replica.setDiskListeners(() -> checker.observeDamage(replica), checker::observeRestart));
    historyChecker = Optional.of(checker);
  }

  /** Replaces every witness's disk, as {@code lantern cluster rebuild-witnesses} describes. */
  void rebuildWitnesses(Location activeSite) {
    AuditRecord.Builder rebuild =
        AuditRecord.newBuilder().setEpoch(SimulatedArchive.RESTORED_EPOCH);
    rebuild
        .getCommandBuilder()
        .setAction(OperatorAction.OPERATOR_ACTION_REBUILD_WITNESSES)
        .setTarget(activeSite.getLabel());
    List<WitnessMachine> witnesses = getMachines(WitnessMachine.class);
    witnesses.forEach(Machine::kill);
    witnesses.forEach(witness -> witness.damageDisk(Machine.DiskDamage.WIPE));
    // The leases of the lost witnesses end, and their messages leave the network.
    world.runFor(TimeUnit.SECONDS.toNanos(4));
    protocolChecker.expectRebuiltWitnesses();
    witnesses
        .getFirst()
        .setContent(InitialState.createRecoveryContent(topology, replicasPerSite, rebuild.build()));
    witnesses.forEach(Machine::start);
  }

  SimulatedWorld getWorld() {
    return world;
  }

  Topology getTopology() {
    return topology;
  }

  FaultyNetwork getNetwork() {
    return network;
  }

  AcquirerLinks getAcquirerLinks() {
    return acquirerLinks;
  }

  int getReplicasPerSite() {
    return replicasPerSite;
  }

  JournalChecker getJournalChecker(int shard) {
    return journalCheckers.get(shard);
  }

  ProtocolChecker getProtocolChecker() {
    return protocolChecker;
  }

  RelayChecker getRelayChecker() {
    return relayChecker;
  }

  CiphertextChecker getCiphertextChecker() {
    return ciphertextChecker;
  }

  PaymentChecker getPaymentChecker() {
    return paymentChecker;
  }

  /** Shows {@code observer} each call that a node writes, before the network carries it. */
  void setCallObserver(BiConsumer<Machine, AcquirerCall> observer) {
    callObserver = observer;
  }

  /** Passes each message that a node sends to {@code observer}. */
  void setMessageObserver(Consumer<Message> observer) {
    messageObserver = observer;
  }

  /** Loses each message that {@code selector} accepts. */
  void dropMessages(Predicate<Message> selector) {
    isDropped = selector;
  }

  /** Applies to the shard replicas that open afterwards. */
  void setErasureSettings(ErasureSettings settings) {
    erasureSettings = settings;
    ciphertextChecker.setCardLifetime(settings.getCardLifetime());
  }

  /** Returns whether cards expire within a schedule, so that payments should have one. */
  boolean erasesCards() {
    return !erasureSettings.equals(ErasureSettings.DEFAULT);
  }

  /** Restarts every store with {@code profiles} as its configured acquirers. */
  void restartStores(List<AcquirerProfile> profiles) {
    storeProfiles = profiles;
    for (Machine machine : machines) {
      if (machine.getNode().role() == Role.STORE) {
        machine.kill();
        machine.start();
      }
    }
  }

  /** Returns a random gateway, usually one with a lease, as a lagging load balancer would. */
  GatewayMachine pickGateway() {
    List<GatewayMachine> gateways = getMachines(GatewayMachine.class);
    List<GatewayMachine> leaseHolders =
        gateways.stream().filter(g -> g.getLeaseEpoch() != Lease.NO_EPOCH).toList();
    RandomGenerator random = world.getRandom();
    List<GatewayMachine> choices =
        leaseHolders.isEmpty() || random.nextInt(10) == 0 ? gateways : leaseHolders;
    return choices.get(random.nextInt(choices.size()));
  }

  List<Machine> getMachines() {
    return machines;
  }

  <M extends Machine> List<M> getMachines(Class<M> type) {
    return machines.stream().filter(type::isInstance).map(type::cast).toList();
  }

  void addTrace(String line) {
    trace.accept(String.format(Locale.ROOT, "%8.3f %s", world.getNowNanos() / 1e9, line));
  }

  /** Returns the witness leader's view, or the default instance if there is no leader. */
  ClusterView getView() {
    return findWitnessLeader().map(WitnessNode::getView).orElse(ClusterView.getDefaultInstance());
  }

  /** Returns whether every shard commits with exactly its assigned stores in sync. */
  boolean isFullyRedundant() {
    ClusterView view = getView();
    List<Member> processes =
        getMachines(ReplicaMachine.class).stream().map(m -> m.createReport().getMember()).toList();
    for (ShardConfiguration shard : view.getShardsList()) {
      List<String> nodes =
          shard.getInSyncList().stream()
              .map(Member::getNode)
              .filter(node -> topology.getNode(node).role() == Role.STORE)
              .sorted()
              .toList();
      if (journalCheckers.get(shard.getShard()).getCommittedTerm() != shard.getTerm()
          || !processes.containsAll(shard.getInSyncList())
          || !nodes.equals(shard.getReplicasList().stream().sorted().toList())) {
        return false;
      }
    }
    return view.getShardsCount() > 0;
  }

  /** Gives the command to the witness leader, if there is one. The leader may refuse it. */
  void submitCommand(OperatorAction action, String target, Runnable onCommitted) {
    OperatorCommand command =
        OperatorCommand.newBuilder()
            .setAction(action)
            .setTarget(target)
            .setOperator("simulator")
            .setReason("simulation")
            .build();
    findWitnessLeader()
        .ifPresent(witness ->
            witness.submitCommand(
                command,
                result -> {
                  addTrace(action + " " + target + ": " + result);
                  if (result instanceof CommandResult.Committed) {
                    onCommitted.run();
                  }
                }));
  }

  private void observeCall(GatewayMachine gateway, AcquirerCall call) {
    if (!forwardingChecker.consumeRequest(gateway.getNode().name(), call, world.getNowNanos())) {
      paymentChecker.checkSend(call, gateway.getLeaseEpoch());
      protocolChecker.checkSend(gateway.getNode(), call);
    }
    checkCiphertext(call);
    callObserver.accept(gateway, call);
  }

  private void observeRelayedCall(RelayMachine relay, AcquirerCall call) {
    paymentChecker.checkSend(call, relay.getLeaseEpoch());
    relayChecker.checkWrite(relay.getNode().name(), call, relay.getLeaseEpoch());
    checkCiphertext(call);
    callObserver.accept(relay, call);
  }

  private void checkCiphertext(AcquirerCall call) {
    AcquirerProfile profile = acquirerLinks.getAcquirer(call.getAcquirer()).getProfile();
    if (profile.recovery().reversalKey() == AcquirerProfile.ReversalKey.REFERENCE_AND_CARD) {
      ciphertextChecker.checkCall(call);
    }
  }

  private long getLeaseEpoch(String gateway) {
    return getMachines(GatewayMachine.class).stream()
        .filter(machine -> machine.getNode().name().equals(gateway))
        .findFirst()
        .orElseThrow()
        .getLeaseEpoch();
  }

  /** Makes each node report its settings to the witnesses from its next start. */
  void enableSettings() {
    machines.forEach(machine -> machine.setSettingsLoader(this::loadSettings));
  }

  private Supplier<NodeSettings> loadSettings(Topology.Node node) {
    NodeSettings settings = LocalSettings.describeNode(topology, storeProfiles).build();
    Map<Integer, AcquirerUsage> usageByShard = getUsage(node.name());
    usageByShard.clear();
    AtomicReference<NodeSettings> latest = new AtomicReference<>(settings);
    return () ->
        latest.updateAndGet(previous ->
            previous.getUsageByShardMap().equals(usageByShard)
                ? previous
                : settings.toBuilder().putAllUsageByShard(usageByShard).build());
  }

  private Map<Integer, AcquirerUsage> getUsage(String store) {
    return usageByStore.computeIfAbsent(store, _ -> new TreeMap<>());
  }

  private Optional<WitnessNode> findWitnessLeader() {
    return getMachines(WitnessMachine.class).stream()
        .flatMap(machine -> machine.findLeader().stream())
        .findFirst();
  }

  private StateMachine buildStateMachine(int shard, ReplicaNode.Loop loop, ShardStorage storage) {
    String node = loop.network().getLocalAddress().node();

    StateMachine stateMachine =
        shard == Topology.SYSTEM_SHARD
            ? new CheckpointedStateMachine(
                loop.scheduler(),
                storage,
                image -> new HashChainState(loop.scheduler(), storage, purpose, image))
            : PaymentShard.createStateMachine(
                shard,
                storage,
                new PaymentShard.Environment(
                    loop.scheduler(),
                    loop.rpc(),
                    new BulkReadQueue(loop.scheduler()),
                    new MerchantReadQueue(loop.scheduler()),
                    topology,
                    storeProfiles,
                    ShardSettlement.createLoader(loop.scheduler(), storeProfiles),
                    getUsage(node),
                    new ErasureContext(erasureSettings, new HashMap<>())));

    return new CheckedStateMachine(
            stateMachine,
            journalCheckers.get(shard),
            loop.scheduler(),
            () -> protocolChecker.observeErasure(node, shard))
        .withAppliedListener(index ->
            historyChecker.ifPresent(
                checker -> checker.observeAppliedEntry(shard, index, stateMachine)))
        .withCommandRewriter(command ->
            shard == Topology.SYSTEM_SHARD ? command : paymentCommandRewriter.apply(command));
  }

  /** Requires that every replica has applied the same entries, or their states differ. */
  void setPaymentCommandRewriter(UnaryOperator<ByteString> rewriter) {
    paymentCommandRewriter = rewriter;
  }
}
