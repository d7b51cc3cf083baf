package dev.lantern.gateway.http;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the buffers of one loop's connections within their limit. From four fifths of it, large
 * messages are refused. At the limit, the connections that hold the most are closed, so many small
 * holders cannot exceed it either, and a client that sends and reads promptly is the last to go.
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

  /** Returns the first handler for the pipeline of {@code channel}. */
  ConnectionMeter createMeter(Channel channel) {
    BufferBudget connectionBudget =
        new BufferBudget(HttpLimits.MAX_BUFFERED_BYTES_PER_CONNECTION, budget);
    ConnectionMeter meter = new ConnectionMeter(channel, connectionBudget, this::enforceLimit);
    meters.add(meter);
    channel
        .closeFuture()
        .addListener(_ -> {
          meters.remove(meter);
          connectionBudget.close();
        });
    return meter;
  }

  void enforceLimit() {
    if (budget.getUsedBytes() <= limitBytes) {
      return;
    }
    List<ConnectionMeter> largestFirst = new ArrayList<>(meters);
    largestFirst.sort(Comparator.comparingLong(meter -> -meter.getBudget().getUsedBytes()));
    for (ConnectionMeter meter : largestFirst) {
      if (budget.getUsedBytes() <= refusalBytes) {
        return;
      }
      meter.abortConnection();
    }
  }
}
