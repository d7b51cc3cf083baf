package dev.lantern.gateway.http;

/** Admission control, as the connections of one event loop see it. Called only on that loop. */
public interface OverloadControl {
  /** For a loop that admits every request. */
  OverloadControl NONE =
      new OverloadControl() {
        @Override
        public long getRequestCount() {
          return 0;
        }

        @Override
        public long getRefusalCount() {
          return 0;
        }

        @Override
        public void recordReadBacklog(long durationNanos) {}
      };

  /** Returns the number of admission decisions so far. */
  long getRequestCount();

  /** Returns how many of those decisions refused a merchant for exceeding its rate limit. */
  long getRefusalCount();

  /** Reports for how long merchants' input has been waiting for the loop, or 0 if it is not. */
  void recordReadBacklog(long durationNanos);

  /** Reports the duration of one iteration of the loop, for which input of any kind waits. */
  default void recordLoopLag(long lagNanos) {}
}
