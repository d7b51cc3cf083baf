package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.consensus.GroupMembership;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeReportResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * One witness's shares of the gateways' and the relays' leases (E1, E2).
 *
 * <p>A lease needs unexpired shares from two witnesses, and the next epoch needs two witnesses that
 * have seen REVOKING commit and whose shares have all ended. The two pairs intersect, so leases of
 * two epochs never overlap, even if the third witness keeps granting from a stale view.
 */
final class LeaseGrantor {
  // The margin tolerates clocks whose rates differ by 2%, and a send that trails its lease check.
  private static final long DRIFT_DIVISOR = 50;
  private static final long FIXED_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record Holder(String node, long incarnation) {}

  private record Share(long epoch, long endNanos) {}

  private final Scheduler scheduler;
  private final Topology topology;
  private final GroupMembership membership;
  private final String witness;
  private final long leaseNanos;
  private final long guardNanos;
  private final Map<Holder, Share> sharesByHolder = new HashMap<>();
  // An earlier incarnation, or a predecessor, may have granted shares until this witness recovered.
  private OptionalLong unknownSharesEndNanos = OptionalLong.empty();

  LeaseGrantor(
      Scheduler scheduler,
      Topology topology,
      GroupMembership membership,
      String witness,
      WitnessTimings timings) {
    this.scheduler = scheduler;
    this.topology = topology;
    this.membership = membership;
    this.witness = witness;
    this.leaseNanos = timings.lease().toNanos();
    this.guardNanos = leaseNanos + leaseNanos / DRIFT_DIVISOR + FIXED_MARGIN_NANOS;
  }

  /** Returns the response to {@code report}, with a share if the committed view permits one. */
  NodeReportResponse respondToReport(NodeReport report, ClusterView view) {
    NodeReportResponse.Builder response =
        NodeReportResponse.newBuilder()
            .setIncarnation(report.getIncarnation())
            .setSentNanos(report.getSentNanos());
    if (!report.hasGateway() && !report.hasRelay()) {
      return response.build();
    }
    Holder holder = new Holder(report.getNode(), report.getIncarnation());
    long stoppedEpoch =
        report.hasRelay()
            ? report.getRelay().getStoppedEpoch()
            : report.getGateway().getStoppedEpoch();
    sharesByHolder.computeIfPresent(holder, (_, old) -> old.epoch() <= stoppedEpoch ? null : old);
    Topology.Node node = topology.getNode(report.getNode());
    // Shares for a gateway that receives no responses would only delay the takeover.
    if (view.getPhase() != EpochPhase.EPOCH_PHASE_REVOKING
        && (node.role() == Role.RELAY || view.getActiveSite().equals(node.location().getLabel()))
        && view.getEpoch() > stoppedEpoch
        && !report.getSilentWitnessesList().contains(witness)) {
      sharesByHolder.put(
          holder, new Share(view.getEpoch(), scheduler.getMonotonicNanos() + guardNanos));
      response
          .setGrantedEpoch(view.getEpoch())
          .setLeaseNanos(leaseNanos)
          .addAllWitnesses(membership.listMembers());
    }
    return response.build();
  }

  /**
   * Returns the epoch of {@code view} if it is revoked and no share remains, and 0 otherwise.
   * Called once a tick, from when this witness has recovered.
   */
  long findEndedEpoch(ClusterView view) {
    long nowNanos = scheduler.getMonotonicNanos();
    if (unknownSharesEndNanos.isEmpty()) {
      unknownSharesEndNanos = OptionalLong.of(nowNanos + guardNanos);
    }
    sharesByHolder.values().removeIf(share -> nowNanos - share.endNanos() >= 0);
    boolean hasEnded =
        view.getPhase() == EpochPhase.EPOCH_PHASE_REVOKING
            && sharesByHolder.isEmpty()
            && nowNanos - unknownSharesEndNanos.getAsLong() >= 0;
    return hasEnded ? view.getEpoch() : 0;
  }
}
