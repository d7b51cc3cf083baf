package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.simulation.acquirer.ModelProfiles;
import dev.lantern.simulation.check.PaymentChecker;
import dev.lantern.simulation.check.SavedCardChecker;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One seeded run of {@link Shopper}s behind the edges, with the faults of a {@link Schedule}. */
final class CustomerSchedule {
  private static final long FAULT_PHASE_NANOS = TimeUnit.SECONDS.toNanos(25);
  private static final long MEAN_ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final SimulatedWorld world;
  private final SimulatedCluster cluster;
  private final RetryingClient client;
  private final SavedCardChecker checker;
  private final List<Shopper> shoppers = new ArrayList<>();
  private final Map<ByteString, Operation> outcomesByKey = new LinkedHashMap<>();
  private final Map<ByteString, Operation> unobservedByKey = new LinkedHashMap<>();
  private boolean isStopped;

  private CustomerSchedule(long seed, Consumer<String> trace) {
    world = new SimulatedWorld(seed);
    RandomGenerator random = world.getRandom();
    cluster =
        new SimulatedCluster(
            world,
            trace,
            List.of(ModelProfiles.drawProfile("x", random), ModelProfiles.drawProfile("y", random)),
            SimulatedCluster.Purpose.EDGE);
    checker = new SavedCardChecker(cluster.getAcquirerLinks().getAcquirers());
    client = new RetryingClient(cluster);
    cluster.setCallObserver((_, call) -> checker.checkSend(call));
    for (GatewayMachine gateway : cluster.getMachines(GatewayMachine.class)) {
      gateway.setApiObserver(request -> observeSubmission(gateway, request));
    }
  }

  /** Runs the schedule of {@code seed}, and throws if the product fails or breaks an invariant. */
  static Schedule.Result runSchedule(long seed, Consumer<String> trace) {
    return new CustomerSchedule(seed, trace).run();
  }

  private Schedule.Result run() {
    ClusterWaiter waiter = new ClusterWaiter(cluster);
    waiter.restoreRedundancy();
    FaultInjector faults = new FaultInjector(cluster);
    addShopper();
    faults.start();
    world.runFor(FAULT_PHASE_NANOS);
    isStopped = true;
    faults.stop();
    waiter.restoreRedundancy();
    waiter.requireCondition("every request gets an outcome", this::isFinished);
    shoppers.forEach(Shopper::checkCardList);
    waiter.requireCondition("every list is read", this::isFinished);
    waiter.requireCondition("every payment is found", this::findUnobservedPayments);
    Schedule.checkSettlement(
        cluster, waiter, new BatchCloser(cluster), () -> List.copyOf(outcomesByKey.values()));
    return Schedule.Result.create(cluster, waiter);
  }

  private void addShopper() {
    if (isStopped) {
      return;
    }
    Shopper shopper =
        new Shopper(
            world,
            client,
            checker,
            cluster.getCiphertextChecker(),
            EdgeMerchants.createCardNumber(shoppers.size()),
            shoppers.isEmpty() ? "" : shoppers.getFirst().getCustomerId());
    shoppers.add(shopper);
    shopper.start();
    world.schedule(
        (long) (MEAN_ARRIVAL_GAP_NANOS * world.getRandom().nextExponential()), this::addShopper);
  }

  private boolean isFinished() {
    return client.isIdle() && shoppers.stream().allMatch(Shopper::isFinished);
  }

  private Consumer<SubmissionResult> observeSubmission(GatewayMachine gateway, Operation request) {
    cluster.getCiphertextChecker().observeRequest(request);
    PaymentChecker payments = cluster.getPaymentChecker();
    ByteString key = request.getIdempotencyKey();
    boolean wasFinal = payments.isFinal(key);
    boolean isPayment = request.getKind() == OperationKind.SALE;
    if (isPayment && !wasFinal) {
      unobservedByKey.put(key, request);
    }
    return result -> {
      payments.checkAnswer(key, wasFinal, result, gateway.getLeaseEpoch());
      if (isPayment && result instanceof SubmissionResult.Completed completed) {
        recordOutcome(key, completed.view());
      }
    };
  }

  /** The retry of a payment whose card is gone is answered from its key, without a submission. */
  private boolean findUnobservedPayments() {
    for (Operation request : unobservedByKey.values()) {
      ByteString key = request.getIdempotencyKey();
      FindOperation query =
          FindOperation.newBuilder()
              .setMerchant(request.getMerchant())
              .setIdempotencyKey(key)
              .build();
      cluster
          .pickGateway()
          .useShardClient(shards ->
              new PaymentQueries(shards, cluster.getTopology())
                  .findOperation(query, found -> recordOutcome(key, found.getView()), () -> {}));
    }
    return unobservedByKey.isEmpty();
  }

  /** {@code view} is empty for a key that is unused. */
  private void recordOutcome(ByteString key, OperationView view) {
    unobservedByKey.remove(key);
    if (view.hasOperation()) {
      outcomesByKey.put(key, view.getOperation());
    }
  }
}
