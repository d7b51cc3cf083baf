package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class EventOrderTest {
  private static final int EVENT_COUNT = 50_000;

  private record Event(long timeNanos, int sequence) {}

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<Event> scheduledEvents = new ArrayList<>();
  private final List<Event> executedEvents = new ArrayList<>();

  @Test
  void runsEventsByTimeAndThenInSchedulingOrder() {
    for (int count = 0; count < 100; count++) {
      scheduleEvent();
    }
    while (executedEvents.size() < scheduledEvents.size()) {
      world.runFor(drawDelayNanos());
    }

    scheduledEvents.sort(Comparator.comparingLong(Event::timeNanos));
    assertThat(executedEvents).hasSize(EVENT_COUNT).isEqualTo(scheduledEvents);
  }

  private void scheduleEvent() {
    long delayNanos = drawDelayNanos();
    int sequence = scheduledEvents.size();
    scheduledEvents.add(new Event(world.getNowNanos() + delayNanos, sequence));
    world.schedule(
        delayNanos,
        () -> {
          executedEvents.add(new Event(world.getNowNanos(), sequence));
          if (scheduledEvents.size() < EVENT_COUNT) {
            scheduleEvent();
          }
        });
  }

  /** Returns 0 to 13 s, with few distinct values so that events often have equal times. */
  private long drawDelayNanos() {
    RandomGenerator random = world.getRandom();
    return random.nextLong(4) << random.nextInt(14, 33);
  }
}
