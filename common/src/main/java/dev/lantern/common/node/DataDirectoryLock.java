package dev.lantern.common.node;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.security.Secrets;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Reserves a directory for one process, for the cluster and the shard count that it was created
 * with, and for releases that understand its format.
 */
public final class DataDirectoryLock implements AutoCloseable {
  /** The count is in the name of an empty file, which damaged content cannot change. */
  private static final String MARKER_PREFIX = "payment-shard-count-";

  /** Follows the count in a second marker. Release 0.1.0 refuses that marker, and prints it. */
  private static final String FORMAT_INFIX = "-by-a-newer-release-in-format-";

  /** Precedes the id of a certificate authority of the cluster that owns the directory. */
  private static final String AUTHORITY_PREFIX = "cluster-authority-";

  private final Path directory;
  private final int paymentShardCount;
  private final FileChannel lockChannel;
  private final int formatVersion;

  public DataDirectoryLock(Path directory, int paymentShardCount) throws IOException {
    this.directory = directory;
    this.paymentShardCount = paymentShardCount;
    Path lockFile = Files.createDirectories(directory).resolve("node.lock");
    lockChannel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new OperationException("Directory " + directory + " is in use by another process");
      }
      formatVersion = checkMarkers(directory, paymentShardCount);
      createMarker(MARKER_PREFIX + paymentShardCount);
    } catch (IOException | OperationException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Returns the format version that the directory had when it was locked, or 0. */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Makes releases that predate {@code version} refuse the directory. Blocks. */
  public void pinFormatVersion(int version) throws IOException {
    createMarker(MARKER_PREFIX + paymentShardCount + FORMAT_INFIX + version);
  }

  /**
   * Records the authorities of {@code secrets}, or throws if the directory records only others.
   * Every cluster has its own authority. Its journal positions also exist in other clusters, so
   * replication cannot tell whose entries a directory holds.
   */
  public void bindToCluster(Secrets secrets) throws IOException {
    requireCluster(directory, secrets);
    recordAuthorities(secrets);
  }

  /** Records them without that check, for a caller with other proof of the directory's cluster. */
  public void recordAuthorities(Secrets secrets) throws IOException {
    for (String name : listAuthorityMarkers(secrets)) {
      createMarker(name);
    }
  }

  /**
   * Returns whether {@code directory} records authorities, and then throws if none is one of {@code
   * secrets}.
   */
  public static boolean requireCluster(Path directory, Secrets secrets) throws IOException {
    List<String> expectedNames = listAuthorityMarkers(secrets);
    List<String> names = new ArrayList<>();
    try (var markers = Files.newDirectoryStream(directory, AUTHORITY_PREFIX + "*")) {
      markers.forEach(marker -> names.add(marker.getFileName().toString()));
    }
    if (!names.isEmpty() && Collections.disjoint(names, expectedNames)) {
      throw new OperationException(
          ("Directory %s belongs to another cluster, or the certificate authority was replaced: it"
                  + " has the markers %s, but %s matches %s. Do not erase it: it may hold the only"
                  + " copy of approvals. After a replacement, add the old certificate to the end of"
                  + " ca.crt for one start, or delete only those markers. Otherwise check"
                  + " secrets_directory, and use another directory")
              .formatted(directory, names, secrets.getCaCertificateFile(), expectedNames));
    }
    return !names.isEmpty();
  }

  private static List<String> listAuthorityMarkers(Secrets secrets) throws IOException {
    return secrets.readAuthorityIds().stream().map(id -> AUTHORITY_PREFIX + id).toList();
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /**
   * Throws if {@code directory} was created with another count, with which idempotency keys would
   * hash to shards that never saw them, or is in the format of a newer release.
   */
  public static void requireShardCount(Path directory, int paymentShardCount) throws IOException {
    checkMarkers(directory, paymentShardCount);
  }

  /** Returns the highest format version among the markers. */
  private static int checkMarkers(Path directory, int paymentShardCount) throws IOException {
    int version = 0;
    try (var markers = Files.newDirectoryStream(directory, MARKER_PREFIX + "*")) {
      for (Path marker : markers) {
        String[] fields =
            marker
                .getFileName()
                .toString()
                .substring(MARKER_PREFIX.length())
                .split(FORMAT_INFIX, 2);
        if (!fields[0].equals(Integer.toString(paymentShardCount))) {
          throw new OperationException(
              "payment_shard_count is %d, but directory %s was created with %s"
                  .formatted(paymentShardCount, directory, fields[0]));
        }
        version = Math.max(version, fields.length == 1 ? 0 : Integer.parseInt(fields[1]));
      }
    }
    if (version > FormatVersions.CURRENT) {
      throw new OperationException(
          "Directory %s is in format %d, but this release supports up to %d: install a newer release"
              .formatted(directory, version, FormatVersions.CURRENT));
    }
    return version;
  }

  private void createMarker(String name) throws IOException {
    Path marker = directory.resolve(name);
    if (!Files.exists(marker)) {
      DurableFiles.syncPath(Files.createFile(marker));
      DurableFiles.syncPath(directory);
    }
  }
}
