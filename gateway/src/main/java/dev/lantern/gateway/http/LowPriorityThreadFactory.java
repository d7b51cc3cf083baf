package dev.lantern.gateway.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.IntConsumer;

/**
 * Creates daemon threads that get a third of a worker loop's share of a contended core. A loop that
 * waits behind handshakes answers late, and each late response makes a pool open another connection
 * (journal/full-size.md). The JVM ignores {@link Thread#setPriority} on Linux.
 */
final class LowPriorityThreadFactory extends DefaultThreadFactory {
  private static final int NICE_INCREMENT = 5;

  /** On Linux, nice(2) affects only the calling thread, and an increase needs no privilege. */
  private static final IntConsumer NICE =
      MethodHandleProxies.asInterfaceInstance(IntConsumer.class, findNiceFunction());

  LowPriorityThreadFactory(String poolName) {
    super(poolName, /* daemon= */ true);
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(() -> {
      NICE.accept(NICE_INCREMENT);
      task.run();
    });
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findNiceFunction() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }
}
