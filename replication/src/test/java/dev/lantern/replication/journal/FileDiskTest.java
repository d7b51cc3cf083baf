package dev.lantern.replication.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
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
}
