package dev.lantern.payments.acquirer;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the acquirer of a new payment, before its intent. Used only on one loop's thread. */
public interface AcquirerRouter {
  /**
   * Reserves one in-flight slot (P7) at an available acquirer.
   *
   * @param isDraining true for the acquirers that must receive no new payment (S3)
   * @return the acquirer's name, or null if none is available
   */
  @Nullable String reserveAcquirer(Predicate<String> isDraining);

  /** Like {@link #reserveAcquirer(Predicate)}, at an acquirer that {@code payment} may go to. */
  default @Nullable String reserveAcquirer(PaymentTraits payment, Predicate<String> isDraining) {
    return reserveAcquirer(isDraining);
  }

  /** Returns false if {@code payment} may go to no acquirer, whatever their health and load. */
  default boolean hasEligibleAcquirer(PaymentTraits payment) {
    return true;
  }

  /** Frees a slot. Each reservation ends exactly once, here or in {@link #cancelReservation}. */
  void releaseAcquirer(String acquirer);

  /** Frees the slot of a request that got no grant, such as the retry of an earlier payment. */
  default void cancelReservation(String acquirer) {
    releaseAcquirer(acquirer);
  }
}
