package dev.lantern.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class HandshakeQueueTest {
  private final EmbeddedChannel loopOwner = new EmbeddedChannel();
  private final List<Channel> startedChannels = new ArrayList<>();
  private final HandshakeQueue queue;

  HandshakeQueueTest() {
    loopOwner.freezeTime();
    queue =
        new HandshakeQueue(
            loopOwner.eventLoop(),
            Duration.ofMillis(1),
            Duration.ofMillis(200),
            startedChannels::add);
  }

  @Test
  void startsAHealthCheckAheadOfAnEarlierBurst() {
    addChannels(100);
    runFor(10);
    Channel healthCheck = addChannels(1).getFirst();
    runFor(1);

    assertThat(startedChannels).hasSize(12).endsWith(healthCheck);
  }

  @Test
  void closesTheChannelsThatItCannotStartInTime() {
    List<EmbeddedChannel> channels = addChannels(300);
    runFor(400);

    assertThat(startedChannels).hasSize(201).allMatch(Channel::isOpen);
    assertThat(channels).filteredOn(Channel::isOpen).hasSize(201);
  }

  @Test
  void evictsTheChannelThatHasWaitedLongest() {
    List<EmbeddedChannel> channels = addChannels(4);

    queue.requestEviction();
    assertThat(queue.getEvictableCount()).isEqualTo(2);
    runFor(3);

    assertThat(channels.get(1).isOpen()).isFalse();
    assertThat(startedChannels).containsExactly(channels.get(0), channels.get(3), channels.get(2));
    assertThat(queue.getCount()).isZero();
  }

  @Test
  void skipsAChannelThatIsResetWhileItWaits() {
    List<EmbeddedChannel> channels = addChannels(3);
    channels.getLast().pipeline().fireExceptionCaught(new IOException("Connection reset"));
    runFor(1);

    // Throws what has reached the end of the pipeline, where Netty would log it.
    channels.getLast().checkException();
    assertThat(startedChannels).containsExactly(channels.get(0), channels.get(1));
  }

  @Test
  @ExpectedToFail("5.2, 5.10: beyond the handshake capacity, connections are closed unanswered")
  void startsEveryHandshakeOfALastingOverload() {
    List<EmbeddedChannel> channels = new ArrayList<>();
    for (int millis = 0; millis < 250; millis++) {
      channels.addAll(addChannels(2));
      runFor(1);
    }
    runFor(400);

    assertThat(channels).allMatch(Channel::isOpen);
  }

  @Test
  void startsTheHandshakeOfAnotherAddressDuringAFlood() {
    addChannels(2);
    Channel merchant =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 1);
          }
        };
    queue.addChannel(merchant);
    for (int millis = 0; millis < 250; millis++) {
      addChannels(2);
      runFor(1);
    }

    assertThat(startedChannels).contains(merchant);
  }

  @Test
  void startsNewHandshakesPromptlyThroughoutAnOverload() {
    for (int millis = 0; millis < 500; millis++) {
      Channel newest = addChannels(2).getLast();
      runFor(1);

      assertThat(startedChannels.getLast()).isSameAs(newest);
    }
  }

  private List<EmbeddedChannel> addChannels(int count) {
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(count).toList();
    channels.forEach(queue::addChannel);
    return channels;
  }

  private void runFor(int millis) {
    for (int step = 0; step < millis; step++) {
      loopOwner.advanceTimeBy(1, MILLISECONDS);
      loopOwner.runPendingTasks();
    }
  }
}
