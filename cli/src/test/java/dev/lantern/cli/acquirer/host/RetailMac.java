package dev.lantern.cli.acquirer.host;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/** ANSI X9.19 from the JDK's block cipher alone. Keys have 16 bytes. */
final class RetailMac {
  private static final int BLOCK_BYTES = 8;

  private RetailMac() {}

  /** Chains the blocks under the key's first half, and encrypts the last one under all of it. */
  static byte[] computeMac(byte[] key, byte[] content) throws GeneralSecurityException {
    byte[] blocks = Arrays.copyOf(content, Math.ceilDiv(content.length, BLOCK_BYTES) * BLOCK_BYTES);
    Cipher single = createCipher(key, 0);
    byte[] state = new byte[BLOCK_BYTES];
    for (int offset = 0; offset < blocks.length; offset += BLOCK_BYTES) {
      for (int index = 0; index < BLOCK_BYTES; index++) {
        state[index] ^= blocks[offset + index];
      }
      state =
          offset + BLOCK_BYTES < blocks.length ? single.doFinal(state) : encryptBlocks(key, state);
    }
    return state;
  }

  static byte[] encryptBlocks(byte[] key, byte[] blocks) throws GeneralSecurityException {
    return createCipher(key, BLOCK_BYTES).doFinal(blocks);
  }

  /** Triple DES whose middle key starts at {@code middleOffset}; with 0 it is single DES. */
  @SuppressWarnings("InsecureCryptoUsage") // The standard prescribes it.
  private static Cipher createCipher(byte[] key, int middleOffset) throws GeneralSecurityException {
    byte[] keys = new byte[3 * BLOCK_BYTES];
    System.arraycopy(key, 0, keys, 0, BLOCK_BYTES);
    System.arraycopy(key, middleOffset, keys, BLOCK_BYTES, BLOCK_BYTES);
    System.arraycopy(key, 0, keys, 2 * BLOCK_BYTES, BLOCK_BYTES);
    Cipher cipher = Cipher.getInstance("DESede/ECB/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(keys, "DESede"));
    return cipher;
  }
}
