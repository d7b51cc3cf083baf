package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.shard.MissingSegmentException;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sealed segments on the real engine, compared with a map of the same records. */
class SealedSegmentsTest {
  private static final int SEQUENCE_COUNT = 1 << 14;
  private static final long GAP_END = 5L << 32;

  private final TestLoop loop = new TestLoop();
  private final Random random = new Random(3);
  private final NavigableMap<Long, ByteString> expectedRecords = new TreeMap<>();
  private final List<Replica> replicas = new ArrayList<>();
  @TempDir private Path directory;
  private StorageEngine engine;
  private Replica leader;
  private Replica follower;

  private final class Replica {
    final int shard = replicas.size() + 1;
    ShardStorage hot = engine.openShard(shard, loop);
    SegmentedStorage storage = load();

    Replica() {
      replicas.add(this);
    }

    SegmentedStorage load() {
      storage = new SegmentedStorage(loop, hot, Records::appendRetainedBytes);
      return storage;
    }

    void writeCheckpoint() {
      LogPosition position =
          LogPosition.newBuilder().setIndex(hot.getCheckpointPosition().getIndex() + 1).build();
      loop.awaitCompletion(done -> hot.startCheckpoint(position, () -> ByteString.EMPTY, done));
    }

    void reopen() {
      storage.stop();
      hot.close(false);
      hot = engine.openShard(shard, loop);
      load();
    }

    void waitUntilBuilt(SealedSegment segment) {
      loop.runUntil(() -> hot.findRecord(segment.getFirstSequence() + 1) == null);
    }

    Path findFile(SealedSegment segment) throws IOException {
      try (Stream<Path> files = Files.walk(directory.resolve("shard-" + shard))) {
        String name = SegmentFormat.getFileName(segment);
        return files.filter(file -> file.endsWith(name)).findFirst().orElseThrow();
      }
    }
  }

  @BeforeEach
  void openReplicas() throws IOException {
    engine = new StorageEngine(directory);
    leader = new Replica();
    follower = new Replica();
  }

  @AfterEach
  void closeReplicas() {
    replicas.forEach(replica -> replica.hot.close(false));
    engine.close();
  }

  @Test
  void keepsEveryRecordThroughSealsLateRecordsAndAGap() throws IOException {
    putRecords(1, 20_000, 10);
    putRecords(GAP_END + 64, GAP_END + 18_000, 10);
    follower.writeCheckpoint();

    SealedSegment segment = null;
    for (long lateSequence : List.of(97L, 97L * 200, 1L << 33)) {
      segment = planSegment();
      putRecord(lateSequence, 10);
      applySeal(segment);
      putRecord(lateSequence + 97, 10);
      assertHasExpectedRecords(leader, follower);
    }
    leader.waitUntilBuilt(segment);
    follower.waitUntilBuilt(segment);
    follower.writeCheckpoint();
    follower.reopen();

    assertHasExpectedRecords(leader, follower);
    assertThat(follower.findFile(segment)).hasSameBinaryContentAs(leader.findFile(segment));
    assertThat(listRecords(follower.hot, 0).keySet())
        .isEqualTo(expectedRecords.tailMap(GAP_END + 64 + SEQUENCE_COUNT).keySet());
    assertThat(leader.storage.planSegment(GAP_END + 18_000, 0, _ -> {})).isFalse();
    assertThatThrownBy(() -> leader.storage.putRecord(5, new byte[0]))
        .hasMessageContaining("has a");
    assertThatThrownBy(() -> leader.storage.putRecord(97, new byte[0]))
        .hasMessageContaining("has a");
  }

  @Test
  void buildsACommittedSegmentAfterARestart() {
    putRecords(1, 17_000, 10);
    SealedSegment segment = planSegment();
    follower.storage.stop();
    follower.storage.applySeal(segment);
    follower.writeCheckpoint();
    assertThat(follower.hot.getSegmentFiles().findSize(SegmentFormat.getFileName(segment)))
        .isEmpty();

    follower.reopen();
    follower.waitUntilBuilt(segment);

    assertHasExpectedRecords(follower);
  }

