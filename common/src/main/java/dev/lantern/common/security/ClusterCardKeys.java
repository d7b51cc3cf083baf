package dev.lantern.common.security;

import java.util.Map;

/**
 * What the witnesses have recorded of the card keys. A key is recorded before it encrypts.
 *
 * @param checkValuesById empty while the recorded keys are unknown
 * @param forgetEpoch the epoch that {@code rebuild-witnesses --forget-keys} started, or 0
 */
public record ClusterCardKeys(Map<Integer, String> checkValuesById, long forgetEpoch) {
  public static final ClusterCardKeys UNKNOWN = new ClusterCardKeys(Map.of(), 0);

  public ClusterCardKeys {
    checkValuesById = Map.copyOf(checkValuesById);
  }
}
