package dev.lantern.cli.dev;

import dev.lantern.cli.generator.GenerateLedgerCommand;
import dev.lantern.cli.generator.ReplayKeysCommand;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.sandbox.acquirer.AcquirerLogCommand;
import dev.lantern.sandbox.cluster.ClusterManifest;
import dev.lantern.sandbox.cluster.ClusterSettingsOptions;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.cluster.StallPattern;
import dev.lantern.sandbox.cluster.Throttler;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern dev}: the sandbox cluster on this machine. */
@Command(
    name = "dev",
    description = "Run a sandbox cluster on this machine, and inject faults into it.",
    subcommands = {
      FaultCommand.class,
      SoakCommand.class,
      CutoffCommand.class,
      GenerateLedgerCommand.class,
      ReplayKeysCommand.class,
      AcquirerLogCommand.class,
      InitAcquirersCommand.class,
      AcquirersCommand.class,
      NetworkCommand.class
    })
public final class DevCommand {
  static final String DIRECTORY_HELP = "The directory of the sandbox.";

  @Command(
      name = "up",
      sortOptions = false,
      description = {
        "Start both sites, the third location and the stand-ins in the background.",
        "Returns when payments are accepted. Reuses the directory's data and options."
      })
  void startCluster(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY_HELP)
          Path directory,
      @Mixin ClusterSettingsOptions options)
      throws IOException {
    SandboxCluster cluster = SandboxCluster.prepare(directory, options);
    cluster.start(DevCommand::printProgress);
    ClusterManifest manifest = cluster.getManifest();
    System.err.printf(
        "Ready at %s%n  CA certificate: %s%n  API keys:       %s%n"
            + "  Console:        %s/console (user admin; the password is in %s)%n"
            + "  Nodes and URLs: %s%n",
        manifest.url(),
        manifest.caCertificate(),
        manifest.merchantsFile(),
        manifest.nodes().stream()
            .filter(node -> node.role().equals(Role.WITNESS.getLabel()))
            .findFirst()
            .orElseThrow()
            .adminUrl(),
        new Secrets(cluster.getDirectory().getSecretsDirectory()).getAdminTokenFile(),
        cluster.getDirectory().getManifestFile());
  }

  @Command(name = "down", description = "Stop the sandbox, and keep its data.")
  void stopCluster(
      @Option(names = "--dir", required = true, paramLabel = "D", description = DIRECTORY_HELP)
          Path directory) {
    SandboxCluster.open(directory).stop();
  }

  @Command(
      name = Throttler.COMMAND_NAME,
      hidden = true,
      description = "Stop and resume the target's nodes, for the fault 'throttle'.")
  void throttleNodes(
      @Parameters(paramLabel = "D") Path directory,
      @Parameters(paramLabel = "TARGET") String target,
      @Option(names = "--stall-ms", required = true) int stallMs,
      @Option(names = "--period-ms", required = true) int periodMs) {
    new Throttler(SandboxCluster.open(directory), target)
        .throttleNodes(new StallPattern(stallMs, periodMs));
  }

  static void printProgress(String line) {
    System.err.println(line);
  }
}
