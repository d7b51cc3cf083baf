package dev.lantern.gateway.request;

import dev.lantern.gateway.proto.EdgeMessage;
import java.util.concurrent.TimeUnit;

/** What both ends of a session between an edge loop and a gateway loop must agree on. */
public final class SessionProtocol {
  /** The period of an edge's probes. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Bounds what waits unread for a gateway loop, far below the transport's buffer. */
  public static final int MAX_CREDIT_COUNT = 1_024;

  private static final int MIN_OVERDRAFT_COUNT = 4;
  private static final int BYTES_PER_WEIGHT = 2_048;

  private SessionProtocol() {}

  /**
   * Returns whether another request may start while {@code usedCount} credits are in use. Credits
   * return in bursts, so a merchant within its fair share {@code mayOverdraw} them by half.
   */
  public static boolean hasCredit(long usedCount, int creditCount, boolean mayOverdraw) {
    long overdraftCount = mayOverdraw ? Math.max(MIN_OVERDRAFT_COUNT, creditCount / 2) : 0;
    return usedCount < creditCount + overdraftCount;
  }

  /** Returns by how much {@code message} advances its session's position. */
  public static int getWeight(EdgeMessage message) {
    return 1 + message.getRequest().getSerializedSize() / BYTES_PER_WEIGHT;
  }
}
