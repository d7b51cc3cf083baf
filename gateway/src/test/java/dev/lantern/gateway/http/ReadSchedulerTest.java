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
import java.util.List;
import org.junit.jupiter.api.Test;

/** Processing a large read takes one time slice of simulated time, and a small one takes none. */
final class ReadSchedulerTest {
  private static final int LARGE_READ_BYTES = MAX_SMALL_READ_BYTES + 1;

  private final EmbeddedChannel loopOwner = new EmbeddedChannel();
  private final RecordingOverloadControl control = new RecordingOverloadControl();
  private final ReadScheduler scheduler = new ReadScheduler(loopOwner.eventLoop(), control);
  private final List<String> events = new ArrayList<>();
  private final EmbeddedChannel first = createConnection("first");
  private final EmbeddedChannel second = createConnection("second");
  private final EmbeddedChannel third = createConnection("third");
  private String refusedConnectionName = "";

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
  void servesAConnectionLastUntilItsRequestsAreAdmittedAgain() {
    refusedConnectionName = "second";
    receiveInput(second, 1);
    refusedConnectionName = "";
    receiveInput(first, LARGE_READ_BYTES);
    events.clear();
    receiveInput(second, 1);
    receiveInput(third, LARGE_READ_BYTES);
    finishIteration();
    assertThat(events).containsExactly("third", "third complete", "second", "second complete");

    receiveInput(first, LARGE_READ_BYTES);
    receiveInput(second, 1);
    assertThat(events).endsWith("first complete", "second", "second complete");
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
  void reportsTheDurationOfABacklogAndItsEnd() {
    for (int iteration = 0; iteration < 3; iteration++) {
      receiveInput(first, LARGE_READ_BYTES);
      finishIteration();
    }
    finishIteration();

    assertThat(control.backlogNanos).hasSize(4).startsWith(0L).endsWith(0L);
    assertThat(control.backlogNanos.get(2)).isGreaterThanOrEqualTo(2 * TIME_SLICE_NANOS);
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
    return new EmbeddedChannel(
        scheduler.createReader(),
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            events.add(name);
            control.recordDecision(name.equals(refusedConnectionName));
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
