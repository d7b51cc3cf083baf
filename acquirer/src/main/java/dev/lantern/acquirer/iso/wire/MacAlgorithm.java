package dev.lantern.acquirer.iso.wire;

import java.util.List;
import org.bouncycastle.crypto.Mac;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.engines.DESEngine;
import org.bouncycastle.crypto.macs.CMac;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.macs.ISO9797Alg3Mac;
import org.bouncycastle.crypto.params.KeyParameter;

/** The message authentication codes that hosts use. */
public enum MacAlgorithm {
  /** ISO 9797-1 algorithm 3 with DES and zero padding, which is also ANSI X9.19. */
  RETAIL(8, List.of(16, 24)),
  AES_CMAC(16, List.of(16, 24, 32)),
  HMAC_SHA256(32, List.of(16, 24, 32, 48, 64));

  private final int byteCount;

  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  private final List<Integer> keySizes;

  MacAlgorithm(int byteCount, List<Integer> keySizes) {
    this.byteCount = byteCount;
    this.keySizes = keySizes;
  }

  /** Returns the size of a MAC before it is truncated to its field. */
  public int getByteCount() {
    return byteCount;
  }

  Mac createMac(byte[] key) {
    if (!keySizes.contains(key.length)) {
      throw new IllegalArgumentException(
          "The MAC key has " + key.length + " bytes; expected one of " + keySizes);
    }
    Mac mac =
        switch (this) {
          case RETAIL -> new ISO9797Alg3Mac(new DESEngine());
          case AES_CMAC -> new CMac(AESEngine.newInstance());
          case HMAC_SHA256 -> new HMac(new SHA256Digest());
        };
    mac.init(new KeyParameter(key));
    return mac;
  }
}
