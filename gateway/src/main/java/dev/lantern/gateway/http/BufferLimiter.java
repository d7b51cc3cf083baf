package dev.lantern.gateway.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the buffers of one loop's connections within their limit. From four fifths of it, large
 * messages are refused. At the limit, the connections that hold the most are closed, so many small
 * holders cannot exceed it either, and a client that sends and reads promptly is the last to go. An
 * HTTP/2 connection holds more the busier it is, so its requests in progress count in its favor.
 */
final class BufferLimiter {
  private final long limitBytes;
  private final long refusalBytes;
  private final BufferBudget budget;
  private final Set<ConnectionMeter> meters = new HashSet<>();

  BufferLimiter(long limitBytes) {
    this.limitBytes = limitBytes;
    this.refusalBytes = limitBytes / 5 * 4;
    this.budget = new BufferBudget(refusalBytes, null);
  }

  long getUsedBytes() {
    return budget.getUsedBytes();
  }

  /** Returns the budget of a connection that counts here until {@link #removeMeter}. */
  BufferBudget addMeter(ConnectionMeter meter) {
    meters.add(meter);
    return new BufferBudget(HttpLimits.MAX_BUFFERED_BYTES_PER_CONNECTION, budget);
  }

  void removeMeter(ConnectionMeter meter) {
    meters.remove(meter);
    meter.getBudget().close();
  }

  void enforceLimit() {
    if (budget.getUsedBytes() <= limitBytes) {
      return;
    }
    List<ConnectionMeter> largestFirst = new ArrayList<>(meters);
    largestFirst.sort(Comparator.comparingLong(meter -> -meter.getBudget().getExcessBytes()));
    for (ConnectionMeter meter : largestFirst) {
      if (budget.getUsedBytes() <= refusalBytes) {
        return;
      }
      meter.abortConnection();
    }
  }
}
