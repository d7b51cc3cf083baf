package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The write-ahead log that all shards of a node share, so that one fsync serves all of them.
 *
 * <p>Shard loops add records to the open frame under this object's lock, while the writer thread
 * writes and fsyncs the previous frame. An I/O error is thrown on the executor's thread and must
 * stop the process: after a failed fsync the state of the file is unknown.
 */
public final class Journal {
  /**
   * Sizes of the journal.
   *
   * @param retainedSegmentCount segments kept beyond need, so that a replica that was briefly
   *     absent catches up without a snapshot
   * @param cacheBytes applied entries that each shard keeps in memory
   * @param blockCacheBytes blocks that stay in memory while shards read the journal from disk
   */
  public record Settings(
      long segmentBytes, int retainedSegmentCount, long cacheBytes, long blockCacheBytes) {
    public static final Settings DEFAULT = new Settings(32L << 20, 16, 512 << 10);

    /** Uses the smallest useful block cache, of two segments. */
    public Settings(long segmentBytes, int retainedSegmentCount, long cacheBytes) {
      this(segmentBytes, retainedSegmentCount, cacheBytes, 2 * segmentBytes);
    }

    /** Returns these settings with a block cache of at least {@code byteCount}. */
    public Settings growBlockCache(long byteCount) {
      return new Settings(
          segmentBytes, retainedSegmentCount, cacheBytes, Math.max(blockCacheBytes, byteCount));
    }
  }

  /**
   * What the journal runs on. Each executor runs one task at a time, in order.
   *
   * @param background reads entries, and prepares, compacts and removes segment files
   * @param random used under the journal's lock only
   * @param writePacer runs on the writer before it takes the open frame, and may block so that more
   *     records share the fsync. It receives the length of the previous frame.
   */
  public record Environment(
      Disk disk,
      Executor writer,
      Executor background,
      LongSupplier clock,
      RandomGenerator random,
      IntConsumer writePacer) {
    /** Writes each frame as soon as the previous one is durable. */
    public Environment(
        Disk disk,
        Executor writer,
        Executor background,
        LongSupplier clock,
        RandomGenerator random) {
      this(disk, writer, background, clock, random, _ -> {});
    }
  }

  private interface IoTask {
    void run() throws IOException;
  }

  /** A disk that writes 10 MB a second is slow, but has not stalled. */
  private static final long MAX_WRITE_NANOS_PER_BYTE = 100;

  /** The witnesses take a node for failed after a stall of this length. */
  public static final long FAILED_STALL_MILLIS = 800;

  private static final long CACHE_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Environment environment;
  private final Settings settings;
  private final SegmentFiles files;
  private final BlockReader reader;
  private final Executor deferrableReads;
  private final SegmentCompactor compactor;
  private final SortedMap<Integer, LogIndex> indexesByShard;

  private volatile ClusterRecord clusterRecord;
  private Frame openFrame = new Frame();
  private Frame writtenFrame = new Frame();
  private SegmentHeader openSegment;
  private Block openBlock;
  private long openFrameOffset;
  private List<Runnable> openFrameCallbacks = new ArrayList<>();
  private boolean isWriting;
  private long writeDueNanos;
  private long lastStallNanos;

  /** The shorter stall of the last two writes, if both were failures, and otherwise 0. */
  private long persistentStallNanos;

  private OptionalLong lastReadNanos = OptionalLong.empty();
  private long removedBeforeSequence;
  private long spareRequestSequence;

  /**
   * The segments before the first are not retained, and the open one ends if it precedes the
   * second.
   */
  private long expiredBeforeSequence;

  private long minOpenSequence;

  /** Confined to the background thread. */
  private boolean isLoadScheduled;

  /**
   * The oldest segment that recovery needs if it loses the rewinds in the open segment. Damage can
   * erase a journal's last frames unnoticed, but not the first frame of a segment or any before it.
   */
  private long rewoundSequence = Long.MAX_VALUE;

