package dev.lantern.replication.segment;

import static dev.lantern.replication.segment.SegmentFormat.BLOCK_SLOT_COUNT;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.shard.Backlog;
import dev.lantern.replication.shard.MissingSegmentException;
import dev.lantern.replication.storage.ForwardingShardStorage;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.replication.storage.ShardStorage.RecordVisitor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds sealed segments to the hot storage, for one loaded state. Each record is in exactly one of
 * three locations, which is the same on every replica:
 *
 * <ul>
 *   <li>from the sealed end on, in the hot table;
 *   <li>below it, in a segment;
 *   <li>in the general table, if it was not final when its range was sealed, or if it has outlived
 *       its expired segment.
 * </ul>
 *
 * <p>Until a segment has a local file, the hot table has either all of its records or none. The
 * segment is then unbuilt, or else evicted or missing (see {@link SegmentInventory}).
 */
public final class SegmentedStorage extends ForwardingShardStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentedStorage.class);
  public static final byte LATE_RECORD_PREFIX = 0x3F;

  private final ChangeRecorder storage;
  private final SegmentFiles files;
  private final SegmentCatalog catalog;
  private final SegmentBuilder builder;

  private final SegmentInventory inventory;
  private final ColdTier coldTier;

  /** By end sequence. */
  private final NavigableMap<Long, SealedSegment> unbuiltSegments = new TreeMap<>();

  /** The newest segment that this replica has planned, which it need not build again. */
  private SegmentBuilder.@Nullable Result plannedSegment;

  private long lastBuildEnd;
  private boolean isBuilding;
  private boolean hasDiverged;

  /** Scans and reconciliation read neighbouring records, so the last block is kept. */
  private byte[] @Nullable [] lastBlock = new byte[0][];

  private long lastBlockSequence = -1;

  public SegmentedStorage(
      Scheduler scheduler, ShardStorage hotStorage, RetainedBytes retainedBytes) {
    this(scheduler, new ChangeRecorder(new BacklogStorage(hotStorage)), retainedBytes);
  }

  private SegmentedStorage(
      Scheduler scheduler, ChangeRecorder storage, RetainedBytes retainedBytes) {
    super(storage);
    this.storage = storage;
    this.files = storage.getSegmentFiles();
    this.builder = new SegmentBuilder(scheduler, storage, retainedBytes);

    this.catalog = new SegmentCatalog(storage);
    this.inventory = new SegmentInventory(files, catalog);
    this.coldTier = new ColdTier(inventory, files, retainedBytes, scheduler);
    storage.getBacklog().setReadResumer(inventory::resumeReads);
    long firstHotSequence = findFirstHotSequence();
    List<SealedSegment> recentSegments = new ArrayList<>();
    catalog.loadSegments(segment -> {
      if (inventory.addIfLocal(segment)) {
        return;
      }
      if (segment.getEndSequence() > firstHotSequence) {
        recentSegments.add(segment);
      } else {
        inventory.addAbsent(segment);
      }
    });
    for (SealedSegment segment : recentSegments) {
      if (isInHotTable(segment)) {
        unbuiltSegments.put(segment.getEndSequence(), segment);
      } else {
        inventory.addAbsent(segment);
      }
    }
    buildNextSegment();
  }

  @Override
  public void putRecord(long sequence, byte[] record) {
    if (sequence >= catalog.getSealedEnd()) {
      storage.putRecord(sequence, record);
    } else if (SegmentCatalog.hasRecord(catalog.getSegment(sequence), sequence)
        || storage.findEntry(createLateKey(sequence)) != null) {
      throw new IllegalStateException("sequence=" + sequence + " already has a record");
    } else {
      storage.putEntry(createLateKey(sequence), record);
    }
  }

  @Override
  public byte @Nullable [] findRecord(long sequence) {
    if (sequence >= catalog.getSealedEnd()) {
      return storage.findRecord(sequence);
    }
    if (sequence < catalog.getExpiredEnd()) {
      return storage.findEntry(createLateKey(sequence));
    }
    SealedSegment segment = catalog.getSegment(sequence);
    if (!SegmentCatalog.hasRecord(segment, sequence)) {
      return storage.findEntry(createLateKey(sequence));
    }
    if (!unbuiltSegments.isEmpty() && unbuiltSegments.containsKey(segment.getEndSequence())) {
      return storage.findRecord(sequence);
    }
    int slot = (int) (sequence % BLOCK_SLOT_COUNT);
    int blockIndex = (int) (sequence - segment.getFirstSequence()) / BLOCK_SLOT_COUNT;
    if (inventory.findRemoteBlock(segment, blockIndex) instanceof byte[][] block) {
      return block[slot];
    }
    inventory.requireLocalCopy(segment);
    if (sequence - slot != lastBlockSequence) {
      lastBlock = inventory.readBlock(segment, blockIndex);
      lastBlockSequence = sequence - slot;
    }
    return lastBlock[slot];
  }

  @Override
  public void scanRecords(long firstSequence, RecordVisitor visitor) {
    if (!scanLateRecords(Math.max(0, firstSequence), catalog.getExpiredEnd(), visitor)) {
      return;
    }
    long sequence = Math.max(catalog.getExpiredEnd(), firstSequence);
    while (sequence < catalog.getSealedEnd()) {
      SealedSegment segment = catalog.getSegment(sequence);
      if (!scanLateRecords(sequence, segment.getFirstSequence(), visitor)) {
        return;
      }
      inventory.requireWholeFile(segment);
      sequence = Math.max(sequence, segment.getFirstSequence());
      for (; sequence < segment.getEndSequence(); sequence++) {
        byte[] record = findRecord(sequence);
        if (record != null && !visitor.visitRecord(sequence, record)) {
          return;
        }
      }
    }
    storage.scanRecords(sequence, visitor);
  }

  /**
   * Builds the next segment, if a whole one lies below {@code limitSequence}, for a leader to
   * propose. A segment of any length may end at {@code flushSequence}. Returns whether {@code
   * onPlanned} will run.
   */
  public boolean planSegment(
      long limitSequence, long flushSequence, Consumer<SealedSegment> onPlanned) {
    return builder.planSegment(
        catalog.getSealedEnd(),
        limitSequence,
        flushSequence,
        result -> {
          plannedSegment = result;
          onPlanned.accept(result.segment());
        });
  }

  /** Commits a planned segment. Its file is built later. */
  public void applySeal(SealedSegment segment) {
    if (segment.getPreviousEndSequence() != catalog.getSealedEnd()) {
      return;
    }
    // These became final after the leader had read the range.
    NavigableMap<Long, byte[]> lateRecords = new TreeMap<>();
    if (segment.getPreviousEndSequence() < segment.getFirstSequence()) {
      storage.scanRecords(
          segment.getPreviousEndSequence(),
          (sequence, record) ->
              sequence < segment.getFirstSequence() && lateRecords.put(sequence, record) == null);
    }
    long endSequence = segment.getEndSequence();
    for (long sequence = segment.getFirstSequence(); sequence < endSequence; sequence++) {
      if (!SegmentCatalog.hasRecord(segment, sequence)
          && storage.findRecord(sequence) instanceof byte[] record) {
        lateRecords.put(sequence, record);
      }
    }
    lateRecords.forEach((sequence, record) -> storage.putEntry(createLateKey(sequence), record));
    catalog.addSegment(segment);
    storage.recordSeal(segment);
    unbuiltSegments.put(endSequence, segment);
    buildNextSegment();
  }

  /** Ends the background work, before the state is replaced or closed. */
  public void stop() {
    inventory.stop();
    builder.close();
    storage.getBacklog().stop();
  }

  public Backlog getBacklog() {
    return storage.getBacklog();
  }

  /** Returns whether an index file is not imported, or a segment has no file and no object. */
  public boolean hasMissingSegments() {
    return !getBacklog().isComplete() || !inventory.getMissingEnds().isEmpty();
  }

  /**
   * Runs {@code task}, and returns false if it stopped at history that is not local. That history
   * is then requested, and the caller repeats the task later.
   */
  public boolean tryRead(Runnable task) {
    try {
      task.run();
      return true;
    } catch (MissingSegmentException _) {
      return false;
    }
  }

  public SegmentInventory getInventory() {
    return inventory;
  }

  public ColdTier getColdTier() {
    return coldTier;
  }

  /** Returns up to {@code maxCount} committed segments that end after {@code afterSequence}. */
  public List<SealedSegment> listSegments(long afterSequence, int maxCount) {
    return inventory.listSegments(afterSequence, maxCount);
  }

  /** Returns whether this state's records of a committed segment do not have its digest. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  public boolean hasUnbuiltSegments() {
    return !unbuiltSegments.isEmpty();
  }

  public long getSealedEnd() {
    return catalog.getSealedEnd();
  }

  long getBuiltEnd() {
    return unbuiltSegments.isEmpty()
        ? catalog.getSealedEnd()
        : unbuiltSegments.firstEntry().getValue().getPreviousEndSequence();
  }

  /** Returns the storage beneath this one. */
  ChangeRecorder getHotStorage() {
    return storage;
  }

  /** Returns a callback that does nothing after {@link #stop}. */
  <T> Consumer<T> bindToState(Consumer<T> callback) {
    return inventory.bindToState(callback);
  }

  private void writeFile(SealedSegment segment, byte[] file, Runnable onDurable) {
    files.writeFile(
        SegmentFormat.getFileName(segment),
        file,
        () -> {
          if (!inventory.isStopped()) {
            unbuiltSegments.remove(segment.getEndSequence());
            inventory.addBuilt(segment, file.length);
            onDurable.run();
          }
        });
  }

  private long findFirstHotSequence() {
    long[] firstSequence = {Long.MAX_VALUE};
    storage.scanRecords(
        0,
        (sequence, _) -> {
          firstSequence[0] = sequence;
          return false;
        });
    return firstSequence[0];
  }

  private boolean isInHotTable(SealedSegment segment) {
    long sequence = segment.getFirstSequence();
    while (sequence < segment.getEndSequence() && !SegmentCatalog.hasRecord(segment, sequence)) {
      sequence++;
    }
    return storage.findRecord(sequence) != null;
  }

  /** Returns the end of the segments whose records no read returns. */
  public long getExpiredEnd() {
    return catalog.getExpiredEnd();
  }

  /** Returns the end of the expired segments whose copies may be deleted. */
  public long getReleasedEnd() {
    return catalog.getReleasedEnd();
  }

  /** Leaves only the late records below {@code endSequence}, which is the end of a segment. */
  public void expireSegments(long endSequence) {
    catalog.storeExpiry(Math.max(endSequence, getExpiredEnd()), getReleasedEnd());
  }

  /** Stops keeping copies of the expired segments up to {@code endSequence}. */
  public void releaseSegments(long endSequence) {
    if (endSequence > getReleasedEnd() && endSequence <= getExpiredEnd()) {
      catalog.storeExpiry(getExpiredEnd(), endSequence);
      inventory.forgetReleasedSegments();
    }
  }

  public boolean hasLateRecord(long sequence) {
    return storage.findEntry(createLateKey(sequence)) != null;
  }

  public void deleteLateRecord(long sequence) {
    storage.deleteEntry(createLateKey(sequence));
  }

  /** Overwrites a late record, or stores a copy of a record whose segment is about to expire. */
  public void replaceLateRecord(long sequence, byte[] record) {
    storage.putEntry(createLateKey(sequence), record);
  }

  /** Visits the records in the general table. Returns false if {@code visitor} ended the scan. */
  public boolean scanLateRecords(long firstSequence, long endSequence, RecordVisitor visitor) {
    boolean[] isContinuing = {true};
    if (firstSequence < endSequence) {
      storage.scanEntries(
          createLateKey(firstSequence),
          createLateKey(endSequence),
          false,
          (key, record) -> {
            isContinuing[0] = visitor.visitRecord(ByteBuffer.wrap(key).getLong(1), record);
            return isContinuing[0];
          });
    }
    return isContinuing[0];
  }

  /** Also frees the hot table of the records that files hold. */
  private void buildNextSegment() {
    storage.deleteRecordsBefore(getBuiltEnd());
    var next = unbuiltSegments.higherEntry(lastBuildEnd);
    if (isBuilding || next == null) {
      return;
    }
    isBuilding = true;
    SealedSegment segment = next.getValue();
    lastBuildEnd = segment.getEndSequence();
    SegmentBuilder.Result planned = plannedSegment;
    if (planned != null && planned.segment().equals(segment)) {
      plannedSegment = null;
      finishBuild(segment, planned);
    } else {
      builder.rebuildSegment(segment, result -> finishBuild(segment, result));
    }
  }

  private void finishBuild(SealedSegment segment, SegmentBuilder.Result result) {
    String name = SegmentFormat.getFileName(segment);
    if (!result.segment().equals(segment)) {
      LOG.error("This replica's records differ from the leader's, and stay unsealed: {}", name);
      hasDiverged = true;
      isBuilding = false;
      buildNextSegment();
      return;
    }
    writeFile(
        segment,
        result.file(),
        () -> {
          isBuilding = false;
          buildNextSegment();
        });
  }

  private static byte[] createLateKey(long sequence) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(LATE_RECORD_PREFIX).putLong(sequence).array();
  }
}