  @Test
  void endsASegmentOfLargeRecordsEarly() {
    putRecords(1, 400, 20_000);

    SealedSegment segment = sealSegment();

    assertThat(segment.getEndSequence()).isEqualTo(224);
    assertHasExpectedRecords(leader, follower);
  }

  @Test
  void leavesSegmentsOutOfASnapshotAndKeepsTheReceiversOwn() {
    putRecords(1, 17_000, 100);
    sealSegment();
    putRecord(97, 10);
    leader.writeCheckpoint();

    Replica empty = new Replica();
    new FileTransfer(loop, leader.hot).installInto(empty.hot);
    follower.storage.stop();
    new FileTransfer(loop, leader.hot).installInto(follower.hot);

    assertThat(empty.load().hasMissingSegments()).isTrue();
    assertThatThrownBy(() -> empty.storage.findRecord(5))
        .isInstanceOf(MissingSegmentException.class);
    assertThat(follower.load().hasMissingSegments()).isFalse();
    assertHasExpectedRecords(follower);

    follower.storage.stop();
    loop.awaitCompletion(follower.hot.getSnapshotFiles()::discardState);
    new FileTransfer(loop, leader.hot).installInto(follower.hot);
    assertThat(follower.load().hasMissingSegments()).isFalse();
  }

  @Test
  void includesTheRequestedSegmentsInASnapshot() {
    putRecords(1, 34_000, 10);
    SealedSegment first = sealSegment();
    SealedSegment second = sealSegment();
    leader.writeCheckpoint();
    Replica empty = new Replica();

    transferLeaderSnapshot("", first.getEndSequence()).installInto(empty.hot);

    assertThat(hasFile(empty, first)).isFalse();
    assertThat(ByteString.copyFrom(empty.load().findRecord(second.getFirstSequence())))
        .isEqualTo(expectedRecords.get(second.getFirstSequence()));
  }

  @Test
  void exportsAgainWithoutASegmentThatFailedVerification() throws IOException {
    putRecords(1, 34_000, 10);
    SealedSegment damaged = sealSegment();
    SealedSegment intact = sealSegment();
    leader.writeCheckpoint();
    try (RandomAccessFile content = new RandomAccessFile(leader.findFile(damaged).toFile(), "rw")) {
      content.seek(content.length() / 2);
      content.writeLong(1);
    }
    Replica empty = new Replica();
    FileTransfer transfer = transferLeaderSnapshot("", 0);
    String failedName =
        transfer
            .copyBytes((SnapshotFiles.Import) transfer.prepareImport(empty.hot), Long.MAX_VALUE)
            .orElseThrow();

    transferLeaderSnapshot(failedName, 0).installInto(empty.hot);

    assertThat(hasFile(empty, damaged)).isFalse();
    assertThat(hasFile(empty, intact)).isTrue();
  }

  @Test
  void returnsToTheCheckpointThatIsInProgress() {
    putRecords(1, 100, 10);
    LogPosition position = LogPosition.newBuilder().setIndex(1).build();
    leader.hot.startCheckpoint(position, () -> ByteString.EMPTY, () -> {});
    leader.storage.putRecord(100, new byte[1]);

    loop.awaitCompletion(leader.hot.getSnapshotFiles()::discardChanges);

    assertThat(leader.hot.getCheckpointPosition()).isEqualTo(position);
    assertThat(listRecords(leader.load(), 0)).isEqualTo(expectedRecords);
    leader.writeCheckpoint();
  }

  @Test
  void quarantinesOnlyTheFileWhenABlockIsDamaged() throws IOException {
    putRecords(1, 17_000, 10);
    Path file = leader.findFile(sealSegment());
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(content.length() / 2);
      content.writeLong(1);
    }

