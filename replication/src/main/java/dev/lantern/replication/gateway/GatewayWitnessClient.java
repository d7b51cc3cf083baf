package dev.lantern.replication.gateway;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ResponseTracker;
import dev.lantern.replication.cluster.WitnessLink;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.GatewayReport;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeReportResponse;
import dev.lantern.replication.proto.StoreProbe;
import dev.lantern.replication.proto.StoreProbeResponse;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Connects a gateway to the witness group: health reports, the lease, views and readiness. Owned by
 * the control loop; the getters may be called from any thread.
 */
public final class GatewayWitnessClient {
  private static final int MAX_UNANSWERED_PROBE_PERIODS = 6;

  /** Witnesses that can no longer commit leave a takeover pending although the fault has ended. */
  private static final long PENDING_TAKEOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final GatewayHost host;
  private final String node;
  private final Location site;
  private final WitnessLink link;
  private final Lease lease;
  private final ResponseTracker storeResponses = new ResponseTracker(MAX_UNANSWERED_PROBE_PERIODS);
  private final LeaseHolder holder;
  private int nextStoreIndex;
  private boolean hasStoppedAdmitting;
  private boolean isTakeoverPending;
  private long pendingTakeoverEndNanos;
  private volatile GatewayMode mode = GatewayMode.STANDBY;
  private volatile boolean isReady;
  private volatile boolean reachesWitnesses;

  /**
   * Starts to report. {@code scheduler} and {@code network} belong to the control loop, and {@code
   * workerLoops} are all the loops that read the lease.
   */
  public GatewayWitnessClient(
      Scheduler scheduler,
      Network network,
      Topology topology,
      List<? extends Executor> workerLoops,
      GatewayHost host) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
    this.host = host;
    this.node = network.getLocalAddress().node();
    this.site = topology.getNode(node).location();
    this.holder = new LeaseHolder(scheduler, workerLoops);
    this.lease = holder.getLease();
    this.link = new WitnessLink(scheduler, network, topology, this::handleView, this::addShare);
    link.getSettings().setSource(host::getSettings);
    network.register(
        StoreProbeResponse.getDefaultInstance(),
        (source, _) -> storeResponses.recordResponse(source.node()));
    scheduler.schedulePeriodically(WitnessLink.REPORT_PERIOD_NANOS, this::runPeriod);
  }

  public Lease getLease() {
    return lease;
  }

  /** Returns the mode, which can lag an expiry by 100 ms. Only {@link Lease} permits an action. */
  public GatewayMode getMode() {
    return mode;
  }

  /** Returns the answer to {@code GET /ready} (E3). */
  public boolean isReady() {
    return isReady;
  }

  /** Returns whether a majority of the witnesses has responded lately. */
  public boolean reachesWitnesses() {
    return reachesWitnesses;
  }

  private void runPeriod() {
    for (Topology.Node store : topology.getNodes(Role.STORE, site)) {
      storeResponses.recordPeriod(store.name());
      network.send(Address.ofControlLoop(store.name()), StoreProbe.getDefaultInstance());
    }
    if (!link.reachesMajority()) {
      requestViewFromOtherSite();
    }
    refreshMode();
    sendReport();
  }

  /** The results of the payments in flight must reach the next epoch's leaders (P4). */
  private void requestViewFromOtherSite() {
    List<Topology.Node> stores = topology.getNodes(Role.STORE, site.getOtherSite());
    if (!stores.isEmpty()) {
      nextStoreIndex = (nextStoreIndex + 1) % stores.size();
      network.send(
          Address.ofControlLoop(stores.get(nextStoreIndex).name()),
          StoreProbe.newBuilder().setViewRevision(link.getView().getRevision()).build());
    }
  }

  private void sendReport() {
    link.sendReport(
        NodeReport.newBuilder()
            .setGateway(
                GatewayReport.newBuilder()
                    .setStoppedEpoch(holder.getStoppedEpoch())
                    .setIsDrained(hasStoppedAdmitting && host.getInFlightCount() == 0)
                    .addAllUnreachableStores(storeResponses.getSilentNodes())
                    .addAllReachableAcquirers(host.getReachableAcquirers())
                    .addAllDegradedAcquirers(host.getDegradedAcquirers())
                    .setIsSaturated(host.isSaturated())
                    .setIntents(IntentLatencies.sumLoops(host.getIntentLatencies()))
                    .setResponses(host.getResponseCounts())
                    .setMerchantRequestCount(host.getMerchantRequestCount())));
  }

  private void handleView(ClusterView view) {
    boolean isNewlyRevoked = holder.applyRevocation(view);
    if (link.getSettings().hasConflict()) {
      lease.release();
    }
    hasStoppedAdmitting = false;
    if (view.getIsTakeoverPending() && !isTakeoverPending) {
      pendingTakeoverEndNanos = scheduler.getMonotonicNanos() + PENDING_TAKEOVER_TIMEOUT_NANOS;
    }
    isTakeoverPending = view.getIsTakeoverPending();
    host.updateView(view);
    refreshMode();
    if (isNewlyRevoked) {
      holder.awaitStop(this::sendReport);
    }
    if (view.getPhase() == EpochPhase.EPOCH_PHASE_DRAINING) {
      holder.runAfterWorkerLoops(
          () -> hasStoppedAdmitting |= view.getRevision() == link.getView().getRevision());
    }
    if (mode == GatewayMode.INCOMING && isOwnSite(view.getActiveSite())) {
      sendReport();
    }
  }

  private void addShare(String witness, NodeReportResponse response) {
    if (!link.getSettings().hasConflict() && holder.addShare(witness, response)) {
      refreshMode();
    }
  }

  private void refreshMode() {
    ClusterView view = link.getView();
    GatewayMode previousMode = mode;
    reachesWitnesses = link.reachesMajority();
    mode = selectMode(view);
    isReady =
        switch (mode) {
          case SERVING, DRAINING -> !view.getIsolatedGatewaysList().contains(node);
          case INCOMING -> view.getPhase() != EpochPhase.EPOCH_PHASE_DRAINING;
          case OUTGOING, STANDBY -> false;
        };
    if (mode != previousMode) {
      host.updateMode(mode);
    }
  }

  private GatewayMode selectMode(ClusterView view) {
    if (link.getSettings().hasConflict()) {
      return GatewayMode.STANDBY;
    }
    EpochPhase phase = view.getPhase();
    boolean expectsTakeover =
        isTakeoverPending && scheduler.getMonotonicNanos() - pendingTakeoverEndNanos < 0;
    if (lease.isValid(view.getEpoch())) {
      if (phase == EpochPhase.EPOCH_PHASE_DRAINING) {
        return GatewayMode.DRAINING;
      }
      return expectsTakeover ? GatewayMode.OUTGOING : GatewayMode.SERVING;
    }
    boolean expectsLease =
        isOwnSite(view.getActiveSite())
            ? phase != EpochPhase.EPOCH_PHASE_REVOKING
            : isOwnSite(view.getIncomingSite()) || expectsTakeover;
    return expectsLease && reachesWitnesses ? GatewayMode.INCOMING : GatewayMode.STANDBY;
  }

  private boolean isOwnSite(String label) {
    return site.getLabel().equals(label);
  }
}
