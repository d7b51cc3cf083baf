package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochChange;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.WitnessState;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Moves the epoch (E2 to E5).
 *
 * <pre>
 * ACTIVE   -> DRAINING   an operator requested a switchover, or the site is slow
 * ACTIVE   -> REVOKING   the takeover detector confirmed a fault
 * DRAINING -> REVOKING   every live gateway has drained, a slow site's time is up, or a fault was
 *                        confirmed
 * DRAINING -> ACTIVE     the incoming site failed, or the drain timed out
 * REVOKING -> ACTIVE     in the next epoch, once every lease has ended
 * </pre>
 *
 * <p>REVOKING is never cancelled, because witnesses and gateways make promises on seeing it.
 */
final class EpochPolicy {
  private static final long DRAIN_TIMEOUT_MILLIS = 25_000;

  /**
   * New requests wait during a drain, so a slow site gets only the time to send the payments that
   * have an intent. Its gateways report the acquirers' answers to the next epoch (P4).
   */
  private static final long SLOW_DRAIN_MILLIS = 400;

  private static final int MAX_HISTORY_SIZE = 100;

  private final ClusterHealth health;
  private final TakeoverDetector detector;
  private final SlowSiteDetector slowSites;
  private final LeaderPolicy leaders;
  private final Consumer<String> eventLog;
  private long drainRevision;
  private long drainStartMillis;
  private boolean isDrainingSlowSite;

  EpochPolicy(
      ClusterHealth health,
      TakeoverDetector detector,
      SlowSiteDetector slowSites,
      LeaderPolicy leaders,
      Consumer<String> eventLog) {
    this.health = health;
    this.detector = detector;
    this.slowSites = slowSites;
    this.leaders = leaders;
    this.eventLog = eventLog;
  }

  /** Makes at most one transition in {@code next}, whose phase must be the committed one. */
  void advancePhase(WitnessState.Builder next, long wallClockMillis) {
    ClusterView view = next.getView();
    Optional<String> takeoverReason = detector.findConfirmedReason();
    if (view.getPhase() == EpochPhase.EPOCH_PHASE_REVOKING) {
      if (health.haveLeasesEnded(view.getEpoch())) {
        startEpoch(next, wallClockMillis);
      }
    } else if (takeoverReason.isPresent()) {
      startTransition(next, EpochPhase.EPOCH_PHASE_REVOKING, takeoverReason.get());
    } else if (view.getPhase() == EpochPhase.EPOCH_PHASE_DRAINING) {
      advanceDrain(next);
    } else {
      slowSites
          .findMoveReason()
          .filter(_ -> findSwitchoverObstacle(view).isEmpty())
          .ifPresent(reason -> startTransition(next, EpochPhase.EPOCH_PHASE_DRAINING, reason));
    }
    next.getViewBuilder()
        .setIsTakeoverPending(
            view.getPhase() != EpochPhase.EPOCH_PHASE_REVOKING && detector.hasReason());
  }

  /** Enters {@code phase}, with the standby as the incoming site. */
  void startTransition(WitnessState.Builder next, EpochPhase phase, String reason) {
    ClusterView.Builder view = next.getViewBuilder();
    view.setPhase(phase).setIncomingSite(getStandbySite(view.build()).getLabel());
    next.setTransitionReason(reason).setTransitionRevision(view.getRevision() + 1);
    eventLog.accept("epoch=%d: entering %s, because %s".formatted(view.getEpoch(), phase, reason));
  }

  /** Describes why a switchover to the standby site is refused, if it is. */
  Optional<String> findSwitchoverObstacle(ClusterView view) {
    String site = getStandbySite(view).getLabel();
    return view.getRetiredSite().equals(site)
        ? Optional.of("site " + site + " is retired; reinstate it first")
        : findStandbyDisadvantage(view);
  }

  /** Describes why the standby site should not receive the epoch now, if it should not. */
  private Optional<String> findStandbyDisadvantage(ClusterView view) {
    Location standbySite = getStandbySite(view);
    return detector
        .assessSite(view, standbySite)
        .findDisadvantage(detector.assessSite(view, standbySite.getOtherSite()));
  }

  static Location getStandbySite(ClusterView view) {
    return Location.parseLabel(view.getActiveSite()).getOtherSite();
  }

  private void advanceDrain(WitnessState.Builder next) {
    ClusterView view = next.getView();
    if (drainRevision != next.getTransitionRevision()) {
      drainRevision = next.getTransitionRevision();
      drainStartMillis = health.getNowMillis();
      isDrainingSlowSite = false;
    }
    isDrainingSlowSite |= slowSites.hasRecentReason();
    long drainMillis = health.getNowMillis() - drainStartMillis;
    Optional<String> obstacle = findStandbyDisadvantage(view);
    if (obstacle.isPresent()) {
      cancelDrain(next, obstacle.get());
    } else if ((isDrainingSlowSite && drainMillis >= SLOW_DRAIN_MILLIS)
        || health.getLiveGateways(getStandbySite(view).getOtherSite()).stream()
            .allMatch(this::isDrained)) {
      startTransition(next, EpochPhase.EPOCH_PHASE_REVOKING, next.getTransitionReason());
    } else if (drainMillis >= DRAIN_TIMEOUT_MILLIS) {
      cancelDrain(next, "work was still in flight after " + DRAIN_TIMEOUT_MILLIS + " ms");
    }
  }

  private boolean isDrained(String gateway) {
    NodeReport report = health.getNode(gateway).getReport();
    return report.getViewRevision() >= drainRevision && report.getGateway().getIsDrained();
  }

  private void cancelDrain(WitnessState.Builder next, String cause) {
    next.getViewBuilder().setPhase(EpochPhase.EPOCH_PHASE_ACTIVE).clearIncomingSite();
    next.setTransitionReason("the switchover was cancelled, because " + cause);
    eventLog.accept(
        "epoch=%d: %s".formatted(next.getView().getEpoch(), next.getTransitionReason()));
  }

  private void startEpoch(WitnessState.Builder next, long wallClockMillis) {
    ClusterView view = next.getView();
    SiteAssessment incoming = detector.assessSite(view, getStandbySite(view));
    SiteAssessment outgoing = detector.assessSite(view, incoming.site().getOtherSite());
    // The incoming site may have failed, or fallen behind, while the leases ran out.
    Optional<String> obstacle =
        outgoing.findTakeoverReason(incoming).isPresent()
            ? Optional.empty()
            : incoming.findDisadvantage(outgoing);
    EpochChange change =
        EpochChange.newBuilder()
            .setEpoch(view.getEpoch() + 1)
            .setPreviousSite(view.getActiveSite())
            .setActiveSite((obstacle.isEmpty() ? incoming : outgoing).site().getLabel())
            .setReason(
                next.getTransitionReason() + obstacle.map(it -> ", but then " + it).orElse(""))
            .setTimeMillis(wallClockMillis)
            .build();
    next.addEpochHistory(change).clearTransitionReason();
    if (next.getEpochHistoryCount() > MAX_HISTORY_SIZE) {
      next.removeEpochHistory(0);
    }
    eventLog.accept(
        "epoch=%d: activating site %s, because %s"
            .formatted(change.getEpoch(), change.getActiveSite(), change.getReason()));
    leaders.startEpoch(
        next.getViewBuilder()
            .setEpoch(change.getEpoch())
            .setActiveSite(change.getActiveSite())
            .setPhase(EpochPhase.EPOCH_PHASE_ACTIVE)
            .clearIncomingSite());
  }
}
