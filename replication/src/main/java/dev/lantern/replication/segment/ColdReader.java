package dev.lantern.replication.segment;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentInventory.Demand;
import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.ColdStorage.Content;
import dev.lantern.replication.storage.ColdStorage.ReadFailure;
import dev.lantern.replication.storage.ColdStorage.ReadResult;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a replica's cold storage: the segments that reads wait for, the objects that may replace
 * its missing segments, and slowly every object, to find a lost one while the other site has it.
 */
final class ColdReader {
  private static final Logger LOG = LoggerFactory.getLogger(ColdReader.class);
  private static final int MAX_DEMAND_READ_COUNT = 8;
  private static final int MAX_ADOPTION_COUNT = 4;
  private static final int RETRY_TICKS = 20;

  /** After this long, the other stores are asked too. */
  private static final int SLOW_READ_TICKS = 6;

  /** A pass over a shard of a billion payments takes a week. */
  private static final int SCRUB_TICKS = 200;

  /**
   * Objects are usually lost together, so this many are checked without a delay after each loss.
   */
  private static final int URGENT_SCRUB_COUNT = 16;

  /** Objects cover the oldest segments, so this many failures in a row end a pass of adoptions. */
  private static final int MAX_ADOPTION_FAILURE_COUNT = 16;

  private static final int ADOPTION_PASS_TICKS = 600;

  /** The objects are listed a minute after the start, and then every ten minutes. */
  private static final int FIRST_LISTING_TICK = 1_200;

  private static final int LISTING_TICKS = 12_000;

  private final SegmentInventory inventory;
  private final ColdStorage cold;
  private final SegmentCodec codec;
  private final Scheduler scheduler;
  private final Set<Long> loadingEnds = new HashSet<>();
  private final ColdReadFailures failures;

  /** The segments whose verified object failed a read, or was absent from a listing. */
  private final NavigableSet<Long> suspectEnds = new TreeSet<>();

  private Runnable arrivalListener = () -> {};
  private long lastAdoptionEnd;
  private int adoptionCount;
  private int adoptionFailureCount;
  private long scrubSequence;
  private int urgentScrubCount;
  private boolean isScrubbing;
  private long lastSuspectEnd;
  private boolean isCheckingSuspect;

  ColdReader(
      SegmentInventory inventory, ColdStorage cold, SegmentCodec codec, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.inventory = inventory;
    this.cold = cold;
    this.codec = codec;
    this.failures = new ColdReadFailures(inventory, cold);
    inventory.setDemandListener(this::loadDemandedSegments);
  }

  void setArrivalListener(Runnable listener) {
    arrivalListener = listener;
  }

  void handleTick() {
    loadDemandedSegments();
    if (inventory.getTickCount() % ADOPTION_PASS_TICKS == 0) {
      lastAdoptionEnd = 0;
      adoptionFailureCount = 0;
    }
    adoptObjects();
    failures.handleTick();
    if (inventory.getTickCount() % LISTING_TICKS == FIRST_LISTING_TICK
        && !inventory.getEvictedEnds().isEmpty()) {
      cold.findUnlistedObjects(inventory.bindToState(this::addSuspects));
    }
    if (urgentScrubCount > 0 || inventory.getTickCount() % SCRUB_TICKS == 0) {
      scrubNextObject();
    }
    if (inventory.getTickCount() % RETRY_TICKS == 0) {
      checkNextSuspect();
    }
  }

  /** Returns whether the service fails as a whole, so that no object is known to be a copy. */
  boolean isServiceDown() {
    return failures.isServiceDown();
  }

  /** Returns whether the segment's object is verified, and nothing has put that in doubt. */
  boolean isObjectTrusted(String name) {
    return cold.findVerifiedRevision(name).isPresent()
        && !isServiceDown()
        && (suspectEnds.isEmpty()
            || inventory
                .findSegment(name)
                .filter(segment -> suspectEnds.contains(segment.getEndSequence()))
                .isEmpty());
  }

  /** Returns the demanded segments that cold storage lacks or delays, oldest demand first. */
  List<Demand> selectUnservedDemands() {
    return inventory.getDemands().stream()
        .filter(demand ->
            inventory.getMissingEnds().contains(demand.segment.getEndSequence())
                || inventory.getTickCount() - demand.startTick >= SLOW_READ_TICKS)
        .toList();
  }

  /** Reads and verifies an object, and withdraws its verification if it is lost or unreadable. */
  void readObject(SealedSegment segment, Consumer<ReadResult> onRead) {
    String name = SegmentFormat.getFileName(segment);
    boolean wasVerified = cold.findVerifiedRevision(name).isPresent();
    cold.readObject(
        name,
        file -> codec.matchesSegment(file, segment),
        readResult -> {
          if (inventory.isStopped()) {
            return;
          }
          ReadResult result = failures.classifyResult(name, readResult);
          if (wasVerified && result == ReadFailure.UNAVAILABLE) {
            suspectEnds.add(segment.getEndSequence());
          } else {
            suspectEnds.remove(segment.getEndSequence());
          }
          if (wasVerified && (result == ReadFailure.ABSENT || result == ReadFailure.CORRUPT)) {
            LOG.error(
                "A cold object is lost, and will be replaced: name={} cause={}", name, readResult);
            inventory.recordLostObject(segment);
            urgentScrubCount = URGENT_SCRUB_COUNT;
          }
          onRead.accept(result);
        });
  }

