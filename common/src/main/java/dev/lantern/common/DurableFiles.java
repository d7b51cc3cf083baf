package dev.lantern.common;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Creates or replaces {@code file} atomically.
   *
   * @param permissions such as {@code rw-------}
   */
  public static void replaceFile(Path file, byte[] content, String permissions) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(directory);
    Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
    try {
      Files.write(temporaryFile, content);
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
      syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
  }

  /** Fsyncs a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes {@code directory} and its content, if it exists. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
    syncPath(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
  }
}
