package dev.lantern.payments.merchants;

import dev.lantern.payments.merchants.proto.GatewayValues;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.ClusterView;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Decides which check values of keys the system shard stores, for witnesses that are rebuilt. */
final class StoredGatewayValues {
  private StoredGatewayValues() {}

  /** Rebuilt witnesses can elect a wrong key, so only an operator's order changes a value. */
  static Optional<GatewayValues> findUpdate(GatewayValues stored, ClusterView view) {
    ClusterSettings settings = view.getSettings();
    if (settings.getPermanentNamesCount() == 0) {
      return Optional.empty();
    }
    Map<String, String> values =
        new TreeMap<>(settings.getReplacesStoredValues() ? Map.of() : stored.getValuesMap());
    for (String name : settings.getPermanentNamesList()) {
      values.putIfAbsent(name, settings.getGatewayValuesOrThrow(name));
    }
    return Optional.of(GatewayValues.newBuilder().putAllValues(values).build())
        .filter(updated -> !updated.equals(stored));
  }
}
