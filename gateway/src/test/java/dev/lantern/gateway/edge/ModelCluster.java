package dev.lantern.gateway.edge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lantern.common.health.LoopDelay;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.admission.AdmissionRequest;
import dev.lantern.gateway.dispatch.EdgeService;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Real edges, sessions and admission before model stores. Each loop of a gateway or store is a
 * process that pauses for the CPU time of its work, so messages and timers queue behind that work.
 * An API key is a merchant's number, and a negative one is invalid.
 */
final class ModelCluster implements EdgeDispatcher.Host {
  /**
   * The numbers of loops, the payments a second that all gateways and all stores can serve, and the
   * one-way delay from an edge to a gateway.
   */
  record Shape(
      int edgeCount,
      int gatewayCount,
      int storeCount,
      int gatewayCapacity,
      int storeCapacity,
      int edgeDelayMillis) {
    int getCapacity() {
      return Math.min(gatewayCapacity, storeCapacity);
    }
  }

  static final long ACQUIRER_MILLIS = 300;
  static final long COMMIT_MILLIS = 60;

  private static final int SHARD_COUNT = 12;

  /** The share of a payment's CPU time that a gateway spends on any request, also a refused one. */
  private static final double READ_COST_SHARE = 0.2;

  final SimulatedWorld world;
  final List<EdgeDispatcher> edges = new ArrayList<>();
  int gatewayRefusalCount;

  private final Shape shape;
  private final List<Gateway> gateways = new ArrayList<>();
  private final List<Store> stores = new ArrayList<>();

  ModelCluster(Shape shape, long seed) {
    this.shape = shape;
    world = new SimulatedWorld(seed);
    world.setLinkModel((_, _, _) -> new long[] {MILLISECONDS.toNanos(shape.edgeDelayMillis())});
    Topology topology =
        new Topology(
            Stream.concat(
                    createNodes(Role.EDGE, Location.THIRD, shape.edgeCount()),
                    createNodes(Role.GATEWAY, Location.A, shape.gatewayCount()))
                .toList(),
            SHARD_COUNT);
    for (Topology.Node node : topology.getNodes()) {
      SimulatedProcess process = world.startProcess(node.name());
      if (node.role() == Role.EDGE) {
        edges.add(new EdgeDispatcher(process, process.getNetwork(1), topology, 65_536, this));
      } else {
        gateways.add(new Gateway(process));
      }
    }
    for (int index = 0; index < shape.storeCount(); index++) {
      stores.add(new Store(world.startProcess("store" + index)));
    }
    setServing(true, 1);
    world.runFor(MILLISECONDS.toNanos(11_000));
  }

  /** Returns the added latency of a payment in an idle cluster. */
  long getIdleLatencyMillis() {
    return 2L * shape.edgeDelayMillis() + COMMIT_MILLIS;
  }

  void setServing(boolean isServing, long epoch) {
    for (Gateway gateway : gateways) {
      gateway.isServing = isServing;
      gateway.admission.expectTakeoverBacklog();
      gateway.service.updateView(
          ClusterView.newBuilder().setRevision(epoch).setEpoch(epoch).setActiveSite("a").build());
      gateway.service.publishStatus();
    }
  }

  /** Stops each gateway loop for a share of the time, in pauses as long as {@code pauses} draws. */
  void startPauses(double timeShare, LongSupplier pauses) {
    gateways.forEach(gateway -> schedulePause(gateway.processor, timeShare, pauses));
  }

  private void schedulePause(Processor processor, double timeShare, LongSupplier pauses) {
    long pauseNanos = pauses.getAsLong();
    processor.spendTime(pauseNanos / processor.paymentNanos);
    double runningNanos = world.getRandom().nextDouble(2) * pauseNanos * (1 / timeShare - 1);
    world.schedule(
        pauseNanos + (long) runningNanos, () -> schedulePause(processor, timeShare, pauses));
  }

  @Override
  public boolean isStopping() {
    return false;
  }

  @Override
  public void closeConnections() {
    throw new AssertionError("An overload must not close an edge's connections");
  }

  @Override
  public void recordResponse(MerchantResponse response) {
    // The responses are recorded where the merchant receives them.
  }

