package dev.lantern.gateway.http;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.util.function.IntConsumer;

/**
 * Creates daemon threads that yield a contended core to the worker loops. A loop that waits behind
 * handshakes answers late, and each late response makes a pool open another connection
 * (journal/full-size.md). The JVM ignores {@link Thread#setPriority} on Linux.
 */
final class LowPriorityThreadFactory extends DefaultThreadFactory {
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD_ID = 0;

  /** Without privileges, this has no effect on a thread whose nice value is already higher. */
  private static final IntConsumer NICE_VALUE_SETTER =
      MethodHandleProxies.asInterfaceInstance(IntConsumer.class, bindSetPriority());

  private final int niceValue;

  /** Five steps of {@code niceValue} divide a thread's share by three. */
  LowPriorityThreadFactory(String poolName, int niceValue) {
    super(poolName, /* daemon= */ true);
    this.niceValue = niceValue;
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(() -> {
      NICE_VALUE_SETTER.accept(niceValue);
      task.run();
    });
  }

  @SuppressWarnings("restricted")
  private static MethodHandle bindSetPriority() {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    return MethodHandles.insertArguments(function, 0, PRIO_PROCESS, CALLING_THREAD_ID);
  }
}
