package dev.lantern.replication.cluster;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeReportResponse;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ViewUpdate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A node's link to the witness group. It addresses every witness, so it needs no knowledge of the
 * group's leader and loses no time when that leader changes.
 */
public final class WitnessLink {
  public static final long REPORT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_UNANSWERED_PERIODS = 5;

  /** The time in a slower response is too uncertain to judge the system clock by. */
  private static final long MAX_CLOCK_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Longer than any stall that counts as slowness (E5). */
  private static final long DOWN_WITNESS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final long incarnation;
  private final Consumer<ClusterView> onView;
  private final ResponseTracker responses = new ResponseTracker(MAX_UNANSWERED_PERIODS);
  private final SettingsMonitor settings;
  private final Map<String, ResponseDelay> delaysByWitness = new HashMap<>();
  private final StallMonitor stalls;
  private LongSupplier diskWaitNanos = () -> 0;
  private ClusterView view = ClusterView.getDefaultInstance();

  /** {@code onResponse} receives (witness, response) for this incarnation's reports only. */
  public WitnessLink(
      Scheduler scheduler,
      Network network,
      Topology topology,
      Consumer<ClusterView> onView,
      BiConsumer<String, NodeReportResponse> onResponse) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
    this.incarnation = scheduler.getRandom().nextLong();
    this.onView = onView;
    this.settings = new SettingsMonitor(topology.getNode(network.getLocalAddress().node()).role());
    this.stalls =
        new StallMonitor(scheduler, () -> diskWaitNanos.getAsLong(), this::getMajorityDelayNanos);
    network.register(ViewUpdate.getDefaultInstance(), (_, update) -> applyUpdate(update));
    network.register(
        NodeReportResponse.getDefaultInstance(),
        (source, response) -> {
          if (response.getIncarnation() == incarnation
              && topology.getWitnessNames().contains(source.node())) {
            responses.recordResponse(source.node());
            getDelay(source.node())
                .recordResponse(response.getSentNanos(), scheduler.getMonotonicNanos());
            adoptAgreedTime(response);
            onResponse.accept(source.node(), response);
          }
        });
    scheduler.schedulePeriodically(
        REPORT_PERIOD_NANOS, () -> topology.getWitnessNames().forEach(responses::recordPeriod));
  }

  /** Returns the newest committed view, or the default instance before the first one arrives. */
  public ClusterView getView() {
    return view;
  }

  public SettingsMonitor getSettings() {
    return settings;
  }

  /** {@code source} returns how much longer the open disk write has taken than its size needs. */
  void setDiskWaitSource(LongSupplier source) {
    diskWaitNanos = source;
  }

  private int getMajorityCount() {
    return topology.getWitnessNames().size() / 2 + 1;
  }

  public boolean reachesMajority() {
    return topology.getWitnessNames().size() - listSilentWitnesses().size() >= getMajorityCount();
  }

  /** Adds the common fields to {@code report} and sends it. */
  public void sendReport(NodeReport.Builder report) {
    settings.completeReport(report);
    long nowNanos = scheduler.getMonotonicNanos();
    topology.getWitnessNames().forEach(witness -> getDelay(witness).recordReport(nowNanos));
    broadcastMessage(
        report
            .setNode(network.getLocalAddress().node())
            .setIncarnation(incarnation)
            .setFormatVersion(ClusterFormat.CURRENT)
            .setSentNanos(nowNanos)
            .addAllStalls(stalls.listRecentStalls())
            .setSystemTimeMillis(scheduler.getWallClock().sampleSteadyMillis())
            .setContinuedTimeMillis(scheduler.getWallClock().getContinuedMillis())
            .setViewRevision(view.getRevision())
            .addAllSilentWitnesses(listSilentWitnesses())
            .build());
  }

  public void broadcastMessage(Message message) {
    topology
        .getWitnessNames()
        .forEach(witness -> network.send(Address.ofControlLoop(witness), message));
  }

  private ResponseDelay getDelay(String witness) {
    return delaysByWitness.computeIfAbsent(witness, _ -> new ResponseDelay());
  }

  /**
   * One slow witness, or a bad link to it, says nothing about this node. While another one is down,
   * both that remain must be late, or a slow site's witness would make the standby look slow (W3).
   */
  private long getMajorityDelayNanos() {
    List<String> witnesses = topology.getWitnessNames();
    long nowNanos = scheduler.getMonotonicNanos();
    long[] delayNanos = new long[witnesses.size()];
    Arrays.setAll(delayNanos, index -> getDelay(witnesses.get(index)).getExcessNanos(nowNanos));
    Arrays.sort(delayNanos);
    boolean isWitnessDown = delayNanos[delayNanos.length - 1] >= DOWN_WITNESS_DELAY_NANOS;
    return delayNanos[isWitnessDown ? 0 : getMajorityCount() - 1];
  }

  private List<String> listSilentWitnesses() {
    return responses.getSilentNodes().stream()
        .filter(topology.getWitnessNames()::contains)
        .toList();
  }

  private void adoptAgreedTime(NodeReportResponse response) {
    long roundTripNanos = scheduler.getMonotonicNanos() - response.getSentNanos();
    WallClock clock = scheduler.getWallClock();
    // A node's own continuation is as good as that of a witness, which may have been suspended.
    long timeMillis =
        response.getAgreedTimeMillis() != 0 || clock.hasReference()
            ? response.getAgreedTimeMillis()
            : response.getContinuedTimeMillis();
    if (timeMillis != 0 && roundTripNanos <= MAX_CLOCK_ROUND_TRIP_NANOS) {
      clock.setReference(timeMillis, response.getSentNanos() + roundTripNanos / 2);
    }
  }

  private void applyUpdate(ViewUpdate update) {
    // An update that skips revisions is dropped; the next report requests the missing ones.
    if (update.getBaseRevision() > view.getRevision()
        || update.getView().getRevision() <= view.getRevision()
        || !ClusterFormat.isSupported(update.getView())) {
      return;
    }
    TreeMap<Integer, ShardConfiguration> shards = new TreeMap<>();
    view.getShardsList().forEach(shard -> shards.put(shard.getShard(), shard));
    update.getView().getShardsList().forEach(shard -> shards.put(shard.getShard(), shard));
    view = update.getView().toBuilder().clearShards().addAllShards(shards.values()).build();
    network.requirePeerFormat(view.getFormatVersion());
    settings.updateCluster(view.getSettings());
    onView.accept(view);
  }
}