  /** Recovers the journal on {@code environment.disk()}, or creates an empty one. */
  public Journal(Environment environment, Settings settings) throws IOException {
    this.environment = environment;
    this.settings = settings;
    long randomId = environment.random().nextLong();
    JournalRecovery recovery =
        JournalRecovery.recover(environment.disk(), settings.segmentBytes(), randomId);
    this.files = new SegmentFiles(environment.disk(), recovery.segments);
    this.reader = new BlockReader(environment.disk(), files, settings.blockCacheBytes());
    this.deferrableReads = new DeferrableReads(environment.background());
    this.compactor = new SegmentCompactor(environment.disk(), files, settings.segmentBytes());
    this.indexesByShard = recovery.indexesByShard;
    this.clusterRecord = ClusterRecord.parseFrom(recovery.clusterRecord);
    this.openSegment =
        recovery.segments.isEmpty()
            ? new SegmentHeader(randomId, 0, 0, 0)
            : recovery.segments.getLast();
    this.openFrameOffset = recovery.lastSegmentLength;
    // Appending after a torn frame would make it look like corruption, so start a new segment.
    startSegment();
    probeDisk();
  }

  public synchronized long getDiskId() {
    return openSegment.diskId();
  }

  /** Returns the default instance if none was stored. May be called from any thread. */
  public ClusterRecord getClusterRecord() {
    return clusterRecord;
  }

  /**
   * Replaces the record, except its {@code rebuilt_start_indexes}. It is durable no later than the
   * changes that follow, or the next probe.
   */
  public void storeClusterRecord(ClusterRecord record) {
    updateClusterRecord(
        stored -> record.toBuilder().putAllRebuiltStartIndexes(stored.getRebuiltStartIndexesMap()));
  }

  synchronized void updateClusterRecord(Function<ClusterRecord, ClusterRecord.Builder> update) {
    ClusterRecord record = update.apply(clusterRecord).build();
    if (!record.equals(clusterRecord)) {
      clusterRecord = record;
      addClusterRecord();
    }
  }

  /**
   * Removes the segments before {@code sequence} as soon as no shard needs them, so that erased
   * data leaves a quiet journal too. Ends the open segment, and returns the number of the next one.
   */
  public synchronized long expireSegments(long sequence) {
    expiredBeforeSequence = Math.min(sequence, openSegment.sequence());
    minOpenSequence = openSegment.sequence() + 1;
    files.stopRecyclingThrough(minOpenSequence);
    return minOpenSequence;
  }

  /** Returns the shards whose log has ever advanced and has not been discarded. */
  public synchronized List<Integer> getStoredShards() {
    return indexesByShard.entrySet().stream()
        .filter(entry -> entry.getValue().getLastIndex() > 0)
        .map(entry -> entry.getKey())
        .toList();
  }

  /**
   * Returns the log of {@code shard}, to be used only on {@code loop}. One may be open at a time.
   */
  public ShardLog openShardLog(int shard, Executor loop) {
    return openShardLog(shard, new SyncBatcher(this, loop));
  }

  /** The same, for a loop whose logs share {@code syncBatcher}. */
  public synchronized ShardLog openShardLog(int shard, SyncBatcher syncBatcher) {
    LogIndex index = indexesByShard.computeIfAbsent(shard, unusedShard -> new LogIndex());
    return new ShardLog(this, shard, index, syncBatcher, settings.cacheBytes());
  }

  /**
   * Starts a write unless one is in progress, so that {@link #getStallNanos} sees a hung disk. Also
   * frees the cached blocks once reads have ended.
   */
  public synchronized void probeDisk() {
    if (lastReadNanos.isPresent()
        && environment.clock().getAsLong() - lastReadNanos.getAsLong() > CACHE_IDLE_TIMEOUT_NANOS) {
      lastReadNanos = OptionalLong.empty();
      environment.background().execute(reader::clearCache);
    }
    if (!isWriting) {
      openFrame.addRecord(JournalRecord.Type.PROBE, 0, 0, 0);
      syncRecords(() -> {});
    }
  }

  /**
   * Returns how much longer the write in progress has taken than its size explains, or 0. A disk
   * that stalls at every write stays stalled between them, until one write is prompt.
   */
  public synchronized long getStallNanos() {
    return Math.max(getWriteStallNanos(), persistentStallNanos);
  }

  /** Returns the stall of a disk that is slow at every write, or 0. */
  public synchronized long getPersistentStallNanos() {
    return persistentStallNanos;
  }

  private long getWriteStallNanos() {
    return isWriting ? Math.max(0, environment.clock().getAsLong() - writeDueNanos) : 0;
  }

  synchronized void appendEntry(int shard, LogIndex index, ByteString entry) {
    long term = EncodedEntries.readTerm(entry);
    index.addEntry(term, entry.size(), openBlock);
    openFrame.addRecord(JournalRecord.Type.ENTRY, shard, index.getLastIndex(), term, entry);
  }

