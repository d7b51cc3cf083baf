package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.replication.journal.Disk;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaFile;
import dev.lantern.replication.proto.DeltaList;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.storage.SegmentFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One shard's deltas and segments on a log replica's disk. A list file names the valid ones, and is
 * replaced only after they are durable. Used on the journal's background thread.
 */
final class TailArchive {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{0,99}");
  private static final String SUFFIX = ".tail";
  private static final String LIST_NAME = "LIST";
  private static final String NEW_LIST_NAME = "NEW";

  private final Disk disk;
  private final String prefix;
  private final long maxDeltaBytes;

  /** A delta grows to about {@code maxDeltaBytes}, which a stale store holds in memory. */
  TailArchive(Disk disk, int shard, long maxDeltaBytes) {
    this.disk = disk;
    this.prefix = "shard-" + shard + "-";
    this.maxDeltaBytes = maxDeltaBytes;
  }

  /** Callable from any thread. */
  boolean hasFiles() {
    try {
      return disk.listFiles().stream().anyMatch(this::isOwnFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<SnapshotFile> listFiles(DeltaList list) {
    List<SnapshotFile> files = new ArrayList<>(list.getSegmentsList());
    list.getDeltasList().forEach(delta -> files.addAll(DeltaFormat.listFiles(delta)));
    return files;
  }

  /** Returns the stored list, and deletes all other files. */
  DeltaList recoverList() throws IOException {
    ByteString file =
        disk.listFiles().contains(getDiskName(LIST_NAME))
            ? readRange(LIST_NAME, 0, Integer.MAX_VALUE)
            : ByteString.EMPTY;
    DeltaList list =
        DeltaFormat.isIntact(file)
            ? DeltaFormat.decodeFile(DeltaList.getDefaultInstance(), file)
            : writeList(listIntactSegments());
    deleteOtherFiles(listFiles(list).stream().map(SnapshotFile::getName).toList());
    return list;
  }

  ByteString readRange(String name, long offset, int byteCount) throws IOException {
    return UnsafeByteOperations.unsafeWrap(disk.readBytes(getDiskName(name), offset, byteCount));
  }

  /** Yields nothing if the index file {@code name} is damaged. */
  Optional<KeyFilter> buildFilter(String name) throws IOException {
    return Optional.of(readRange(name, 0, Integer.MAX_VALUE))
        .filter(file -> IndexFiles.computeId(file) == IndexFiles.parseId(name))
        .map(
            file -> new KeyFilter(DeltaFormat.decodeFile(TableChanges.getDefaultInstance(), file)));
  }

  /** Stores an offered delta, and returns the new list. */
  DeltaList addDelta(DeltaList list, Delta offered, Map<String, ByteString> files)
      throws IOException {
    writeVerifiedFiles(files);
    DeltaList.Builder result = list.toBuilder();
    offered.getSegmentsList().stream()
        .filter(segment -> files.containsKey(segment.getName()))
        .forEach(result::addSegments);
    int lastIndex = list.getDeltasCount() - 1;
    if (lastIndex >= 0
        && list.getDeltas(lastIndex).getEnd().equals(offered.getStart())
        && DeltaFormat.countBytes(list.getDeltas(lastIndex)) < maxDeltaBytes) {
      result.setDeltas(lastIndex, extendDelta(list.getDeltas(lastIndex), offered));
    } else {
      result.addDeltas(offered);
    }
    return writeList(result.build());
  }

  /** Stores the segments in {@code files}, which {@code list} lacks, and returns the new list. */
  DeltaList addSegments(DeltaList list, Map<String, ByteString> files) throws IOException {
    writeVerifiedFiles(files);
    DeltaList.Builder result = list.toBuilder();
    files.forEach(
        (name, file) -> result.addSegmentsBuilder().setName(name).setByteCount(file.size()));
    return writeList(result.build());
  }

  DeltaList writeList(DeltaList list) throws IOException {
    writeFile(NEW_LIST_NAME, DeltaFormat.encodeFile(list));
    disk.renameFile(getDiskName(NEW_LIST_NAME), getDiskName(LIST_NAME));
    return list;
  }

  /** Deletes every file of the shard except the list and {@code retainedNames}. */
  void deleteOtherFiles(List<String> retainedNames) throws IOException {
    Set<String> retainedDiskNames = new HashSet<>(Set.of(getDiskName(LIST_NAME)));
    retainedNames.forEach(name -> retainedDiskNames.add(getDiskName(name)));
    for (String name : disk.listFiles()) {
      if (isOwnFile(name) && !retainedDiskNames.contains(name)) {
        disk.deleteFile(name);
      }
    }
  }

  /**
   * Replaces a damaged or missing list. Its deltas are lost, but a segment or an index file can be
   * the last copy.
   */
  private DeltaList listIntactSegments() throws IOException {
    DeltaList.Builder list = DeltaList.newBuilder();
    for (String diskName : disk.listFiles()) {
      String name =
          isOwnFile(diskName)
              ? diskName.substring(prefix.length(), diskName.length() - SUFFIX.length())
              : "";
      if (name.endsWith(SegmentFiles.NAME_SUFFIX) || IndexFiles.isIndexFile(name)) {
        ByteString file = readRange(name, 0, Integer.MAX_VALUE);
        if (DeltaFormat.isIntact(name, file)) {
          list.addSegmentsBuilder().setName(name).setByteCount(file.size());
        }
      }
    }
    return list.build();
  }

  private void writeVerifiedFiles(Map<String, ByteString> files) throws IOException {
    for (Map.Entry<String, ByteString> file : files.entrySet()) {
      verifyFile(file.getKey(), file.getValue());
      writeFile(file.getKey(), file.getValue());
    }
  }

  private Delta extendDelta(Delta delta, Delta next) throws IOException {
    Delta.Builder extended =
        delta.toBuilder()
            .setEnd(next.getEnd())
            .setSealedEndSequence(next.getSealedEndSequence())
            .addAllSegments(next.getSegmentsList())
            .addAllIndexFiles(next.getIndexFilesList())
            .clearRecentFiles()
            .clearTableFiles()
            .clearRecordFiles();
    delta.getRecordFilesList().stream()
        .filter(file -> file.getLastSequence() >= Math.max(1, next.getSealedEndSequence()))
        .forEach(extended::addRecordFiles);
    long indexedStart =
        next.getIndexFilesCount() == 0 ? Long.MAX_VALUE : next.getIndexFiles(0).getStartIndex();
    delta.getRecentFilesList().stream()
        .filter(file -> file.getStartIndex() < indexedStart)
        .forEach(extended::addRecentFiles);
    List<DeltaFile> tableFiles = new ArrayList<>(delta.getTableFilesList());
    tableFiles.addAll(next.getTableFilesList());
    mergeNewestFiles(tableFiles, extended);
    return extended
        .addAllTableFiles(tableFiles)
        .addAllRecentFiles(next.getRecentFilesList())
        .addAllRecordFiles(next.getRecordFilesList())
        .build();
  }

  /** Merges files of similar size, so that each byte is rewritten a logarithmic number of times. */
  private void mergeNewestFiles(List<DeltaFile> files, Delta.Builder delta) throws IOException {
    int firstIndex = files.size() - 1;
    long byteCount = files.getLast().getFile().getByteCount();
    while (firstIndex > 0) {
      long olderBytes = files.get(firstIndex - 1).getFile().getByteCount();
      if (olderBytes > 2 * byteCount || olderBytes + byteCount > maxDeltaBytes) {
        break;
      }
      byteCount += olderBytes;
      firstIndex--;
    }
    List<DeltaFile> inputs = files.subList(firstIndex, files.size());
    List<ByteString> contents = new ArrayList<>();
    for (DeltaFile input : inputs.size() > 1 ? inputs : List.<DeltaFile>of()) {
      contents.add(readRange(input.getFile().getName(), 0, Integer.MAX_VALUE));
    }
    // A damaged input stays as it is, and a stale store then rejects the delta.
    if (!contents.isEmpty() && contents.stream().allMatch(DeltaFormat::isIntact)) {
      ByteString content = DeltaFormat.mergeTableFiles(contents);
      DeltaFile merged =
          DeltaFormat.describeFile("tables", inputs.getFirst().getStartIndex(), delta, content)
              .build();
      writeFile(merged.getFile().getName(), content);
      inputs.clear();
      files.add(merged);
    }
  }

  /** An earlier file of the same name, from an interrupted write, could be longer. */
  private void writeFile(String name, ByteString content) throws IOException {
    if (disk.listFiles().contains(getDiskName(name))) {
      disk.deleteFile(getDiskName(name));
    }
    disk.writeDurably(getDiskName(name), 0, content.asReadOnlyByteBuffer());
  }

  private boolean isOwnFile(String diskName) {
    return diskName.startsWith(prefix) && diskName.endsWith(SUFFIX);
  }

  /** The source's copy can be damaged, and this one could later be the last. */
  private static void verifyFile(String name, ByteString content) throws IOException {
    if (!DeltaFormat.isIntact(name, content) || !FILE_NAME.matcher(name).matches()) {
      throw new IOException("The received file with name=" + name + " is not valid");
    }
  }

  private String getDiskName(String name) {
    return prefix + name + SUFFIX;
  }
}
