package dev.lantern.common.transport;

import java.util.concurrent.atomic.AtomicBoolean;

/** Whether any loop has exchanged frames with one peer since the last check. Thread-safe. */
final class PeerTraffic {
  private final AtomicBoolean hasSent = new AtomicBoolean();
  private final AtomicBoolean hasReceived = new AtomicBoolean();

  void recordSent() {
    setFlag(hasSent);
  }

  void recordReceived() {
    setFlag(hasReceived);
  }

  boolean clearSent() {
    return hasSent.getAndSet(false);
  }

  boolean clearReceived() {
    return hasReceived.getAndSet(false);
  }

  /** Reading first keeps the cache line shared between the loops. */
  private static void setFlag(AtomicBoolean flag) {
    if (!flag.get()) {
      flag.set(true);
    }
  }
}
