package dev.lantern.sandbox.network;

import static dev.lantern.sandbox.network.NetworkFixture.isSilent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.network.Cut.Direction;
import dev.lantern.sandbox.network.Cut.Retention;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class LinkProxyTest {
  private static final Host GATEWAY_A = new Host("a-gateway-1", Host.Kind.GATEWAY, Location.A);
  private static final Host STORE_A = new Host("a-store-1", Host.Kind.STORE, Location.A);
  private static final Host STORE_B = new Host("b-store-1", Host.Kind.STORE, Location.B);
  private static final Host WITNESS = new Host("witness-1", Host.Kind.WITNESS, Location.THIRD);
  private static final Host ACQUIRER = new Host("acquirer-a", Host.Kind.ACQUIRER, null);
  private static final Cut SITE_CUT =
      new Cut(Cut.Type.SITES, "", Direction.BOTH, Retention.RETRANSMIT);

  private final NetworkFixture network;
  private final LinkProxy proxy;

  LinkProxyTest() throws IOException {
    network = new NetworkFixture(GATEWAY_A, STORE_A, STORE_B, WITNESS, ACQUIRER);
    proxy = network.register(new LinkProxy(network.createConfiguration(30)));
    proxy.start();
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void assignsDelaysByLocation() {
    LinkConditions conditions = new LinkConditions(30);
    assertThat(conditions.getDelayNanos(STORE_A, STORE_B)).isEqualTo(30_000_000);
    assertThat(conditions.getDelayNanos(WITNESS, STORE_B)).isEqualTo(15_000_000);
    assertThat(conditions.getDelayNanos(GATEWAY_A, STORE_A)).isZero();
    assertThat(conditions.getDelayNanos(GATEWAY_A, ACQUIRER)).isZero();
  }

  @Test
  void delaysBothDirections() throws IOException {
    Socket client = network.connect(STORE_A, STORE_B);
    Socket server = network.accept(STORE_B);
    for (List<Socket> ends : List.of(List.of(client, server), List.of(server, client))) {
      long startNanos = System.nanoTime();
      transferByte(ends.getFirst(), ends.getLast());
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofMillis(30));
    }
  }

  @Test
  void deliversMoreThanItsQueueLimitIntactAndThenTheClose() throws IOException {
    byte[] content = new byte[48 << 20];
    new Random(1).nextBytes(content);
    Socket client = network.connect(STORE_A, STORE_B);
    Socket server = network.accept(STORE_B);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          try (client) {
            client.getOutputStream().write(content);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    assertThat(Arrays.mismatch(server.getInputStream().readAllBytes(), content)).isEqualTo(-1);
    writer.join();
  }

  @Test
  void closesTheSocketToAServerThatOutlivesItsClient() throws IOException {
    Socket client = network.connect(STORE_A, STORE_B);
    Socket server = network.accept(STORE_B);
    client.getOutputStream().write(7);

    client.close();

    assertThat(server.getInputStream().readAllBytes()).containsExactly(7);
    assertThatIOException()
        .isThrownBy(() -> {
          for (int elapsedMs = 0; elapsedMs < NetworkFixture.TIMEOUT_MS; elapsedMs += 100) {
            server.getOutputStream().write(1);
            Thread.sleep(100);
          }
        });
  }

  @Test
  void retransmitsAfterTheHealWhileTheSenderIsConnected() throws IOException {
    Socket client = network.connect(STORE_A, STORE_B);
    Socket server = network.accept(STORE_B);
    proxy.setCuts(List.of(SITE_CUT));
    client.getOutputStream().write(7);
    assertThat(isSilent(server)).isTrue();
    proxy.setCuts(List.of());
    assertThat(server.getInputStream().read()).isEqualTo(7);
  }

  @Test
  void hidesACloseUntilTheHealAndDropsTheClosedSendersBytes() throws IOException {
    Socket client = network.connect(STORE_A, STORE_B);
    Socket server = network.accept(STORE_B);
    proxy.setCuts(List.of(SITE_CUT));
    client.getOutputStream().write(7);
    client.close();
    assertThat(isSilent(server)).isTrue();
    proxy.setCuts(List.of());
    assertThat(server.getInputStream().readAllBytes()).isEmpty();
  }

  @Test
  void cutsOneDirectionOnly() throws IOException {
    Socket client = network.connect(GATEWAY_A, WITNESS);
    Socket server = network.accept(WITNESS);
    proxy.setCuts(List.of(new Cut(Cut.Type.WITNESS, "a", Direction.INBOUND, Retention.RETRANSMIT)));
    transferByte(client, server);
    server.getOutputStream().write(1);
    assertThat(isSilent(client)).isTrue();
  }

  @Test
  void cutsASiteAndItsOwnWitnessFromTheOtherWitnesses() {
    Host ownWitness = new Host("witness-2", Host.Kind.WITNESS, Location.A);
    Cut cut = new Cut(Cut.Type.WITNESS, "a", Direction.BOTH, Retention.RETRANSMIT);

    assertThat(cut.isBlocking(GATEWAY_A, ownWitness)).isFalse();
    assertThat(cut.isBlocking(GATEWAY_A, WITNESS)).isTrue();
    assertThat(cut.isBlocking(WITNESS, ownWitness)).isTrue();
  }

  @Test
  void leavesTheGatewaysLinksWhenTheDatabaseIsCut() throws IOException {
    Socket databaseClient = network.connect(GATEWAY_A, STORE_A);
    Socket database = network.accept(STORE_A);
    proxy.setCuts(List.of(new Cut(Cut.Type.DATABASE, "a", Direction.BOTH, Retention.RETRANSMIT)));
    databaseClient.getOutputStream().write(1);
    assertThat(isSilent(database)).isTrue();
    for (Host host : List.of(STORE_B, WITNESS, ACQUIRER)) {
      transferByte(network.connect(GATEWAY_A, host), network.accept(host));
    }
  }

  @Test
  void cutsOneLinkOfOneNode() throws IOException {
    Socket client = network.connect(GATEWAY_A, ACQUIRER);
    Socket server = network.accept(ACQUIRER);
    proxy.setCuts(
        List.of(
            new Cut(
                Cut.Type.LINK,
                GATEWAY_A.name(),
                Cut.ALL_ACQUIRERS,
                Direction.BOTH,
                Retention.DISCARD)));
    client.getOutputStream().write(1);
    assertThat(isSilent(server)).isTrue();
    transferByte(network.connect(STORE_A, ACQUIRER), network.accept(ACQUIRER));
    transferByte(network.connect(GATEWAY_A, STORE_A), network.accept(STORE_A));
  }

  @Test
  void losesAcquirerRequestsAndClosesTheirConnectionAtTheHeal() throws IOException {
    Socket client = network.connect(GATEWAY_A, ACQUIRER);
    Socket server = network.accept(ACQUIRER);
    proxy.setCuts(List.of(new Cut(Cut.Type.ACQUIRERS, "a", Direction.BOTH, Retention.DISCARD)));
    client.getOutputStream().write(7);
    assertThat(isSilent(client)).isTrue();
    proxy.setCuts(List.of());
    assertThat(server.getInputStream().readAllBytes()).isEmpty();
    server.close();
    assertThat(client.getInputStream().readAllBytes()).isEmpty();
  }

  @Test
  void deliversHeldRequestsAtTheHealAfterTheSenderIsGone() throws IOException {
    Socket client = network.connect(GATEWAY_A, ACQUIRER);
    Socket server = network.accept(ACQUIRER);
    proxy.setCuts(
        List.of(new Cut(Cut.Type.ACQUIRERS, "a", Direction.BOTH, Retention.DELIVER_ON_HEAL)));
    client.getOutputStream().write(new byte[] {1, 2, 3});
    client.close();
    assertThat(isSilent(server)).isTrue();
    proxy.setCuts(List.of());
    assertThat(server.getInputStream().readAllBytes()).containsExactly(1, 2, 3);
  }

  @Test
  void closesTheClientWhenTheServerRefuses() throws IOException {
    network.getServer(STORE_B).close();
    assertThat(network.connect(STORE_A, STORE_B).getInputStream().read()).isEqualTo(-1);
  }

  private static void transferByte(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(42);
    assertThat(receiver.getInputStream().read()).isEqualTo(42);
  }
}
