package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SealedSegment;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The sealed segments and the deltas of one loaded state. Callbacks run on the shard's loop, and
 * never after that state has been replaced.
 */
public interface History {
  /** A delta, and the content of its table and record files by name. */
  record DeltaContent(Delta delta, Map<String, ByteString> files) {}

  /** Returns whether this store has no copy of some history. An evicted segment has one. */
  boolean hasMissingSegments();

  /** Returns whether this state's records of a committed segment do not have its digest. */
  boolean hasDiverged();

  /** Returns the sequence number from which the records are only in the hot table. */
  long getBuiltEnd();

  /** Returns whether an applied entry has sealed a segment that has no file yet. */
  boolean hasUnbuiltSegments();

  Backlog getBacklog();

  RemoteRanges getRemoteRanges();

  SegmentCopies getSegmentCopies();

  /** Returns the segments to fetch by file name: those that reads need, or else the newest. */
  Map<String, SealedSegment> selectMissingSegments(int maxCount, boolean isNeededOnly);

  /** Stores a fetched segment. The result is false if {@code file} does not have its digest. */
  void addSegment(SealedSegment segment, ByteString file, Consumer<Boolean> onAdded);

  /** Returns the size of a durable segment. */
  OptionalLong findFileSize(String name);

  /** Reads a range that lies within a durable segment. */
  void readRange(RangeRequest range, Consumer<ByteString> onRead);

  /**
   * Returns whether applying an entry with {@code commands} is expected to read only local data.
   */
  boolean canApply(List<ByteString> commands);

  /** Records the changes after the applied {@code position}, unless it records already. */
  void startRecording(LogPosition position);

  void stopRecording();

  /**
   * Turns the recorded changes into a delta that ends at the applied {@code position}, and goes on
   * recording. Returns false if they are too few, or a segment among them is not built yet.
   */
  boolean captureDelta(LogPosition position, Consumer<DeltaContent> onCaptured);

  /** Returns whether {@link #prepareSkip} may be called now. */
  boolean isReadyToSkip();

  /**
   * Returns the argument for {@link StateMachine#replaceState}, which must follow at once. It takes
   * the state from {@code appliedIndex}, which lies within the delta, to the delta's end.
   */
  Consumer<Runnable> prepareSkip(DeltaContent content, long appliedIndex);
}
