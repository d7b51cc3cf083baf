package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.shard.Backlog;
import dev.lantern.replication.shard.History;
import dev.lantern.replication.shard.RemoteRanges;
import dev.lantern.replication.shard.SegmentCopies;
import dev.lantern.replication.storage.ShardStorage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Presents a {@link SegmentedStorage} and the state on it to replication. */
public final class SegmentedHistory implements History {
  private final SegmentedStorage storage;
  private final ChangeRecorder hotStorage;
  private final Supplier<Supplier<ByteString>> imageCapturer;
  private final Predicate<List<ByteString>> applicability;

  /**
   * Creates the history of one loaded state.
   *
   * @param imageCapturer writes the state's cached changes, and returns its image as of that call
   * @param applicability decides {@link #canApply}
   */
  public SegmentedHistory(
      SegmentedStorage storage,
      Supplier<Supplier<ByteString>> imageCapturer,
      Predicate<List<ByteString>> applicability) {
    this.storage = storage;
    this.hotStorage = storage.getHotStorage();
    this.imageCapturer = imageCapturer;
    this.applicability = applicability;
  }

  /** Creates the history of a state that stores no records, and so only has deltas. */
  public static SegmentedHistory createWithoutRecords(
      Scheduler scheduler, ShardStorage storage, Supplier<Supplier<ByteString>> imageCapturer) {
    return new SegmentedHistory(
        new SegmentedStorage(scheduler, storage, (record, target) -> target.put(record)),
        imageCapturer,
        _ -> true);
  }

  /** Returns the storage through which the state must write. */
  public SegmentedStorage getStorage() {
    return storage;
  }

  @Override
  public boolean hasMissingSegments() {
    return storage.hasMissingSegments();
  }

  @Override
  public boolean hasDiverged() {
    return storage.hasDiverged();
  }

  @Override
  public long getBuiltEnd() {
    return storage.getBuiltEnd();
  }

  @Override
  public boolean hasUnbuiltSegments() {
    return storage.hasUnbuiltSegments();
  }

  @Override
  public Backlog getBacklog() {
    return storage.getBacklog();
  }

  @Override
  public RemoteRanges getRemoteRanges() {
    return storage.getInventory().getRemoteRanges();
  }

  @Override
  public SegmentCopies getSegmentCopies() {
    return storage.getColdTier();
  }

  @Override
  public Map<String, SealedSegment> selectMissingSegments(int maxCount, boolean isNeededOnly) {
    Map<String, SealedSegment> segmentsByName = new LinkedHashMap<>();
    storage
        .getColdTier()
        .selectSegmentsToFetch(maxCount, isNeededOnly)
        .forEach(segment -> segmentsByName.put(SegmentFormat.getFileName(segment), segment));
    return segmentsByName;
  }

  @Override
  public void addSegment(SealedSegment segment, ByteString file, Consumer<Boolean> onAdded) {
    storage.getColdTier().addSegment(segment, file, onAdded);
  }

  @Override
  public OptionalLong findFileSize(String name) {
    return storage.getSegmentFiles().findSize(name);
  }

  @Override
  public void readRange(RangeRequest range, Consumer<ByteString> onRead) {
    storage.getColdTier().loadFile(range.getFileName(), () -> {});
    storage
        .getSegmentFiles()
        .readInBackground(
            range.getFileName(),
            (int) range.getOffset(),
            range.getByteCount(),
            storage.bindToState(data -> onRead.accept(UnsafeByteOperations.unsafeWrap(data))));
  }

  @Override
  public boolean canApply(List<ByteString> commands) {
    return applicability.test(commands);
  }

  @Override
  public void startRecording(LogPosition position) {
    hotStorage.startRecording(position);
  }

  @Override
  public void stopRecording() {
    hotStorage.stopRecording();
  }

  @Override
  public boolean captureDelta(LogPosition position, Consumer<DeltaContent> onCaptured) {
    if (!hotStorage.hasEnoughChanges(position) || storage.hasUnbuiltSegments()) {
      return false;
    }
    for (SealedSegment segment : hotStorage.getRecordedSegments()) {
      // It may have been evicted, or found damaged.
      if (!storage.getInventory().requestLocalCopy(segment)
          || findFileSize(SegmentFormat.getFileName(segment)).isEmpty()) {
        return false;
      }
    }
    hotStorage.captureDelta(
        position, storage.getSealedEnd(), imageCapturer.get(), storage.bindToState(onCaptured));
    return true;
  }

  /** An unbuilt segment would lose its records, and the log replicas may lack it. */
  @Override
  public boolean isReadyToSkip() {
    return !storage.hasUnbuiltSegments() && !storage.isCheckpointInProgress();
  }

  @Override
  public Consumer<Runnable> prepareSkip(DeltaContent content, long appliedIndex) {
    // A cached change from before the delta would be lost with the state.
    var _ = imageCapturer.get();
    hotStorage.stopRecording();
    return new DeltaInstaller(hotStorage.getBacklog(), content, appliedIndex)::installDelta;
  }
}
