package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.security.SecretsInitializer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import picocli.CommandLine;

final class ConcurrentImportTest {
  private static final int IMPORT_COUNT = 4;

  private final List<Socket> boundSockets = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : boundSockets) {
      socket.close();
    }
  }

  @Test
  void letsOnlyOneImportWriteTheOutputFile() throws Exception {
    Path csvFile = Files.writeString(directory.resolve("in.csv"), "reference,name\nm1,Acme\n");
    String[] arguments = {
      "merchant",
      "import",
      csvFile.toString(),
      "--output",
      directory.resolve("keys.jsonl").toString(),
      "--config",
      writeConfiguration().toString()
    };
    CyclicBarrier barrier = new CyclicBarrier(IMPORT_COUNT);
    Callable<String> runImport =
        () -> {
          StringWriter errorOutput = new StringWriter();
          CommandLine command =
              Main.createCommandLine(arguments).setErr(new PrintWriter(errorOutput, true));
          barrier.await();
          command.execute(arguments);
          return errorOutput.toString();
        };

    try (ExecutorService threads = Executors.newFixedThreadPool(IMPORT_COUNT)) {
      assertThat(threads.invokeAll(Collections.nCopies(IMPORT_COUNT, runImport)))
          .extracting(Future::resultNow)
          .filteredOn(message -> !message.contains("exists and may hold API keys"))
          .singleElement()
          .asString()
          .contains("The result is unknown");
    }
  }

  @Test
  @StdIo
  void printsTheNewKeyOfARotationWhoseResultIsUnknown(StdOut output) throws IOException {
    String[] arguments = {
      "merchant",
      "rotate-key",
      "acct_000000001",
      "--revoke-old",
      "--config",
      writeConfiguration().toString()
    };
    StringWriter errorOutput = new StringWriter();

    int exitCode =
        Main.createCommandLine(arguments)
            .setErr(new PrintWriter(errorOutput, true))
            .execute(arguments);

    assertThat(exitCode).isOne();
    assertThat(output.capturedString()).contains("{\"api_key\":\"sk_");
    assertThat(errorOutput.toString()).contains("The result is unknown");
  }

  /** Each admin address is a socket of this test that refuses connections. */
  private Path writeConfiguration() throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("src/dist/conf/lantern.yaml"))) {
      if (line.stripLeading().startsWith("admin:")) {
        Socket socket = new Socket();
        boundSockets.add(socket);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        lines.add("    admin: 127.0.0.1:" + socket.getLocalPort());
      } else {
        lines.add(line.replaceAll("^secrets_directory: .*", "secrets_directory: secrets"));
      }
    }
    Path file = Files.write(directory.resolve("lantern.yaml"), lines);
    SecretsInitializer.createMissingSecrets(ConfigurationFile.read(file));
    return file;
  }
}
