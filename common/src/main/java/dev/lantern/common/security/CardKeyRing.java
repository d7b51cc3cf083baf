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
public record CardKeyRing(int activeKeyId, Map<Integer, SecretKey> keysById) {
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
