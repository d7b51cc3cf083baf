package dev.lantern.simulation;

import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Injects the faults of acquirers, of single links and of traffic. */
final class SettlementFaultInjector {
  private static final long MAX_OUTAGE_MS = 12_000;
  private static final long MAX_ERROR_PERIOD_MS = 60_000;
  private static final int BACKLOG_SIZE = 260;
  private static final List<KindCase> CALL_KINDS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(KindCase.KIND_NOT_SET)));
  private static final List<KindCase> ITEM_KINDS =
      List.of(
          KindCase.AUTHORIZE,
          KindCase.CAPTURE,
          KindCase.REFUND,
          KindCase.INQUIRE,
          KindCase.REVERSE);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Merchants merchants;
  private final FaultHistory history;
  private final List<Runnable> repairs = new ArrayList<>();
  private final List<Runnable> siteLinkRepairs = new ArrayList<>();
  private final Map<KindCase, ModelAcquirer> outageTriggers = new EnumMap<>(KindCase.class);
  private boolean hasGatewayLinkFault;

  SettlementFaultInjector(SimulatedCluster cluster, Merchants merchants, FaultHistory history) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
    this.random = world.getRandom();
    this.merchants = merchants;
    this.history = history;
    cluster.setCallObserver((_, call) -> {
      ModelAcquirer acquirer = outageTriggers.remove(call.getKindCase());
      if (acquirer != null) {
        world.schedule(0, () -> startOutage(acquirer));
      }
    });
  }

  /** Injects {@code fault} now, if it is one of this class's. */
  void injectFault(SettlementFault fault) {
    ModelAcquirer acquirer = pickElement(cluster.getAcquirerLinks().getAcquirers());
    switch (fault) {
      case OUTAGE -> startOutage(acquirer);
      case TRIGGERED_OUTAGE -> outageTriggers.put(pickElement(CALL_KINDS), acquirer);
      case RANDOM_ERRORS ->
          scheduleRepair(
              random.nextLong(MAX_ERROR_PERIOD_MS),
              addCallFault(
                  acquirer,
                  new CallFault(
                      random.nextBoolean()
                          ? CallFault.Effect.REJECTION
                          : CallFault.Effect.SERVER_ERROR,
                      pickSubset(CALL_KINDS),
                      pickElement(List.of(0.05, 0.3, 1.0)),
                      /* isPermanent= */ false)));
      case PERMANENT_REJECTIONS ->
          addCallFault(
              acquirer,
              new CallFault(
                  pickElement(List.of(CallFault.Effect.values())),
                  pickSubset(ITEM_KINDS),
                  pickElement(List.of(0.05, 0.2)),
                  /* isPermanent= */ true));
      case OMITTED_LINE -> {
        if (acquirer.getProfile().settlement().captureKind() == CaptureKind.TERMINAL
            && !acquirer.getTransactions().isEmpty()) {
          long id = pickElement(acquirer.getTransactions()).getId();
          cluster.addTrace(acquirer.getProfile().name() + " will omit id=" + id);
          acquirer.getOmittedIds().add(id);
        }
      }
      case REFUSED_BATCH -> {
        if (acquirer.getProfile().settlement().captureKind() == CaptureKind.TERMINAL) {
          cluster.addTrace(acquirer.getProfile().name() + " refuses batch 1");
          acquirer.getRefusals().refuseBatch(1);
        }
      }
      case GATEWAY_LINK -> cutGatewayLinks(acquirer);
      case SITE_LINK -> cutSiteLinks(acquirer);
      case BACKLOG -> {
        OperationKind kind = random.nextBoolean() ? OperationKind.CANCEL : OperationKind.CAPTURE;
        cluster.addTrace("Backlog of kind " + kind);
        merchants.startBacklog(BACKLOG_SIZE, kind);
      }
      default -> {}
    }
  }

  /** Ends every fault that is not permanent. */
  void endTransientFaults() {
    outageTriggers.clear();
    List.copyOf(repairs).forEach(this::runRepair);
  }

  void repairSiteLinks() {
    siteLinkRepairs.forEach(Runnable::run);
    siteLinkRepairs.clear();
  }

  private void startOutage(ModelAcquirer acquirer) {
    Mode mode = pickElement(List.copyOf(EnumSet.complementOf(EnumSet.of(Mode.NORMAL))));
    long durationMs = random.nextLong(MAX_OUTAGE_MS);
    cluster.addTrace(acquirer.getProfile().name() + " is " + mode + " for " + durationMs + " ms");
    acquirer.setMode(mode);
    if (mode != Mode.DUPLICATE_REQUESTS) {
      long nowMs = world.getWallClockMillis();
      history.addOutage(acquirer, nowMs, nowMs + durationMs);
    }
    scheduleRepair(durationMs, () -> acquirer.setMode(Mode.NORMAL));
  }

  private Runnable addCallFault(ModelAcquirer acquirer, CallFault fault) {
    cluster.addTrace(acquirer.getProfile().name() + " has " + fault);
    return acquirer.addCallFault(fault);
  }

  /** Each site keeps a gateway whose links all work. */
  private void cutGatewayLinks(ModelAcquirer acquirer) {
    if (hasGatewayLinkFault) {
      return;
    }
    hasGatewayLinkFault = true;
    Topology topology = cluster.getTopology();
    Predicate<Topology.Node> isGateway = pickAtEachSite(topology, Role.GATEWAY);
    if (random.nextBoolean()) {
      cluster.addTrace("They lose acquirer " + acquirer.getProfile().name());
      cluster.getAcquirerLinks().closeLinks(isGateway, acquirer);
    } else {
      Predicate<Topology.Node> isStore = pickAtEachSite(topology, Role.STORE);
      cluster.addTrace("They lose each other");
      cluster
          .getNetwork()
          .addCut((from, to) ->
              (isGateway.test(from) && isStore.test(to))
                  || (isStore.test(from) && isGateway.test(to)));
    }
  }

  /** One site reaches each acquirer, so this is no outage in the {@link FaultHistory}. */
  private void cutSiteLinks(ModelAcquirer acquirer) {
    String activeSite = cluster.getView().getActiveSite();
    if (!siteLinkRepairs.isEmpty() || activeSite.isEmpty()) {
      return;
    }
    Location site = Location.parseLabel(activeSite);
    closeSiteLinks(site, acquirer);
    ModelAcquirer other = pickElement(cluster.getAcquirerLinks().getAcquirers());
    if (!other.equals(acquirer)) {
      closeSiteLinks(site.getOtherSite(), other);
    }
  }

  private void closeSiteLinks(Location site, ModelAcquirer acquirer) {
    cluster.addTrace("Site " + site.getLabel() + " loses " + acquirer.getProfile().name());
    siteLinkRepairs.add(
        cluster.getAcquirerLinks().closeLinks(node -> node.location() == site, acquirer));
  }

  private Predicate<Topology.Node> pickAtEachSite(Topology topology, Role role) {
    // The names of a site's nodes differ from the other site's only in their first letter.
    String suffix = pickElement(topology.getNodes(role)).name().substring(1);
    cluster.addTrace("Link fault of *" + suffix);
    return node -> node.name().endsWith(suffix);
  }

  private void scheduleRepair(long delayMs, Runnable repair) {
    repairs.add(repair);
    world.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
    }
  }

  private Set<KindCase> pickSubset(List<KindCase> kinds) {
    Set<KindCase> subset = EnumSet.of(pickElement(kinds));
    kinds.stream().filter(_ -> random.nextInt(4) == 0).forEach(subset::add);
    return subset;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
