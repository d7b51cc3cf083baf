package dev.lantern.common.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The layout of the secrets directory. Each secret is read on demand, so a machine holds only the
 * files that its role uses: no store has a card key, and no node has the authority's private key.
 */
public final class Secrets {
  static final int KEY_BYTES = 32;

  private static final String KEY_SUFFIX = ".key";

  private final Path directory;

  public Secrets(Path directory) {
    this.directory = directory;
  }

  public Path getCaCertificateFile() {
    return getCaIdentity().certificateFile();
  }

  /** Returns an id of the key of each authority in {@code ca.crt}: two while one is replaced. */
  public List<String> readAuthorityIds() {
    return Stream.of(Pem.readCertificates(getCaCertificateFile()))
        .map(certificate -> Sha256.computeCheckValue(certificate.getPublicKey()))
        .toList();
  }

  /** Returns the authority's files. Its private key belongs on no node. */
  public TlsIdentity getCaIdentity() {
    return TlsIdentity.inDirectory(directory, "ca");
  }

  /** Returns the certificate for a node's peer and admin ports. */
  public TlsIdentity getNodeIdentity(String node) {
    return TlsIdentity.inDirectory(directory.resolve("nodes"), node);
  }

  /** Returns the certificate that gateways present to merchants. */
  public TlsIdentity getMerchantIdentity() {
    return TlsIdentity.inDirectory(directory, "merchant");
  }

  public String readAdminToken() {
    String token = readSecret(getAdminTokenFile());
    if (token.length() < KEY_BYTES) {
      throw new OperationException(
          getAdminTokenFile() + " must hold at least " + KEY_BYTES + " characters");
    }
    // The HTTP client's error about an invalid header would contain the token.
    if (token.chars().anyMatch(character -> character < ' ' || character > '~')) {
      throw new OperationException(getAdminTokenFile() + " must hold one line of printable ASCII");
    }
    return token;
  }

  /** Returns what a node needs to verify the admin token, which it need not hold itself. */
  public byte[] readAdminTokenHash() {
    return Files.exists(getAdminTokenFile())
        ? hashAdminToken(readAdminToken())
        : readKey(getAdminTokenHashFile());
  }

  public static byte[] hashAdminToken(String token) {
    return Sha256.createDigest().digest(token.getBytes(UTF_8));
  }

  /**
   * Returns the token that permits only reading metrics. It follows from the admin token's hash, so
   * nodes need no further file, and it reveals neither the hash nor the admin token.
   */
  public static String deriveMetricsToken(byte[] adminTokenHash) {
    return HexFormat.of().formatHex(deriveBytes(adminTokenHash, "metrics token", KEY_BYTES));
  }

  /** Returns an HMAC-SHA-256 key that is the same on every node and differs for each purpose. */
  public SecretKey deriveKey(String purpose) {
    return new SecretKeySpec(
        deriveBytes(readKey(getHmacKeyFile()), purpose, KEY_BYTES), "HmacSHA256");
  }

  static byte[] deriveBytes(byte[] secret, String purpose, int byteCount) {
    HKDFParameterSpec parameters =
        HKDFParameterSpec.ofExtract().addIKM(secret).thenExpand(purpose.getBytes(UTF_8), byteCount);
    try {
      return KDF.getInstance("HKDF-SHA256").deriveData(parameters);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HKDF-SHA256 is unavailable", e);
    }
  }

  /** Reads the card keys as they are on disk now. */
  public CardKeyRing readCardKeys() {
    String activeKeyId = readSecret(getActiveCardKeyFile());
    Map<Integer, SecretKey> keysById = new HashMap<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(getCardKeyDirectory(), "[0-9]*" + KEY_SUFFIX)) {
      for (Path file : files) {
        int keyId = Integer.parseInt(file.getFileName().toString().replace(KEY_SUFFIX, ""));
        keysById.put(keyId, new SecretKeySpec(readKey(file), "AES"));
      }
      return new CardKeyRing(Integer.parseInt(activeKeyId), keysById);
    } catch (IOException | IllegalArgumentException e) {
      throw new OperationException("Cannot read the card keys in " + getCardKeyDirectory(), e);
    }
  }

  Path getDirectory() {
    return directory;
  }

  public Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  Path getMetricsTokenFile() {
    return directory.resolve("metrics.token");
  }

  Path getAdminTokenHashFile() {
    return directory.resolve("admin.sha256");
  }

  Path getHmacKeyFile() {
    return directory.resolve("hmac.key");
  }

  Path getCardKeyDirectory() {
    return directory.resolve("card-keys");
  }

  Path getCardKeyFile(int keyId) {
    return getCardKeyDirectory().resolve(keyId + KEY_SUFFIX);
  }

  Path getActiveCardKeyFile() {
    return getCardKeyDirectory().resolve("active");
  }

  static String readSecret(Path file) {
    if (!Files.exists(file)) {
      throw new OperationException(
          file + " does not exist: copy it from the machine on which 'lantern init' created it");
    }
    try {
      return Files.readString(file).strip();
    } catch (IOException e) {
      throw new OperationException("Cannot read " + file, e);
    }
  }

  private static byte[] readKey(Path file) {
    String text = readSecret(file);
    if (text.length() != 2 * KEY_BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new OperationException(file + " must hold " + 2 * KEY_BYTES + " hexadecimal digits");
    }
    return HexFormat.of().parseHex(text);
  }
}
