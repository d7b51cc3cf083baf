package dev.lantern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.FatalErrors;
import dev.lantern.common.security.SecretsInitializer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Behavior that needs a process of its own, but no cluster. */
final class ProcessTest {
  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void haltsWhileNobodyReadsStderr() throws Exception {
    Process process = startJava(FailingProgram.class.getName());

    assertThat(process.waitFor(30, SECONDS)).isTrue();
    assertThat(process.exitValue()).isEqualTo(FatalErrors.EXIT_STATUS);
  }

  @Test
  void formatsAsciiDigitsInEveryLocale() throws Exception {
    Path file = Files.writeString(directory.resolve("empty.csv"), "reference,name\n");

    Process process =
        startJava(
            "-Duser.language=ar",
            "-Duser.country=EG",
            Main.class.getName(),
            "merchant",
            "import",
            "--dry-run",
            file.toString());

    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("found 0");
  }

  @Test
  void initWaitsForAnotherProcessThatChangesTheSecrets() throws Exception {
    Path secretsDirectory = directory.resolve("secrets");
    String example = Files.readString(Path.of("src/dist/conf/lantern.yaml"));
    Path file =
        Files.writeString(
            directory.resolve("lantern.yaml"),
            example
                .replaceAll("secrets_directory: .*", "secrets_directory: secrets")
                .replaceAll("data_directory: /", "data_directory: "));
    Process process;

    try (Closeable _ = SecretsInitializer.lockDirectory(secretsDirectory)) {
      process = startJava(Main.class.getName(), "init", "--config", file.toString());
      await().atMost(60, SECONDS).until(() -> !process.isAlive() || isWaitingForLock(process));
      assertThat(secretsDirectory.resolve("hmac.key")).doesNotExist();
    }

    await().atMost(60, SECONDS).until(() -> Files.exists(secretsDirectory.resolve("ca.crt")));
  }

  private static boolean isWaitingForLock(Process process) throws IOException {
    return Files.readAllLines(Path.of("/proc/locks")).stream()
        .anyMatch(line -> line.contains("->") && line.contains(" " + process.pid() + " "));
  }

  private Process startJava(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    processes.add(new ProcessBuilder(command).start());
    return processes.getLast();
  }

  /** Fails with a message that exceeds the capacity of a pipe. */
  static final class FailingProgram {
    private FailingProgram() {}

    static void main() {
      FatalErrors.haltProcess(new IllegalStateException("x".repeat(1 << 20)));
    }
  }
}
