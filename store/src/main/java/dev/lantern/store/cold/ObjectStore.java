package dev.lantern.store.cold;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Whole objects by key. Thread-safe, and every method blocks. */
public interface ObjectStore extends AutoCloseable {
  /** Returns a text that differs between any two stores with different objects. */
  String getLocation();

  /** Returns nothing only if the store answers that the object does not exist. */
  Optional<byte[]> readObject(String key) throws IOException;

  /** Returns the keys that start with {@code prefix}, which ends with a slash. */
  List<String> listKeys(String prefix) throws IOException;

  /** Creates or replaces an object, atomically and durably. */
  void writeObject(String key, byte[] content) throws IOException;

  /** Deletes an object, which need not exist. */
  void deleteObject(String key) throws IOException;

  @Override
  default void close() {}
}
