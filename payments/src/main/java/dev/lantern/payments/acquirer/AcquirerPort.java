package dev.lantern.payments.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One gateway event loop's access to the acquirers. Used only on that loop's thread. */
public interface AcquirerPort {
  /** The timeout of the calls about lists, batches and reports, and of any that asks for it. */
  long LONG_TIMEOUT_MS = 30_000;

  /** The most transactions in one report page or batch part. */
  int MAX_PAGE_SIZE = 5_000;

  /** Receives responses to authorizations, captures and refunds that no call is waiting for. */
  @FunctionalInterface
  interface LateResultHandler {
    /** Handles an APPROVED or DECLINED result that follows a timeout or an earlier response. */
    void handleLateResult(String acquirer, long reference, AcquirerResult result);
  }

  /**
   * Delivers {@code call} at most once (P1). Below this interface it is written again only if the
   * protocol guarantees that the acquirer did not process it.
   *
   * @param sendGuard evaluated immediately before the socket write, for the lease and the send
   *     deadline; if it returns false, the result is NOT_SENT
   * @param onResult called exactly once, and never from within this method. It follows the write
   *     within the profile's timeout, or up to a send deadline later for an authorization at an
   *     acquirer that is slow
   */
  void send(AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult);

  /** Returns whether {@code acquirer} has recently answered on a connection of this loop. */
  default boolean isReachable(String acquirer) {
    return true;
  }

  /** Returns the network's usual round trip to {@code acquirer}, or 0 if it is unknown. */
  default long getRoundTripNanos(String acquirer) {
    return 0;
  }

  /**
   * Returns whether {@code acquirer} has a stream for a new payment and {@code extraCount} more.
   */
  default boolean hasSpareStreams(String acquirer, int extraCount) {
    return true;
  }

  /** Sets the only handler of late results. Until it is set, they are discarded. */
  void setLateResultHandler(LateResultHandler handler);
}
