package dev.lantern.common.security;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.crypto.SecretKey;

/**
 * The AES-256 keys for card numbers.
 *
 * @param activeKeyId the key that encrypts; the others only decrypt
 */
public record CardKeyRing(
    int activeKeyId, Map<Integer, SecretKey> keysById, ClusterCardKeys clusterKeys) {
  /** The admin route on which a gateway reports its {@link Summary}. */
  public static final String ADMIN_PATH = "/v1/card-keys";

  /** Identifies the keys without revealing them. A check value is a prefix of the key's SHA-256. */
  public record Summary(int activeKeyId, Map<Integer, String> checkValuesById) {}

  public CardKeyRing {
    keysById = Map.copyOf(keysById);
    if (!keysById.containsKey(activeKeyId)) {
      throw new IllegalArgumentException(
          "activeKeyId=" + activeKeyId + " is not among the card keys " + keysById.keySet());
    }
  }

  public CardKeyRing(int activeKeyId, Map<Integer, SecretKey> keysById) {
    this(activeKeyId, keysById, ClusterCardKeys.UNKNOWN);
  }

  public CardKeyRing withClusterKeys(ClusterCardKeys newClusterKeys) {
    return new CardKeyRing(activeKeyId, keysById, newClusterKeys);
  }

  /**
   * Returns whether data of {@code epoch} that this ring cannot decrypt under {@code keyId} has a
   * key that an operator declared lost. A key that only this gateway lacks is not forgotten.
   */
  public boolean isKeyForgotten(int keyId, long epoch) {
    String recordedValue = clusterKeys.checkValuesById().get(keyId);
    SecretKey key = keysById.get(keyId);
    if (key == null) {
      return recordedValue == null && !clusterKeys.checkValuesById().isEmpty();
    }
    // A new key can have the id of a lost one.
    return epoch < clusterKeys.forgetEpoch()
        && (recordedValue == null || recordedValue.equals(Sha256.computeCheckValue(key)));
  }

  public SecretKey getActiveKey() {
    return findKey(activeKeyId).orElseThrow();
  }

  public Optional<SecretKey> findKey(int keyId) {
    return Optional.ofNullable(keysById.get(keyId));
  }

  public Summary createSummary() {
    Map<Integer, String> checkValuesById = new TreeMap<>();
    keysById.forEach((keyId, key) -> checkValuesById.put(keyId, Sha256.computeCheckValue(key)));
    return new Summary(activeKeyId, checkValuesById);
  }
}
