package dev.lantern.common.runtime;

import java.util.Locale;

/** The job of a node. */
public enum Role {
  GATEWAY,
  STORE,
  WITNESS,
  LOG_REPLICA,
  EDGE,
  RELAY;

  /** Returns whether the role only passes requests on, and stores nothing. */
  public boolean isStateless() {
    return this == GATEWAY || this == EDGE || this == RELAY;
  }

  /** Returns the name of the command that runs this role, such as {@code log-replica}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
