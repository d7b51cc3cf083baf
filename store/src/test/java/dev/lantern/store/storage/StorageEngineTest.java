package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.SnapshotWriter;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the engine with {@link MemoryShardStorage}, which receives the same writes. */
class StorageEngineTest {
  private static final byte[] MAX_KEY = {-1, -1, -1};

  private final TestLoop loop = new TestLoop();
  private final Random random = new Random(7);
  private final ShardStorage model = createModel();
  private final List<Long> unusedSequences = new ArrayList<>();
  @TempDir private Path directory;
  private StorageEngine engine;
  private ShardStorage storage;

  @BeforeEach
  void openStorage() throws IOException {
    LongStream.rangeClosed(1, 6_000).forEach(n -> unusedSequences.add(n + (n / 2_000 << 32)));
    Collections.shuffle(unusedSequences, random);
    engine = new StorageEngine(directory);
    storage = engine.openShard(1, loop);
  }

  @AfterEach
  void closeStorage() {
    storage.close(false);
    engine.close();
  }

  @Test
  void matchesModelBeforeDuringAndAfterCheckpoints() {
    for (int index = 1; index <= 12; index++) {
      writeRandomly(200, storage, model);
      assertSameContent(storage, model);
      AtomicBoolean isDurable = new AtomicBoolean();
      storage.startCheckpoint(
          createPosition(index), () -> ByteString.EMPTY, () -> isDurable.set(true));
      writeRandomly(200, storage, model);
      assertSameContent(storage, model);
      assertThat(storage.getCheckpointPosition().getIndex()).isEqualTo(index - 1);

      loop.runUntil(isDurable::get);

      assertSameContent(storage, model);
      assertThat(storage.getCheckpointPosition()).isEqualTo(createPosition(index));
    }
  }

  @Test
  void reopensExactlyAtLastCheckpoint() {
    writeRandomly(500, storage, model);
    writeCheckpoint(1, createImage(900_000));
    writeRandomly(500, storage, model);
    ByteString image = createImage(300_000);
    writeCheckpoint(2, image);
    writeRandomly(500, storage);

    reopenStorage(false);

    assertThat(storage.getCheckpointPosition()).isEqualTo(createPosition(2));
    assertThat(storage.readCheckpointImage()).isEqualTo(image);
    assertSameContent(storage, model);
  }

  @Test
  void installsSnapshotThatIgnoresLaterWrites() {
    writeRandomly(5_000, storage, model);
    ByteString image = createImage(3_000_000);
    writeCheckpoint(5, image);
    ShardStorage source = storage;
    SnapshotReader reader = source.openSnapshot();
    writeRandomly(300, source);
    writeCheckpoint(6, ByteString.EMPTY);
    storage = engine.openShard(2, loop);
    writeRandomly(300, storage);
    storage.startCheckpoint(
        createPosition(1),
        () -> ByteString.EMPTY,
        () -> assertThat(storage.getCheckpointPosition()).isEqualTo(createPosition(1)));
    writeRandomly(300, storage);

    loop.awaitCompletion(copyChunks(reader, Integer.MAX_VALUE)::finishInstall);

    source.close(false);
    assertSameContent(storage, model);
    storage.startCheckpoint(createPosition(5), () -> image, () -> {});
    assertSameContent(storage, model);
    storage.close(false);
    storage = engine.openShard(2, loop);
    assertThat(storage.getCheckpointPosition()).isEqualTo(createPosition(5));
    assertThat(storage.readCheckpointImage()).isEqualTo(image);
    assertSameContent(storage, model);
    assertThat(directory.resolve("shard-2").toFile().list()).hasSize(1);
  }

  @Test
  void keepsStateWhenInstallIsAbortedOrInterrupted() throws IOException {
    writeRandomly(500, storage, model);
    writeCheckpoint(3, ByteString.EMPTY);

    copyChunks(storage.openSnapshot(), 2).abortInstall();
    assertSameContent(storage, model);
    copyChunks(storage.openSnapshot(), 2);
    Files.createDirectory(directory.resolve("shard-1/99.partial"));
    reopenStorage(false);

    assertSameContent(storage, model);
    assertThat(directory.resolve("shard-1").toFile().list()).hasSize(1);
  }

  @Test
  void installsExportedFilesThatIgnoreLaterWrites() {
    ByteString image = createImage(600_000);
    for (int index = 1; index <= 5; index++) {
      writeRandomly(1_000, storage, model);
      writeCheckpoint(index, image);
    }
    ShardStorage source = storage;
    FileTransfer transfer = new FileTransfer(loop, source);
    writeRandomly(300, source);
    writeCheckpoint(6, ByteString.EMPTY);
    storage = engine.openShard(2, loop);
    writeRandomly(300, storage);
    writeCheckpoint(1, ByteString.EMPTY);

    transfer.installInto(storage);
    source.close(true);

    assertSameContent(storage, model);
    writeRandomly(300, storage, model);
    writeCheckpoint(7, image);
    storage.close(false);
    storage = engine.openShard(2, loop);
    assertThat(storage.readCheckpointImage()).isEqualTo(image);
    assertSameContent(storage, model);
    assertThat(directory.resolve("shard-2").toFile().list()).hasSize(1);
  }

