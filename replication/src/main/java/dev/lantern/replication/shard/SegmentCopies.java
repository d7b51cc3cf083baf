package dev.lantern.replication.shard;

import dev.lantern.replication.proto.SegmentCounts;
import dev.lantern.replication.proto.SegmentRevision;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The copies of one loaded state's segments: on the local disk, and in cold storage. */
public interface SegmentCopies {
  /** Advances the uploads, the evictions and the reads of cold storage. */
  void handleTick();

  /** Sets the callback that runs when a segment has arrived from cold storage. */
  void setArrivalListener(Runnable listener);

  SegmentCounts countSegments();

  /** Returns whether the segment is readable or unknown, and otherwise requests it. */
  boolean requestSegment(long endSequence);

  /** Returns whether this store's only copy of the segment is a verified cold object. */
  boolean isEvicted(String name);

  /** Returns whether another node may count the segment's object as a copy. */
  boolean isObjectTrusted(String name);

  /**
   * Keeps the file of a committed segment for 10 s. If it has none, it is requested, and {@code
   * onLoaded} runs if it arrives in time.
   */
  void loadFile(String name, Runnable onLoaded);

  /**
   * Returns the names of the built segments that end after {@code afterSequence}. Their files are
   * kept for 10 s, and the absent ones are requested.
   */
  List<String> requestFiles(long afterSequence);

  /** Returns up to {@code maxCount} committed segments that end after {@code afterSequence}. */
  List<SegmentRevision> listSegments(long afterSequence, int maxCount);

  /**
   * Reads a whole segment, at its current erasure revision, wherever it is. The result is empty if
   * that fails, and never comes if the segment stays unreachable.
   */
  void readSegment(String name, Consumer<byte[]> onRead);

  /** Returns the files beyond the hot window whose objects are verified. */
  List<String> selectEvictionCandidates();

  /** Deletes the candidates among {@code names}, of which the other site has verified copies. */
  void evictSegments(Set<String> names);
}
