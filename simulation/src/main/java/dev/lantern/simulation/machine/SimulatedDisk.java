package dev.lantern.simulation.machine;

import dev.lantern.replication.journal.CorruptJournalException;
import dev.lantern.replication.journal.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A disk in memory, on which a power loss drops or tears the writes that were not fsynced. */
final class SimulatedDisk implements Disk {
  /** Far smaller than a real sector, so that the small frames of a simulation can tear. */
  private static final int SECTOR_BYTES = 32;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record OverwrittenRange(int offset, byte[] previousBytes) {}

  private static final class File {
    private final List<OverwrittenRange> unsyncedRanges = new ArrayList<>();
    private byte[] bytes = new byte[0];
    private int length;
    private int unreadableOffset = -1;
  }

  private final SortedMap<String, File> filesByName = new TreeMap<>();
  private long transferredByteCount;

  /** Returns the bytes that were read and written since the last call. */
  long takeTransferredByteCount() {
    long byteCount = transferredByteCount;
    transferredByteCount = 0;
    return byteCount;
  }

  /** Returns an independent copy with everything that a reader would see now. */
  SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk();
    filesByName.forEach((name, file) -> {
      File fileCopy = new File();
      fileCopy.bytes = Arrays.copyOf(file.bytes, file.length);
      fileCopy.length = file.length;
      copy.filesByName.put(name, fileCopy);
    });
    return copy;
  }

  /** Keeps a random subset of the sectors that were written since each file's last fsync. */
  void losePower(RandomGenerator random) {
    double lossProbability = random.nextBoolean() ? 1 : random.nextDouble();
    for (File file : filesByName.values()) {
      for (OverwrittenRange range : file.unsyncedRanges.reversed()) {
        byte[] previousBytes = range.previousBytes();
        for (int start = 0; start < previousBytes.length; start += SECTOR_BYTES) {
          if (random.nextDouble() < lossProbability) {
            int length = Math.min(SECTOR_BYTES, previousBytes.length - start);
            System.arraycopy(previousBytes, start, file.bytes, range.offset() + start, length);
          }
        }
      }
      file.unsyncedRanges.clear();
    }
  }

  /** Changes one byte, or makes it unreadable. */
  void damageRandomByte(RandomGenerator random) {
    if (random.nextBoolean()) {
      corruptRandomBit(random);
    } else {
      makeRandomByteUnreadable(random);
    }
  }

  /** Flips one bit of one file. */
  void corruptRandomBit(RandomGenerator random) {
    List<File> files = filesByName.values().stream().filter(file -> file.length > 0).toList();
    if (!files.isEmpty()) {
      File file = files.get(random.nextInt(files.size()));
      file.bytes[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
  }

  /** Makes reads of one byte of one segment fail, until the file is renamed. */
  void makeRandomByteUnreadable(RandomGenerator random) {
    List<String> names = listFiles().stream().filter(name -> name.endsWith(".segment")).toList();
    if (!names.isEmpty()) {
      File file = Objects.requireNonNull(filesByName.get(names.get(random.nextInt(names.size()))));
      file.unreadableOffset = random.nextInt(file.length);
    }
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(filesByName.keySet());
  }

  @Override
  public ByteBuffer readBytes(String name, long offset, int length) throws IOException {
    File file = getFile(name);
    int start = (int) Math.min(offset, file.length);
    int end = (int) Math.min(offset + length, file.length);
    if (start <= file.unreadableOffset && file.unreadableOffset < end) {
      throw new CorruptJournalException(
          name, offset, length, new IOException("Input/output error"));
    }
    transferredByteCount += end - start;
    return ByteBuffer.wrap(Arrays.copyOfRange(file.bytes, start, end));
  }

  @Override
  public void writeBytes(String name, long offset, ByteBuffer bytes) {
    File file = filesByName.computeIfAbsent(name, _ -> new File());
    int start = (int) offset;
    int end = start + bytes.remaining();
    if (end > file.bytes.length) {
      file.bytes = Arrays.copyOf(file.bytes, 2 * end);
    }
    file.unsyncedRanges.add(
        new OverwrittenRange(start, Arrays.copyOfRange(file.bytes, start, end)));
    bytes.get(file.bytes, start, end - start);
    file.length = Math.max(file.length, end);
    transferredByteCount += end - start;
  }

  @Override
  public void writeZeros(String name, long offset, int length) throws IOException {
    writeDurably(name, offset, ByteBuffer.allocate(length));
  }

  @Override
  public void writeDurably(String name, long offset, ByteBuffer bytes) throws IOException {
    writeBytes(name, offset, bytes);
    syncFile(name);
  }

  @Override
  public void syncFile(String name) throws IOException {
    getFile(name).unsyncedRanges.clear();
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    getFile(name).unreadableOffset = -1;
    filesByName.put(newName, getFile(name));
    filesByName.remove(name);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    getFile(name);
    filesByName.remove(name);
  }

  private File getFile(String name) throws NoSuchFileException {
    File file = filesByName.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }
}
