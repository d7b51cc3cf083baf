package dev.lantern.simulation.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.journal.EncodedEntries;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Entry;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares the journal with a list model across random writes, power losses and bit flips. */
class JournalRecoveryTest {
  private static final int SHARD_COUNT = 3;
  private static final Journal.Settings SETTINGS = new Journal.Settings(2048, 0, 200);
  private static final long ONE_MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

  @Property(tries = 500, seed = "1")
  void recoversAStateThatIsNotOlderThanTheLastSync(@ForAll long seed) throws IOException {
    Fixture fixture = new Fixture(seed);
    for (int crashCount = 0; crashCount < 5; crashCount++) {
      fixture.applyRandomChanges();
      fixture.disk.losePower(fixture.random);
      fixture.openJournal();
      for (ShardModel shard : fixture.shards) {
        shard.adoptRecoveredState();
      }
    }
  }

  @Property(tries = 100, seed = "7")
  void recoversEveryShardWhileOneRetainsItsEntries(@ForAll long seed) throws IOException {
    Fixture fixture = new Fixture(seed);
    ShardModel retainingShard = fixture.shards.getFirst();
    retainingShard.isTrimming = false;
    for (int crashCount = 0; crashCount < 8; crashCount++) {
      fixture.applyRandomChanges();
      fixture.disk.losePower(fixture.random);
      fixture.openJournal();
      fixture.shards.forEach(ShardModel::adoptRecoveredState);

      assertThat(retainingShard.log.getStart().getIndex()).isZero();
    }
  }

  @Property(tries = 500, seed = "2")
  void neverReturnsChangedEntriesAfterABitFlip(@ForAll long seed) throws IOException {
    Fixture fixture = new Fixture(seed);
    fixture.applyRandomChanges();
    fixture.syncAllChanges();
    long diskId = fixture.journal.getDiskId();

    fixture.disk.corruptRandomBit(fixture.random);
    fixture.openJournal();

    fixture.checkIntactOrQuarantined(diskId);
  }

  @Property(tries = 200, seed = "6")
  void quarantinesAJournalWhoseFramesAreUnreadable(@ForAll long seed) throws IOException {
    Fixture fixture = new Fixture(seed);
    fixture.applyRandomChanges();
    fixture.syncAllChanges();
    long diskId = fixture.journal.getDiskId();

    fixture.disk.makeRandomByteUnreadable(fixture.random);
    fixture.openJournal();

    // A byte after the frames of a full segment is never read, neither now nor with the entries.
    fixture.checkIntactOrQuarantined(diskId);
  }

  @Property(tries = 200, seed = "4")
  void recoversAnEarlierStateOrNothingAfterOverwrites(@ForAll long seed, @ForAll byte[] damage)
      throws IOException {
    checkOverwrites(seed, ByteBuffer.wrap(damage));
  }

  @Property(tries = 100, seed = "5")
  void startsAtACommittedEntryAfterLosingARewindThatFreedSegments(@ForAll long seed)
      throws IOException {
    Fixture fixture = new Fixture(seed);
    while (!fixture.disk.listFiles().contains("0000000000000003.segment")) {
      fixture.shards.getFirst().appendRandomEntry();
      fixture.syncAllChanges();
    }
    fixture.shards.getFirst().rewindTo(0);
    fixture.syncAllChanges();
    assertThat(fixture.disk.listFiles()).doesNotContain("0000000000000001.segment");
    long diskId = fixture.journal.getDiskId();
    String lastSegment =
        fixture.disk.listFiles().stream()
            .filter(name -> name.endsWith(".segment"))
            .max(String::compareTo)
            .orElseThrow();

    fixture.disk.writeBytes(lastSegment, fixture.random.nextInt(512), ByteBuffer.allocate(4096));
    fixture.openJournal();

    fixture.checkEarlierStateOrNothing(diskId);
  }