  synchronized void rewindLog(int shard, LogIndex index, LogPosition position) {
    if (position.getIndex() != index.getLastIndex() || position.getTerm() != index.getLastTerm()) {
      rewoundSequence = Math.min(rewoundSequence, index.getOldestSegment());
    }
    index.rewindTo(position.getIndex(), position.getTerm());
    addLastPositionRecord(shard, index);
  }

  synchronized void storePromise(int shard, LogIndex index, long term, long version) {
    index.setPromise(term, version);
    addPromiseRecord(shard, index);
  }

  synchronized void trimLog(LogIndex index, long throughIndex) {
    index.trimThrough(
        throughIndex,
        Math.max(expiredBeforeSequence, openSegment.sequence() - settings.retainedSegmentCount()));
  }

  /** Runs {@code onDurable} on the writer thread when every record added so far is fsynced. */
  synchronized void syncRecords(Runnable onDurable) {
    openFrameCallbacks.add(onDurable);
    if (!isWriting) {
      startWrite();
    }
  }

  /** Completes {@code read} on the background thread. Its entries must be durable. */
  synchronized void startRead(EntryRead read, List<Block> followingBlocks) {
    lastReadNanos = OptionalLong.of(environment.clock().getAsLong());
    executeIo(
        environment.background(),
        () -> {
          reader.addRead(read, followingBlocks);
          continueReads();
        });
  }

  /** Takes one task for each block, so that reads that arrive meanwhile can share the next. */
  private void continueReads() {
    if (!isLoadScheduled && reader.hasBlocksToLoad()) {
      isLoadScheduled = true;
      executeIo(
          environment.background(),
          () -> {
            isLoadScheduled = false;
            reader.loadNextBlock();
            continueReads();
          });
    }
  }

  private void startWrite() {
    isWriting = true;
    writeDueNanos = environment.clock().getAsLong();
    executeIo(environment.writer(), this::writeFrame);
  }

  private void writeFrame() throws IOException {
    environment.writePacer().accept(writtenFrame.getLength());
    ClosedFrame frame = closeFrame();
    ByteBuffer bytes = writtenFrame.encode(frame.segment().salt(), frame.offset());
    if (frame.offset() == SegmentHeader.BYTES) {
      files.createSegment(frame.segment(), bytes);
      completeFrame(frame);
      return;
    }
    String fileName = frame.segment().getFileName();
    environment.disk().writeBytes(fileName, frame.offset(), bytes);
    executeIo(
        environment.writer(),
        () -> {
          environment.disk().syncFile(fileName);
          completeFrame(frame);
        });
  }

  private synchronized ClosedFrame closeFrame() {
    if (openFrame.getLength() == Frame.HEADER_BYTES) {
      openFrame.addRecord(JournalRecord.Type.PROBE, 0, 0, 0);
    }
    long oldestSequence = openSegment.sequence();
    for (LogIndex index : indexesByShard.values()) {
      oldestSequence = Math.min(oldestSequence, index.getOldestSegment());
    }
    List<SegmentCompactor.Task> compactions = List.of();
    if (openFrameOffset == SegmentHeader.BYTES) {
      rewoundSequence = Long.MAX_VALUE;
      // Once this frame is durable, recovery cannot lose a rewind that these tasks depend on.
      compactions =
          CompactionPlanner.planTasks(
              indexesByShard, oldestSequence, openSegment.sequence(), settings);
    }
    ClosedFrame closed =
        new ClosedFrame(
            openBlock,
            openFrameOffset,
            openFrameOffset + openFrame.getLength(),
            openFrameCallbacks,
            Math.min(oldestSequence, rewoundSequence),
            compactions);
    Frame reusedFrame = writtenFrame;
    writtenFrame = openFrame;
    openFrame = reusedFrame;
    openFrame.clear();
    openFrameCallbacks = new ArrayList<>();
    openFrameOffset = closed.endOffset();
    openBlock = openBlock.selectBlockFor(openFrameOffset, settings.segmentBytes());
    writeDueNanos += writtenFrame.getLength() * MAX_WRITE_NANOS_PER_BYTE;
    // Ending the segment early frees the disk space of a log replica that has become idle.
    if (openFrameOffset >= settings.segmentBytes()
        || rewoundSequence < oldestSequence
        || openSegment.sequence() < minOpenSequence) {
      startSegment();
    }
    return closed;
  }

