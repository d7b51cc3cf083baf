package dev.lantern.common.security;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PeerTrustManagerTest {
  @TempDir private Path directory;
  private Secrets secrets;

  @BeforeEach
  void createCluster() throws IOException {
    secrets = createSecrets("cluster");
  }

  @ParameterizedTest
  @ValueSource(ints = {-10_000, -3, 0, 10_000})
  void acceptsANodeWhateverTheSystemClockShows(int errorDays) {
    WallClock clock = createClock(errorDays);
    assertThatCode(() -> checkPeer(secrets.getNodeIdentity("b-store"), clock))
        .doesNotThrowAnyException();

    clock.setReference(System.currentTimeMillis(), System.nanoTime());

    assertThatCode(() -> checkPeer(secrets.getNodeIdentity("b-store"), clock))
        .doesNotThrowAnyException();
  }

  @Test
  void refusesACertificateThatHasExpiredAtTheAgreedTime() {
    WallClock clock = createClock(0);
    clock.setReference(createClock(1000).getMillis(), System.nanoTime());

    assertThatThrownBy(() -> checkPeer(secrets.getNodeIdentity("b-store"), clock))
        .isInstanceOf(CertificateException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {-10_000, 0, 10_000})
  void refusesOtherCertificatesWhateverTheSystemClockShows(int errorDays) throws IOException {
    TlsIdentity foreignNode = createSecrets("other").getNodeIdentity("b-store");

    assertThatThrownBy(() -> checkPeer(foreignNode, createClock(errorDays)))
        .isInstanceOf(CertificateException.class);
    assertThatThrownBy(() -> checkPeer(secrets.getMerchantIdentity(), createClock(errorDays)))
        .isInstanceOf(CertificateException.class);
  }

  @Test
  @ExpectedToFail("F49: an unconfirmed clock counts until the node's own certificate has expired")
  void acceptsANodeWhoseCertificateExpiresBeforeItsOwnByAWrongClock() throws IOException {
    // The authority's certificate serves as one that expires later.
    Files.copy(
        secrets.getCaCertificateFile(),
        secrets.getNodeIdentity("witness-1").certificateFile(),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatCode(() -> checkPeer(secrets.getNodeIdentity("b-store"), createClock(1000)))
        .doesNotThrowAnyException();
  }

  private void checkPeer(TlsIdentity peer, WallClock clock) throws CertificateException {
    new PeerTrustManager(secrets, "witness-1", clock)
        .checkClientTrusted(Pem.readCertificates(peer.certificateFile()), "UNKNOWN");
  }

  private static WallClock createClock(int errorDays) {
    long errorMillis = Duration.ofDays(errorDays).toMillis();
    return new WallClock(() -> System.currentTimeMillis() + errorMillis, System::nanoTime);
  }

  private Secrets createSecrets(String name) throws IOException {
    ClusterConfiguration configuration =
        TestConfigurations.createConfiguration(directory.resolve(name));
    SecretsInitializer.createMissingSecrets(configuration);
    return new Secrets(configuration.secretsDirectory());
  }
}
