package dev.lantern.replication.storage;

import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The immutable files of a {@link ShardStorage}. A snapshot includes every file that was durable
 * when it was taken, and its installation replaces all files. Callbacks run on the shard's loop.
 */
public interface SegmentFiles {
  /** Ends the name of every file. */
  String NAME_SUFFIX = ".segment";

  /** Returns the most sequence numbers that a new segment should cover: a multiple of 32. */
  int getMaxSequenceCount();

  /** Returns the size of a durable file. */
  OptionalLong findSize(String name);

  /** Reads within a durable file, and waits for the disk if the range is not cached. */
  byte[] readRange(String name, int offset, int byteCount);

  /** Reads within a durable file off the loop. The result is empty if that fails. */
  void readInBackground(String name, int offset, int byteCount, Consumer<byte[]> onRead);

  /** Creates a file atomically, off the loop. */
  void writeFile(String name, byte[] content, Runnable onDurable);

  /** Runs a computation off the loop. */
  <T> void computeInBackground(Supplier<T> task, Consumer<T> onResult);

  /** Marks the replica as damaged, and returns the exception that stops the process. */
  RuntimeException recordDamage(String name, RuntimeException cause);
}
