package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A TLS server with a test's own handlers, and the connector of one acquirer in front of it. */
final class ScriptedAcquirer {
  private static final String HOST = "127.0.0.1";

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final String name;
  final EventLoop loop = loops.next();
  final Acquirers acquirers;

  /** Uses the profile of the simulator {@code name}, and offers the ALPN {@code protocols}. */
  ScriptedAcquirer(
      Path directory, String name, Consumer<ChannelPipeline> installHandlers, String... protocols)
      throws IOException {
    this.name = name;
    Secrets secrets = new Secrets(directory);
    SecretsInitializer.createClusterKeys(secrets);
    TlsIdentity identity = TlsIdentity.inDirectory(directory, "server");
    new CertificateAuthority(secrets)
        .issueServerCertificate("acquirers", List.of(SimulatedAcquirers.SERVER_NAME), identity);
    Endpoint endpoint =
        startServer(TlsContexts.createServerContext(identity, protocols), installHandlers);
    List<AcquirerProfile> profiles =
        SimulatedAcquirers.createProfiles(
                new SimulatorOptions(1, 0, true, null),
                SimulatedAcquirers.NAMES.stream()
                    .collect(Collectors.toMap(key -> key, _ -> endpoint)),
                secrets.getCaCertificateFile())
            .stream()
            .filter(profile -> profile.name().equals(name))
            .toList();
    ConnectorContext context =
        new ConnectorContext(
            new EventLoopScheduler(loop),
            loop,
            Location.A,
            HOST,
            ByteString::toStringUtf8,
            new AcquirerHealth(profiles, System.nanoTime()),
            new AcquirerMetrics(new PrometheusRegistry()));
    acquirers =
        loop.submit(() -> new Acquirers(profiles, context, 1)).syncUninterruptibly().getNow();
    waitUntil("the link is up", () -> !acquirers.getReachableAcquirers().isEmpty());
  }

  CompletableFuture<Status> startCall(AcquirerCall.Builder builder) {
    AcquirerCall call = builder.setAcquirer(name).build();
    CompletableFuture<Status> status = new CompletableFuture<>();
    loop.execute(
        () -> acquirers.send(call, () -> true, result -> status.complete(result.getStatus())));
    return status.orTimeout(30, SECONDS);
  }

  void close() {
    loop.submit(acquirers::close).syncUninterruptibly();
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  private Endpoint startServer(SslContext tlsContext, Consumer<ChannelPipeline> installHandlers) {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    installHandlers.accept(
                        channel.pipeline().addLast(tlsContext.newHandler(channel.alloc())));
                  }
                })
            .bind(HOST, 0)
            .syncUninterruptibly()
            .channel();
    return new Endpoint(HOST, ((InetSocketAddress) listener.localAddress()).getPort());
  }
}
