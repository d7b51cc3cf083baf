package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;

/**
 * Bounds the queued captures and refunds in flight to one acquirer. Each attempt is journaled, and
 * one without a response costs an inquiry and a void, so only a few probe an acquirer that fails.
 */
final class SendWindow {

  /** Operations that the acquirer fails one by one do not reduce the window below this. */
  private static final int MIN_SIZE_AFTER_UNKNOWN = 16;

  private final int maxSize;
  private final int growthFactor;
  private int size = MIN_SIZE_AFTER_UNKNOWN;
  private int inFlightCount;

  SendWindow(int maxSize, int growthFactor) {
    this.maxSize = maxSize;
    this.growthFactor = growthFactor;
  }

  int getFreeCount() {
    return size - inFlightCount;
  }

  void recordSend() {
    inFlightCount++;
  }

  void releaseSlot() {
    inFlightCount--;
  }

  /** Multiplies the window by {@code growthFactor} in each round trip without a failed call. */
  void recordResult(Status status) {
    if (CallResults.isPostponed(status)) {
      size = 1;
    } else if (status == Status.UNKNOWN) {
      size = Math.max(MIN_SIZE_AFTER_UNKNOWN, size - 2);
    } else {
      size = Math.min(maxSize, size + growthFactor - 1);
    }
  }
}
