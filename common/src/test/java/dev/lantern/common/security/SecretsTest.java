package dev.lantern.common.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import javax.crypto.SecretKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretsTest {
  @TempDir private Path directory;
  private ClusterConfiguration configuration;
  private Secrets secrets;

  @BeforeEach
  void createSecrets() throws IOException {
    configuration = TestConfigurations.createConfiguration(directory);
    secrets = new Secrets(configuration.secretsDirectory());
    SecretsInitializer.createMissingSecrets(configuration);
  }

  @Test
  void issuesOnlyMissingCertificatesOnSecondRun() throws IOException {
    SecretKey fingerprintKey = secrets.deriveKey("fingerprint");
    Path certificate = secrets.getNodeIdentity("a-store").certificateFile();
    Files.delete(certificate);

    assertThat(SecretsInitializer.createMissingSecrets(configuration)).containsExactly(certificate);
    assertThat(secrets.deriveKey("fingerprint"))
        .isEqualTo(fingerprintKey)
        .isNotEqualTo(secrets.deriveKey("other"));
  }

  @Test
  void issuesRsaMerchantCertificateForTheSameHosts() throws Exception {
    TlsIdentity identity = secrets.getMerchantIdentity();
    X509Certificate original = Pem.readCertificates(identity.certificateFile())[0];

    SecretsInitializer.issueRsaMerchantCertificate(configuration, 2_048);

    X509Certificate issued = Pem.readCertificates(identity.certificateFile())[0];
    issued.verify(Pem.readCertificates(secrets.getCaCertificateFile())[0].getPublicKey());
    assertThat(((RSAKey) issued.getPublicKey()).getModulus().bitLength()).isEqualTo(2_048);
    assertThat(issued.getSubjectAlternativeNames())
        .containsExactlyElementsOf(original.getSubjectAlternativeNames());
  }

  @Test
  void refusesAnEcdsaKeyOfAnotherCertificate() {
    TlsIdentity identity =
        new TlsIdentity(
            secrets.getMerchantIdentity().certificateFile(),
            secrets.getNodeIdentity("a-store").privateKeyFile());

    assertThatThrownBy(() -> TlsContexts.createServerContext(identity))
        .hasRootCauseMessage("The private key is not that of the certificate");
  }

  @Test
  void readsAKeyBelowTheAttributesThatOpensslPrints() throws IOException {
    TlsIdentity identity = secrets.getMerchantIdentity();
    var expected = Pem.readPrivateKey(identity);
    Path file = identity.privateKeyFile();

    Files.writeString(file, "Bag Attributes\n    localKeyID: 01 02\n" + Files.readString(file));

    assertThat(Pem.readPrivateKey(identity)).isEqualTo(expected);
  }

  @Test
  void keepsTheAuthoritysKeyWhenItsCertificateIsMissing() throws IOException {
    Path keyFile = secrets.getCaIdentity().privateKeyFile();
    String expectedKey = Files.readString(keyFile);
    Files.delete(secrets.getCaCertificateFile());

    assertThatThrownBy(() -> SecretsInitializer.createMissingSecrets(configuration))
        .hasMessageContaining("ca.crt does not exist");
    assertThat(keyFile).hasContent(expectedKey);
  }

  @Test
  void neverReplacesLostKeyOfExistingCluster() throws IOException {
    Files.delete(secrets.getHmacKeyFile());

    SecretsInitializer.createMissingSecrets(configuration);

    assertThatThrownBy(() -> secrets.deriveKey("fingerprint"))
        .hasMessageContaining("hmac.key does not exist");
  }

  @Test
  void encryptsWithNewCardKeyOnlyAfterActivation() throws IOException {
    SecretKey firstKey = secrets.readCardKeys().getActiveKey();

    int keyId = SecretsInitializer.addCardKey(secrets);
    assertThat(secrets.readCardKeys().getActiveKey()).isEqualTo(firstKey);
    SecretsInitializer.activateCardKey(secrets, keyId);

    assertThat(secrets.readCardKeys().getActiveKey()).isNotEqualTo(firstKey);
    assertThat(secrets.readCardKeys().findKey(1)).contains(firstKey);
    assertThatThrownBy(() -> SecretsInitializer.activateCardKey(secrets, 9))
        .hasMessageContaining("9.key does not exist");
  }

  @Test
  void refusesAnAdminTokenOfTwoLinesWithoutShowingIt() throws IOException {
    String token = secrets.readAdminToken();
    Files.writeString(secrets.getAdminTokenFile(), token + "\nx\n");

    assertThatThrownBy(secrets::readAdminToken)
        .hasMessageContaining("admin.token must hold one line")
        .hasMessageNotContaining(token);
  }

  @Test
  void hidesSecretsFromOtherUsers() throws IOException {
    for (Path file :
        new Path[] {
          secrets.getAdminTokenFile(),
          secrets.getHmacKeyFile(),
          secrets.getCardKeyFile(1),
          secrets.getCaIdentity().privateKeyFile()
        }) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }
  }
}
