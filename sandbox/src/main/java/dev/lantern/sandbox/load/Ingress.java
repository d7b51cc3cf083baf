package dev.lantern.sandbox.load;

import java.util.Locale;

/** Where in a sandbox the merchants' connections go. */
public enum Ingress {
  /** The edges for pooled clients if the sandbox has any, and otherwise the load balancer. */
  AUTO,
  /** The global load balancer, whose process needs two open files for each connection. */
  BALANCER,
  /** Each edge's own port. */
  EDGES,
  SITE_A,
  SITE_B;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
