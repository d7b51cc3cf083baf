package dev.lantern.sandbox.network;

import dev.lantern.common.runtime.Location;
import org.jspecify.annotations.Nullable;

/**
 * One end of a proxied connection.
 *
 * @param location null for merchants and acquirers, which are equally near to every location
 */
public record Host(String name, Kind kind, @Nullable Location location) {
  /** The source of every connection that does not come from a node's address. */
  static final Host MERCHANT = new Host("merchant", Kind.MERCHANT, null);

  /** What a cut can select. The merchant port of a gateway or an edge is a host of its own. */
  public enum Kind {
    GATEWAY,
    MERCHANT_API,
    STORE,
    WITNESS,
    LOG_REPLICA,
    EDGE,
    EDGE_API,
    RELAY,
    ACQUIRER,
    MERCHANT
  }

  boolean isInSite(String siteLabel) {
    return location != null && location.getLabel().equals(siteLabel);
  }
}
