package dev.lantern.witness;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.replication.witness.WitnessNode;
import dev.lantern.replication.witness.WitnessTimings;
import java.net.InetAddress;
import java.net.http.HttpClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link WitnessNode} to its file, its probes and the admin port. */
public final class WitnessProcess {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessProcess.class);

  private WitnessProcess() {}

  /** Attaches the witness role to {@code runtime}. */
  public static void start(NodeRuntime runtime) {
    NodeLoop loop = runtime.getControlLoop();
    WitnessNode node =
        loop.callAndWait(() ->
            new WitnessNode(
                loop,
                loop.getNetwork(),
                runtime.getTopology(),
                new WitnessStateFile(runtime.getNode(), loop),
                WitnessTimings.DEFAULT,
                LOG::info));
    DiskProbe diskProbe = DiskProbe.startProbe(runtime.getNode().dataDirectory());
    ArchiveProgress archive = new ArchiveProgress();
    loop.runAndWait(() ->
        loop.schedulePeriodically(
            DiskProbe.PERIOD_NANOS,
            () -> {
              node.setDiskFailing(diskProbe.isFailing());
              node.setArchiverRunning(archive.isArchiverRunning());
            }));
    InDoubtPoller poller =
        loop.callAndWait(
            () -> new InDoubtPoller(loop, loop.getRpc(), runtime.getTopology(), node::getView));
    StatusSource source = new StatusSource(runtime, node, poller, archive);
    new WitnessRoutes(loop, node, source, archive).registerRoutes(runtime.getAdminServer());
    runtime
        .getMetrics()
        .register(
            new WitnessMetrics(
                runtime.getNode().name(),
                () -> loop.callAndWait(node::findStatus),
                poller,
                archive));
    new ConsoleRoutes(runtime, source, () -> loop.callAndWait(node::getView).getLiveGatewaysList())
        .registerRoutes(runtime.getAdminServer());
    startIngressProbes(runtime, node);
  }

  private static void startIngressProbes(NodeRuntime runtime, WitnessNode node) {
    InetAddress localAddress = runtime.getNode().peer().listen().toSocketAddress().getAddress();
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .localAddress(localAddress)
            .sslContext(
                TlsContexts.createPublicJdkClientContext(
                    runtime.getSecrets().getCaCertificateFile()))
            .build();
    NodeLoop loop = runtime.getControlLoop();
    for (Location site : runtime.getConfiguration().sites().keySet()) {
      IngressProbe probe =
          new IngressProbe(
              client,
              runtime.getConfiguration().getSite(site).merchantAddress(),
              isReachable -> loop.execute(() -> node.setIngressReachable(site, isReachable)));
      // Each wake-up of a virtual thread would also wake its scheduler.
      Thread thread =
          Thread.ofPlatform().daemon().name("ingress-probe-" + site.getLabel()).start(probe);
      runtime.addShutdownHook(thread::interrupt);
    }
  }
}
