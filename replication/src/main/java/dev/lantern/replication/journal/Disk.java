package dev.lantern.replication.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The journal's directory. Calls block. One thread writes; others may read, rename and delete. */
public interface Disk {
  List<String> listFiles() throws IOException;

  /**
   * Returns up to {@code length} bytes from {@code offset}; fewer only at the end of the file.
   *
   * @throws CorruptJournalException if the device cannot read them
   */
  ByteBuffer readBytes(String name, long offset, int length) throws IOException;

  /** Writes the remaining bytes of {@code bytes}, creating the file if it is absent. */
  void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException;

  /**
   * Durably writes {@code length} zeros, creating the file if it is absent. Any thread may call it
   * for a file that the writing thread does not use.
   */
  void writeZeros(String name, long offset, int length) throws IOException;

  /**
   * Durably writes the remaining bytes of {@code bytes}, under the rules of {@link #writeZeros}.
   */
  void writeDurably(String name, long offset, ByteBuffer bytes) throws IOException;

  /** Makes the content of the file survive a power loss. */
  void syncFile(String name) throws IOException;

  /** Renames atomically and durably, replacing any file {@code newName}. */
  void renameFile(String name, String newName) throws IOException;

  /** Deletes durably. */
  void deleteFile(String name) throws IOException;
}
