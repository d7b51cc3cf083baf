package dev.lantern.replication.cluster;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.common.security.ClusterCardKeys;
import dev.lantern.replication.proto.AcquirerIdentity;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Describes the settings and keys that a node runs with. */
public final class LocalSettings {
  private static final Pattern CARD_KEY_NAME = Pattern.compile("card-keys/(\\d+)\\.key");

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

  /** Rebuilt witnesses learn the recorded keys from shard 0 during their recovery hold. */
  public static ClusterCardKeys readClusterKeys(ClusterView view) {
    ClusterSettings settings = view.getSettings();
    if (view.getRecoveryHold() && !settings.getReplacesStoredValues()) {
      return ClusterCardKeys.UNKNOWN;
    }
    Map<Integer, String> checkValuesById = new HashMap<>();
    settings
        .getGatewayValuesMap()
        .forEach((name, value) -> {
          Matcher matcher = CARD_KEY_NAME.matcher(name);
          if (matcher.matches()) {
            checkValuesById.put(Integer.parseInt(matcher.group(1)), value);
          }
        });
    return new ClusterCardKeys(checkValuesById, settings.getForgetEpoch());
  }

  private static String formatCardKeyName(int keyId) {
    return "card-keys/" + keyId + ".key";
  }
}
