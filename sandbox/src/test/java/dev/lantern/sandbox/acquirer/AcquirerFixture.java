package dev.lantern.sandbox.acquirer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The real connectors, connected to the six simulators over TLS through one relay each. */
final class AcquirerFixture implements AutoCloseable {
  /** An address that no outbound connection uses, so that its free ports stay free. */
  private static final String SIMULATOR_HOST = "127.0.0.77";

  record LateResult(String acquirer, long reference, AcquirerResult result) {}

  final List<LateResult> lateResults = new CopyOnWriteArrayList<>();
  final PrometheusRegistry metrics = new PrometheusRegistry();
  final SimulatorSettings settings;

  private final Map<String, HoldingRelay> relays = new HashMap<>();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final EventLoop loop = loops.next();
  private final Acquirers acquirers;
  private AcquirerSimulators simulators;

  /** Starts with every response delayed by 10 ms in place of the profiles' latencies. */
  AcquirerFixture(Path directory, double lagScale) throws IOException {
    Path secretsDirectory = directory.resolve("secrets");
    Secrets secrets = new Secrets(secretsDirectory);
    SecretsInitializer.createClusterKeys(secrets);
    List<Endpoint> freeEndpoints = findFreeEndpoints(SimulatedAcquirers.NAMES.size() + 1);
    Map<String, Endpoint> listenEndpoints = new HashMap<>();
    Map<String, Endpoint> relayEndpoints = new HashMap<>();
    for (String name : SimulatedAcquirers.NAMES) {
      Endpoint endpoint = freeEndpoints.removeLast();
      HoldingRelay relay = new HoldingRelay(endpoint);
      relays.put(name, relay);
      listenEndpoints.put(name, endpoint);
      relayEndpoints.put(name, relay.getEndpoint());
    }
    SimulatorOptions options = new SimulatorOptions(1, lagScale, true, null);
    settings =
        new SimulatorSettings(
            directory.resolve(AcquirerLog.DIRECTORY_NAME),
            secretsDirectory,
            listenEndpoints,
            freeEndpoints.getFirst(),
            1,
            options);
    simulators = AcquirerSimulators.start(settings);
    List<AcquirerProfile> profiles =
        SimulatedAcquirers.createProfiles(options, relayEndpoints, secrets.getCaCertificateFile());
    acquirers = loop.submit(() -> createAcquirers(profiles)).syncUninterruptibly().getNow();
    finishStart();
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left until %s", description)
          .isPositive();
      LockSupport.parkNanos(20_000_000);
    }
  }

  CompletableFuture<AcquirerResult> startCall(
      String acquirer, AcquirerCall.Builder call, BooleanSupplier sendGuard) {
    AcquirerCall request = call.setAcquirer(acquirer).build();
    CompletableFuture<AcquirerResult> result = new CompletableFuture<>();
    loop.execute(() -> acquirers.send(request, sendGuard, result::complete));
    return result.orTimeout(40, SECONDS);
  }

  CompletableFuture<AcquirerResult> startCall(String acquirer, AcquirerCall.Builder call) {
    return startCall(acquirer, call, () -> true);
  }

  AcquirerResult sendCall(String acquirer, AcquirerCall.Builder call) {
    return startCall(acquirer, call).join();
  }

  Status getStatus(String acquirer, AcquirerCall.Builder call) {
    return sendCall(acquirer, call).getStatus();
  }

  /** Sends {@code call}, asserts that it is approved, and returns its transaction id. */
  long obtainApproval(String acquirer, AcquirerCall.Builder call) {
    AcquirerResult result = sendCall(acquirer, call);
    assertThat(result.getStatus()).isEqualTo(Status.APPROVED);
    return result.getTransactionId();
  }

  void setMode(String acquirer, String mode) {
    new SimulatorControl(settings).setMode(new ModeRequest(acquirer, mode, 0, 0));
  }

  void addCallFault(
      String acquirer, String mode, String callKind, int percent, boolean isPermanent) {
    new SimulatorControl(settings)
        .setMode(new ModeRequest(acquirer, mode, 0, 0, List.of(callKind), percent, isPermanent));
  }

  void setLatency(String acquirer, int latencyMs) {
    new SimulatorControl(settings).setMode(new ModeRequest(acquirer, "slow", latencyMs, latencyMs));
  }

  HoldingRelay getRelay(String acquirer) {
    return Objects.requireNonNull(relays.get(acquirer));
  }

  boolean isReachable(String acquirer) {
    return acquirers.getReachableAcquirers().contains(acquirer);
  }

  List<AcquirerEvent> findEvents(AcquirerEvent.Type type, AcquirerOperation operation) {
    List<AcquirerEvent> events = new ArrayList<>();
    AcquirerLog.readEvents(
        settings.recordDirectory(),
        event -> {
          if (event.type() == type && event.reference() == operation.getReference()) {
            events.add(event);
          }
        });
    return events;
  }

  /** Ends all faults, and waits until every acquirer is reachable. */
  void resetFaults() {
    relays.values().forEach(HoldingRelay::releaseBytes);
    setMode("all", "normal");
    setMode("all", "age-limit-on");
    finishStart();
  }

  void restartSimulators() throws IOException {
    simulators.close();
    waitUntil("all links are down", () -> acquirers.getReachableAcquirers().isEmpty());
    simulators = AcquirerSimulators.start(settings);
    finishStart();
  }

  @Override
  public void close() throws IOException {
    loop.submit(acquirers::close).syncUninterruptibly();
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    for (HoldingRelay relay : relays.values()) {
      relay.close();
    }
    simulators.close();
  }

  private Acquirers createAcquirers(List<AcquirerProfile> profiles) {
    ConnectorContext context =
        new ConnectorContext(
            new EventLoopScheduler(loop),
            loop,
            Location.A,
            "127.0.0.1",
            ByteString::toStringUtf8,
            new AcquirerHealth(profiles, System.nanoTime()),
            new AcquirerMetrics(metrics));
    Acquirers port = new Acquirers(profiles, context, 1);
    port.setLateResultHandler((acquirer, reference, result) ->
        lateResults.add(new LateResult(acquirer, reference, result)));
    return port;
  }

  private void finishStart() {
    setLatency("all", 10);
    waitUntil(
        "all links are up",
        () -> acquirers.getReachableAcquirers().equals(SimulatedAcquirers.NAMES));
  }

  private static List<Endpoint> findFreeEndpoints(int count) throws IOException {
    if (count == 0) {
      return new ArrayList<>();
    }
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(SIMULATOR_HOST))) {
      List<Endpoint> endpoints = findFreeEndpoints(count - 1);
      endpoints.add(new Endpoint(SIMULATOR_HOST, socket.getLocalPort()));
      return endpoints;
    }
  }
}