  @Test
  void opensEmptyAfterDeletion() {
    writeRandomly(100, storage);
    writeCheckpoint(1, createImage(10));

    reopenStorage(true);

    assertThat(storage.getCheckpointPosition().getIndex()).isZero();
    assertThat(storage.readCheckpointImage()).isEmpty();
    assertSameContent(storage, model);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "overwrite .sst",
        "delete .sst",
        "overwrite .keys",
        "delete .keys",
        "overwrite MANIFEST",
        "truncate MANIFEST",
        "delete MANIFEST",
        "delete CURRENT"
      })
  void opensEmptyAndKeepsDamagedFiles(String damage) throws IOException {
    writeRandomly(2_000, storage);
    writeCheckpoint(1, ByteString.EMPTY);
    closeStorage();
    Path file = findLargestFile(damage.substring(damage.indexOf(' ') + 1));
    if (damage.startsWith("delete")) {
      Files.delete(file);
    } else if (damage.startsWith("truncate")) {
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    } else {
      overwriteMiddle(file);
    }

    openStorage();

    assertThat(storage.getCheckpointPosition().getIndex()).isZero();
    assertSameContent(storage, model);
    assertThat(directory.resolve("shard-1").toFile().list())
        .anyMatch(name -> name.endsWith(".corrupt"));
  }

  @Test
  void failsReadOfBlockThatIsDamagedWhileOpen() throws IOException {
    writeRandomly(2_000, storage);
    writeCheckpoint(1, ByteString.EMPTY);
    overwriteMiddle(findLargestFile(".sst"));

    assertThatThrownBy(() -> listRecords(storage, 0, Integer.MAX_VALUE))
        .isInstanceOf(IllegalStateException.class);
    assertThat(findLargestFile(Database.CORRUPTION_MARKER)).content().contains("checksum");
  }

  private void reopenStorage(boolean deleteData) {
    storage.close(deleteData);
    storage = engine.openShard(1, loop);
  }

  private void writeCheckpoint(long index, ByteString image) {
    loop.awaitCompletion(done -> storage.startCheckpoint(createPosition(index), () -> image, done));
  }

  private SnapshotWriter copyChunks(SnapshotReader reader, int maxChunkCount) {
    SnapshotWriter writer = storage.beginSnapshotInstall(reader.getPosition());
    for (int count = 0; count < maxChunkCount; count++) {
      ByteString chunk = loop.awaitResult(reader::readChunk);
      if (chunk.isEmpty()) {
        break;
      }
      assertThat(chunk.size()).isLessThan(1_100_000);
      loop.awaitCompletion(done -> writer.writeChunk(chunk, done));
    }
    return writer;
  }

  private void writeRandomly(int count, ShardStorage... targets) {
    for (int index = 0; index < count; index++) {
      long sequence = unusedSequences.removeLast();
      byte[] record = createImage(random.nextInt(400)).toByteArray();
      byte[] key = createKey();
      boolean isDeletion = random.nextInt(3) == 0;
      for (ShardStorage target : targets) {
        target.putRecord(sequence, record);
        target.putIndexEntry(computeHash(sequence), sequence);
        if (isDeletion) {
          target.deleteEntry(key);
        } else {
          target.putEntry(key, record);
        }
      }
    }
  }

  private void assertSameContent(ShardStorage actual, ShardStorage expected) {
    assertThat(listRecords(actual, 0, Integer.MAX_VALUE))
        .isEqualTo(listRecords(expected, 0, Integer.MAX_VALUE));
    assertThat(listEntries(actual, new byte[0], MAX_KEY, false))
        .isEqualTo(listEntries(expected, new byte[0], MAX_KEY, false));
    for (int index = 0; index < 100; index++) {
      long number = random.nextInt(6_100);
      long sequence = number + (number / 2_000 << 32);
      assertThat(actual.findRecord(sequence)).isEqualTo(expected.findRecord(sequence));
      assertThat(actual.findIndexEntry(computeHash(sequence)))
          .isEqualTo(expected.findIndexEntry(computeHash(sequence)));
      assertThat(listRecords(actual, sequence, 40)).isEqualTo(listRecords(expected, sequence, 40));
      byte[] key = createKey();
      byte[] toKey = {key[0], -2};
      boolean isReversed = random.nextBoolean();
      assertThat(actual.findEntry(key)).isEqualTo(expected.findEntry(key));
      assertThat(listEntries(actual, key, toKey, isReversed))
          .isEqualTo(listEntries(expected, key, toKey, isReversed));
    }
  }

  private static List<String> listRecords(ShardStorage source, long firstSequence, int maxCount) {
    List<String> rows = new ArrayList<>();
    source.scanRecords(
        firstSequence,
        (sequence, record) ->
            rows.add(sequence + "=" + formatHex(record)) && rows.size() < maxCount);
    return rows;
  }

  private static List<String> listEntries(
      ShardStorage source, byte[] fromKey, byte[] toKey, boolean isReversed) {
    List<String> rows = new ArrayList<>();
    source.scanEntries(
        fromKey,
        toKey,
        isReversed,
        (key, value) -> rows.add(formatHex(key) + "=" + formatHex(value)));
    return rows;
  }

  private Path findLargestFile(String namePart) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private static void overwriteMiddle(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), channel.size() / 2);
    }
  }

  private byte[] createKey() {
    return new byte[] {(byte) (random.nextInt(8) * 32), (byte) (random.nextInt(64) * 4)};
  }

  private ByteString createImage(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static String formatHex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  private static long computeHash(long sequence) {
    return sequence * 0x9E37_79B9_7F4A_7C15L;
  }

  private static LogPosition createPosition(long index) {
    return LogPosition.newBuilder().setIndex(index).setTerm(1).build();
  }

  private static ShardStorage createModel() {
    return new MemoryShardStorage(new SimulatedWorld(1).startProcess("model"));
  }
}
