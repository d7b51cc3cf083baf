package dev.lantern.gateway.http;

import org.jspecify.annotations.Nullable;

/** Counts the bytes that a connection, or all connections of a loop, buffer for slow clients. */
final class BufferBudget {
  /** A budget that is over its limit still admits this much, which is any ordinary message. */
  private static final int MIN_BYTES_TO_REFUSE = 64 * 1024;

  private static final long CREDIT_BYTES_PER_REQUEST = 16 * 1024;

  /** Above what the codec retains for the greatest number of streams. */
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  private final long limitBytes;
  private @Nullable BufferBudget parent;
  private long usedBytes;
  private int processingCount;

  BufferBudget(long limitBytes, @Nullable BufferBudget parent) {
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the used bytes, less a credit for each request that is being processed. */
  long getExcessBytes() {
    return usedBytes - Math.min(MAX_CREDIT_BYTES, processingCount * CREDIT_BYTES_PER_REQUEST);
  }

  void addProcessingRequests(int count) {
    processingCount += count;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (parent != null) {
      parent.addBytes(byteCount);
    }
  }

  /** Returns everything to the parent, which no later change reaches. */
  void close() {
    if (parent != null) {
      parent.addBytes(-usedBytes);
      parent = null;
    }
  }

  /**
   * Returns whether {@code byteCount} is small, or this budget and its parent are within limits.
   */
  boolean hasRoomFor(int byteCount) {
    return byteCount <= MIN_BYTES_TO_REFUSE
        || (usedBytes <= limitBytes && (parent == null || parent.hasRoomFor(byteCount)));
  }

  /** An exhausted parent counts only against children that use a significant part of it. */
  boolean isExceeded() {
    return usedBytes > limitBytes
        || (parent != null && usedBytes > MIN_BYTES_TO_REFUSE && parent.isExceeded());
  }
}
