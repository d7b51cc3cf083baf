package dev.lantern.common.transport;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * A sleep of one system call. {@code LockSupport.parkNanos} takes two, and a mutex and a call of
 * the VM, which is a third of the cost of a loop's sleep (journal/direct-tls.md).
 */
final class NativeSleep {
  @SuppressWarnings("restricted") // The launcher enables native access.
  private static final MethodHandle USLEEP =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("usleep"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));

  private NativeSleep() {}

  /** Sleeps for {@code nanos}, which is below a second, or until a signal. */
  static void sleepNanos(long nanos) {
    try {
      USLEEP.invokeExact((int) TimeUnit.NANOSECONDS.toMicros(nanos));
    } catch (Throwable e) {
      throw new IllegalStateException("usleep failed for nanos=" + nanos, e);
    }
  }
}
