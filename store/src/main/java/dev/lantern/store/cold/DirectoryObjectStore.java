package dev.lantern.store.cold;

import dev.lantern.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps each object as a file. Several stores may share {@code directory}. */
public record DirectoryObjectStore(Path directory) implements ObjectStore {
  @Override
  public String getLocation() {
    return directory.toUri().getPath().replaceFirst("/$", "");
  }

  @Override
  public Optional<byte[]> readObject(String key) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(directory.resolve(key)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> listKeys(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(prefix))) {
      return files.map(file -> prefix + file.getFileName()).sorted().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public void writeObject(String key, byte[] content) throws IOException {
    Path file = directory.resolve(key);
    createDirectories(Objects.requireNonNull(file.getParent()));
    DurableFiles.replaceFile(file, content, "rw-------");
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Path file = directory.resolve(key);
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncPath(Objects.requireNonNull(file.getParent()));
    }
  }

  /** Creates {@code path} and its ancestors durably. */
  static void createDirectories(Path path) throws IOException {
    if (!Files.isDirectory(path) && path.toAbsolutePath().getParent() instanceof Path parent) {
      createDirectories(parent);
      Files.createDirectories(path);
      DurableFiles.syncPath(parent);
    }
  }
}