    assertThatThrownBy(() -> listRecords(leader.storage, 0))
        .isInstanceOf(MissingSegmentException.class);
    assertThat(leader.storage.hasMissingSegments()).isTrue();
    leader.writeCheckpoint();
    assertThat(file).doesNotExist();
    assertThat(Path.of(file + ".damaged")).exists();
    assertThat(file.resolveSibling(Database.CORRUPTION_MARKER)).doesNotExist();
  }

  @Test
  void neverReportsARecordOfADeletedFileAsAbsent() throws IOException {
    putRecords(1, 17_000, 10);
    SealedSegment segment = sealSegment();
    leader.writeCheckpoint();
    Files.delete(leader.findFile(segment));

    leader.reopen();

    assertThatThrownBy(() -> leader.storage.findRecord(5))
        .isInstanceOf(MissingSegmentException.class);
    assertThat(leader.storage.findRecord(97)).isNull();
  }

  @Test
  void leavesOnlyTheCardAndTheDetailsOutsideTheDigest() {
    ByteString digest = computeDigest(UnaryOperator.identity());

    assertThat(computeDigest(sale -> sale.clearEncryptedCard().clearDetails())).isEqualTo(digest);
    assertThat(computeDigest(sale -> sale.setAmount(2))).isNotEqualTo(digest);
    assertThat(computeDigest(sale -> sale.setAcquirer("b"))).isNotEqualTo(digest);
  }

  private ByteString computeDigest(UnaryOperator<Operation.Builder> edit) {
    Replica replica = new Replica();
    Operation.Builder sale =
        Operation.newBuilder()
            .setAmount(1)
            .setEncryptedCard(ByteString.copyFromUtf8("card"))
            .setDetails(ByteString.copyFromUtf8("name"))
            .setAcquirer("a");
    replica.storage.putRecord(1, edit.apply(sale).build().toByteArray());
    return loop.<SealedSegment>awaitResult(done -> replica.storage.planSegment(GAP_END, 0, done))
        .getDigest();
  }

  private FileTransfer transferLeaderSnapshot(String suspectFile, long firstSegmentSequence) {
    Optional<SnapshotFiles.Export> export =
        loop.awaitResult(done ->
            leader.hot.getSnapshotFiles().exportSnapshot(suspectFile, firstSegmentSequence, done));
    return new FileTransfer(loop, export.orElseThrow());
  }

  private static boolean hasFile(Replica replica, SealedSegment segment) {
    return replica.hot.getSegmentFiles().findSize(SegmentFormat.getFileName(segment)).isPresent();
  }

  private SealedSegment planSegment() {
    return loop.awaitResult(done -> leader.storage.planSegment(2 * GAP_END, 0, done));
  }

  private void applySeal(SealedSegment segment) {
    replicas.forEach(replica -> replica.storage.applySeal(segment));
  }

  private SealedSegment sealSegment() {
    SealedSegment segment = planSegment();
    applySeal(segment);
    replicas.forEach(replica -> replica.waitUntilBuilt(segment));
    return segment;
  }

  /** Leaves out every multiple of 97, as if those operations were pending. */
  private void putRecords(long firstSequence, long endSequence, int detailBytes) {
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      if (sequence % 97 != 0) {
        putRecord(sequence, detailBytes);
      }
    }
  }

  private void putRecord(long sequence, int detailBytes) {
    byte[] details = new byte[detailBytes];
    random.nextBytes(details);
    Operation record =
        Operation.newBuilder()
            .setDetails(ByteString.copyFrom(details))
            .setReference(sequence)
            .build();
    expectedRecords.put(sequence, record.toByteString());
    replicas.forEach(replica -> replica.storage.putRecord(sequence, record.toByteArray()));
  }

  private void assertHasExpectedRecords(Replica... targets) {
    for (Replica replica : targets) {
      for (long firstSequence : List.of(0L, 19_399L, 1L << 32)) {
        assertThat(List.copyOf(listRecords(replica.storage, firstSequence).entrySet()))
            .isEqualTo(List.copyOf(expectedRecords.tailMap(firstSequence).entrySet()));
      }
      for (long sequence = 1; sequence < 21_000; sequence++) {
        byte[] record = replica.storage.findRecord(sequence);
        assertThat(record == null ? null : ByteString.copyFrom(record))
            .isEqualTo(expectedRecords.get(sequence));
      }
    }
  }

  private static Map<Long, ByteString> listRecords(ShardStorage storage, long firstSequence) {
    Map<Long, ByteString> records = new LinkedHashMap<>();
    storage.scanRecords(
        firstSequence,
        (sequence, record) -> {
          assertThat(records.put(sequence, ByteString.copyFrom(record))).isNull();
          return true;
        });
    return records;
  }
}
