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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    this.directory = archive.getDirectory().resolve("segments");
    for (Path file : listFiles()) {
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      if (name.matches()) {
        revisionsByName.merge(name.group(2), Long.parseLong(name.group(1)), Math::max);
      }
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
    Path path = directory.resolve(formatName(name, revisionsByName.getOrDefault(name, 0L)));
    byte[] file = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    if (!matchesSegment(file, segment)) {
      throw new OperationException(
          path
              + " is missing or damaged. Delete it, and the next snapshot copies it again; or"
              + " replace it with the file "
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
