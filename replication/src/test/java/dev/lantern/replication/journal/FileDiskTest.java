package dev.lantern.replication.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @Test
  void writesZerosThatEndWithinAPage(@TempDir Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    disk.writeBytes("file", 0, ByteBuffer.wrap(new byte[] {1, 2, 3}));

    disk.writeZeros("file", 1, 10_000);

    assertThat(disk.readBytes("file", 0, 20_000))
        .isEqualTo(ByteBuffer.allocate(10_001).put(0, (byte) 1));
  }

  /** A directory can be opened, and then fails each read as a bad sector does. */
  @Test
  void reportsAFailedReadAsDamageButNotAMissingFile(@TempDir Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    Files.createDirectories(directory.resolve("unreadable/child"));

    assertThatThrownBy(() -> disk.readBytes("unreadable", 0, 1))
        .isInstanceOf(CorruptJournalException.class)
        .hasMessageContaining("unreadable at offset=0");
    assertThatThrownBy(() -> disk.readBytes("missing", 0, 1))
        .isInstanceOf(NoSuchFileException.class);
  }
}
