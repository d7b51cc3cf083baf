package dev.lantern.replication.cluster;

import dev.lantern.replication.proto.ClusterView;

/** Tells a shard's new leader whether its journal may have lost entries (S5). */
public final class Recoveries {
  private Recoveries() {}

  /**
   * Returns whether {@code view} has a recovery other than the one with {@code recordedId}. A
   * witness of format 2 stored its hold without an id, so such a hold counts in every term.
   */
  public static boolean hasUnrecordedRecovery(ClusterView view, long recordedId) {
    return (view.getRecoveryId() != 0 && view.getRecoveryId() != recordedId)
        || (view.getRecoveryHold() && view.getRecoveryId() == 0);
  }
}
