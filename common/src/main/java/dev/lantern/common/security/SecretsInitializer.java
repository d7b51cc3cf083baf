package dev.lantern.common.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.config.ServiceAddress;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/** Creates secrets. It never replaces one, because stored data depends on the keys. */
public final class SecretsInitializer {
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1");
  private static final String MERCHANT_SUBJECT = "Lantern merchant API";
  private static final SecureRandom RANDOM = new SecureRandom();

  private SecretsInitializer() {}

  /**
   * Creates the keys of a new cluster, and the certificates that {@code configuration} lacks.
   * Derives the nodes' hash of the admin token and the metrics token again, in case an operator has
   * replaced the admin token.
   *
   * @return the certificates that were issued
   */
  public static List<Path> createMissingSecrets(ClusterConfiguration configuration)
      throws IOException {
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    List<Path> issuedFiles = new ArrayList<>();
    if (!Files.exists(secrets.getCaCertificateFile())) {
      requireUnusedAuthorityKey(configuration, secrets);
      createClusterKeys(secrets);
      issuedFiles.add(secrets.getCaCertificateFile());
    }
    if (Files.exists(secrets.getAdminTokenFile())) {
      byte[] tokenHash = secrets.readAdminTokenHash();
      writeSecret(secrets.getAdminTokenHashFile(), HexFormat.of().formatHex(tokenHash));
      writeSecret(secrets.getMetricsTokenFile(), Secrets.deriveMetricsToken(tokenHash));
    }
    for (NodeConfiguration node : configuration.nodes()) {
      TlsIdentity identity = secrets.getNodeIdentity(node.name());
      if (!Files.exists(identity.certificateFile())) {
        List<String> hosts = new ArrayList<>(LOOPBACK_HOSTS);
        hosts.add(node.admin().advertised().host());
        new CertificateAuthority(secrets).issueNodeCertificate(node.name(), hosts, identity);
        issuedFiles.add(identity.certificateFile());
      }
    }
    TlsIdentity merchantIdentity = secrets.getMerchantIdentity();
    if (!Files.exists(merchantIdentity.certificateFile())) {
      new CertificateAuthority(secrets)
          .issueServerCertificate(
              MERCHANT_SUBJECT, listMerchantHosts(configuration), merchantIdentity);
      issuedFiles.add(merchantIdentity.certificateFile());
    }
    return issuedFiles;
  }

  /**
   * Waits until no other process is changing the secrets in {@code directory}. Closing the result
   * releases the lock.
   */
  public static Closeable lockDirectory(Path directory) throws IOException {
    Path lockFile = Files.createDirectories(directory).resolve(".lock");
    FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return channel;
  }

  /** Replaces the merchant certificate with one whose key is RSA, as many public ones are. */
  public static void issueRsaMerchantCertificate(ClusterConfiguration configuration, int keyBits)
      throws IOException {
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    new CertificateAuthority(secrets)
        .issueRsaServerCertificate(
            MERCHANT_SUBJECT,
            listMerchantHosts(configuration),
            keyBits,
            secrets.getMerchantIdentity());
  }

  /** Adds a card key that decrypts but does not yet encrypt, and returns its id. */
  public static int addCardKey(Secrets secrets) throws IOException {
    // Reading first names a directory that is not a cluster's, before the lock creates it.
    secrets.readCardKeys();
    try (Closeable _ = lockDirectory(secrets.getDirectory())) {
      int keyId = Collections.max(secrets.readCardKeys().keysById().keySet()) + 1;
      createRandomSecret(secrets.getCardKeyFile(keyId));
      return keyId;
    }
  }

  /** Makes {@code keyId} the key that encrypts. */
  public static void activateCardKey(Secrets secrets, int keyId) throws IOException {
    if (!Files.exists(secrets.getCardKeyFile(keyId))) {
      throw new OperationException(secrets.getCardKeyFile(keyId) + " does not exist");
    }
    writeSecret(secrets.getActiveCardKeyFile(), Integer.toString(keyId));
  }

  /** Creates the authority last: once it exists, a missing key is an error and not a new start. */
  public static void createClusterKeys(Secrets secrets) throws IOException {
    createRandomSecret(secrets.getAdminTokenFile());
    createRandomSecret(secrets.getHmacKeyFile());
    if (!Files.exists(secrets.getActiveCardKeyFile())) {
      createRandomSecret(secrets.getCardKeyFile(1));
      activateCardKey(secrets, 1);
    }
    CertificateAuthority.createAuthority(secrets.getCaIdentity());
  }

  /** A key that has signed nothing is what an interrupted first run leaves. */
  private static void requireUnusedAuthorityKey(
      ClusterConfiguration configuration, Secrets secrets) {
    Path keyFile = secrets.getCaIdentity().privateKeyFile();
    if (Files.exists(keyFile)
        && configuration.nodes().stream()
            .anyMatch(
                node -> Files.exists(secrets.getNodeIdentity(node.name()).certificateFile()))) {
      throw new OperationException(
          "%s does not exist: copy it from any node, or move %s away to create a new authority"
              .formatted(secrets.getCaCertificateFile(), keyFile));
    }
  }

  private static List<String> listMerchantHosts(ClusterConfiguration configuration) {
    List<String> hosts = new ArrayList<>(LOOPBACK_HOSTS);
    configuration.sites().values().forEach(site -> hosts.add(site.merchantAddress().host()));
    for (NodeConfiguration node : configuration.nodes()) {
      ServiceAddress merchant = node.merchant();
      if (merchant != null) {
        hosts.add(merchant.advertised().host());
      }
    }
    return hosts;
  }

  private static void createRandomSecret(Path file) throws IOException {
    if (!Files.exists(file)) {
      byte[] secret = new byte[Secrets.KEY_BYTES];
      RANDOM.nextBytes(secret);
      writeSecret(file, HexFormat.of().formatHex(secret));
    }
  }

  private static void writeSecret(Path file, String text) throws IOException {
    DurableFiles.replaceFile(file, (text + "\n").getBytes(US_ASCII), "rw-------");
  }
}
