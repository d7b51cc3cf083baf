package dev.lantern.replication.segment;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.storage.SegmentFiles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Brings one replica's segment files and cold objects up to their erasure revisions, and deletes
 * those that have expired. Each copy's header says how far it is, so a pass after a restart repeats
 * no rewrite.
 */
public final class SegmentRewriter {
  private static final long MAX_FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** As for sealing: about 2 MB a second in each shard. */
  private static final long MAX_REWRITE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final SegmentedStorage storage;
  private final SegmentInventory inventory;
  private final ColdTier coldTier;
  private final SegmentCodec codec;
  private final SegmentFiles files;
  private final long periodNanos;
  private final long rewriteDelayNanos;

  /** By end sequence: the revisions at which a local file had nothing to erase. */
  private final Map<Long, Long> unchangedRevisions = new HashMap<>();

  private Cancellable timer;

  /** Runs about two passes in each {@code passInterval}. */
  public SegmentRewriter(Scheduler scheduler, SegmentedStorage storage, Duration passInterval) {
    this.scheduler = scheduler;
    this.storage = storage;
    this.inventory = storage.getInventory();
    this.coldTier = storage.getColdTier();
    this.codec = coldTier.getCodec();
    this.files = storage.getSegmentFiles();
    this.periodNanos = passInterval.toNanos() / 2;
    this.rewriteDelayNanos = Math.min(MAX_REWRITE_DELAY_NANOS, periodNanos / 100);
    this.timer =
        scheduler.schedule(
            Math.min(periodNanos, MAX_FIRST_DELAY_NANOS), () -> visitSegmentAfter(0));
  }

  public void stop() {
    timer.cancel();
  }

  private void scheduleStep(long sequence, long delayNanos) {
    if (!inventory.isStopped()) {
      timer = scheduler.schedule(delayNanos, () -> visitSegmentAfter(sequence));
    }
  }

  private void visitSegmentAfter(long sequence) {
    if (sequence >= storage.getSealedEnd()) {
      scheduleStep(0, periodNanos);
      return;
    }
    SealedSegment segment = inventory.getSegment(sequence + 1);
    if (segment.getEndSequence() > storage.getReleasedEnd()) {
      updateLocalFile(segment, isRewritten -> updateObject(segment, isRewritten));
    } else if (isLocal(segment) || coldTier.findObjectRevision(segment).isPresent()) {
      coldTier.deleteSegment(
          segment, _ -> scheduleStep(segment.getEndSequence(), STEP_DELAY_NANOS));
    } else {
      scheduleStep(segment.getEndSequence(), STEP_DELAY_NANOS);
    }
  }

  /** Passes to {@code onUpdated} whether the whole file was read. */
  private void updateLocalFile(SealedSegment segment, Consumer<Boolean> onUpdated) {
    long revision = codec.getRevision(segment);
    if (revision <= unchangedRevisions.getOrDefault(segment.getEndSequence(), 0L)
        || !isLocal(segment)) {
      onUpdated.accept(false);
      return;
    }
    files.readInBackground(
        SegmentFormat.getFileName(segment),
        0,
        SegmentFormat.HEADER_BYTES,
        inventory.bindToState(header -> {
          if (SegmentFormat.readErasureRevision(header) >= revision) {
            onUpdated.accept(false);
          } else {
            Runnable onEnded = () -> onUpdated.accept(true);
            codec.readLocalFile(segment, file -> replaceFile(segment, file, onEnded), onEnded);
          }
        }));
  }

  private void replaceFile(SealedSegment segment, byte[] file, Runnable onEnded) {
    String name = SegmentFormat.getFileName(segment);
    files.readFile(
        name,
        inventory.bindToState(original -> {
          if (!isLocal(segment)) {
            onEnded.run();
          } else if (SegmentFormat.hasSameBlocks(original, file)) {
            unchangedRevisions.put(
                segment.getEndSequence(), SegmentFormat.readErasureRevision(file));
            onEnded.run();
          } else {
            inventory.addBuilt(segment, file.length);
            Consumer<SealedSegment> onWritten = inventory.bindToState(_ -> onEnded.run());
            files.writeFile(name, file, () -> onWritten.accept(segment));
          }
        }));
  }

  /** A failure is repeated in the next pass. */
  private void updateObject(SealedSegment segment, boolean isFileRewritten) {
    long endSequence = segment.getEndSequence();
    if (coldTier.findObjectRevision(segment).orElse(Long.MAX_VALUE) < codec.getRevision(segment)) {
      coldTier.rewriteObject(segment, _ -> scheduleStep(endSequence, rewriteDelayNanos));
    } else {
      scheduleStep(endSequence, isFileRewritten ? rewriteDelayNanos : STEP_DELAY_NANOS);
    }
  }

  private boolean isLocal(SealedSegment segment) {
    return inventory.getLocalCopies().containsKey(segment.getEndSequence())
        && files.findSize(SegmentFormat.getFileName(segment)).isPresent();
  }
}
