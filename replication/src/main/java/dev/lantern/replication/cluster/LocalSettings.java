package dev.lantern.replication.cluster;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.replication.proto.AcquirerIdentity;
import dev.lantern.replication.proto.NodeSettings;
import java.util.List;
import java.util.Locale;

/** Describes the settings and keys that a node runs with. */
public final class LocalSettings {
  private LocalSettings() {}

  /** Returns the settings that every gateway, store and log replica has. */
  public static NodeSettings.Builder describeNode(
      Topology topology, List<AcquirerProfile> acquirers) {
    NodeSettings.Builder settings = NodeSettings.newBuilder();
    topology.getNodes().stream()
        .filter(node -> node.role() != Role.WITNESS && node.role() != Role.EDGE)
        .forEach(node -> settings.putWorkerCounts(node.name(), node.workerCount()));
    for (AcquirerProfile profile : acquirers) {
      AcquirerProfile.Connection connection = profile.connection();
      settings.addAcquirers(
          AcquirerIdentity.newBuilder()
              .setName(profile.name())
              .setCaptureKind(profile.settlement().captureKind().name().toLowerCase(Locale.ROOT))
              .setAddress(connection.serverName() + " at " + connection.getEndpoint(Location.A)));
      if (profile.weight() > 0) {
        settings.addRoutedAcquirers(profile.name());
      }
    }
    return settings;
  }

  /** Adds a gateway's values to {@code settings}. */
  public static NodeSettings describeGateway(
      NodeSettings.Builder settings,
      boolean isSandbox,
      String hmacKeyCheckValue,
      CardKeyRing.Summary cardKeys) {
    settings
        .putGatewayValues("sandbox", Boolean.toString(isSandbox))
        .putGatewayValues("hmac.key", hmacKeyCheckValue)
        .addAllActiveNames(
            List.of("sandbox", "hmac.key", formatCardKeyName(cardKeys.activeKeyId())));
    cardKeys
        .checkValuesById()
        .forEach((keyId, value) -> settings.putGatewayValues(formatCardKeyName(keyId), value));
    return settings.build();
  }

  private static String formatCardKeyName(int keyId) {
    return "card-keys/" + keyId + ".key";
  }
}