  private static Stream<Topology.Node> createNodes(Role role, Location location, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Topology.Node(role.name() + index, role, location, 1));
  }

  /** One core, whose process runs nothing else for the time that it spends. */
  private final class Processor {
    private final SimulatedProcess process;
    private final double paymentNanos;
    private long busyUntilNanos;

    private Processor(SimulatedProcess process, double paymentsPerSecond) {
      this.process = process;
      this.paymentNanos = 1e9 / paymentsPerSecond;
    }

    private void spendTime(double shareOfPayment) {
      long nowNanos = world.getNowNanos();
      busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (shareOfPayment * paymentNanos);
      long endNanos = busyUntilNanos;
      process.pause();
      world.schedule(
          endNanos - nowNanos,
          () -> {
            if (busyUntilNanos == endNanos) {
              process.resume();
            }
          });
    }
  }

  private final class Store {
    private final Processor processor;
    private final LoopDelay loopDelay;

    private Store(SimulatedProcess process) {
      processor = new Processor(process, (double) shape.storeCapacity() / shape.storeCount());
      loopDelay = new LoopDelay(process);
    }

    /** {@code onCommit} takes the store's queue delay. */
    private void commitIntent(Consumer<Long> onCommit) {
      SimulatedProcess process = processor.process;
      process.execute(() -> {
        loopDelay.recordWork();
        processor.spendTime(1);
        process.schedule(
            MILLISECONDS.toNanos(COMMIT_MILLIS), () -> onCommit.accept(loopDelay.getDelayNanos()));
      });
    }
  }

  private final class Gateway implements EdgeService.Host {
    private final SimulatedProcess process;
    private final Processor processor;
    private final long[] storeDelays = new long[SHARD_COUNT + 1];
    private final AdmissionController admission;
    private final EdgeService service;
    private boolean isServing;

    private Gateway(SimulatedProcess process) {
      this.process = process;
      processor = new Processor(process, (double) shape.gatewayCapacity() / shape.gatewayCount());
      admission =
          new AdmissionController(process, SHARD_COUNT, 65_536, shard -> storeDelays[shard]);
      service = new EdgeService(process, process.getNetwork(1), this);
    }

    @Override
    public boolean isServing() {
      return isServing;
    }

    @Override
    public long getBacklogNanos() {
      return admission.getBacklogNanos();
    }

    @Override
    public long getIntentLatencyNanos() {
      return admission.getIntentLatencyNanos();
    }

    @Override
    public void serveRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
      processor.spendTime(READ_COST_SHARE);
      int merchant = Integer.parseInt(Objects.requireNonNull(request.getHead().authorization()));
      if (merchant < 0) {
        responder.accept(new MerchantResponse(401, new byte[0]));
        return;
      }
      boolean isRead = request.getHead().method().equals("GET");
      int shard =
          isRead ? AdmissionController.ANY_SHARD : 1 + world.getRandom().nextInt(SHARD_COUNT);
      admission.submitRequest(new Request(merchant, shard, responder), shard);
    }

    @Override
    public void watchOperation(long reference, Runnable onOver) {
      throw new AssertionError("No operation is pending");
    }

    private final class Request implements AdmissionRequest {
      private final int merchant;
      private final int shard;
      private final Consumer<MerchantResponse> responder;

      private Request(int merchant, int shard, Consumer<MerchantResponse> responder) {
        this.merchant = merchant;
        this.shard = shard;
        this.responder = responder;
      }

      @Override
      public int getMerchantNumber() {
        return merchant;
      }

      @Override
      public int getSizeBytes() {
        return 0;
      }

      @Override
      public void start(Permit permit) {
        processor.spendTime((1 - READ_COST_SHARE) / 2);
        if (shard == AdmissionController.ANY_SHARD) {
          process.schedule(MILLISECONDS.toNanos(1), () -> finishRequest(permit));
          return;
        }
        stores
            .get(shard % stores.size())
            .commitIntent(delayNanos ->
                process.execute(() -> {
                  storeDelays[shard] = delayNanos;
                  permit.recordIntent();
                  process.schedule(
                      MILLISECONDS.toNanos(ACQUIRER_MILLIS), () -> finishRequest(permit));
                }));
      }

      @Override
      public void refuse(RefusalReason reason) {
        gatewayRefusalCount++;
        responder.accept(reason.createResponse());
      }

      private void finishRequest(Permit permit) {
        processor.spendTime((1 - READ_COST_SHARE) / 2);
        permit.release();
        responder.accept(new MerchantResponse(200, new byte[0]));
      }
    }
  }
}
