package dev.lantern.store.warmup;

import dev.lantern.replication.journal.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Holds a warm-up journal. It skips the fsync of each frame, which would delay the real one's. */
record UnsyncedDisk(Disk disk) implements Disk {
  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public ByteBuffer readBytes(String name, long offset, int length) throws IOException {
    return disk.readBytes(name, offset, length);
  }

  @Override
  public void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException {
    disk.writeBytes(name, offset, bytes);
  }

  @Override
  public void writeZeros(String name, long offset, int length) throws IOException {
    disk.writeZeros(name, offset, length);
  }

  @Override
  public void writeDurably(String name, long offset, ByteBuffer bytes) throws IOException {
    disk.writeDurably(name, offset, bytes);
  }

  @Override
  public void syncFile(String name) {}

  @Override
  public void renameFile(String name, String newName) throws IOException {
    disk.renameFile(name, newName);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    disk.deleteFile(name);
  }
}
