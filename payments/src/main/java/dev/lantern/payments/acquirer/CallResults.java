package dev.lantern.payments.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;

/** Classifies the results that any acquirer call can have. */
public final class CallResults {
  private CallResults() {}

  /** Returns whether the call had no effect, for a reason that is unrelated to its content. */
  public static boolean isPostponed(Status status) {
    return status == Status.NOT_SENT
        || status == Status.RATE_LIMITED
        || status == Status.NOT_PROCESSED;
  }
}
