package dev.lantern.replication.storage;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The immutable files of a {@link ShardStorage}. A snapshot leaves them out, and its installation
 * keeps those that the replica has. Callbacks run on the shard's loop.
 */
public interface SegmentFiles {
  /** Ends the name of every file. */
  String NAME_SUFFIX = ".segment";

  Pattern NAME_PATTERN = Pattern.compile("(\\d{1,18})-[0-9a-f]{16}" + Pattern.quote(NAME_SUFFIX));

  /** Returns the first sequence number of the segment with this file name, if it is one. */
  static OptionalLong parseFirstSequence(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns the most sequence numbers that a new segment should cover: a multiple of 32. */
  int getMaxSequenceCount();

  /** Returns the size of a durable file. */
  OptionalLong findSize(String name);

  /**
   * Reads within a durable file, and waits for the disk if the range is not cached. Returns null if
   * the file is deleted, truncated or unreadable.
   */
  byte @Nullable [] readRange(String name, int offset, int byteCount);

  /** Reads within a durable file off the loop. The result is empty if that fails. */
  void readInBackground(String name, int offset, int byteCount, Consumer<byte[]> onRead);

  /** Reads a whole file off the loop. The result is empty if that fails. */
  void readFile(String name, Consumer<byte[]> onRead);

  /** Creates or replaces a file atomically, off the loop. */
  void writeFile(String name, byte[] content, Runnable onDurable);

  /** Deletes a file, after the writes that were requested earlier. */
  void deleteFile(String name);

  /** Withdraws a damaged file. It stays on the disk, under another name, until it is replaced. */
  void quarantineFile(String name);

  /** Reads a file off the loop, and quarantines it unless {@code verifier} accepts it. */
  void quarantineIfDamaged(String name, Predicate<byte[]> verifier);

  /** Returns the files that were quarantined off the loop since the last call. */
  List<String> takeQuarantinedNames();

  boolean isDiskNearlyFull();

  /** Runs a computation off the loop. */
  <T> void computeInBackground(Supplier<T> task, Consumer<T> onResult);

  ColdStorage getColdStorage();
}
