package dev.lantern.common.security;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.netty.handler.ssl.OpenSslPrivateKeyMethod;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.PSSParameterSpec;
import java.util.Map;
import javax.net.ssl.SSLEngine;

/**
 * Makes the RSA signatures of a server's handshakes with AWS-LC. The signature is most of a
 * handshake's cost, and BoringSSL does not use AVX-512 for it (journal/edge.md). Thread-safe.
 */
final class RsaSigner implements OpenSslPrivateKeyMethod {
  private static final AmazonCorrettoCryptoProvider PROVIDER =
      AmazonCorrettoCryptoProvider.INSTANCE;

  private static final Map<Integer, PSSParameterSpec> PSS_SCHEMES =
      Map.of(
          SSL_SIGN_RSA_PSS_RSAE_SHA256, PssParameters.createForTls(256),
          SSL_SIGN_RSA_PSS_RSAE_SHA384, PssParameters.createForTls(384),
          SSL_SIGN_RSA_PSS_RSAE_SHA512, PssParameters.createForTls(512));

  /** For TLS 1.2. RFC 9155 forbids the remaining scheme, which uses SHA-1. */
  private static final Map<Integer, String> PKCS1_SCHEMES =
      Map.of(
          SSL_SIGN_RSA_PKCS1_SHA256, "SHA256withRSA",
          SSL_SIGN_RSA_PKCS1_SHA384, "SHA384withRSA",
          SSL_SIGN_RSA_PKCS1_SHA512, "SHA512withRSA");

  /** In the provider's own form, which a signature would otherwise have to parse. */
  private final PrivateKey key;

  RsaSigner(PrivateKey rsaKey) throws GeneralSecurityException {
    if (PROVIDER.getLoadingError() instanceof Throwable error) {
      throw new NoSuchAlgorithmException("Cannot load the native library of AWS-LC", error);
    }
    key = (PrivateKey) KeyFactory.getInstance("RSA", PROVIDER).translateKey(rsaKey);
  }

  @Override
  public byte[] sign(SSLEngine engine, int scheme, byte[] input) throws GeneralSecurityException {
    Signature signature;
    if (PSS_SCHEMES.get(scheme) instanceof PSSParameterSpec parameters) {
      signature = Signature.getInstance(PssParameters.ALGORITHM, PROVIDER);
      signature.setParameter(parameters);
    } else if (PKCS1_SCHEMES.get(scheme) instanceof String algorithm) {
      signature = Signature.getInstance(algorithm, PROVIDER);
    } else {
      throw new SignatureException("Unsupported TLS signature scheme=" + scheme);
    }
    signature.initSign(key);
    signature.update(input);
    return signature.sign();
  }

  @Override
  public byte[] decrypt(SSLEngine engine, byte[] input) throws GeneralSecurityException {
    throw new NoSuchAlgorithmException("No cipher suite with RSA key exchange is enabled");
  }
}
