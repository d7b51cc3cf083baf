package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.OperationException;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.gateway.TestCertificates;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PSSParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An RSA key signs outside BoringSSL. The JDK's client verifies each kind of signature. */
final class RsaCertificateTest {
  @TempDir static Path directory;

  @BeforeAll
  static void createIdentities() throws Exception {
    writeIdentity(TlsIdentity.inDirectory(directory, "merchant"), "RSA", null);
    writeIdentity(TlsIdentity.inDirectory(directory, "other"), "RSA", null);
    writeIdentity(TlsIdentity.inDirectory(directory, "pss"), "RSASSA-PSS", null);
    writeIdentity(
        TlsIdentity.inDirectory(directory, "restricted-pss"),
        "RSASSA-PSS",
        new PSSParameterSpec("SHA-384", "MGF1", MGF1ParameterSpec.SHA384, 48, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "merchant, TLSv1.3, rsa_pss_rsae_sha256",
    "merchant, TLSv1.3, rsa_pss_rsae_sha384",
    "merchant, TLSv1.3, rsa_pss_rsae_sha512",
    "merchant, TLSv1.2, rsa_pss_rsae_sha256",
    "merchant, TLSv1.2, rsa_pkcs1_sha256",
    "merchant, TLSv1.2, rsa_pkcs1_sha384",
    "merchant, TLSv1.2, rsa_pkcs1_sha512",
    "pss, TLSv1.3, rsa_pss_pss_sha256",
    "pss, TLSv1.3, rsa_pss_pss_sha512",
    "restricted-pss, TLSv1.3, rsa_pss_pss_sha384"
  })
  void servesAClientThatOffersOnlyOneScheme(String identityName, String protocol, String scheme)
      throws IOException {
    TlsIdentity identity = TlsIdentity.inDirectory(directory, identityName);
    TestCertificates certificates = new TestCertificates(identity.certificateFile(), identity);
    try (EchoServer server =
            new EchoServer(
                certificates, certificates.createMerchantTls(), 1, HttpLimits.createDefaults(1));
        SSLSocket socket =
            (SSLSocket)
                server
                    .clientContext
                    .getSocketFactory()
                    .createSocket("localhost", server.getPort())) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setProtocols(new String[] {protocol});
      parameters.setSignatureSchemes(new String[] {scheme});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("GET /echo HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                  .readLine())
          .isEqualTo("HTTP/1.1 200 OK");
    }
  }

  @Test
  void refusesTheKeyOfAnotherCertificate() {
    Path certificate = TlsIdentity.inDirectory(directory, "merchant").certificateFile();
    Path otherKey = TlsIdentity.inDirectory(directory, "other").privateKeyFile();

    assertThatThrownBy(
            new TestCertificates(certificate, new TlsIdentity(certificate, otherKey))
                ::createMerchantTls)
        .isInstanceOf(OperationException.class)
        .hasMessageContaining("other.key")
        .hasRootCauseMessage("The private key is not that of the certificate");
  }

  private static void writeIdentity(
      TlsIdentity output, String algorithm, @Nullable PSSParameterSpec restriction)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(new RSAKeyGenParameterSpec(2_048, RSAKeyGenParameterSpec.F4, restriction));
    KeyPair keys = generator.generateKeyPair();
    X500Principal name = new X500Principal("CN=localhost");
    Instant now = Instant.now();
    // The client trusts this very certificate, and so does not verify its signature.
    PrivateKey issuerKey = KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate();
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(now.minus(Duration.ofDays(1))),
                Date.from(now.plus(Duration.ofDays(1))),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey))
            .getEncoded();
    writePem(output.certificateFile(), "CERTIFICATE", certificate);
    writePem(output.privateKeyFile(), "PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    Files.writeString(
        file,
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }
}
