package dev.lantern.replication.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DeferrableReadsTest {
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final DeferrableReads reads = new DeferrableReads(backgroundTasks::add);
  private final List<String> completedNames = new ArrayList<>();

  @Test
  void delaysOtherTasksByOneRead() {
    List.of("first", "second", "third").forEach(this::submitRead);
    backgroundTasks.add(() -> completedNames.add("journal"));
    backgroundTasks.add(() -> completedNames.add("delta"));

    runBackgroundTasks();
    submitRead("fourth");
    runBackgroundTasks();

    assertThat(completedNames)
        .containsExactly("first", "journal", "delta", "second", "third", "fourth");
  }

  private void submitRead(String name) {
    reads.execute(() -> completedNames.add(name));
  }

  private void runBackgroundTasks() {
    while (backgroundTasks.poll() instanceof Runnable task) {
      task.run();
    }
  }
}
