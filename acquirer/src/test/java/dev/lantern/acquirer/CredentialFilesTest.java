package dev.lantern.acquirer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CredentialFilesTest {
  private final Path file;

  CredentialFilesTest(@TempDir Path directory) {
    file = directory.resolve("secret");
  }

  @Test
  void readsHeadersAndKeysAsEditorsSaveThem() throws IOException {
    Files.writeString(file, "\ufeffAuthorization: Basic YTpi \r\n\r\nX-Api-Key:k:1\r\n");
    assertThat(CredentialFiles.readHeaders(file))
        .isEqualTo(Map.of("authorization", "Basic YTpi", "x-api-key", "k:1"));

    Files.writeString(file, "0011 2233 4455 66aA\n");
    assertThat(CredentialFiles.readKey(file)).asHexString().isEqualTo("00112233445566AA");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bearer hunter2", "Host: hunter2", "a: hunter2\nA: hunter2", ""})
  void refusesAWrongFileWithoutQuotingIt(String text) throws IOException {
    Files.writeString(file, text);

    assertThatThrownBy(() -> CredentialFiles.readHeaders(file))
        .hasMessageContaining(file.toString())
        .hasMessageNotContaining("hunter2");
    assertThatThrownBy(() -> CredentialFiles.readKey(file))
        .hasMessageContaining("hexadecimal")
        .hasMessageNotContaining("hunter2");
  }
}
