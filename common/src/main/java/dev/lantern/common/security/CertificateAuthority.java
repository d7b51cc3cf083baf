package dev.lantern.common.security;

import dev.lantern.common.DurableFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The cluster's own certificate authority. Keys are ECDSA P-256 unless a method says RSA. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3650);
  private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(825);

  /** Lets nodes whose wall clocks are hours behind accept a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(2);

  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  /** Loads the authority of {@code secrets}. */
  public CertificateAuthority(Secrets secrets) {
    this.certificate = Pem.readCertificates(secrets.getCaCertificateFile())[0];
    this.privateKey = Pem.readPrivateKey(secrets.getCaIdentity());
  }

  /** Writes a new self-signed authority to {@code output}. */
  public static void createAuthority(TlsIdentity output) throws IOException {
    X500Principal name = new X500Principal("CN=Lantern cluster authority");
    try {
      KeyPair keys = generateEcdsaKeyPair();
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys.getPublic(), AUTHORITY_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeIdentity(output, builder, keys.getPrivate(), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("Cannot create " + output.certificateFile(), e);
    }
  }

  /** Issues a certificate for {@code hosts} that no node accepts as a peer's. */
  public void issueServerCertificate(String name, Collection<String> hosts, TlsIdentity output)
      throws IOException {
    issueCertificate(
        new X500Principal("CN=" + name),
        hosts,
        generateEcdsaKeyPair(),
        output,
        KeyPurposeId.id_kp_serverAuth);
  }

  /** Like {@link #issueServerCertificate}, with an RSA key of {@code keyBits}. */
  void issueRsaServerCertificate(
      String name, Collection<String> hosts, int keyBits, TlsIdentity output) throws IOException {
    KeyPair keys =
        generateKeyPair("RSA", new RSAKeyGenParameterSpec(keyBits, RSAKeyGenParameterSpec.F4));
    issueCertificate(
        new X500Principal("CN=" + name), hosts, keys, output, KeyPurposeId.id_kp_serverAuth);
  }

  /** Issues the certificate with which {@code node} proves its name to its peers. */
  public void issueNodeCertificate(String node, Collection<String> hosts, TlsIdentity output)
      throws IOException {
    issueCertificate(
        NodeNames.toSubject(node),
        hosts,
        generateEcdsaKeyPair(),
        output,
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
  }

  private void issueCertificate(
      X500Principal subject,
      Collection<String> hosts,
      KeyPair keys,
      TlsIdentity output,
      KeyPurposeId... purposes)
      throws IOException {
    GeneralName[] names =
        hosts.stream().distinct().map(CertificateAuthority::toName).toArray(GeneralName[]::new);
    try {
      X500Principal issuer = certificate.getSubjectX500Principal();
      X509v3CertificateBuilder builder =
          createBuilder(issuer, subject, keys.getPublic(), CERTIFICATE_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      writeIdentity(output, builder, keys.getPrivate(), privateKey);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("Cannot create " + output.certificateFile(), e);
    }
  }

  private static GeneralName toName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateEcdsaKeyPair() {
    return generateKeyPair("EC", new ECGenParameterSpec("secp256r1"));
  }

  private static KeyPair generateKeyPair(String algorithm, AlgorithmParameterSpec parameters) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
      generator.initialize(parameters);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot generate a key with algorithm=" + algorithm, e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration lifetime)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  /** Writes the certificate last, because its presence marks the identity as complete. */
  private static void writeIdentity(
      TlsIdentity output,
      X509v3CertificateBuilder builder,
      PrivateKey subjectKey,
      PrivateKey issuerKey)
      throws IOException, OperatorCreationException {
    byte[] encoded =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)).getEncoded();
    DurableFiles.replaceFile(
        output.privateKeyFile(),
        Pem.encodeBlock("PRIVATE KEY", subjectKey.getEncoded()),
        "rw-------");
    DurableFiles.replaceFile(
        output.certificateFile(), Pem.encodeBlock("CERTIFICATE", encoded), "rw-r--r--");
  }
}
