package dev.lantern.common.security;

/** Overwrites card data in reused buffers. */
public final class Erasure {
  private static final byte[] ZEROS = new byte[1024];

  private Erasure() {}

  /** Without speculation, the JIT compiles {@code Arrays.fill} to a loop over single bytes. */
  public static void eraseBytes(byte[] bytes, int offset, int length) {
    for (int count = 0; count < length; count += ZEROS.length) {
      System.arraycopy(ZEROS, 0, bytes, offset + count, Math.min(ZEROS.length, length - count));
    }
  }
}
