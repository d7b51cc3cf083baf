package dev.lantern.gateway.http;

import static dev.lantern.gateway.http.ReadScheduler.MAX_SMALL_READ_BYTES;
import static dev.lantern.gateway.http.ReadScheduler.TIME_SLICE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Processing a large read takes one time slice of simulated time, and a small one takes none. */
final class ReadSchedulerTest {
  private static final int LARGE_READ_BYTES = MAX_SMALL_READ_BYTES + 1;

  private final EmbeddedChannel loopOwner = new EmbeddedChannel();
  private final ReadScheduler scheduler = new ReadScheduler(loopOwner.eventLoop());
  private final List<String> events = new ArrayList<>();
  private final EmbeddedChannel first = createConnection("first");
  private final EmbeddedChannel second = createConnection("second");
  private final EmbeddedChannel third = createConnection("third");
  private final Map<String, String> merchantsByConnection = new HashMap<>();

  ReadSchedulerTest() {
    loopOwner.freezeTime();
  }

  @Test
  void servesLargeReadsInTurnAndSmallOnesAtOnce() {
    receiveInput(first, LARGE_READ_BYTES);
    receiveInput(second, LARGE_READ_BYTES);
    receiveInput(first, LARGE_READ_BYTES);
    receiveInput(third, MAX_SMALL_READ_BYTES);
    assertThat(events).containsExactly("first", "first complete", "third", "third complete");
    assertThat(second.config().isAutoRead()).isFalse();

    events.clear();
    finishIteration();
    assertThat(events).containsExactly("second", "second complete");
    assertThat(second.config().isAutoRead()).isTrue();
    assertThat(first.config().isAutoRead()).isFalse();

    events.clear();
    receiveInput(second, LARGE_READ_BYTES);
    finishIteration();
    assertThat(events).containsExactly("first", "first complete");
  }

  @Test
  void sharesTheLoopByMerchantAndNotByConnection() {
    merchantsByConnection.put("second", "first");
    keepBacklog(10);
    events.clear();
    keepBacklog(100);

    assertThat(Collections.frequency(events, "third")).isBetween(49, 51);
  }

  @Test
  void defersTheSmallReadsOfAMerchantBeyondItsShare() {
    for (int count = 0; count < 4; count++) {
      receiveInput(first, LARGE_READ_BYTES);
      finishIteration();
    }
    receiveInput(third, LARGE_READ_BYTES);
    events.clear();
    receiveInput(first, 1);
    receiveInput(second, 1);

    assertThat(events).containsExactly("second", "second complete");
  }

  @Test
  void keepsTheOrderOfOneConnectionsInput() {
    receiveInput(first, LARGE_READ_BYTES);
    receiveInput(second, LARGE_READ_BYTES);
    ByteBuf laterInput = receiveInput(second, 1);
    finishIteration();
    assertThat(laterInput.refCnt()).isOne();
    assertThat(second.config().isAutoRead()).isFalse();

    finishIteration();
    assertThat(events).endsWith("second", "second", "second complete");
  }

  @Test
  void discardsTheInputOfAClosedConnection() {
    receiveInput(first, LARGE_READ_BYTES);
    ByteBuf input = receiveInput(second, LARGE_READ_BYTES);
    second.close();
    finishIteration();

    assertThat(events).doesNotContain("second");
    assertThat(input.refCnt()).isZero();
  }

  @Test
  void throttlesAConnectionOnlyDuringALastingBacklog() {
    ReadScheduler.ConnectionReader reader =
        first.pipeline().get(ReadScheduler.ConnectionReader.class);
    int iterationCount = (int) (ReadScheduler.THROTTLING_BACKLOG_NANOS / TIME_SLICE_NANOS);
    for (int iteration = 0; iteration < iterationCount + 5; iteration++) {
      receiveInput(first, LARGE_READ_BYTES);
      finishIteration();
      if (iteration < iterationCount) {
        assertThat(reader.isThrottled()).isFalse();
      }
    }
    assertThat(reader.isThrottled()).isTrue();

    finishIteration();
    assertThat(reader.isThrottled()).isFalse();
  }

  /** Every connection that is being read has input in each iteration. */
  private void keepBacklog(int iterationCount) {
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      for (EmbeddedChannel connection : List.of(first, second, third)) {
        if (connection.config().isAutoRead()) {
          receiveInput(connection, LARGE_READ_BYTES);
        }
      }
      finishIteration();
    }
  }

  private static ByteBuf receiveInput(EmbeddedChannel connection, int sizeBytes) {
    ByteBuf input = Unpooled.wrappedBuffer(new byte[sizeBytes]);
    connection.writeInbound(input);
    return input;
  }

  private void finishIteration() {
    loopOwner.advanceTimeBy(1, NANOSECONDS);
    loopOwner.runPendingTasks();
  }

  private EmbeddedChannel createConnection(String name) {
    ReadScheduler.ConnectionReader reader = scheduler.createReader();
    return new EmbeddedChannel(
        reader,
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            events.add(name);
            reader.recordAuthorization(merchantsByConnection.getOrDefault(name, name));
            if (input.readableBytes() == LARGE_READ_BYTES) {
              loopOwner.advanceTimeBy(TIME_SLICE_NANOS, NANOSECONDS);
            }
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            events.add(name + " complete");
          }
        });
  }
}
