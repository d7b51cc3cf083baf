package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.storage.ShardStorage;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Opens a damaged database as a large one is opened, without reading it in full. A missed index
 * entry would charge a key twice, so each read must fail or be right, Bloom filters included.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DatabaseDamageTest {
  private static final int TRIAL_COUNT = Integer.getInteger("lantern.damage.trials", 100);
  private static final int ROWS_PER_CHECKPOINT = 1_000;
  private static final int CHECKPOINT_COUNT = 2;

  @TempDir private Path directory;

  @Test
  void failsOrAnswersAsOfOneCheckpoint() throws IOException, RocksDBException {
    RocksDB.loadLibrary();
    DatabaseOptions options = new DatabaseOptions();
    Map<String, byte[]> contentsByFile = createFiles(options);
    List<String> names = List.copyOf(contentsByFile.keySet());
    Random random = new Random(1);
    int readFailureCount = 0;

    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Path copy = Files.createDirectory(directory.resolve("copy"));
      for (String name : names) {
        byte[] content = contentsByFile.get(name).clone();
        if (name.equals(names.get(trial % names.size()))) {
          content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
        Files.write(copy.resolve(name), content);
      }
      try (Database database = Database.openDatabase(copy, options)) {
        checkRows(database);
      } catch (IOException | RocksDBException e) {
        assertThat(ShardDirectory.isCorruption(e)).as(e.toString()).isTrue();
      } catch (IllegalStateException e) {
        assertThat(copy.resolve(Database.CORRUPTION_MARKER)).as(e.getCause().toString()).exists();
        readFailureCount++;
      }
      DurableFiles.deleteRecursively(copy);
    }

    assertThat(readFailureCount).isPositive();
  }

  @Test
  void reportsEveryDamagedRecordTypeInTheManifest() throws IOException, RocksDBException {
    RocksDB.loadLibrary();
    DatabaseOptions options = new DatabaseOptions();
    Map<String, byte[]> contentsByFile = createFiles(options);
    String name = new String(contentsByFile.get("CURRENT"), StandardCharsets.US_ASCII).strip();
    byte[] manifest = contentsByFile.get(name);
    ByteBuffer headers = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
    Path original = directory.resolve("original");

    for (int offset = 0; offset < manifest.length; offset += 7 + headers.getShort(offset + 4)) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] content = manifest.clone();
        content[offset + 6] ^= (byte) (1 << bit);
        Files.write(original.resolve(name), content);

        assertThatThrownBy(() -> Database.openDatabase(original, options).close())
            .as("offset=%d bit=%d", offset, bit)
            .matches(Database::isCorruption);
      }
    }
  }

  private Map<String, byte[]> createFiles(DatabaseOptions options)
      throws IOException, RocksDBException {
    Path original = directory.resolve("original");
    try (Database database = Database.createDatabase(original, options)) {
      for (long index = 1; index <= CHECKPOINT_COUNT; index++) {
        WriteBuffer buffer = new WriteBuffer();
        for (long row = 1; row <= ROWS_PER_CHECKPOINT; row++) {
          long sequence = (index - 1) * ROWS_PER_CHECKPOINT + row;
          buffer.putRecord(sequence, createValue(sequence));
          buffer.putIndexEntry(computeHash(sequence), sequence);
          buffer.putEntry(Numbers.encodeKey(sequence), Optional.of(createValue(sequence)));
        }
        database.writeCheckpoint(
            buffer, LogPosition.newBuilder().setIndex(index).build(), ByteString.EMPTY);
      }
    }
    Map<String, byte[]> contentsByFile = new TreeMap<>();
    for (File file :
        original
            .toFile()
            .listFiles((_, name) -> name.matches(".*\\.(sst|keys)|MANIFEST.*|CURRENT"))) {
      contentsByFile.put(file.getName(), Files.readAllBytes(file.toPath()));
    }
    return contentsByFile;
  }

  /** An earlier checkpoint is right too: the journal supplies what follows it. */
  private static void checkRows(Database database) {
    long rowCount = database.readHeader().getPosition().getIndex() * ROWS_PER_CHECKPOINT;
    for (long sequence = 1; sequence <= CHECKPOINT_COUNT * ROWS_PER_CHECKPOINT; sequence++) {
      boolean isStored = sequence <= rowCount;
      assertThat(database.findIndexEntry(computeHash(sequence)))
          .isEqualTo(isStored ? sequence : ShardStorage.NO_SEQUENCE);
      assertThat(database.findValue(Table.ENTRIES, Numbers.encodeKey(sequence)))
          .isEqualTo(isStored ? createValue(sequence) : null);
    }
    List<Long> intactSequences = new ArrayList<>();
    Scans.scanRecords(
        database,
        List.of(),
        0,
        (sequence, record) ->
            Arrays.equals(record, createValue(sequence)) && intactSequences.add(sequence));
    assertThat(intactSequences).isEqualTo(LongStream.rangeClosed(1, rowCount).boxed().toList());
  }

  private static long computeHash(long sequence) {
    return sequence * 0x9E37_79B9_7F4A_7C15L;
  }

  private static byte[] createValue(long sequence) {
    return Numbers.encodeKey(computeHash(sequence));
  }
}
