package dev.lantern.replication.segment;

import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.shard.MissingSegmentException;
import dev.lantern.replication.shard.RemoteRanges;
import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.SegmentFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where one loaded state's built segments are, and which ones reads are waiting for. A segment is
 *
 * <ul>
 *   <li><em>local</em> if it has a file;
 *   <li><em>evicted</em> if it has only a verified object in cold storage;
 *   <li><em>missing</em> if it has neither, so that this store is no copy of it (R2).
 * </ul>
 */
public final class SegmentInventory {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentInventory.class);

  /** A read keeps its segment local, or requested, for 10 s. */
  static final int RETENTION_TICKS = 200;

  private static final int MAX_DEMAND_COUNT = 1_024;
  private static final int READ_AHEAD_COUNT = 3;
  private static final int SEQUENTIAL_READ_TICKS = 2;

  /** A segment that reads can use. */
  static final class LocalCopy {
    final String name;
    final long endSequence;
    long byteCount;
    long lastReadTick = -RETENTION_TICKS;

    /** Whether this was read from the verified object, so that deleting it loses no copy. */
    boolean isCached;

    /** The content, until its file is durable. */
    byte @Nullable [] unwrittenFile;

    private LocalCopy(String name, long endSequence) {
      this.name = name;
      this.endSequence = endSequence;
    }
  }

  /** The need for a segment that is not local. */
  static final class Demand {
    final SealedSegment segment;
    final long startTick;
    final List<Runnable> onDurable = new ArrayList<>();
    long lastTick;
    long nextColdReadTick;

    private Demand(SealedSegment segment, long tick) {
      this.segment = segment;
      this.startTick = tick;
    }
  }

  private final SegmentFiles files;
  private final ColdStorage cold;
  private final SegmentCatalog catalog;
  private final WaitingReads waitingReads = new WaitingReads();
  private final RemoteRanges remoteRanges = new RemoteRanges(waitingReads::resumeTasks);

  // These are by end sequence. The oldest demand comes first.
  private final NavigableMap<Long, LocalCopy> localCopies = new TreeMap<>();
  private final NavigableSet<Long> missingEnds = new TreeSet<>();
  private final NavigableSet<Long> evictedEnds = new TreeSet<>();
  private final Map<Long, Demand> demands = new LinkedHashMap<>();

  private Runnable demandListener = () -> {};
  private @Nullable LocalCopy lastRead;
  private long localBytes;
  private long tickCount;
  private boolean isStopped;

  SegmentInventory(SegmentFiles files, SegmentCatalog catalog) {
    this.files = files;
    this.cold = files.getColdStorage();
    this.catalog = catalog;
  }

  /**
   * Runs {@code task}, which changes nothing before its last read of a record. If it meets a
   * segment that is not local, it runs again when that arrives, or is dropped after 2 s.
   */
  public void runWhenReadable(Runnable task) {
    waitingReads.runTask(task);
  }

  /** Repeats the waiting tasks whose exception satisfies {@code isResolved}. */
  void resumeReads(Predicate<MissingSegmentException> isResolved) {
    waitingReads.resumeMatchingTasks(isResolved);
  }

  /** Drops the tasks that wait in {@link #runWhenReadable}. */
  public void cancelReads() {
    waitingReads.cancelTasks();
  }

  /** Returns whether no read can miss a segment, unless it finds damage. */
  public boolean isEverySegmentLocal() {
    return evictedEnds.isEmpty() && missingEnds.isEmpty();
  }

  /** Returns whether the built {@code segment} is readable, and otherwise requests it. */
  public boolean requestLocalCopy(SealedSegment segment) {
    LocalCopy copy = lastRead;
    if (copy == null || copy.endSequence != segment.getEndSequence()) {
      copy = localCopies.get(segment.getEndSequence());
      lastRead = copy;
    }
    if (copy == null) {
      addDemand(segment);
      return false;
    }
    copy.lastReadTick = tickCount;
    return true;
  }

  /**
   * Registers a segment of the loaded catalog that has a file, and returns false if it has none.
   */
  boolean addIfLocal(SealedSegment segment) {
    String name = SegmentFormat.getFileName(segment);
    OptionalLong size = files.findSize(name);
    size.ifPresent(byteCount -> putLocalCopy(name, segment.getEndSequence(), byteCount));
    return size.isPresent();
  }

  /** Registers a segment that has no file. */
  void addAbsent(SealedSegment segment) {
    addAbsent(SegmentFormat.getFileName(segment), segment.getEndSequence());
  }

  void forgetReleasedSegments() {
    long releasedEnd = catalog.getReleasedEnd();
    missingEnds.headSet(releasedEnd, true).clear();
    evictedEnds.headSet(releasedEnd, true).clear();
    demands.keySet().removeIf(endSequence -> endSequence <= releasedEnd);
  }

  private void addAbsent(String name, long endSequence) {
    if (endSequence <= catalog.getReleasedEnd()) {
      return;
    }
    if (cold.findVerifiedRevision(name).isPresent()) {
      evictedEnds.add(endSequence);
    } else {
      missingEnds.add(endSequence);
    }
  }

  /** Registers a segment whose file has just been built or rewritten. */
  void addBuilt(SealedSegment segment, long byteCount) {
    putLocalCopy(SegmentFormat.getFileName(segment), segment.getEndSequence(), byteCount);
  }

  /** Throws unless {@code segment} is readable. A scan also requests the segments after it. */
  void requireLocalCopy(SealedSegment segment) {
    if (requestLocalCopy(segment)) {
      return;
    }
    if (localCopies.get(segment.getPreviousEndSequence()) instanceof LocalCopy previous
        && tickCount - previous.lastReadTick < SEQUENTIAL_READ_TICKS) {
      long sequence = segment.getEndSequence();
      for (int count = 0; count < READ_AHEAD_COUNT && sequence < catalog.getSealedEnd(); count++) {
        SealedSegment next = catalog.getSegment(sequence);
        sequence = next.getEndSequence();
        if (isAbsent(next)) {
          addDemand(next);
        }
      }
    }
    throw new MissingSegmentException(segment.getEndSequence());
  }

  /**
   * Reads a block of a missing segment from a log replica, and throws until it has arrived. Yields
   * nothing if the read must use the whole file.
   */
  byte @Nullable [] @Nullable [] findRemoteBlock(SealedSegment segment, int blockIndex) {
    long endSequence = segment.getEndSequence();
    if (missingEnds.isEmpty() || !missingEnds.contains(endSequence)) {
      return null;
    }
    String name = SegmentFormat.getFileName(segment);
    if (!remoteRanges.canRead(name)) {
      return null;
    }
    try {
      return SegmentFormat.readBlock(
          (offset, byteCount) -> remoteRanges.readRange(name, endSequence, offset, byteCount),
          segment.getFirstSequence(),
          blockIndex);
    } catch (CorruptSegmentException _) {
      remoteRanges.abandonFile(name);
      return null;
    }
  }

  /** Throws for a missing segment, which a scan should not read block by block. */
  void requireWholeFile(SealedSegment segment) {
    if (missingEnds.contains(segment.getEndSequence())) {
      requireLocalCopy(segment);
    }
  }

  RemoteRanges getRemoteRanges() {
    return remoteRanges;
  }

  /** Reads a block of a local segment. A damaged file is fetched again, like a missing one. */
  byte[] @Nullable [] readBlock(SealedSegment segment, int blockIndex) {
    LocalCopy copy = localCopies.get(segment.getEndSequence());
    if (copy != null) {
      try {
        return SegmentFormat.readBlock(
            (offset, byteCount) -> readRange(copy, offset, byteCount),
            segment.getFirstSequence(),
            blockIndex);
      } catch (CorruptSegmentException e) {
        discardDamagedCopy(copy, String.valueOf(e.getMessage()));
      }
    }
    addDemand(segment);
    throw new MissingSegmentException(segment.getEndSequence());
  }

  /**
   * Stores the verified {@code file}. Waiting reads use it before it is durable.
   *
   * @param isFromObject false for another node's file, which shows nothing about the own object
   */
  void storeFetchedFile(
      SealedSegment segment, byte[] file, boolean isFromObject, Runnable onDurable) {
    long endSequence = segment.getEndSequence();
    if (!isAbsent(segment)) {
      onDurable.run();
      return;
    }
    missingEnds.remove(endSequence);
    boolean isCached = evictedEnds.remove(endSequence) && isFromObject;
    LocalCopy copy = putLocalCopy(SegmentFormat.getFileName(segment), endSequence, file.length);
    copy.isCached = isCached;
    copy.unwrittenFile = file;
    Demand demand = demands.remove(endSequence);
    if (demand != null) {
      copy.lastReadTick = tickCount;
    }
    files.writeFile(
        copy.name,
        file,
        () -> {
          copy.unwrittenFile = null;
          if (!isStopped) {
            onDurable.run();
            if (demand != null) {
              demand.onDurable.forEach(Runnable::run);
            }
          }
        });
    waitingReads.resumeTasks(endSequence);
  }

  /** Deletes the file of a segment that has a verified object. */
  void evictCopy(LocalCopy copy) {
    files.deleteFile(copy.name);
    removeLocalCopy(copy);
  }

  /** Deletes the file of a segment that has expired, and stops counting it. */
  void removeSegment(SealedSegment segment) {
    if (localCopies.get(segment.getEndSequence()) instanceof LocalCopy copy) {
      evictCopy(copy);
    }
    recordLostObject(segment);
    missingEnds.remove(segment.getEndSequence());
    demands.remove(segment.getEndSequence());
  }

  private void discardDamagedCopy(LocalCopy copy, String cause) {
    LOG.error("A segment is damaged, and will be fetched: name={} cause={}", copy.name, cause);
    files.quarantineFile(copy.name);
    removeLocalCopy(copy);
  }

  /** Records that the object of {@code segment} has been verified. */
  void recordObject(SealedSegment segment) {
    if (missingEnds.remove(segment.getEndSequence())) {
      evictedEnds.add(segment.getEndSequence());
    }
  }

  /** Records that the verified object of {@code segment} is absent or corrupt. */
  void recordLostObject(SealedSegment segment) {
    if (evictedEnds.remove(segment.getEndSequence())) {
      missingEnds.add(segment.getEndSequence());
    }
    if (localCopies.get(segment.getEndSequence()) instanceof LocalCopy copy) {
      copy.isCached = false;
    }
    cold.removeVerification(SegmentFormat.getFileName(segment));
  }

  /** Returns the committed segment of this name. */
  Optional<SealedSegment> findSegment(String name) {
    return SegmentFiles.parseFirstSequence(name).stream()
        .filter(sequence -> sequence < catalog.getSealedEnd())
        .mapToObj(catalog::getSegment)
        .filter(segment -> SegmentFormat.getFileName(segment).equals(name))
        .findFirst();
  }

  SealedSegment getSegment(long endSequence) {
    return catalog.getSegment(endSequence - 1);
  }

  List<SealedSegment> listSegments(long afterSequence, int maxCount) {
    List<SealedSegment> segments = new ArrayList<>();
    long sequence = Math.max(afterSequence, catalog.getReleasedEnd());
    while (sequence < catalog.getSealedEnd() && segments.size() < maxCount) {
      segments.add(catalog.getSegment(sequence));
      sequence = segments.getLast().getEndSequence();
    }
    return segments;
  }

  long getSealedEnd() {
    return catalog.getSealedEnd();
  }

  /** Returns whether {@code segment} is missing or evicted. An unbuilt one is neither. */
  boolean isAbsent(SealedSegment segment) {
    long endSequence = segment.getEndSequence();
    return missingEnds.contains(endSequence) || evictedEnds.contains(endSequence);
  }

  /** Returns the local segments by end sequence. */
  NavigableMap<Long, LocalCopy> getLocalCopies() {
    return localCopies;
  }

  NavigableSet<Long> getMissingEnds() {
    return missingEnds;
  }

  Collection<Demand> getDemands() {
    return demands.values();
  }

  @Nullable Demand findDemand(SealedSegment segment) {
    return demands.get(segment.getEndSequence());
  }

  long getLocalBytes() {
    return localBytes;
  }

  NavigableSet<Long> getEvictedEnds() {
    return evictedEnds;
  }

  long getTickCount() {
    return tickCount;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Sets the callback that runs after each new demand. It must not complete one. */
  void setDemandListener(Runnable listener) {
    demandListener = listener;
  }

  void handleTick() {
    tickCount++;
    waitingReads.handleTick();
    demands.values().removeIf(demand -> tickCount - demand.lastTick > RETENTION_TICKS);
    for (String name : files.takeQuarantinedNames()) {
      findSegment(name)
          .map(segment -> localCopies.get(segment.getEndSequence()))
          .filter(copy -> copy.unwrittenFile == null && files.findSize(name).isEmpty())
          .ifPresent(this::removeLocalCopy);
    }
  }

  /** Returns a callback that does nothing after {@link #stop}. */
  <T> Consumer<T> bindToState(Consumer<T> callback) {
    return result -> {
      if (!isStopped) {
        callback.accept(result);
      }
    };
  }

  void stop() {
    isStopped = true;
    waitingReads.cancelTasks();
  }

  private byte[] readRange(LocalCopy copy, int offset, int byteCount) {
    byte[] unwritten = copy.unwrittenFile;
    byte[] bytes =
        unwritten == null
            ? files.readRange(copy.name, offset, byteCount)
            : Arrays.copyOfRange(unwritten, offset, offset + byteCount);
    if (bytes == null) {
      throw new CorruptSegmentException("offset=" + offset + " is unreadable");
    }
    return bytes;
  }

  private void addDemand(SealedSegment segment) {
    Demand demand = demands.get(segment.getEndSequence());
    if (demand != null) {
      demand.lastTick = tickCount;
    } else if (demands.size() < MAX_DEMAND_COUNT) {
      demand = new Demand(segment, tickCount);
      demand.lastTick = tickCount;
      demands.put(segment.getEndSequence(), demand);
      demandListener.run();
    }
  }

  private LocalCopy putLocalCopy(String name, long endSequence, long byteCount) {
    LocalCopy copy =
        localCopies.computeIfAbsent(endSequence, _ -> new LocalCopy(name, endSequence));
    localBytes += byteCount - copy.byteCount;
    copy.byteCount = byteCount;
    return copy;
  }

  private void removeLocalCopy(LocalCopy copy) {
    localCopies.remove(copy.endSequence);
    localBytes -= copy.byteCount;
    lastRead = null;
    addAbsent(copy.name, copy.endSequence);
  }
}
