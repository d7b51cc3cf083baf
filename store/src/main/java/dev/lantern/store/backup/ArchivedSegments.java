package dev.lantern.store.backup;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.payments.operation.Records;
import dev.lantern.replication.proto.SegmentRevision;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.store.proto.TableChunk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sealed segments in one shard's archive, which all of its snapshots share. A file is named
 * {@code rREVISION-NAME}, after its erasure revision. A snapshot lists its segments in its first
 * chunks.
 */
final class ArchivedSegments {
  private static final String LIST_TABLE = "segment_list";
  private static final Pattern FILE_NAME = Pattern.compile("r(\\d{1,18})-(.+)");

  /** Reads a segment from the cluster. */
  interface Source {
    byte[] readSegment(String name) throws IOException;
  }

  private final Path directory;
  private final Map<String, Long> revisionsByName = new HashMap<>();

  /** Lists the files that {@code archive} has now. */
  ArchivedSegments(ShardArchive archive) throws IOException {
    this.directory = getDirectory(archive);
    for (Path file : listFiles()) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        revisionsByName.merge(name.group(2), Long.parseLong(name.group(1)), Math::max);
      }
    }
  }

  /** Returns when a file of {@code archive}'s segments was last created or deleted. */
  static Optional<FileTime> findChangeTime(ShardArchive archive) throws IOException {
    try {
      return Optional.of(Files.getLastModifiedTime(getDirectory(archive)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns a snapshot's chunk that lists {@code segments}. A restore of 0.3.0 refuses it. */
  static ByteString encodeList(List<SegmentRevision> segments) {
    TableChunk.Builder chunk = TableChunk.newBuilder().setTable(LIST_TABLE);
    segments.forEach(segment ->
        chunk.addKeys(ByteString.copyFromUtf8(getName(segment))).addValues(segment.toByteString()));
    return chunk.build().toByteString();
  }

  /** Returns the segments that a snapshot's {@code chunk} lists, or none if it holds rows. */
  static List<SegmentRevision> decodeList(ByteString chunk) throws IOException {
    List<SegmentRevision> segments = new ArrayList<>();
    if (chunk.startsWith(encodeList(List.of()))) {
      for (ByteString value : TableChunk.parseFrom(chunk).getValuesList()) {
        segments.add(SegmentRevision.parseFrom(value));
      }
    }
    return segments;
  }

  static String getName(SegmentRevision segment) {
    return SegmentFormat.getFileName(segment.getSegment());
  }

  static boolean matchesSegment(byte[] file, SegmentRevision segment) {
    return SegmentFormat.matchesSegment(file, segment.getSegment(), Records::appendRetainedBytes);
  }

  /** Returns whether {@code segment} has a file. A restore accepts any erasure revision. */
  boolean hasSegment(SegmentRevision segment) {
    return revisionsByName.containsKey(getName(segment));
  }

  /**
   * Renames the file of {@code segment} if it is damaged or unreadable, and returns whether it did.
   * The next snapshot copies the segment again, and only then deletes the renamed file.
   */
  boolean quarantineIfDamaged(SegmentRevision segment, LongConsumer onRead) throws IOException {
    Path path = getPath(segment);
    try {
      byte[] file = Files.readAllBytes(path);
      boolean isIntact = matchesSegment(file, segment);
      onRead.accept(file.length);
      if (isIntact) {
        return false;
      }
    } catch (IOException e) {
      if (Files.notExists(path)) {
        return false;
      }
    }
    Files.move(path, Path.of(path + ".damaged"), StandardCopyOption.REPLACE_EXISTING);
    return true;
  }

  /** Copies {@code segment} unless it is here with its revision, and returns the bytes copied. */
  int copyIfOutdated(SegmentRevision segment, Source source) throws IOException {
    String name = getName(segment);
    if (revisionsByName.getOrDefault(name, -1L) >= segment.getErasureRevision()) {
      return 0;
    }
    byte[] file = source.readSegment(name);
    if (!matchesSegment(file, segment)) {
      throw new IOException("The store's segment name=" + name + " does not have its digest");
    }
    DurableFiles.replaceFile(
        PrivateFiles.createDirectories(directory)
            .resolve(formatName(name, segment.getErasureRevision())),
        file,
        "rw-------");
    revisionsByName.put(name, segment.getErasureRevision());
    return file.length;
  }

  /** Returns the verified content of a segment that a snapshot lists. */
  byte[] readSegment(SegmentRevision segment) throws IOException {
    String name = getName(segment);
    Path path = getPath(segment);
    byte[] file = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    if (!matchesSegment(file, segment)) {
      throw new OperationException(
          path
              + " is missing or damaged. While the cluster runs, 'lantern backup run' copies it"
              + " again; otherwise replace it with the file "
              + name
              + " of a store or of cold storage");
    }
    return file;
  }

  /** Deletes every file but the newest revisions of the segments with {@code names}. */
  void retainSegments(Set<String> names) throws IOException {
    for (Path file : listFiles()) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (!name.matches()
          || !names.contains(name.group(2))
          || Long.parseLong(name.group(1)) < revisionsByName.getOrDefault(name.group(2), 0L)) {
        Files.delete(file);
      }
    }
  }

  private static Path getDirectory(ShardArchive archive) {
    return archive.getDirectory().resolve("segments");
  }

  private Path getPath(SegmentRevision segment) {
    String name = getName(segment);
    return directory.resolve(formatName(name, revisionsByName.getOrDefault(name, 0L)));
  }

  private static String formatName(String name, long revision) {
    return "r" + revision + "-" + name;
  }

  private List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
        paths.forEach(files::add);
      }
    }
    return files;
  }
}
