package dev.lantern.replication.cluster;

import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.AcquirerIdentity;
import dev.lantern.replication.proto.ClusterAcquirer;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Compares one node's settings with the cluster's. A conflict reads as a phrase after its name. */
public final class SettingsRules {
  private static final String RETIREMENT_STEPS =
      "Restore its entry. To retire an acquirer, set its weight to 0 and restart the stores and"
          + " gateways, wait until its authorizations are captured or canceled, run 'lantern"
          + " settlement close' and close its exceptions; only then remove or change it";

  private SettingsRules() {}

  /** Returns whether some node can no longer send or settle an operation of {@code acquirer}. */
  public static boolean isRetired(ClusterView view, String acquirer) {
    int index = findAcquirerIndex(view, acquirer);
    return index >= 0
        && view.getSettings().getAcquirers(index).getState() == ClusterAcquirer.State.RETIRED;
  }

  /**
   * Returns whether a node has dropped {@code acquirer}, and the witnesses are yet to retire it.
   */
  public static boolean isRetiring(ClusterView view, String acquirer) {
    int index = findAcquirerIndex(view, acquirer);
    return index >= 0 && view.getSettings().getAcquirers(index).getIsRetiring();
  }

  /**
   * Returns whether some nodes have yet to get {@code acquirer}. Nothing stops the others from
   * dropping it again, so the ledger must not come to depend on it.
   */
  public static boolean isBeingAdded(ClusterView view, String acquirer) {
    return isUnlisted(view, acquirer);
  }

  /**
   * Returns whether the witnesses have listed the cluster's acquirers, without {@code acquirer}.
   */
  public static boolean isUnlisted(ClusterView view, String acquirer) {
    return view.getSettings().getAcquirersCount() > 0 && findAcquirerIndex(view, acquirer) < 0;
  }

  /** Returns the index of {@code acquirer} among the cluster's acquirers, or -1. */
  public static int findAcquirerIndex(ClusterView view, String acquirer) {
    ClusterSettings settings = view.getSettings();
    for (int index = 0; index < settings.getAcquirersCount(); index++) {
      if (settings.getAcquirers(index).getIdentity().getName().equals(acquirer)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the acquirer called {@code name} in {@code settings}. */
  public static Optional<AcquirerIdentity> findAcquirer(NodeSettings settings, String name) {
    return settings.getAcquirersList().stream().filter(it -> it.getName().equals(name)).findFirst();
  }

  /**
   * Returns whether {@code settings} has {@code expected}, with its capture kind if that is known.
   */
  public static boolean hasAcquirer(NodeSettings settings, AcquirerIdentity expected) {
    String kind = expected.getCaptureKind();
    return findAcquirer(settings, expected.getName())
        .filter(local -> kind.isEmpty() || kind.equals(local.getCaptureKind()))
        .isPresent();
  }

  static Optional<String> findConflict(Role role, NodeSettings local, ClusterSettings cluster) {
    return findWorkerConflict(local, cluster)
        .or(() -> role == Role.GATEWAY ? findValueConflict(local, cluster) : Optional.empty())
        .or(() ->
            role == Role.LOG_REPLICA
                ? Optional.empty()
                : findAcquirerConflict(local, cluster, role == Role.STORE));
  }

  private static Optional<String> findWorkerConflict(NodeSettings local, ClusterSettings cluster) {
    for (Map.Entry<String, Integer> entry : new TreeMap<>(local.getWorkerCountsMap()).entrySet()) {
      int expected = cluster.getWorkerCountsOrDefault(entry.getKey(), entry.getValue());
      if (expected != entry.getValue()) {
        return Optional.of(
            "has worker_count=%d for node %s, but the cluster has %d"
                .formatted(entry.getValue(), entry.getKey(), expected));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findValueConflict(NodeSettings local, ClusterSettings cluster) {
    for (String name : cluster.getPermanentNamesList()) {
      if (!local.containsGatewayValues(name)) {
        return Optional.of(
            "lacks " + name + ", which stored cards need: copy it from another gateway");
      }
    }
    for (Map.Entry<String, String> entry : new TreeMap<>(local.getGatewayValuesMap()).entrySet()) {
      String name = entry.getKey();
      String expected = cluster.getGatewayValuesOrDefault(name, "");
      boolean isUsed =
          local.getActiveNamesList().contains(name)
              || cluster.getPermanentNamesList().contains(name);
      if (isUsed && cluster.getGatewayValuesCount() > 0 && !expected.equals(entry.getValue())) {
        return Optional.of(
            expected.isEmpty()
                ? "encrypts with " + name + ", which most gateways lack: copy it to all of them"
                : "has another %s (%s) than the cluster (%s): copy it from a healthy gateway"
                    .formatted(name, entry.getValue(), expected));
      }
    }
    return Optional.empty();
  }

  /** Describes how the acquirers of {@code local} contradict the cluster's, if they do. */
  public static Optional<String> findAcquirerConflict(NodeSettings local, ClusterSettings cluster) {
    return findAcquirerConflict(local, cluster, false);
  }

  private static Optional<String> findAcquirerConflict(
      NodeSettings local, ClusterSettings cluster, boolean isStore) {
    for (ClusterAcquirer entry : cluster.getAcquirersList()) {
      AcquirerIdentity expected = entry.getIdentity();
      Optional<AcquirerIdentity> found = findAcquirer(local, expected.getName());
      Optional<String> newName =
          found.isPresent() ? Optional.empty() : findNewName(local, cluster, expected);
      if (newName.isPresent()) {
        return Optional.of(
            "has renamed acquirer %s to %s, but payments and batches are stored under the old name: restore it"
                .formatted(expected.getName(), newName.get()));
      }
      // No gateway serves meanwhile, and a leader leaves the acquirer's work as it is.
      boolean isExcused = isStore && entry.getIsUnconfigured() && found.isEmpty();
      if (entry.getState() == ClusterAcquirer.State.IN_USE
          && !hasAcquirer(local, expected)
          && !isExcused) {
        String difference =
            found
                .map(it ->
                    "has capture_kind=%s in place of %s for"
                        .formatted(it.getCaptureKind(), expected.getCaptureKind()))
                .orElse("lacks");
        return Optional.of(
            "%s acquirer %s, which takes payments or has unfinished ones. %s"
                .formatted(difference, expected.getName(), RETIREMENT_STEPS));
      }
    }
    return Optional.empty();
  }

  /** Finds a local acquirer that the cluster does not know, at the address of {@code missing}. */
  private static Optional<String> findNewName(
      NodeSettings local, ClusterSettings cluster, AcquirerIdentity missing) {
    return local.getAcquirersList().stream()
        .filter(acquirer -> acquirer.getAddress().equals(missing.getAddress()))
        .map(AcquirerIdentity::getName)
        .filter(name ->
            cluster.getAcquirersList().stream()
                .noneMatch(known -> known.getIdentity().getName().equals(name)))
        .findFirst();
  }
}