  /**
   * Each write in {@code damage} is a file index (1 byte), an offset (2), a length (1) and bytes.
   */
  static void checkOverwrites(long seed, ByteBuffer damage) throws IOException {
    Fixture fixture = new Fixture(seed);
    fixture.applyRandomChanges();
    fixture.syncAllChanges();
    long diskId = fixture.journal.getDiskId();
    List<String> files = fixture.disk.listFiles();
    while (damage.remaining() > Integer.BYTES) {
      String file = files.get(Math.floorMod(damage.get(), files.size()));
      int offset = Math.floorMod(damage.getShort(), (int) SETTINGS.segmentBytes());
      byte[] bytes = new byte[Math.min(Byte.toUnsignedInt(damage.get()), damage.remaining())];
      damage.get(bytes);
      fixture.disk.writeBytes(file, offset, ByteBuffer.wrap(bytes));
    }

    fixture.openJournal();

    fixture.checkEarlierStateOrNothing(diskId);
  }

  @Property(tries = 20, seed = "3")
  void removesSegmentsThatEveryShardHasTrimmed(@ForAll long seed) throws IOException {
    Fixture fixture = new Fixture(seed);
    for (int i = 0; i < 10; i++) {
      fixture.applyRandomChanges();
    }

    fixture.shards.forEach(shard -> shard.log.trimThrough(shard.log.getLastIndex()));
    fixture.syncAllChanges();

    assertThat(fixture.disk.listFiles())
        .hasSizeLessThanOrEqualTo(3)
        .doesNotContain("0000000000000001.segment");
  }

  @Property(tries = 20, seed = "4")
  void startsSegmentsAtFullLengthWhileTheJournalGrows(@ForAll long seed) throws IOException {
    Fixture fixture = new Fixture(seed);
    ShardLog log = fixture.shards.getFirst().log;
    String secondSegment = "0000000000000002.segment";

    while (!fixture.disk.listFiles().contains(secondSegment)) {
      log.appendEntry(Entry.newBuilder().setTerm(1).build());
      log.sync(() -> {});
      fixture.world.runFor(ONE_MINUTE_NANOS);
    }

    assertThat(fixture.disk.readBytes(secondSegment, 0, Integer.MAX_VALUE).remaining())
        .isEqualTo(SETTINGS.segmentBytes());
  }

  private static final class Fixture {
    private final SimulatedWorld world;
    private final RandomGenerator random;
    private final SimulatedDisk disk = new SimulatedDisk();
    private final List<ShardModel> shards = new ArrayList<>();
    private Journal journal;

    private Fixture(long seed) throws IOException {
      world = new SimulatedWorld(seed);
      random = world.getRandom();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        shards.add(new ShardModel(world));
      }
      openJournal();
    }

