package dev.lantern.replication.storage;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The objects that hold one shard's evicted segments, and this store's durable record of those that
 * it has verified. The stores of a site may share the objects. No method blocks, every operation
 * ends within a timeout, and callbacks run on the shard's loop, in any order.
 */
public interface ColdStorage {
  /** The outcome of {@link #readObject}. */
  sealed interface ReadResult permits Content, ReadFailure {}

  /** An object that the verifier has accepted. */
  @SuppressWarnings("ArrayRecordComponent")
  record Content(byte[] file) implements ReadResult {}

  /** Why a read has no content. */
  enum ReadFailure implements ReadResult {
    ABSENT,
    CORRUPT,
    /** The service failed or did not answer, so the object may be intact. */
    UNAVAILABLE
  }

  /** Returns how many bytes of the shard's segments stay on the local disk. */
  long getHotWindowBytes();

  /** Reads a whole object. {@code verifier} runs off the loop. */
  void readObject(String name, Predicate<byte[]> verifier, Consumer<ReadResult> onRead);

  /** Yields the verified objects that a listing lacks, or none if the listing fails. */
  void findUnlistedObjects(Consumer<List<String>> onListed);

  /** Creates or replaces an object atomically. The result is false if that may have failed. */
  void writeObject(String name, byte[] content, Consumer<Boolean> onWritten);

  /** Deletes an object, which need not exist. The result is false if that may have failed. */
  void deleteObject(String name, Consumer<Boolean> onDeleted);

  /** Returns the erasure revision with which the object was last verified, if it was. */
  OptionalLong findVerifiedRevision(String name);

  /** Records a verification. It is visible, and durable, if the result is true. */
  void recordVerification(String name, long revision, Consumer<Boolean> onRecorded);

  /** Withdraws the verification of an object. */
  void removeVerification(String name);
}
