package dev.lantern.gateway.api;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import java.util.List;

/**
 * The cluster's format, as one loop knows it. A request's retry can reach a gateway of the previous
 * release, so the API stores nothing that it would misread until the format is raised.
 */
final class ApiFormat {
  private ClusterView view = ClusterView.getDefaultInstance();

  void updateView(ClusterView newView) {
    view = newView;
  }

  boolean hasFormat4() {
    return ClusterFormat.hasFormat4(view);
  }

  boolean hasFormat5() {
    return ClusterFormat.hasFormat5(view);
  }

  /** Returns {@code ObjectDetails.has_charge_list} for the operation that {@code call} creates. */
  boolean hasChargeList(ApiCall call) {
    return call.includesLists() && hasFormat4();
  }

  /** Validates {@code expand} of a request that creates an operation. */
  Expansions parseExpansions(ApiCall call, List<String> knownPaths) {
    Expansions expansions = Expansions.parseExpansions(call.getParameters(), knownPaths);
    for (String path : expansions.paths()) {
      if (!path.equals(Expansions.PAYMENT_METHOD)) {
        requireFormat4("the expansion of " + path);
      }
    }
    return expansions;
  }

  /** Calls {@link #requireFormat4(String)} if {@code parameters} have any of {@code newKeys}. */
  void requireFormat4(Parameters parameters, List<String> newKeys) {
    if (!hasFormat4()) {
      parameters.getKeys().stream().filter(newKeys::contains).forEach(this::requireFormat4);
    }
  }

  /** Refuses with a retryable error, during an upgrade, a request that uses {@code feature}. */
  void requireFormat4(String feature) {
    if (!hasFormat4()) {
      throw new ApiException(ApiError.ofUpgrade("It uses " + feature + "."));
    }
  }
}
