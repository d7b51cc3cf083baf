package dev.lantern.store.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.lantern.store.proto.CheckpointHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A file with the journal index of a database's last checkpoint. RocksDB takes a damaged record
 * length in its manifest for an interrupted write, and silently opens an earlier state. The file
 * reveals that. It needs no fsync, because a stale or empty one is only a lower bound.
 */
final class CommitMarker {
  private static final String FILE_NAME = "COMMITTED";

  private CommitMarker() {}

  /** Records {@code header}, which must already be durable. */
  static void writeMarker(Path directory, CheckpointHeader header) throws IOException {
    byte[] content = Numbers.encodeKey(header.getPosition().getIndex());
    Files.write(directory.resolve(FILE_NAME), content, CREATE, WRITE);
  }

  /** Throws a corruption error if a later checkpoint than {@code header} was recorded. */
  static void checkHeader(Path directory, CheckpointHeader header)
      throws IOException, RocksDBException {
    Path file = directory.resolve(FILE_NAME);
    long committedIndex =
        Files.exists(file)
            ? Numbers.decodeNumber(DataFiles.readRange(file, 0, (int) Files.size(file)))
            : 0;
    if (header.getPosition().getIndex() < committedIndex) {
      throw new RocksDBException(
          "The checkpoint at index=%d precedes committedIndex=%d"
              .formatted(header.getPosition().getIndex(), committedIndex),
          new Status(Status.Code.Corruption, Status.SubCode.None, FILE_NAME));
    }
  }
}
