package dev.lantern.sandbox.cluster;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Changes to the data directory of a stopped node. */
final class DiskImages {
  private static final int CORRUPTION_STRIDE_BYTES = 16 << 10;

  private final Path dataDirectory;
  private final Path savedDirectory;

  DiskImages(ManagedProcess node) {
    if (node.isRunning()) {
      throw new OperationException(node.name() + " is running; kill it first");
    }
    this.dataDirectory = node.directory().getDataDirectory(node.name());
    this.savedDirectory = node.directory().getRunDirectory().resolve(node.name() + ".disk");
  }

  void wipeDisk() throws IOException {
    DurableFiles.deleteRecursively(dataDirectory);
  }

  void saveDisk() throws IOException {
    copyTree(dataDirectory, savedDirectory);
  }

  void restoreDisk() throws IOException {
    copyTree(savedDirectory, dataDirectory);
  }

  /** Inverts one byte in every 16 KiB of every file, starting in the middle of the first. */
  void corruptDisk() throws IOException {
    for (Path path : listTree(dataDirectory)) {
      if (Files.isRegularFile(path)) {
        // The replicas of a generated ledger share files by hard links.
        Path copy = Files.copy(path, path.resolveSibling(path.getFileName() + ".copy"));
        Files.move(copy, path, StandardCopyOption.REPLACE_EXISTING);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          long length = file.length();
          long firstOffset = Math.min(length, CORRUPTION_STRIDE_BYTES) / 2;
          for (long offset = firstOffset; offset < length; offset += CORRUPTION_STRIDE_BYTES) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(~value);
          }
        }
      }
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    List<Path> paths = listTree(source);
    DurableFiles.deleteRecursively(target);
    for (Path path : paths) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new OperationException("There is no disk image in " + root);
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