  /** Records that {@code file} is the content of the segment's object. */
  void recordObject(SealedSegment segment, byte[] file, Consumer<Boolean> onRecorded) {
    cold.recordVerification(
        SegmentFormat.getFileName(segment),
        codec.readRevision(file),
        isRecorded -> {
          if (!inventory.isStopped()) {
            if (isRecorded) {
              inventory.recordObject(segment);
            }
            onRecorded.accept(isRecorded);
          }
        });
  }

  private void loadDemandedSegments() {
    for (Demand demand : inventory.getDemands()) {
      if (loadingEnds.size() == MAX_DEMAND_READ_COUNT) {
        return;
      }
      if (demand.nextColdReadTick <= inventory.getTickCount()
          && loadingEnds.add(demand.segment.getEndSequence())) {
        readObject(demand.segment, result -> finishLoad(demand, result));
      }
    }
  }

  private void finishLoad(Demand demand, ReadResult result) {
    SealedSegment segment = demand.segment;
    demand.nextColdReadTick = inventory.getTickCount() + RETRY_TICKS;
    loadingEnds.remove(segment.getEndSequence());
    if (result instanceof Content content) {
      codec.prepareFile(
          segment,
          content.file(),
          file -> {
            inventory.storeFetchedFile(segment, file, true, () -> {});
            arrivalListener.run();
          });
    }
    if (!inventory.isStopped()) {
      loadDemandedSegments();
    }
  }

  /** A rebuilt store finds the objects that its site has stored, and need not copy them. */
  private void adoptObjects() {
    while (adoptionCount < MAX_ADOPTION_COUNT
        && adoptionFailureCount < MAX_ADOPTION_FAILURE_COUNT
        && inventory.getMissingEnds().higher(lastAdoptionEnd) instanceof Long endSequence) {
      lastAdoptionEnd = endSequence;
      adoptionCount++;
      SealedSegment segment = inventory.getSegment(endSequence);
      readObject(
          segment,
          result -> {
            if (result instanceof Content content) {
              recordObject(segment, content.file(), this::finishAdoption);
            } else {
              finishAdoption(false);
            }
          });
    }
  }

  private void finishAdoption(boolean isAdopted) {
    adoptionCount--;
    adoptionFailureCount = isAdopted ? 0 : adoptionFailureCount + 1;
    adoptObjects();
  }

  private void addSuspects(List<String> names) {
    for (String name : names) {
      inventory.findSegment(name).map(SealedSegment::getEndSequence).ifPresent(suspectEnds::add);
    }
  }

  /** Reads the suspects in turn, and pauses after each one that stays undecided. */
  private void checkNextSuspect() {
    while (!isCheckingSuspect && !isServiceDown() && !suspectEnds.isEmpty()) {
      lastSuspectEnd =
          Objects.requireNonNullElse(suspectEnds.higher(lastSuspectEnd), suspectEnds.first());
      SealedSegment segment = inventory.getSegment(lastSuspectEnd);
      if (cold.findVerifiedRevision(SegmentFormat.getFileName(segment)).isEmpty()) {
        suspectEnds.remove(lastSuspectEnd);
      } else {
        isCheckingSuspect = true;
        readObject(segment, this::finishSuspectCheck);
      }
    }
  }

  private void finishSuspectCheck(ReadResult result) {
    isCheckingSuspect = false;
    if (result != ReadFailure.UNAVAILABLE) {
      checkNextSuspect();
    }
  }

  private void scrubNextObject() {
    if (isScrubbing || inventory.getSealedEnd() == 0) {
      return;
    }
    urgentScrubCount = Math.max(0, urgentScrubCount - 1);
    if (scrubSequence == 0 && !inventory.getEvictedEnds().isEmpty()) {
      // A store that restarts more often than a pass takes still reaches every object.
      scrubSequence = scheduler.getRandom().nextLong(inventory.getEvictedEnds().last());
    }
    findNextObject(scrubSequence)
        .or(() -> findNextObject(0))
        .ifPresent(endSequence -> {
          scrubSequence = endSequence;
          isScrubbing = true;
          readObject(inventory.getSegment(endSequence), _ -> finishScrub());
        });
  }

  private void finishScrub() {
    isScrubbing = false;
    if (urgentScrubCount > 0) {
      scrubNextObject();
    }
  }

  /** Returns the end of the first segment after {@code sequence} that has a verified object. */
  private Optional<Long> findNextObject(long sequence) {
    Stream<Long> localEnd =
        inventory.getLocalCopies().tailMap(sequence, false).values().stream()
            .filter(copy -> cold.findVerifiedRevision(copy.name).isPresent())
            .map(copy -> copy.endSequence)
            .limit(1);
    return Stream.concat(localEnd, Stream.ofNullable(inventory.getEvictedEnds().higher(sequence)))
        .min(Long::compare);
  }
}
