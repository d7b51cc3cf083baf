package dev.lantern.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The arguments of one send.
 *
 * @param wasWritten a connection has taken the call, and the acquirer provably did not process it
 */
record QueuedCall(
    AcquirerCall call,
    long queuedAtNanos,
    BooleanSupplier sendGuard,
    Consumer<AcquirerResult> onResult,
    boolean wasWritten) {
  QueuedCall markWritten() {
    return new QueuedCall(call, queuedAtNanos, sendGuard, onResult, true);
  }
}
