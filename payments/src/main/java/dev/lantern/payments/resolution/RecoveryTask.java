package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.RecoveryCall;

/** Work that needs one rate-limited acquirer call at a time. Every call is safe to repeat. */
interface RecoveryTask {
  /** Returns whether the task needs no further call. */
  boolean isObsolete();

  /** Returns the position of the next call among those of all shards. */
  CallRank getRank();

  /** Returns the call, without its id. A gateway sends it no earlier than now. */
  RecoveryCall.Builder createCall();

  /** Receives the result of the call, which is UNKNOWN if no gateway reported one in time. */
  void handleResult(AcquirerResult result);
}
