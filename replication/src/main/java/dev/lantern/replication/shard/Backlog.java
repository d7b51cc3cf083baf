package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.KeyAnswer;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * The index files of skipped tails that one loaded state has not imported. They hold keys and
 * deferrable entries. A read that may need one throws {@link MissingSegmentException}.
 */
public interface Backlog {
  /** Returns whether every file is imported and that is in the checkpoint. */
  boolean isComplete();

  /** Returns the files that are not imported, newest first. */
  Collection<IndexFile> getFiles();

  /** Returns the files that reads have needed, oldest need first. */
  Collection<IndexFile> getDemandedFiles();

  /**
   * Removes and returns the hashes of keys and entries that reads have needed, and that have no
   * answer.
   */
  List<Long> takeDemandedHashes();

  /** Sets the callback that runs after each new demand. It must not complete one. */
  void setDemandListener(Runnable listener);

  /** Records an answer to a query that named all of {@link #getFiles}, and repeats the reads. */
  void recordAnswer(KeyAnswer answer);

  /** Repeats the reads that wait, so that they renew their demands. */
  void resumeReads();

  /** Imports {@code file}. The result is false if {@code content} is damaged. */
  void importFile(IndexFile file, ByteString content, Consumer<Boolean> onImported);

  /** Records that a checkpoint has completed which started when {@link #getFiles} was empty. */
  void markComplete();
}
