package dev.lantern.sandbox.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The delayed responses of one event loop. All that are due in one tick share a socket write for
 * each connection, which costs far less than a timer and a write for each response.
 */
final class ResponseQueue {
  private static final int TICK_MS = 5;

  private final Long2ObjectHashMap<List<Runnable>> tasksByTick = new Long2ObjectHashMap<>();
  private final Set<Channel> unflushedChannels = new HashSet<>();
  private final EventLoop eventLoop;
  private long nextTick;
  private boolean isTimerPending;

  ResponseQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Runs {@code task} after at least {@code delayMs}, then flushes {@code channel}. */
  void scheduleWrite(Channel channel, int delayMs, Runnable task) {
    if (!isTimerPending) {
      nextTick = getMonotonicMs() / TICK_MS;
      startTimer();
    }
    long tick = (getMonotonicMs() + delayMs) / TICK_MS + 1;
    tasksByTick
        .computeIfAbsent(tick, (long unusedTick) -> new ArrayList<>())
        .add(() -> {
          task.run();
          unflushedChannels.add(channel);
        });
  }

  private void runDueTasks() {
    for (long lastTick = getMonotonicMs() / TICK_MS; nextTick <= lastTick; nextTick++) {
      List<Runnable> tasks = tasksByTick.remove(nextTick);
      if (tasks != null) {
        tasks.forEach(Runnable::run);
      }
    }
    unflushedChannels.forEach(Channel::flush);
    unflushedChannels.clear();
    isTimerPending = false;
    if (!tasksByTick.isEmpty()) {
      startTimer();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the loop.
  private void startTimer() {
    isTimerPending = true;
    eventLoop.schedule(
        this::runDueTasks, TICK_MS - Math.floorMod(getMonotonicMs(), TICK_MS), MILLISECONDS);
  }

  private static long getMonotonicMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
