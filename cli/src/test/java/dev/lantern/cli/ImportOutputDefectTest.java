package dev.lantern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class ImportOutputDefectTest {
  private final List<Socket> boundSockets = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : boundSockets) {
      socket.close();
    }
  }

  @Test
  @ExpectedToFail(
      value = "import-full-disk: a failed second write of the keys skips the billing import",
      withExceptions = MultipleFailuresError.class)
  void importsTheBankAccountsIfTheKeysFileCannotBeReplaced() throws IOException {
    Path csvFile =
        Files.writeString(
            directory.resolve("in.csv"), "reference,name,iban\nm1,Acme,DE89370400440532013000\n");
    Path keysFile = directory.resolve("keys.jsonl");
    Path configurationFile = writeConfiguration();
    ClusterConfiguration configuration = ConfigurationFile.read(configurationFile);
    SecretsInitializer.createMissingSecrets(configuration);
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    List<String> paths = new CopyOnWriteArrayList<>();
    try (AdminServer gateway =
        new AdminServer(secrets.getNodeIdentity("a-gateway-1"), secrets.readAdminTokenHash())) {
      gateway.addRoute(
          "POST",
          MerchantAdminApi.PATH,
          _ -> {
            paths.add(MerchantAdminApi.PATH);
            // The rename onto a directory fails, as the write does on a full disk.
            Files.delete(keysFile);
            Files.createDirectory(keysFile);
            var merchant =
                new MerchantAdminApi.MerchantView(
                    "acct_000000001",
                    "m1",
                    "Acme",
                    "",
                    false,
                    0,
                    List.of(),
                    new MerchantAdminApi.Options(false, false),
                    null);
            return new MerchantAdminApi.MerchantList(List.of(merchant));
          });
      gateway.addRoute(
          "POST", PayoutAdminApi.BILLING_PATH, _ -> paths.add(PayoutAdminApi.BILLING_PATH));
      gateway.start(configuration.getNode("a-gateway-1").admin().listen());
      String[] arguments = {
        "merchant",
        "import",
        csvFile.toString(),
        "--output",
        keysFile.toString(),
        "--config",
        configurationFile.toString()
      };
      StringWriter errorOutput = new StringWriter();

      Main.createCommandLine(arguments)
          .setErr(new PrintWriter(errorOutput, true))
          .execute(arguments);

      assertThat(errorOutput.toString()).contains("Is a directory");
    }
    assertThat(paths).contains(MerchantAdminApi.PATH);
    assertAll(() -> assertThat(paths).contains(PayoutAdminApi.BILLING_PATH));
  }

  /**
   * The first gateway has a random loopback address, so that ports never collide. Every other admin
   * address is a socket of this test that refuses connections.
   */
  private Path writeConfiguration() throws IOException {
    List<String> lines = new ArrayList<>();
    String host = "127.251.%d.1".formatted(ThreadLocalRandom.current().nextInt(256));
    for (String line : Files.readAllLines(Path.of("src/dist/conf/lantern.yaml"))) {
      if (line.stripLeading().startsWith("admin:")) {
        Socket socket = new Socket();
        boundSockets.add(socket);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        lines.add(
            "    admin: "
                + (boundSockets.size() == 1 ? host : "127.0.0.1")
                + ":"
                + socket.getLocalPort());
      } else {
        lines.add(line);
      }
    }
    return Files.write(directory.resolve("lantern.yaml"), lines);
  }
}
