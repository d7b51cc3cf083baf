package dev.lantern.store.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;

/** Creates the archive's files so that only their owner can read them, whatever the umask. */
final class PrivateFiles {
  private static final FileAttribute<Set<PosixFilePermission>> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
  private static final FileAttribute<Set<PosixFilePermission>> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents. Existing ones keep their permissions. */
  static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(directory, DIRECTORY_MODE);
  }

  /** Restricts {@code directory} and its files, which an earlier release left readable by all. */
  static void restrictDirectory(Path directory) throws IOException {
    Files.setPosixFilePermissions(directory, DIRECTORY_MODE.value());
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.setPosixFilePermissions(file, FILE_MODE.value());
      }
    }
  }

  /** Creates {@code file}, or empties it, for writing. */
  static FileChannel createFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE),
        FILE_MODE);
  }
}
