package dev.lantern.gateway.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntBinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the nice values of single threads, since the JVM ignores {@link Thread#setPriority} on
 * Linux. Five steps divide a thread's share of a contended core by three.
 */
public final class ThreadPriorities {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD_ID = 0;
  private static final int COMPILER_NICE_VALUE = 19;

  /** Without privileges, this has no effect on a thread whose nice value is already higher. */
  private static final IntBinaryOperator NICE_VALUE_SETTER =
      MethodHandleProxies.asInterfaceInstance(IntBinaryOperator.class, bindSetPriority());

  private ThreadPriorities() {}

  /**
   * Leaves only spare time to the optimizing compiler's running threads. A retry storm makes rare
   * code hot, and compiling that would take more time from the handshakes than it saves them.
   */
  public static void lowerOptimizingCompiler() {
    lowerThreads("C2 Compiler", COMPILER_NICE_VALUE);
  }

  static void lowerCallingThread(int niceValue) {
    var _ = NICE_VALUE_SETTER.applyAsInt(CALLING_THREAD_ID, niceValue);
  }

  static void lowerThreads(String namePrefix, int niceValue) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (readThreadName(thread).startsWith(namePrefix)) {
          int threadId = Integer.parseInt(thread.getFileName().toString());
          var _ = NICE_VALUE_SETTER.applyAsInt(threadId, niceValue);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot lower the priority of threads={}: {}", namePrefix, e.toString());
    }
  }

  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException exited) {
      return "";
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle bindSetPriority() {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    return MethodHandles.insertArguments(function, 0, PRIO_PROCESS);
  }
}
