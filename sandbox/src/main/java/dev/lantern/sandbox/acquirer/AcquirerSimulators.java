package dev.lantern.sandbox.acquirer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.common.transport.PacedIoHandler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The six simulators in one process: their ports, event loops and control API. */
public final class AcquirerSimulators implements AutoCloseable {
  /** Small against the simulated latencies of 200 ms and more. */
  private static final Duration MAX_POLL_PERIOD = Duration.ofMillis(4);

  static final String MODE_PATH = "/v1/mode";

  private static final Logger LOG = LoggerFactory.getLogger(AcquirerSimulators.class);

  private final Map<String, AcquirerSimulator> simulators = new LinkedHashMap<>();
  private final Map<EventLoop, ResponseQueue> responseQueues = new ConcurrentHashMap<>();
  private final EventLoopGroup eventLoops;
  private final AdminServer controlServer;

  private AcquirerSimulators(int threadCount, AdminServer controlServer) {
    this.eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, PacedIoHandler.newFactory(MAX_POLL_PERIOD, /* minUtilization= */ 0));
    this.controlServer = controlServer;
  }

  /** Loads the records in the settings' directory, and returns once every port is open. */
  public static AcquirerSimulators start(SimulatorSettings settings) throws IOException {
    Files.createDirectories(settings.recordDirectory());
    Secrets secrets = new Secrets(settings.secretsDirectory());
    TlsIdentity identity = TlsIdentity.inDirectory(settings.recordDirectory(), "server");
    new CertificateAuthority(secrets)
        .issueServerCertificate(
            "acquirers",
            List.of(SimulatedAcquirers.SERVER_NAME, settings.controlEndpoint().host()),
            identity);
    AdminServer controlServer = new AdminServer(identity, secrets.readAdminTokenHash());
    AcquirerSimulators process = new AcquirerSimulators(settings.threadCount(), controlServer);
    try {
      SslContext tlsContext =
          TlsContexts.createServerContext(identity, ApplicationProtocolNames.HTTP_2);
      for (AcquirerModel model : AcquirerModel.values()) {
        process.startSimulator(model, settings, tlsContext);
      }
      controlServer.addRoute(
          "POST", MODE_PATH, request -> process.applyMode(request.readJson(ModeRequest.class)));
      controlServer.start(settings.controlEndpoint());
      return process;
    } catch (IOException | RuntimeException e) {
      process.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    controlServer.close();
    eventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    for (AcquirerSimulator simulator : simulators.values()) {
      simulator.close();
    }
  }

  private void startSimulator(
      AcquirerModel model, SimulatorSettings settings, SslContext tlsContext) throws IOException {
    AcquirerSimulator simulator =
        new AcquirerSimulator(model, settings.options(), settings.recordDirectory());
    simulators.put(model.getName(), simulator);
    Endpoint endpoint = SimulatedAcquirers.getEndpoint(settings.listenEndpoints(), model);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    openSession(channel, model.getProtocol(), simulator, tlsContext);
                  }
                })
            .bind(endpoint.toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new OperationException(
          "Cannot listen on " + endpoint + " for acquirer " + model.getName(), binding.cause());
    }
  }

  private void openSession(
      Channel channel, Protocol protocol, AcquirerSimulator simulator, SslContext tlsContext) {
    Session session =
        new Session(
            channel, responseQueues.computeIfAbsent(channel.eventLoop(), ResponseQueue::new));
    if (!simulator.acceptSession(session)) {
      channel.close();
      return;
    }
    channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
    switch (protocol) {
      case ISO_8583 ->
          channel
              .pipeline()
              .addLast(
                  IsoFields.FORMAT.getFraming().createFrameDecoder(),
                  new IsoServerConnection(simulator, session));
      case HTTP_JSON ->
          new HttpServerConnection(simulator, session).installHandlers(channel.pipeline());
    }
    channel.pipeline().addLast(new FailureHandler());
  }

  private ModeRequest applyMode(ModeRequest request) {
    SimulatorMode mode = SimulatorMode.parseLabel(request.mode());
    String name = request.acquirer().toLowerCase(Locale.ROOT);
    if (!name.equals("all") && !simulators.containsKey(name)) {
      throw new IllegalArgumentException(
          "Unknown acquirer '" + name + "': expected all or one of " + simulators.keySet());
    }
    simulators.forEach((simulatorName, simulator) -> {
      if (name.equals("all") || name.equals(simulatorName)) {
        simulator.applyMode(mode, request);
      }
    });
    LOG.info("Mode applied: acquirer={} mode={}", name, mode.getLabel());
    return request;
  }

  private static final class FailureHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.info("Connection failed: cause={}", cause.toString());
      context.close();
    }
  }
}
