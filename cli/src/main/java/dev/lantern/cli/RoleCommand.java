package dev.lantern.cli;

import dev.lantern.common.FatalErrors;
import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.warmup.ClassPreloader;
import dev.lantern.common.warmup.LibraryPreloader;
import dev.lantern.gateway.MerchantPort;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.store.JournalPrefetcher;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until SIGTERM or SIGINT, and then stops it gracefully. */
abstract class RoleCommand implements Callable<Integer> {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(25);

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--node",
      required = true,
      paramLabel = "NAME",
      description = "The name of this node in the configuration file.")
  private String nodeName = "";

  private final Role role;

  RoleCommand(Role role) {
    this.role = role;
  }

  /** Attaches the role to {@code runtime}, whose ports open when this method returns. */
  abstract void startNode(NodeRuntime runtime) throws IOException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    LibraryPreloader libraries = new LibraryPreloader();
    ClassPreloader.startLinkingJars(NodeRuntime.class, ReplicaNode.class, PaymentShard.class);
    NodeConfiguration node = cluster.readConfiguration().getNode(nodeName);
    Role configuredRole = node.role();
    if (configuredRole != role) {
      throw new OperationException(
          "Node " + nodeName + " has role " + configuredRole.getLabel() + " in the configuration");
    }
    if (role == Role.STORE || role == Role.LOG_REPLICA) {
      JournalPrefetcher.startThread(node.dataDirectory());
    }
    libraries.awaitLibraries();
    Logging.configureForNode(nodeName);
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> FatalErrors.haltProcess(error));
    NodeRuntime runtime = new NodeRuntime(cluster.getConfigurationFile(), nodeName);
    startNode(runtime);
    runtime.start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(runtime), "shutdown"));
    // The shutdown hook ends the process.
    Thread.currentThread().join();
    return 0;
  }

  private void stopNode(NodeRuntime runtime) {
    Thread.ofPlatform().daemon().name("shutdown-timeout").start(this::haltAfterTimeout);
    try {
      runtime.close();
    } catch (IOException e) {
      FatalErrors.haltProcess(e);
    }
    Logging.flushAndStop();
    // The JVM would otherwise report the signal, as status 143.
    Runtime.getRuntime().halt(0);
  }

  private void haltAfterTimeout() {
    Duration timeout =
        role == Role.EDGE || role == Role.GATEWAY
            ? SHUTDOWN_TIMEOUT.plus(MerchantPort.RETIREMENT_TIMEOUT)
            : SHUTDOWN_TIMEOUT;
    try {
      Thread.sleep(timeout);
      FatalErrors.haltProcess(
          new TimeoutException("Shutdown took over " + timeout.toSeconds() + " s"));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
