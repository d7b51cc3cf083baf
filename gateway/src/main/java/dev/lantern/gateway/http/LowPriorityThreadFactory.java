package dev.lantern.gateway.http;

import io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Creates daemon threads that yield a contended core to the worker loops. A loop that waits behind
 * handshakes answers late, and each late response makes a pool open another connection
 * (journal/full-size.md).
 */
final class LowPriorityThreadFactory extends DefaultThreadFactory {
  private final int niceValue;

  LowPriorityThreadFactory(String poolName, int niceValue) {
    super(poolName, /* daemon= */ true);
    this.niceValue = niceValue;
  }

  @Override
  public Thread newThread(Runnable task) {
    return super.newThread(() -> {
      ThreadPriorities.lowerCallingThread(niceValue);
      task.run();
    });
  }
}
