package dev.lantern.store.cold;

import dev.lantern.common.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects of one shard that this store has read back and verified, as empty files named {@code
 * NAME.REVISION}. Losing one costs a further read of its object. Thread-safe.
 */
final class VerifiedObjects {
  private static final Pattern MARKER_NAME = Pattern.compile("(.+)\\.(\\d{1,18})");

  private final Path directory;
  private final Map<String, Long> revisionsByName = new ConcurrentHashMap<>();

  VerifiedObjects(Path directory) throws IOException {
    this.directory = directory;
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> markers = Files.newDirectoryStream(directory)) {
        for (Path marker : markers) {
          Matcher name = MARKER_NAME.matcher(marker.getFileName().toString());
          if (name.matches()) {
            putRevision(name.group(1), Long.parseLong(name.group(2)));
          }
        }
      }
    }
  }

  OptionalLong findRevision(String name) {
    return revisionsByName.get(name) instanceof Long revision
        ? OptionalLong.of(revision)
        : OptionalLong.empty();
  }

  List<String> listNames() {
    return List.copyOf(revisionsByName.keySet());
  }

  synchronized void addObject(String name, long revision) throws IOException {
    DirectoryObjectStore.createDirectories(directory);
    Files.write(getMarker(name, revision), new byte[0]);
    DurableFiles.syncPath(directory);
    putRevision(name, revision);
  }

  /** Withdraws a verification without blocking, and returns its revision. */
  OptionalLong withdrawObject(String name) {
    return revisionsByName.remove(name) instanceof Long revision
        ? OptionalLong.of(revision)
        : OptionalLong.empty();
  }

  /** Completes {@link #withdrawObject}, unless the object has been verified again. */
  synchronized void deleteMarker(String name, long revision) throws IOException {
    if (!findRevision(name).equals(OptionalLong.of(revision))) {
      Files.deleteIfExists(getMarker(name, revision));
    }
  }

  private void putRevision(String name, long revision) throws IOException {
    if (revisionsByName.put(name, revision) instanceof Long previous && previous != revision) {
      Files.deleteIfExists(getMarker(name, previous));
    }
  }

  private Path getMarker(String name, long revision) {
    return directory.resolve(name + "." + revision);
  }
}
