package dev.lantern.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class LowPriorityThreadFactoryTest {
  private static final int MAX_NICE_VALUE = 19;

  /** Among the fields after the command's name; see proc_pid_stat(5). */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersThePriorityOfTheNewThreadAlone() throws Exception {
    int ownValue = readNiceValue();
    FutureTask<Integer> task = new FutureTask<>(LowPriorityThreadFactoryTest::readNiceValue);

    new LowPriorityThreadFactory("test", MAX_NICE_VALUE).newThread(task).start();

    assertThat(task.get()).isEqualTo(MAX_NICE_VALUE);
    assertThat(readNiceValue()).isEqualTo(ownValue);
  }

  @Test
  void lowersARunningThreadByItsName() throws Exception {
    int ownValue = readNiceValue();
    FutureTask<Integer> task =
        new FutureTask<>(() -> {
          ThreadPriorities.lowerThreads("renice-", MAX_NICE_VALUE);
          return readNiceValue();
        });

    Thread.ofPlatform().name("renice-target").start(task);

    assertThat(task.get()).isEqualTo(MAX_NICE_VALUE);
    assertThat(readNiceValue()).isEqualTo(ownValue);
  }

  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
