package dev.lantern.replication.segment;

import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentInventory.LocalCopy;
import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.ColdStorage.Content;
import dev.lantern.replication.storage.ColdStorage.ReadFailure;
import dev.lantern.replication.storage.SegmentFiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps a replica's local segments within the hot window. The oldest ones beyond it are uploaded
 * and read back, and their files are deleted once the other site has confirmed its own copy (R2). A
 * file that a read has used in the last 10 s stays.
 */
final class SegmentEvictor {
  private static final int MAX_UPLOAD_COUNT = 4;
  private static final int MAX_EVICTION_COUNT = 256;
  private static final int SCAN_TICKS = 10;
  private static final int RETRY_TICKS = 40;

  /** Shorter than the time for which a read retains its segment. */
  private static final int PIN_TICKS = SegmentInventory.RETENTION_TICKS / 4;

  private final SegmentInventory inventory;
  private final SegmentFiles files;
  private final ColdStorage cold;
  private final ColdReader reader;
  private final SegmentCodec codec;
  private final Set<Long> uploadingEnds = new HashSet<>();
  private Runnable pinner = () -> {};
  private long nextUploadTick;
  private boolean hasUploadFailed;

  SegmentEvictor(
      SegmentInventory inventory, SegmentFiles files, ColdReader reader, SegmentCodec codec) {
    this.inventory = inventory;
    this.files = files;
    this.cold = files.getColdStorage();
    this.reader = reader;
    this.codec = codec;
  }

  /** Sets the task that reads every record that pending operations need, or requests it. */
  void setPinner(Runnable pinner) {
    this.pinner = pinner;
  }

  void handleTick() {
    if (inventory.getTickCount() % PIN_TICKS == 1 && !inventory.isEverySegmentLocal()) {
      pinner.run();
    }
    if (inventory.getTickCount() % SCAN_TICKS == 0) {
      startUploads();
      // These add no copy, so reads cannot fill the disk while the other site is absent.
      evictCopies(
          selectExcessCopies(
              MAX_EVICTION_COUNT,
              copy -> copy.isCached && canEvict(copy) && reader.isObjectTrusted(copy.name)));
    }
  }

  boolean hasUploadFailed() {
    return hasUploadFailed;
  }

  /** Returns whether further files would arrive faster than the uploads make room for them. */
  boolean isBacklogged() {
    return uploadingEnds.size() >= MAX_UPLOAD_COUNT && !hasUploadFailed;
  }

  /** Returns the files that can be deleted if the other site has copies. */
  List<String> selectCandidates() {
    return selectExcessCopies(MAX_EVICTION_COUNT, this::canEvict).stream()
        .map(copy -> copy.name)
        .toList();
  }

  /** Deletes the candidates among {@code names}, which the other site has just confirmed. */
  void evictSegments(Set<String> names) {
    evictCopies(
        selectExcessCopies(
            MAX_EVICTION_COUNT, copy -> names.contains(copy.name) && canEvict(copy)));
  }

  private void evictCopies(Collection<LocalCopy> copies) {
    if (!copies.isEmpty()) {
      pinner.run();
      copies.stream().filter(this::canEvict).forEach(inventory::evictCopy);
    }
  }

  private boolean canEvict(LocalCopy copy) {
    return inventory.getTickCount() - copy.lastReadTick >= SegmentInventory.RETENTION_TICKS
        && copy.unwrittenFile == null
        && !uploadingEnds.contains(copy.endSequence)
        && copy.equals(inventory.getLocalCopies().get(copy.endSequence))
        && !needsUpload(copy)
        // A full disk would stop the store, and so lose more copies.
        && (reader.isObjectTrusted(copy.name) || files.isDiskNearlyFull());
  }

  private boolean needsUpload(LocalCopy copy) {
    return cold.findVerifiedRevision(copy.name).isEmpty();
  }

  /** Returns those of the oldest files, beyond the hot window, that {@code filter} accepts. */
  private List<LocalCopy> selectExcessCopies(int maxCount, Predicate<LocalCopy> filter) {
    List<LocalCopy> copies = new ArrayList<>();
    long excessBytes = inventory.getLocalBytes() - cold.getHotWindowBytes();
    for (LocalCopy copy : inventory.getLocalCopies().values()) {
      if (excessBytes <= 0 || copies.size() >= maxCount) {
        break;
      }
      excessBytes -= copy.byteCount;
      if (filter.test(copy)) {
        copies.add(copy);
      }
    }
    return copies;
  }

  private void startUploads() {
    if (inventory.getTickCount() >= nextUploadTick) {
      selectExcessCopies(
              MAX_UPLOAD_COUNT - uploadingEnds.size(),
              copy ->
                  copy.unwrittenFile == null
                      && !uploadingEnds.contains(copy.endSequence)
                      && needsUpload(copy))
          .forEach(
              copy -> uploadSegment(inventory.getSegment(copy.endSequence), this::continueUploads));
    }
  }

  private void continueUploads(boolean isUploaded) {
    if (isUploaded) {
      startUploads();
    } else {
      nextUploadTick = inventory.getTickCount() + RETRY_TICKS;
    }
  }

  /**
   * Makes the object of {@code segment} intact and of the current erasure revision, and verifies
   * it. Another store of the site may have written it already.
   */
  void uploadSegment(SealedSegment segment, Consumer<Boolean> onUploaded) {
    if (!uploadingEnds.add(segment.getEndSequence())) {
      onUploaded.accept(false);
      return;
    }
    Consumer<Boolean> onEnded =
        inventory.bindToState(isUploaded -> {
          uploadingEnds.remove(segment.getEndSequence());
          hasUploadFailed = !isUploaded;
          onUploaded.accept(isUploaded);
        });
    Consumer<byte[]> writer = file -> writeObject(segment, file, onEnded);
    reader.readObject(
        segment,
        result -> {
          if (result instanceof Content(byte[] file)) {
            if (codec.readRevision(file) >= codec.getRevision(segment)) {
              reader.recordObject(segment, file, onEnded);
            } else {
              codec.prepareFile(segment, file, writer);
            }
          } else if (result == ReadFailure.UNAVAILABLE) {
            onEnded.accept(false);
          } else {
            codec.readLocalFile(segment, writer, () -> onEnded.accept(false));
          }
        });
  }

  private void writeObject(SealedSegment segment, byte[] file, Consumer<Boolean> onEnded) {
    cold.writeObject(
        SegmentFormat.getFileName(segment),
        file,
        inventory.bindToState(isWritten -> {
          if (isWritten) {
            verifyObject(segment, onEnded);
          } else {
            onEnded.accept(false);
          }
        }));
  }

  private void verifyObject(SealedSegment segment, Consumer<Boolean> onEnded) {
    reader.readObject(
        segment,
        result -> {
          if (result instanceof Content(byte[] file)) {
            reader.recordObject(segment, file, onEnded);
          } else {
            onEnded.accept(false);
          }
        });
  }
}
