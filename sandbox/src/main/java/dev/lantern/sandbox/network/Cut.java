package dev.lantern.sandbox.network;

import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.network.Host.Kind;
import java.util.Locale;

/**
 * A rule that silently blocks traffic.
 *
 * @param target a site label, a node name for {@link Type#NODE} and {@link Type#LINK}, or empty for
 *     {@link Type#SITES}
 * @param peer for {@link Type#LINK}, a host's name or {@link #ALL_ACQUIRERS}; otherwise empty
 * @param direction relative to {@code target}
 */
public record Cut(Type type, String target, String peer, Direction direction, Retention retention) {
  public static final String ALL_ACQUIRERS = "acquirers";

  public Cut(Type type, String target, Direction direction, Retention retention) {
    this(type, target, "", direction, retention);
  }

  /** Which links are cut. */
  public enum Type {
    DATABASE,
    WITNESS,
    SITES,
    ACQUIRERS,
    INGRESS,
    NODE,
    LINK;

    /** Returns whether the cut includes links inside a site or to the acquirers. */
    public boolean affectsUndelayedLinks() {
      return this == DATABASE || this == ACQUIRERS || this == NODE || this == LINK;
    }

    /** Returns the name of the fault, such as {@code cut-database}. */
    public String getLabel() {
      return "cut-" + name().toLowerCase(Locale.ROOT);
    }
  }

  /** Which traffic of the target is blocked. */
  public enum Direction {
    BOTH,
    INBOUND,
    OUTBOUND
  }

  /** What happens to blocked bytes. Where cuts overlap, the first constant here prevails. */
  public enum Retention {
    /** They are lost, so their connection is closed at the heal. */
    DISCARD,
    /** They arrive at the heal unless the sender has closed, as with TCP retransmission. */
    RETRANSMIT,
    /** They arrive at the heal even if the sender has closed. */
    DELIVER_ON_HEAL
  }

  /** Returns whether this cut blocks bytes from {@code sender} to {@code receiver}. */
  boolean isBlocking(Host sender, Host receiver) {
    return (direction != Direction.INBOUND && isSeparating(sender, receiver))
        || (direction != Direction.OUTBOUND && isSeparating(receiver, sender));
  }

  private boolean isSeparating(Host inside, Host outside) {
    return switch (type) {
      case DATABASE -> inside.isInSite(target) && inside.kind() == Kind.STORE;
      // A site keeps its own witness, which alone grants no lease.
      case WITNESS ->
          inside.isInSite(target) && outside.kind() == Kind.WITNESS && !outside.isInSite(target);
      case SITES -> inside.location() == Location.A && outside.location() == Location.B;
      case ACQUIRERS -> inside.isInSite(target) && outside.kind() == Kind.ACQUIRER;
      case INGRESS ->
          inside.isInSite(target)
              && (inside.kind() == Kind.MERCHANT_API || outside.kind() == Kind.EDGE);
      case NODE -> inside.name().equals(target);
      case LINK ->
          inside.name().equals(target)
              && (outside.name().equals(peer)
                  || (peer.equals(ALL_ACQUIRERS) && outside.kind() == Kind.ACQUIRER));
    };
  }
}
