package dev.lantern.replication.gateway;

import dev.lantern.replication.proto.AcquirerDegradation;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ResponseCounts;
import java.util.List;

/** The gateway as its {@link GatewayWitnessClient} sees it. Called on the control loop. */
public interface GatewayHost {
  /** Receives complete, committed views in increasing revision order, possibly with gaps. */
  void updateView(ClusterView view);

  /** Receives each change of mode, after the view and the lease that caused it are in place. */
  void updateMode(GatewayMode mode);

  /** Returns the names of the acquirers whose links work, on a standby gateway too. */
  List<String> getReachableAcquirers();

  /** Returns the acquirers that are slow or failing, which only operators see. */
  default List<AcquirerDegradation> getDegradedAcquirers() {
    return List.of();
  }

  /** Returns how many merchant API requests have arrived, refused ones included. */
  long getMerchantRequestCount();

  /** Returns the responses so far, which only operators see. */
  default ResponseCounts getResponseCounts() {
    return ResponseCounts.getDefaultInstance();
  }

  /** Returns whether every worker loop has recently been too busy to answer the edges on time. */
  default boolean isSaturated() {
    return false;
  }

  /** Returns the measurements of each worker loop. */
  default List<IntentLatencies> getIntentLatencies() {
    return List.of();
  }

  /** Returns the operations that this gateway has admitted and whose outcome is not committed. */
  int getInFlightCount();

  /**
   * Returns the keys and settings in use, or the default instance if they are not to be checked.
   */
  default NodeSettings getSettings() {
    return NodeSettings.getDefaultInstance();
  }
}
