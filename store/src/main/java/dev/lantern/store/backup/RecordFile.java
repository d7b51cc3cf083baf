package dev.lantern.store.backup;

import dev.lantern.common.Checksums;
import dev.lantern.store.proto.BackupRecord;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** The format of backup files: magic, version, then records with a length and a CRC-32C. */
final class RecordFile {
  private static final int MAGIC = 0x4C_4E_42_4B; // "LNBK"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_RECORD_BYTES = 64 << 20;

  interface RecordVisitor {
    void visitRecord(BackupRecord record) throws IOException;
  }

  private RecordFile() {}

  /** Visits the records before the first damaged one, and returns whether none was damaged. */
  static boolean visitRecords(Path file, RecordVisitor visitor) throws IOException {
    return visitRecords(file, () -> true, visitor);
  }

  /** Does the same, but ends early once {@code shouldContinue} is false. */
  static boolean visitRecords(Path file, BooleanSupplier shouldContinue, RecordVisitor visitor)
      throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      // The archive's format marker has already refused the files of a newer release.
      if (input.readInt() != MAGIC || input.readInt() != VERSION) {
        return false;
      }
      for (long remainingBytes = Files.size(file) - HEADER_BYTES;
          remainingBytes > 0 && shouldContinue.getAsBoolean(); ) {
        int length = input.readInt();
        int checksum = input.readInt();
        if (length <= 0 || length > MAX_RECORD_BYTES) {
          return false;
        }
        byte[] payload = input.readNBytes(length);
        if (Checksums.computeCrc32c(payload) != checksum) {
          return false;
        }
        visitor.visitRecord(BackupRecord.parseFrom(payload));
        remainingBytes -= HEADER_BYTES + length;
      }
      return true;
    } catch (EOFException e) {
      return false;
    }
  }

  /** Creates a file, or empties an existing one. */
  static final class Writer implements AutoCloseable {
    private final FileChannel channel;

    Writer(Path file) throws IOException {
      channel = PrivateFiles.createFile(file);
      writeFrame(MAGIC, VERSION, new byte[0]);
    }

    void appendRecord(BackupRecord record) throws IOException {
      byte[] payload = record.toByteArray();
      writeFrame(payload.length, Checksums.computeCrc32c(payload), payload);
    }

    long getByteCount() throws IOException {
      return channel.position();
    }

    void syncRecords() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      try (channel) {
        syncRecords();
      }
    }

    private void writeFrame(int firstWord, int secondWord, byte[] payload) throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + payload.length);
      bytes.putInt(firstWord).putInt(secondWord).put(payload).flip();
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }
  }
}
