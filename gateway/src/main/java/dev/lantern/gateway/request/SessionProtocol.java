package dev.lantern.gateway.request;

import dev.lantern.gateway.proto.EdgeMessage;
import java.util.concurrent.TimeUnit;

/** What both ends of a session between an edge loop and a gateway loop must agree on. */
public final class SessionProtocol {
  /** The period of an edge's probes. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int BYTES_PER_WEIGHT = 2_048;

  private SessionProtocol() {}

  /** Returns by how much {@code message} advances its session's position. */
  public static int getWeight(EdgeMessage message) {
    return 1 + message.getRequest().getSerializedSize() / BYTES_PER_WEIGHT;
  }
}
