package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;

/** Tells when the start of a surviving journal is no valid base (R4). */
public final class RebuiltJournals {
  private RebuiltJournals() {}

  /**
   * Returns whether the standby can lack the start of the journal of {@code store} at {@code site}.
   * A trimmed journal starts at or before a base. One that replaces a lost journal starts at the
   * store's checkpoint, which can have committed through the log replicas alone. So does one that
   * starts at a snapshot.
   *
   * @param hasRebuiltStart the journal's own record of that, which outlasts the witnesses' state. A
   *     journal of release 0.4.0 has none.
   */
  public static boolean mayStartAfterStandby(
      ShardConfiguration configuration, Member store, Location site, boolean hasRebuiltStart) {
    return configuration.getAdoptSurvivors()
        && (hasRebuiltStart || hasReplacedDisk(configuration, store, site));
  }

  private static boolean hasReplacedDisk(
      ShardConfiguration configuration, Member store, Location site) {
    return configuration.getInstalledSite().equals(site.getLabel())
        && configuration.getInSyncList().stream()
            .anyMatch(member ->
                member.getNode().equals(store.getNode())
                    && member.getDiskId() != store.getDiskId());
  }
}
