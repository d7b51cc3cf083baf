package dev.lantern.gateway.http;

import java.util.ArrayList;
import java.util.List;

/** Counts the decisions that a test makes, and records the reported backlogs. */
final class RecordingOverloadControl implements OverloadControl {
  final List<Long> backlogNanos = new ArrayList<>();
  private long requestCount;
  private long refusalCount;

  void recordDecision(boolean isRefused) {
    requestCount++;
    refusalCount += isRefused ? 1 : 0;
  }

  @Override
  public long getRequestCount() {
    return requestCount;
  }

  @Override
  public long getRefusalCount() {
    return refusalCount;
  }

  @Override
  public void recordReadBacklog(long durationNanos) {
    backlogNanos.add(durationNanos);
  }
}
