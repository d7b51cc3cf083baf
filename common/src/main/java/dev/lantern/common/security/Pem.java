package dev.lantern.common.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.common.OperationException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Certificates and private keys in PEM files. */
final class Pem {
  private static final int LINE_LENGTH = 64;

  /** Text outside the block, such as the attributes that openssl prints, is not part of it. */
  private static final Pattern PRIVATE_KEY_BLOCK =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END");

  private static final Map<String, String> SIGNATURE_ALGORITHMS =
      Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA");

  private Pem() {}

  /** Returns the certificates in {@code file}, of which there is at least one. */
  static X509Certificate[] readCertificates(Path file) {
    InputStream text = new ByteArrayInputStream(Secrets.readSecret(file).getBytes(US_ASCII));
    try {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(text);
      if (certificates.isEmpty()) {
        throw new CertificateException("The file is empty");
      }
      return certificates.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new);
    } catch (CertificateException e) {
      throw new OperationException(file + " is not a PEM certificate", e);
    }
  }

  /** Returns the key of {@code identity}, which is verified to be that of its certificate. */
  static PrivateKey readPrivateKey(TlsIdentity identity) {
    PublicKey publicKey = readCertificates(identity.certificateFile())[0].getPublicKey();
    String algorithm = publicKey.getAlgorithm();
    Matcher block = PRIVATE_KEY_BLOCK.matcher(Secrets.readSecret(identity.privateKeyFile()));
    PrivateKey key;
    try {
      byte[] encodedKey = Base64.getMimeDecoder().decode(block.find() ? block.group(1) : "");
      key = KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new OperationException(
          identity.privateKeyFile() + " is not an unencrypted PKCS #8 " + algorithm + " key", e);
    }
    try {
      verifyKeyPair(key, publicKey);
    } catch (GeneralSecurityException e) {
      throw new OperationException(
          "Cannot use " + identity.privateKeyFile() + " with " + identity.certificateFile(), e);
    }
    return key;
  }

  /** TLS notices a mismatch only in each handshake. */
  private static void verifyKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    String algorithm = publicKey.getAlgorithm();
    Signature signature =
        Signature.getInstance(SIGNATURE_ALGORITHMS.getOrDefault(algorithm, algorithm));
    if (PssParameters.isPssKey(publicKey)) {
      signature.setParameter(PssParameters.selectForKey((RSAKey) publicKey));
    }
    signature.initSign(privateKey);
    signature.update(publicKey.getEncoded());
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    if (!signature.verify(signatureBytes)) {
      throw new InvalidKeyException("The private key is not that of the certificate");
    }
  }

  static byte[] encodeBlock(String label, byte[] content) {
    String body = Base64.getMimeEncoder(LINE_LENGTH, new byte[] {'\n'}).encodeToString(content);
    return ("-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n")
        .getBytes(US_ASCII);
  }
}
