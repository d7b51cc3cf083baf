package dev.lantern.store.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.store.proto.CheckpointHeader;
import dev.lantern.store.storage.index.CorruptFileException;
import dev.lantern.store.storage.index.IndexBatch;
import dev.lantern.store.storage.index.IndexCursor;
import dev.lantern.store.storage.index.KeyIndex;
import dev.lantern.store.storage.index.RunFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * An open RocksDB database, its key index and its segments. The shard's loop reads it; the storage
 * thread does the rest.
 */
final class Database implements AutoCloseable {
  /** A file that makes the next start treat the database as corrupt. */
  static final String CORRUPTION_MARKER = "CORRUPT";

  /** The format of release 0.1.0, and of a snapshot in rows: the key index is a table. */
  static final int ROW_FORMAT_VERSION = 1;

  static final int FORMAT_VERSION = 2;

  /** How RocksDB describes a failed read of a table or a manifest, before the system's reason. */
  private static final Pattern READ_FAILURE = Pattern.compile("While (pread|reading file)");

  private static final int IMAGE_PART_BYTES = 256 * 1024;
  private static final int MAX_RESERVED_BYTES = 64 << 20;

  private final Path directory;
  private final DatabaseOptions options;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final RocksDB rocks;
  private final ReadOptions latest = new ReadOptions();
  private final ErasureCompactor compactor = new ErasureCompactor(this);
  private final KeyIndex index;
  private final SegmentDirectory segments;

  private Database(Path directory, DatabaseOptions options, DBOptions openOptions)
      throws IOException, RocksDBException {
    this.directory = directory;
    this.options = options;
    List<ColumnFamilyDescriptor> descriptors = options.createFamilies();
    try {
      this.rocks = RocksDB.open(openOptions, directory.toString(), descriptors, families);
    } finally {
      // RocksDB has copied them.
      descriptors.forEach(descriptor -> descriptor.getOptions().close());
    }
    try {
      CheckpointHeader header =
          parseHeader(rocks.get(getFamily(Table.CHECKPOINT), latest, Numbers.encodeKey(0)));
      CommitMarker.checkHeader(directory, header);
      this.segments = new SegmentDirectory(directory);
      this.index =
          KeyIndex.openIndex(
              directory,
              header.getIndexBatchCount(),
              DatabaseOptions.drawMergeRatio(),
              options.filterBudget);
    } catch (IOException | RocksDBException | OperationException e) {
      closeRocks();
      throw e;
    }
  }

  static Database createDatabase(Path directory, DatabaseOptions options)
      throws IOException, RocksDBException {
    return new Database(directory, options, options.forNewDatabase);
  }

  static Database openDatabase(Path directory, DatabaseOptions options)
      throws IOException, RocksDBException {
    ManifestFraming.checkManifests(directory);
    return new Database(directory, options, options.forExistingDatabase);
  }

  /** Tells damaged or unreadable data from faults such as a full disk, which damage nothing. */
  static boolean isCorruption(Throwable error) {
    return error instanceof CorruptFileException
        || (error instanceof RocksDBException rocksError
            && rocksError.getStatus() != null
            && (rocksError.getStatus().getCode() == Status.Code.Corruption
                || READ_FAILURE.matcher(String.valueOf(error.getMessage())).find()));
  }

  Path getDirectory() {
    return directory;
  }

  SegmentDirectory getSegments() {
    return segments;
  }

  ErasureCompactor getCompactor() {
    return compactor;
  }

  RocksDB getRocks() {
    return rocks;
  }

  ColumnFamilyHandle getFamily(Table table) {
    return families.get(table.ordinal());
  }

  byte @Nullable [] findValue(Table table, byte[] key) {
    return findValue(table, latest, key);
  }

