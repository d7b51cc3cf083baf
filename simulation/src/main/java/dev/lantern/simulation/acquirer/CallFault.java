package dev.lantern.simulation.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A fault of a {@link ModelAcquirer} that affects {@code share} of the calls of some kinds.
 *
 * @param isPermanent whether the share is chosen by item, so that a repeated call fails again
 */
public record CallFault(
    Effect effect, Set<AcquirerCall.KindCase> kinds, double share, boolean isPermanent) {

  /** What becomes of an affected call. */
  public enum Effect {
    /** HTTP 400: the call has no effect. */
    REJECTION,
    /** A decline of an authorization, capture, refund or reversal. Other calls are rejected. */
    DECLINE,
    /** An authorization is approved for half of its amount. Any other call is unaffected. */
    PARTIAL_APPROVAL,
    /** HTTP 5xx: the call takes effect half of the time. */
    SERVER_ERROR
  }

  /** {@code item} identifies the transaction that {@code call} is about. */
  boolean isAffecting(AcquirerCall call, long item, RandomGenerator random) {
    return kinds.contains(call.getKindCase())
        && (effect != Effect.PARTIAL_APPROVAL || call.hasAuthorize())
        && (isPermanent ? new SplittableRandom(item) : random).nextDouble() < share;
  }
}
