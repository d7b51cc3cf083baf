package dev.lantern.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One connection arrives in each nanosecond, from 1 on. */
final class HandshakeQueueTest {
  private record Connection(long getPrefix, long getAcceptNanos) implements HandshakeQueue.Entry {}

  private final HandshakeQueue<Connection> queue = new HandshakeQueue<>();
  private long nowNanos;

  @Test
  void startsAHealthCheckAheadOfAnEarlierBurst() {
    addConnections(0, 100);
    startHandshakes(11);
    List<Connection> healthCheck = addConnections(0, 1);

    assertThat(startHandshakes(1)).isEqualTo(healthCheck);
  }

  @Test
  void expiresOnlyTheConnectionsThatWereAcceptedByTheGivenTime() {
    List<Connection> connections = addConnections(0, 3);

    assertThat(queue.pollOldest(0)).isNull();
    assertThat(queue.pollOldest(1)).isEqualTo(connections.getFirst());
    assertThat(queue.pollOldest(1)).isNull();
    assertThat(startHandshakes(2)).containsExactly(connections.get(2), connections.get(1));
    assertThat(queue.pollNext()).isNull();
  }

  @Test
  void skipsARemovedConnection() {
    List<Connection> connections = addConnections(0, 2);

    assertThat(queue.tryRemove(connections.getLast())).isTrue();
    assertThat(queue.pollNext()).isEqualTo(connections.getFirst());
    assertThat(queue.tryRemove(connections.getFirst())).isFalse();
    assertThat(queue.getSize()).isZero();
  }

  @Test
  void countsNeitherAnOldBacklogNorNewArrivals() {
    addConnections(0, 100);
    assertThat(queue.countAcceptedBetween(81, 90)).isEqualTo(10);

    startHandshakes(20);
    assertThat(queue.countAcceptedBetween(81, 90)).isZero();
  }

  @Test
  @ExpectedToFail("5.2, 5.10: beyond the handshake capacity, connections are closed unanswered")
  void startsEveryHandshakeOfALastingOverload() {
    for (int step = 0; step < 250; step++) {
      addConnections(0, 2);
      startHandshakes(1);

      assertThat(queue.pollOldest(nowNanos - 400)).isNull();
    }
  }

  @Test
  void startsTheHandshakeOfAnotherAddressDuringAFlood() {
    addConnections(0, 2);
    Connection merchant = addConnections(1, 1).getFirst();
    List<Connection> started = new ArrayList<>();
    for (int step = 0; step < 6; step++) {
      addConnections(0, 2);
      started.addAll(startHandshakes(1));
    }

    assertThat(started).contains(merchant);
  }

  @Test
  void startsNewHandshakesPromptlyThroughoutAnOverload() {
    for (int step = 0; step < 500; step++) {
      Connection newest = addConnections(0, 2).getLast();

      assertThat(queue.pollNext()).isEqualTo(newest);
    }
  }

  private List<Connection> addConnections(long prefix, int count) {
    List<Connection> connections =
        Stream.generate(() -> new Connection(prefix, ++nowNanos)).limit(count).toList();
    connections.forEach(queue::addConnection);
    return connections;
  }

  private List<Connection> startHandshakes(int count) {
    return Stream.generate(queue::pollNext).limit(count).toList();
  }
}