  long findIndexEntry(long hash) {
    try {
      return index.findSequence(hash);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Captures the key index as of {@code header}, which is that of the newest checkpoint. */
  IndexCursor openIndexCursor(CheckpointHeader header) {
    try {
      return index.openCursor(header.getIndexBatchCount());
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Stores entries of the key index. A restart discards them until {@link #commitHeader}. */
  void addIndexBatch(IndexBatch batch) {
    try {
      index.addBatch(batch);
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /** Lets the key index merge its batches. No checkpoint may be in progress. */
  void startIndexMerges() {
    index.commitBatches();
  }

  RocksIterator openIterator(Table table, ReadOptions readOptions) {
    return rocks.newIterator(getFamily(table), readOptions);
  }

  /** Returns whether {@code iterator} is at a row, and throws if it stopped because of an error. */
  boolean hasRow(RocksIterator iterator) {
    if (iterator.isValid()) {
      return true;
    }
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  CheckpointHeader readHeader() {
    return readHeader(latest);
  }

  CheckpointHeader readHeader(ReadOptions readOptions) {
    return parseHeader(findValue(Table.CHECKPOINT, readOptions, Numbers.encodeKey(0)));
  }

  private CheckpointHeader parseHeader(byte @Nullable [] bytes) {
    if (bytes == null) {
      return CheckpointHeader.getDefaultInstance();
    }
    CheckpointHeader header =
        MessageTypes.parseMessage(
            CheckpointHeader.getDefaultInstance(), ByteString.copyFrom(bytes));
    if (header.getFormatVersion() < ROW_FORMAT_VERSION
        || header.getFormatVersion() > FORMAT_VERSION) {
      throw new OperationException(
          "%s has format version %d, but this release reads versions 1 to %d"
              .formatted(directory, header.getFormatVersion(), FORMAT_VERSION));
    }
    return header;
  }

  /** Reads the image. No checkpoint may be in progress. */
  ByteString readImage() {
    List<ByteString> parts = new ArrayList<>();
    int partCount = readHeader().getImagePartCount();
    for (int number = 1; number <= partCount; number++) {
      byte[] part = findValue(Table.CHECKPOINT, Numbers.encodeKey(number));
      parts.add(UnsafeByteOperations.unsafeWrap(Objects.requireNonNull(part)));
    }
    return ByteString.copyFrom(parts);
  }

  /** Stores {@code buffer}, {@code image} and {@code position} atomically and durably. */
  void writeCheckpoint(WriteBuffer buffer, LogPosition position, ByteString image) {
    ColumnFamilyHandle family = getFamily(Table.CHECKPOINT);
    int partCount = Math.ceilDiv(image.size(), IMAGE_PART_BYTES);
    addIndexBatch(buffer.indexBatch);
    // A batch that grows is copied, and takes a page fault for each page of each copy.
    int reservedBytes = (int) Math.min(buffer.getByteCount() + image.size(), MAX_RESERVED_BYTES);
    try (WriteBatch batch = new WriteBatch(reservedBytes)) {
      buffer.addRowsTo(batch, this);
      for (int number = 1; number <= partCount; number++) {
        int endOffset = Math.min(image.size(), number * IMAGE_PART_BYTES);
        ByteString part = image.substring((number - 1) * IMAGE_PART_BYTES, endOffset);
        batch.put(family, Numbers.encodeKey(number), part.toByteArray());
      }
      for (int number = readHeader().getImagePartCount(); number > partCount; number--) {
        batch.delete(family, Numbers.encodeKey(number));
      }
      commitHeader(
          batch, CheckpointHeader.newBuilder().setPosition(position).setImagePartCount(partCount));
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  /** Stores rows, which are durable after {@link #commitHeader}. */
  void writeBatch(WriteBatch batch) throws RocksDBException {
    rocks.write(options.forWrites, batch);
  }

  /** Atomically commits {@code batch}, all earlier rows and index batches, and {@code header}. */
  void commitHeader(WriteBatch batch, CheckpointHeader.Builder header) throws RocksDBException {
    header.setFormatVersion(FORMAT_VERSION).setIndexBatchCount(index.getBatchCount());
    batch.put(getFamily(Table.CHECKPOINT), Numbers.encodeKey(0), header.build().toByteArray());
    writeBatch(batch);
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      rocks.flush(flush, families);
      CommitMarker.writeMarker(directory, header.build());
    } catch (IOException e) {
      throw recordFailure(e);
    }
  }

  /**
   * Creates {@code target} as a database at the last checkpoint, whose position it returns. Tables
   * and runs are hard links, and segments are left out. No checkpoint may be in progress.
   */
  LogPosition linkCheckpoint(Path target) throws IOException, RocksDBException {
    try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
      checkpoint.createCheckpoint(target.toString());
    }
    index.linkFiles(target);
    CheckpointHeader header = readHeader();
    CommitMarker.writeMarker(target, header);
    return header.getPosition();
  }

  boolean isMarkedCorrupt() {
    return Files.exists(directory.resolve(CORRUPTION_MARKER));
  }

  /** Reads every block, and throws if one is damaged. A segment is only quarantined. */
  void verifyChecksums() throws IOException, RocksDBException {
    rocks.verifyChecksum();
    for (Path file : index.listFiles()) {
      RunFile.verifyFile(file, _ -> {});
    }
    for (Path file : segments.listFiles()) {
      segments.quarantineIfDamaged(file.getFileName().toString(), SegmentFormat::isIntact);
    }
  }

  /** Returns the live table files, index runs and segments. */
  List<Path> listDataFiles() {
    List<Path> files = new ArrayList<>(index.listFiles());
    files.addAll(segments.listFiles());
    rocks.getLiveFilesMetaData().forEach(file -> files.add(Path.of(file.path(), file.fileName())));
    return files;
  }

  /** Returns the size of the table files, the key index and the segments. */
  long getStoredBytes() {
    try {
      return rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size")
          + index.getStoredBytes()
          + segments.getStoredBytes();
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  @Override
  public void close() throws IOException {
    closeRocks();
    index.close();
    segments.close();
  }

  private void closeRocks() {
    latest.close();
    rocks.cancelAllBackgroundWork(true);
    compactor.close();
    families.forEach(ColumnFamilyHandle::close);
    rocks.close();
  }

  private byte @Nullable [] findValue(Table table, ReadOptions readOptions, byte[] key) {
    try {
      return rocks.get(getFamily(table), readOptions, key);
    } catch (RocksDBException e) {
      throw recordFailure(e);
    }
  }

  /** Returns the exception that stops the process, after marking corruption for the next start. */
  IllegalStateException recordFailure(Exception cause) {
    IllegalStateException failure =
        new IllegalStateException("Storage failed in " + directory, cause);
    if (isCorruption(cause)) {
      try {
        Files.writeString(directory.resolve(CORRUPTION_MARKER), cause + "\n");
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }
}
