package dev.lantern.replication.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class FileReadQueueTest {
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final FileReadQueue queue = new FileReadQueue(backgroundTasks::add);
  private final List<String> completedNames = new ArrayList<>();

  @Test
  void delaysAJournalReadByOneFileRead() {
    List.of("first", "second", "third").forEach(name -> submitRead(false, name));
    backgroundTasks.add(() -> completedNames.add("journal"));

    runBackgroundTasks();

    assertThat(completedNames).containsExactly("first", "journal", "second", "third");
  }

  @Test
  void runsDeferrableReadsLast() {
    submitRead(true, "segment");
    submitRead(true, "index file");
    submitRead(false, "delta");

    runBackgroundTasks();
    submitRead(true, "later segment");
    runBackgroundTasks();

    assertThat(completedNames).containsExactly("delta", "segment", "index file", "later segment");
  }

  private void submitRead(boolean isDeferrable, String name) {
    queue.submitRead(isDeferrable, () -> completedNames.add(name));
  }

  private void runBackgroundTasks() {
    while (backgroundTasks.poll() instanceof Runnable task) {
      task.run();
    }
  }
}