    private void openJournal() throws IOException {
      SimulatedProcess process = world.startProcess("store");
      Journal.Environment environment =
          new Journal.Environment(
              disk,
              new SimulatedIoThread(process, () -> false),
              new SimulatedIoThread(process, () -> false),
              process::getMonotonicNanos,
              random);
      journal = new Journal(environment, SETTINGS);
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        shards.get(shard).log = journal.openShardLog(shard, process);
      }
    }

    private void applyRandomChanges() {
      for (int i = random.nextInt(100, 300); i > 0; i--) {
        shards.get(random.nextInt(SHARD_COUNT)).applyRandomChange();
        world.runFor(random.nextLong(TimeUnit.MILLISECONDS.toNanos(3)));
      }
    }

    private void checkIntactOrQuarantined(long diskId) {
      if (journal.getDiskId() == diskId) {
        shards.forEach(ShardModel::adoptRecoveredState);
      } else {
        assertThat(journal.getStoredShards()).isEmpty();
        assertThat(disk.listFiles()).anyMatch(name -> name.contains(".corrupt-"));
      }
    }

    private void checkEarlierStateOrNothing(long diskId) {
      if (journal.getDiskId() == diskId) {
        shards.forEach(ShardModel::adoptAnyEarlierState);
      } else {
        assertThat(journal.getStoredShards()).isEmpty();
      }
    }

    /** Ends with a probe, so that damage to the last frame loses no change. */
    private void syncAllChanges() {
      shards.forEach(ShardModel::syncLog);
      world.runFor(ONE_MINUTE_NANOS);
      journal.probeDisk();
      world.runFor(ONE_MINUTE_NANOS);
    }
  }

  private record State(List<Entry> entries, long promisedTerm) {}

  private static final class ShardModel {
    private final SimulatedWorld world;

    /** Every state since the last completed sync; recovery may return any of them. */
    private final List<State> states = new ArrayList<>(List.of(new State(List.of(), 0)));

    private final List<State> supersededStates = new ArrayList<>();
    private ShardLog log;
    private int commitIndex;
    private long term = 1;
    private boolean isTrimming = true;

    private ShardModel(SimulatedWorld world) {
      this.world = world;
    }

    private void applyRandomChange() {
      RandomGenerator random = world.getRandom();
      List<Entry> entries = states.getLast().entries();
      switch (random.nextInt(10)) {
        case 0 -> rewindTo(random.nextInt(commitIndex, entries.size() + 1));
        case 1 -> {
          log.raisePromise(term, 0);
          recordState(entries);
        }
        case 2 -> {
          commitIndex = random.nextInt(commitIndex, entries.size() + 1);
          log.releaseThrough(commitIndex);
          log.trimThrough(isTrimming ? commitIndex : 0);
        }
        case 3, 4 -> syncLog();
        default -> appendRandomEntry();
      }
    }

    private void rewindTo(int index) {
      log.rewindTo(log.getPositionAt(index));
      term++;
      recordState(states.getLast().entries().subList(0, index));
    }

    private void appendRandomEntry() {
      byte[] command = new byte[world.getRandom().nextInt(120)];
      world.getRandom().nextBytes(command);
      List<Entry> entries = new ArrayList<>(states.getLast().entries());
      entries.add(
          Entry.newBuilder().setTerm(term).addCommands(ByteString.copyFrom(command)).build());
      log.appendEntry(entries.getLast());
      recordState(entries);
    }

    private void recordState(List<Entry> entries) {
      states.add(new State(entries, log.getPromisedTerm()));
    }

    private void syncLog() {
      State syncedState = states.getLast();
      log.sync(() -> {
        while (states.stream().skip(1).anyMatch(state -> state == syncedState)) {
          supersededStates.add(states.removeFirst());
        }
      });
    }

    /** Damage to the last frames looks like an old disk, which R6 tolerates. */
    private void adoptAnyEarlierState() {
      states.addAll(0, supersededStates);
      adoptRecoveredState();
    }

    private void adoptRecoveredState() {
      int startIndex = (int) log.getStart().getIndex();
      List<Entry> entries = new ArrayList<>();
      while (startIndex + entries.size() < log.getLastIndex()) {
        int previousCount = entries.size();
        log.readEntries(
            startIndex + previousCount + 1L,
            log.getLastIndex(),
            encoded -> encoded.stream().map(EncodedEntries::decodeEntry).forEach(entries::add));
        assertThat(world.runUntil(() -> entries.size() > previousCount, ONE_MINUTE_NANOS)).isTrue();
      }
      List<State> matchingStates =
          states.stream()
              .filter(state -> state.promisedTerm() == log.getPromisedTerm())
              .filter(state -> state.entries().size() == log.getLastIndex())
              .filter(state -> state.entries().stream().skip(startIndex).toList().equals(entries))
              .toList();
      assertThat(matchingStates).isNotEmpty();
      assertThat(startIndex).isLessThanOrEqualTo(commitIndex);
      states.clear();
      states.add(matchingStates.getLast());
      commitIndex = startIndex;
      term++;
    }
  }
}
