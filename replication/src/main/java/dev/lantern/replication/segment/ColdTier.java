package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.proto.SegmentCounts;
import dev.lantern.replication.proto.SegmentRevision;
import dev.lantern.replication.shard.SegmentCopies;
import dev.lantern.replication.storage.SegmentFiles;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/** Presents a {@link SegmentInventory} and its cold storage to replication. */
public final class ColdTier implements SegmentCopies {
  private static final int MAX_LOAD_CALLBACK_COUNT = 8;

  private final SegmentInventory inventory;
  private final SegmentFiles files;
  private final SegmentCodec codec;
  private final ColdReader reader;
  private final FetchOrder fetchOrder;
  private final SegmentEvictor evictor;

  ColdTier(
      SegmentInventory inventory,
      SegmentFiles files,
      RetainedBytes retainedBytes,
      Scheduler scheduler) {
    this.inventory = inventory;
    this.files = files;
    this.fetchOrder = new FetchOrder(inventory);
    this.codec = new SegmentCodec(inventory, files, retainedBytes);
    this.reader = new ColdReader(inventory, files.getColdStorage(), codec, scheduler);
    this.evictor = new SegmentEvictor(inventory, files, reader, codec);
  }

  /** Sets the task that reads, or else requests, every record that pending operations need. */
  public void setPinner(Runnable pinner) {
    evictor.setPinner(pinner);
  }

  /** Sets what is applied to each file that is fetched, uploaded or archived. */
  public void setEraser(SegmentEraser eraser) {
    codec.setEraser(eraser);
  }

  SegmentCodec getCodec() {
    return codec;
  }

  /** Returns the erasure revision of the segment's object, if this store has verified one. */
  public OptionalLong findObjectRevision(SealedSegment segment) {
    return files.getColdStorage().findVerifiedRevision(SegmentFormat.getFileName(segment));
  }

  /** Brings the segment's object up to the current erasure revision. False means: repeat. */
  public void rewriteObject(SealedSegment segment, Consumer<Boolean> onRewritten) {
    evictor.uploadSegment(segment, onRewritten);
  }

  /** Deletes the file and the object of an expired segment. False means: repeat. */
  public void deleteSegment(SealedSegment segment, Consumer<Boolean> onDeleted) {
    String name = SegmentFormat.getFileName(segment);
    // The verification stays until the object is gone, so that a failed deletion is repeated.
    files
        .getColdStorage()
        .deleteObject(
            name,
            inventory.bindToState(isDeleted -> {
              if (isDeleted) {
                inventory.removeSegment(segment);
              }
              onDeleted.accept(isDeleted);
            }));
  }

  /** Stores another node's copy. The result is false if {@code file} does not match. */
  void addSegment(SealedSegment segment, ByteString file, Consumer<Boolean> onAdded) {
    codec.verifyFile(
        segment,
        file.toByteArray(),
        prepared -> {
          inventory.storeFetchedFile(segment, prepared, false, () -> onAdded.accept(true));
        },
        () -> onAdded.accept(false));
  }

  /** Returns the segments to copy from other nodes: those that reads need, then the newest. */
  List<SealedSegment> selectSegmentsToFetch(int maxCount, boolean isNeededOnly) {
    boolean allowsUnneeded =
        !isNeededOnly
            && !inventory.getMissingEnds().isEmpty()
            && !evictor.isBacklogged()
            && !files.isDiskNearlyFull();
    return fetchOrder.selectSegments(reader.selectUnservedDemands(), maxCount, allowsUnneeded);
  }

  @Override
  public void handleTick() {
    inventory.handleTick();
    reader.handleTick();
    evictor.handleTick();
  }

  @Override
  public void setArrivalListener(Runnable listener) {
    reader.setArrivalListener(listener);
  }

  @Override
  public SegmentCounts countSegments() {
    return SegmentCounts.newBuilder()
        .setLocalBytes(inventory.getLocalBytes())
        .setEvictedCount(inventory.getEvictedEnds().size())
        .setMissingCount(inventory.getMissingEnds().size())
        .setUnreachableCount(reader.isServiceDown() ? inventory.getEvictedEnds().size() : 0)
        .setHasUploadFailed(evictor.hasUploadFailed())
        .build();
  }

  @Override
  public boolean requestSegment(long endSequence) {
    if (endSequence > inventory.getSealedEnd()) {
      return true;
    }
    SealedSegment segment = inventory.getSegment(endSequence);
    return !isBuilt(segment) || inventory.requestLocalCopy(segment);
  }

  @Override
  public boolean isEvicted(String name) {
    return files.findSize(name).isEmpty()
        && files.getColdStorage().findVerifiedRevision(name).isPresent();
  }

  @Override
  public boolean isObjectTrusted(String name) {
    return reader.isObjectTrusted(name);
  }

  @Override
  public void loadFile(String name, Runnable onLoaded) {
    if (inventory.findSegment(name).filter(this::isBuilt).orElse(null)
            instanceof SealedSegment found
        && !inventory.requestLocalCopy(found)
        && inventory.findDemand(found) instanceof SegmentInventory.Demand demand
        && demand.onDurable.size() < MAX_LOAD_CALLBACK_COUNT) {
      demand.onDurable.add(onLoaded);
    }
  }

  @Override
  public List<String> requestFiles(long afterSequence) {
    List<SealedSegment> segments =
        inventory.listSegments(afterSequence, Integer.MAX_VALUE).stream()
            .filter(this::isBuilt)
            .toList();
    segments.forEach(inventory::requestLocalCopy);
    return segments.stream().map(SegmentFormat::getFileName).toList();
  }

  @Override
  public List<SegmentRevision> listSegments(long afterSequence, int maxCount) {
    return inventory.listSegments(afterSequence, maxCount).stream()
        .map(segment ->
            SegmentRevision.newBuilder()
                .setSegment(segment)
                .setErasureRevision(codec.getRevision(segment))
                .build())
        .toList();
  }

  @Override
  public void readSegment(String name, Consumer<byte[]> onRead) {
    Runnable onFailure = () -> onRead.accept(new byte[0]);
    SealedSegment segment = inventory.findSegment(name).filter(this::isBuilt).orElse(null);
    if (segment == null) {
      onFailure.run();
    } else if (inventory.isAbsent(segment)) {
      loadFile(name, () -> codec.readLocalFile(segment, onRead, onFailure));
    } else {
      codec.readLocalFile(segment, onRead, onFailure);
    }
  }

  @Override
  public List<String> selectEvictionCandidates() {
    return evictor.selectCandidates();
  }

  @Override
  public void evictSegments(Set<String> names) {
    evictor.evictSegments(names);
  }

  private boolean isBuilt(SealedSegment segment) {
    return inventory.getLocalCopies().containsKey(segment.getEndSequence())
        || inventory.isAbsent(segment);
  }
}
