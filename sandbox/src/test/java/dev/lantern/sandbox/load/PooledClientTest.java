package dev.lantern.sandbox.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.load.FakeGateway.Call;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PooledClientTest {
  @TempDir Path directory;

  private final LoadProfile profile =
      new LoadProfile()
          .withClient(LoadProfile.Client.POOLED)
          .withRate(100)
          .withReplayShare(0)
          .withDuration(Duration.ofSeconds(1))
          .withSilenceTimeout(Duration.ofSeconds(20));
  private final List<Exchange> history = new ArrayList<>();

  @Test
  void reusesConnectionsForOneMerchantAndOneRequestAtOnce() throws Exception {
    profile.withDuration(Duration.ofSeconds(3));
    Map<Channel, Set<String>> merchantsByConnection = new HashMap<>();
    Set<Channel> busyConnections = new HashSet<>();
    List<Call> overlappingCalls = new ArrayList<>();
    LoadReport report =
        runLoad(
            target -> target,
            call -> {
              Channel connection = call.getConnection();
              merchantsByConnection
                  .computeIfAbsent(connection, _ -> new HashSet<>())
                  .add(call.getAuthorization());
              if (!busyConnections.add(connection)) {
                overlappingCalls.add(call);
              }
              Runnable respond =
                  () -> {
                    busyConnections.remove(connection);
                    call.approve("");
                  };
              connection.eventLoop().schedule(respond, 50, TimeUnit.MILLISECONDS);
            });

    assertThat(report.getMissCount()).isZero();
    assertThat(overlappingCalls).isEmpty();
    assertThat(merchantsByConnection.values()).allMatch(merchants -> merchants.size() == 1);
    assertThat(merchantsByConnection).hasSizeBetween(3, history.size() - 1);
    assertThat(report.getTotals().getHandshakeCount())
        .isEqualTo(merchantsByConnection.size())
        .isEqualTo(report.getTimeline().getConnections().getOpenCount());
  }

  @Test
  void closesIdleConnectionsButNotOneThatWaitsForItsResponse() throws Exception {
    profile.withDrainTimeout(Duration.ofSeconds(60)).idleTimeoutSeconds = 1;
    List<Call> firstCalls = new ArrayList<>();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    LoadReport report =
        runLoad(
            target -> target,
            call -> {
              if (firstCalls.isEmpty()) {
                firstCalls.add(call);
                // The run cannot end until the client has closed another connection.
                var _ = closed.thenRun(() -> call.approve(""));
              } else {
                call.getConnection().closeFuture().addListener(_ -> closed.complete(null));
                call.approve("");
              }
            });

    assertThat(report.getMissCount()).isZero();
    assertThat(report.isCorrect()).isTrue();
  }

  @Test
  void countsEachErrorAndLearnsTheOutcomeWithoutRetrying() throws Exception {
    List<Call> firstCalls = new ArrayList<>();
    LoadReport report =
        runLoad(
            target -> target,
            call -> {
              if (call.getRequestNumber() > 1) {
                call.approve("");
                return;
              }
              firstCalls.add(call);
              if (firstCalls.size() % 2 == 0) {
                call.refuse();
              } else {
                call.closeConnection();
              }
            });

    Tally totals = report.getTotals();
    int paymentCount = firstCalls.size();
    assertThat(report.isCorrect()).isTrue();
    assertThat(totals.getErrorCount(ErrorKind.HTTP_5XX)).isEqualTo(paymentCount / 2).isPositive();
    assertThat(totals.getErrorCount(ErrorKind.RESET)).isEqualTo(Math.ceilDiv(paymentCount, 2));
    assertThat(totals.getRequestCount()).isEqualTo(paymentCount);
    assertThat(totals.getServedCount()).isZero();
    assertThat(history)
        .filteredOn(Exchange::getCompletedOperation)
        .hasSize(paymentCount)
        .allMatch(exchange -> exchange.getCause() == Cause.OUTCOME_CHECK);
  }

  @Test
  void countsUnansweredRequestsAsTimeouts() throws Exception {
    profile.withDrainTimeout(Duration.ofSeconds(1));
    Tally totals = runLoad(target -> target, _ -> {}).getTotals();

    assertThat(totals.getErrorCount(ErrorKind.TIMEOUT)).isEqualTo(history.size()).isPositive();
  }

  @Test
  void avoidsRefusingUrlAndConnectsFromEachSourceAddress() throws Exception {
    List<InetAddress> sources =
        List.of(InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.3"));
    Set<InetAddress> seenSources = new HashSet<>();
    List<Call> heldCalls = new ArrayList<>();
    // A port that is bound but not listening refuses connections.
    try (Socket refusing = new Socket()) {
      refusing.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      URI refusingUrl = URI.create("https://localhost:" + refusing.getLocalPort());
      LoadReport report =
          runLoad(
              target ->
                  new LoadTarget(
                      List.of(refusingUrl, target.urls().getFirst()),
                      target.caCertificate(),
                      target.merchantsFile(),
                      List.of(),
                      sources),
              call -> {
                seenSources.add(
                    ((InetSocketAddress) call.getConnection().remoteAddress()).getAddress());
                // Held requests make the pools open 40 connections.
                heldCalls.add(call);
                if (heldCalls.size() == 40) {
                  heldCalls.forEach(held -> held.approve(""));
                } else if (heldCalls.size() > 40) {
                  call.approve("");
                }
              });

      assertThat(report.getTotals().getErrorCount()).isZero();
      assertThat(seenSources).containsExactlyInAnyOrderElementsOf(sources);
    }
  }

  @Test
  void skipsArrivalsForSlowHandshakesOnlyInTheWarmUp() throws Exception {
    profile.withRate(400).withWarmUp(Duration.ofSeconds(2)).withDrainTimeout(Duration.ofSeconds(1));
    // Every second connection is accepted by the kernel, and never finishes its handshake.
    try (ServerSocket silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      URI silentUrl = URI.create("https://localhost:" + silent.getLocalPort());
      LoadReport report =
          runLoad(
              target ->
                  new LoadTarget(
                      List.of(target.urls().getFirst(), silentUrl),
                      target.caCertificate(),
                      target.merchantsFile(),
                      List.of(),
                      List.of()),
              _ -> {});

      long measuredCount = report.getTotals().getRequestCount();
      assertThat(measuredCount).isGreaterThan(300);
      assertThat(history.size() - measuredCount)
          .isBetween(1L, 2L * LoadWorker.MAX_WARM_UP_CONNECTING_COUNT);
    }
  }

  @Test
  void opensNoConnectionToAUrlWhoseHealthCheckFails() throws Exception {
    try (FakeGateway gateway = new FakeGateway(directory, _ -> {})) {
      LoadTarget unready = gateway.getTarget();
      URI uncheckedUrl = unready.urls().getFirst().resolve("/other");
      CompletableFuture<Void> checked = gateway.failHealthChecks();
      try (HealthChecks checks = new HealthChecks(unready, 10)) {
        checked.get();
        Connector connector =
            new Connector(
                List.of(unready.urls().getFirst(), uncheckedUrl),
                List.of(),
                Connector.createTlsContext(unready.caCertificate(), "http/1.1"),
                checks);

        assertThat(Stream.generate(connector::selectDestination).limit(4))
            .allMatch(destination -> destination.url.equals(uncheckedUrl));
      }
    }
  }

  @Test
  void neverRepeatsAnAbandonedPayment() throws Exception {
    profile.withRefusalsAbandoned();
    LoadReport report = runLoad(target -> target, Call::refuse);

    assertThat(report.isCorrect()).isTrue();
    assertThat(history).allMatch(exchange -> exchange.getCause() == Cause.FIRST_ATTEMPT);
    assertThat(report.getTotals().getFailedCheckoutCount()).isEqualTo(history.size()).isPositive();
  }

  private LoadReport runLoad(UnaryOperator<LoadTarget> changeTarget, Consumer<Call> script)
      throws Exception {
    Path file = directory.resolve("history");
    try (FakeGateway gateway = new FakeGateway(directory, script);
        LoadRun run =
            LoadRun.start(changeTarget.apply(gateway.getTarget()), profile, file, _ -> {})) {
      LoadReport report = run.awaitCompletion();
      HistoryReader.readExchanges(file, history::add);
      return report;
    }
  }
}
