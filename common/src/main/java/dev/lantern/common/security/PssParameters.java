package dev.lantern.common.security;

import java.security.Key;
import java.security.interfaces.RSAKey;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PSSParameterSpec;

/** The parameters of RSA-PSS signatures. */
final class PssParameters {
  /** The name of the signature, and of the type of key that permits no other. */
  static final String ALGORITHM = "RSASSA-PSS";

  private PssParameters() {}

  static boolean isPssKey(Key key) {
    return key.getAlgorithm().equals(ALGORITHM);
  }

  /** RFC 8446, 4.2.3: the salt is as long as the digest. */
  static PSSParameterSpec createForTls(int digestBits) {
    String digest = "SHA-" + digestBits;
    return new PSSParameterSpec(
        digest,
        "MGF1",
        new MGF1ParameterSpec(digest),
        digestBits / Byte.SIZE,
        PSSParameterSpec.TRAILER_FIELD_BC);
  }

  /** Returns the parameters of TLS for the digest to which {@code key} is restricted, if any. */
  static PSSParameterSpec selectForKey(RSAKey key) {
    String digest =
        key.getParams() instanceof PSSParameterSpec restriction
            ? restriction.getDigestAlgorithm()
            : "";
    return createForTls(
        switch (digest) {
          case "SHA-384" -> 384;
          case "SHA-512" -> 512;
          default -> 256;
        });
  }
}