  private void completeFrame(ClosedFrame frame) {
    frame.block().setEndOffset(frame.endOffset());
    frame.callbacks().forEach(Runnable::run);
    // A segment is removed only after the rewinds that made it obsolete are durable.
    if (frame.oldestSequence() > removedBeforeSequence) {
      removedBeforeSequence = frame.oldestSequence();
      executeIo(environment.background(), () -> files.removeSegmentsBefore(frame.oldestSequence()));
    }
    if (!frame.compactions().isEmpty()) {
      executeIo(environment.background(), () -> startCompactions(frame.compactions()));
    }
    // By the middle of a segment, an obsolete one would have been recycled.
    if (frame.offset() >= settings.segmentBytes() / 2
        && frame.segment().sequence() > spareRequestSequence) {
      spareRequestSequence = frame.segment().sequence();
      prepareSpareFile();
    }
    synchronized (this) {
      long stallNanos = getWriteStallNanos();
      long repeatedNanos = Math.min(stallNanos, lastStallNanos);
      persistentStallNanos =
          TimeUnit.NANOSECONDS.toMillis(repeatedNanos) >= FAILED_STALL_MILLIS ? repeatedNanos : 0;
      lastStallNanos = stallNanos;
      isWriting = false;
      if (!openFrameCallbacks.isEmpty()) {
        startWrite();
      }
    }
  }

  /** Takes one task for each step, so that reads of entries do not wait for the whole file. */
  private void prepareSpareFile() {
    executeIo(
        environment.background(),
        () -> {
          if (!files.prepareSpareFile(settings.segmentBytes())) {
            prepareSpareFile();
          }
        });
  }

  private void startCompactions(List<SegmentCompactor.Task> tasks) {
    boolean isRunning = compactor.hasTasks();
    compactor.addTasks(tasks);
    if (!isRunning) {
      continueCompactions();
    }
  }

  /** Takes one task for each block, so that reads of entries do not wait for a whole segment. */
  private void continueCompactions() {
    executeIo(
        environment.background(),
        () -> {
          compactor.compactNextBlock();
          if (compactor.hasTasks()) {
            continueCompactions();
          }
        });
  }

  /** Begins each segment with every shard's state, so that recovery needs no older segment. */
  private void startSegment() {
    openSegment =
        new SegmentHeader(
            openSegment.diskId(),
            openSegment.sequence() + 1,
            environment.random().nextLong(),
            openFrameOffset);
    openFrameOffset = SegmentHeader.BYTES;
    openBlock = new Block(openSegment, openFrameOffset);
    indexesByShard.forEach((shard, index) -> {
      addLastPositionRecord(shard, index);
      addPromiseRecord(shard, index);
    });
    // Releases before format 3 cannot read the record, and their clusters have no id.
    if (!clusterRecord.equals(ClusterRecord.getDefaultInstance())) {
      addClusterRecord();
    }
  }

  private void addClusterRecord() {
    openFrame.addRecord(JournalRecord.Type.CLUSTER, 0, 0, 0, clusterRecord.toByteString());
  }

  private void addLastPositionRecord(int shard, LogIndex index) {
    openFrame.addRecord(
        JournalRecord.Type.REWIND, shard, index.getLastIndex(), index.getLastTerm());
  }

  private void addPromiseRecord(int shard, LogIndex index) {
    openFrame.addRecord(
        JournalRecord.Type.PROMISE, shard, index.getAcceptedVersion(), index.getPromisedTerm());
  }

  private static void executeIo(Executor executor, IoTask task) {
    executor.execute(() -> {
      try {
        task.run();
      } catch (IOException e) {
        throw new UncheckedIOException("Journal I/O failed: " + e.getMessage(), e);
      }
    });
  }

  private record ClosedFrame(
      Block block,
      long offset,
      long endOffset,
      List<Runnable> callbacks,
      long oldestSequence,
      List<SegmentCompactor.Task> compactions) {
    SegmentHeader segment() {
      return block.getSegment();
    }
  }

  /** Lets a log replica keep other files beside the journal, through the background thread. */
  public Environment getEnvironment() {
    return environment;
  }

  /** Returns the executor for the reads of such files that no payment waits for. */
  public Executor getDeferrableReads() {
    return deferrableReads;
  }
}
