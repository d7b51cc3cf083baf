package dev.lantern.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DurableFilesTest {
  /** A witness repeats a failed write every second. */
  @Test
  void leavesNoTemporaryFileAfterAFailure(@TempDir Path directory) throws IOException {
    Path target = Files.createDirectory(directory.resolve("target"));

    assertThatIOException()
        .isThrownBy(() -> DurableFiles.replaceFile(target, new byte[1], "rw-------"));

    assertThat(directory.toFile().list()).containsExactly("target");
  }
}
